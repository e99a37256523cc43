package bounds

import (
	"cmp"
	"reflect"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// overSwitchings solves a part at each extreme of its switched shunts, and widens the first result by each of the others.
func overSwitchings[T any](part *grid.Part, solve func(*grid.Part) (T, error), widen func(all, other T)) (T, error) {
	parts := part.Switchings()
	results, errs := make([]T, len(parts)), make([]error, len(parts))
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for i := range parts {
		workers.Go(func() error { results[i], errs[i] = solve(parts[i]); return nil })
	}
	_ = workers.Wait()
	err := cmp.Or(errs...)
	for i := 1; i < len(results) && err == nil; i++ {
		widen(results[0], results[i])
	}
	return results[0], err
}

func widenStudy(s, other *study.Study) {
	for u, duties := range s.Duties {
		for i := range duties {
			widenDuty(s, &duties[i], &other.Duties[u][i])
		}
	}
}

func widenChain(c, other *Chain) {
	twins := map[*Post]*Post{}
	for i, post := range c.Posts {
		twins[post] = other.Posts[i]
	}
	for post, twin := range twins {
		post.topologies = append(post.topologies, twin.topologies...)
		widenDuty(c.Study, post.Own, twin.Own)
		widenDuty(c.Study, post.Behind, twin.Behind)
		for beyond, span := range post.Spans {
			span.Links = widerLinks(c.Study, span.Links, twin.Spans[twins[beyond]].Links)
			widenDuty(c.Study, span.Cover, twin.Spans[twins[beyond]].Cover)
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
		if a.Primary != b.Primary || a.Kind != b.Kind || a.Against != b.Against || a.Turned != b.Turned {
			return false
		}
		a.Through, a.Excess, a.Ratio = higher(s, a.Through, b.Through), higher(s, a.Excess, b.Excess), max(a.Ratio, b.Ratio)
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
