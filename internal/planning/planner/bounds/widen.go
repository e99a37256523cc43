package bounds

import (
	"reflect"
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// widenStudy makes a study ask all that another does. Each unit keeps one duty for each transfer.
func widenStudy(s, other *study.Study) {
	s.Work += other.Work
	for u, duties := range other.Duties {
		s.Duties[u] = fold(s.Duties[u], duties, func(duty *study.Duty, more study.Duty) bool {
			if duty.Transfer == more.Transfer {
				widenDuty(s, duty, &more)
			}
			return duty.Transfer == more.Transfer
		})
		if len(s.Samples[u]) == 0 {
			s.Samples[u] = other.Samples[u]
		}
	}
	for transfer, reached := range other.Reached {
		if s.Reached[transfer] == nil {
			s.Reached[transfer] = reached
		}
	}
}

// widenChain makes a chain ask all that another does, which has all of its trees or some of them.
func widenChain(c, other *Chain) {
	posts := map[study.Unit]*Post{}
	for _, post := range c.Posts {
		posts[post.Unit] = post
	}
	for _, twin := range other.Posts {
		post := posts[twin.Unit]
		post.topologies = append(post.topologies, twin.topologies...)
		widenDuty(c.Study, post.Own, twin.Own)
		widenDuty(c.Study, post.Behind, twin.Behind)
		for beyond, more := range twin.Spans {
			span := post.Spans[posts[beyond.Unit]]
			span.Links = widerLinks(c.Study, span.Links, more.Links)
			widenDuty(c.Study, span.Cover, more.Cover)
			widenDuty(c.Study, span.Share, more.Share)
		}
	}
}

// widenDuty makes a duty, if there is one, ask all that another does.
func widenDuty(s *study.Study, duty, other *study.Duty) {
	if duty == nil {
		return
	}
	for kind, bound := range duty.Standing {
		if bound != nil {
			duty.Standing[kind] = higher(s, bound, other.Standing[kind])
		}
	}
	duty.Fickle = duty.Fickle || other.Fickle
	duty.Links = widerLinks(s, duty.Links, other.Links)
	duty.Rides = fold(duty.Rides, other.Rides, func(a *study.Ride, b study.Ride) bool {
		// One link may have a ride with a high ratio and another with a high excess, which together would ask too much.
		const alike = 1.05
		if a.Kind != b.Kind || a.Seconds != b.Seconds || !reflect.DeepEqual(a.Fuse, b.Fuse) || a.Fuse == nil && a.Cause != b.Cause ||
			a.Ratio > alike*b.Ratio || b.Ratio > alike*a.Ratio {
			return false
		}
		a.UpToA, a.Ratio, a.ExcessA = max(a.UpToA, b.UpToA), max(a.Ratio, b.Ratio), max(a.ExcessA, b.ExcessA)
		return true
	})
	duty.Weakest = fold(duty.Weakest, other.Weakest, func(a *study.Weak, b study.Weak) bool {
		if a.Fault != b.Fault || a.AsBackup != b.AsBackup || a.Damage != b.Damage || a.Damage && a.Amps != b.Amps {
			return false
		}
		a.WithinS = min(a.WithinS, b.WithinS)
		a.Amps = [2]float64{min(a.Amps[0], b.Amps[0]), min(a.Amps[1], b.Amps[1])}
		return true
	})
}

func widerLinks(s *study.Study, links, others []study.Link) []study.Link {
	return fold(links, others, func(a *study.Link, b study.Link) bool {
		if a.Primary != b.Primary || a.Kind != b.Kind || a.Against != b.Against || a.Turned != b.Turned || a.Lagging != b.Lagging {
			return false
		}
		a.Through, a.Excess, a.Ratio = higher(s, a.Through, b.Through), higher(s, a.Excess, b.Excess), max(a.Ratio, b.Ratio)
		a.Step = a.Step.Wider(b.Step)
		return true
	})
}

// fold has the first of a list that can do so absorb each of some others, and appends the rest.
func fold[T any](list, others []T, absorbs func(*T, T) bool) []T {
	for _, other := range others {
		i := 0
		for i < len(list) && !absorbs(&list[i], other) {
			i++
		}
		if i == len(list) {
			list = append(list, other)
		}
	}
	return list
}

// higher is a bound that is never below either of two.
func higher(s *study.Study, a, b *study.Bound) *study.Bound {
	terms := fold(slices.Clone(a.Terms), b.Terms, func(own *plan.Term, other plan.Term) bool {
		if own.Site != other.Site {
			return false
		}
		own.Amps = slices.Clone(own.Amps)
		for level, amps := range other.Amps {
			own.Amps[level] = max(own.Amps[level], amps)
		}
		return true
	})
	slices.SortFunc(terms, func(a, b plan.Term) int { return a.Site - b.Site })
	return s.NewBound(max(a.Base, b.Base), terms)
}
