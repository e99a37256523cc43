package modes

import (
	"errors"
	"reflect"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/optimiser"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// SetBaselines finds what the modes are measured against: one setting for normal running and for every
// proven restoration and island, from the same optimiser. It keeps every margin, and may miss
// faults. A relay has none if that is its normal default.
func (m *Modes) SetBaselines() error {
	m.baseline = make([]*protection.Settings, len(m.normal))
	var workers errgroup.Group
	for _, feeders := range m.joined() {
		workers.Go(func() error { return m.fixTogether(feeders, m.baseline) })
	}
	return workers.Wait()
}

// joined lists the sets of feeders that must be set together, since switches join them.
func (m *Modes) joined() (sets [][]int) {
	for _, c := range m.list {
		if c.refused != "" || c.kind == plan.Ordered {
			continue
		}
		if len(m.Transfers) > 0 {
			return [][]int{m.Part.Feeders} // those that normal covers may join any
		}
		set := c.zones()
		sets = slices.DeleteFunc(sets, func(other []int) bool {
			shared := slices.ContainsFunc(other, func(feeder int) bool { return slices.Contains(c.zones(), feeder) })
			if shared {
				set = append(set, other...)
			}
			return shared
		})
		sets = append(sets, set)
	}
	return sets
}

func (m *Modes) fixTogether(feeders []int, baselines []*protection.Settings) error {
	s := *m.Study
	s.Tight = true // as the modes' own groups are graded
	s.Duties, s.Samples = make([][]study.Duty, len(s.Duties)), make([][]study.Sample, len(s.Samples))
	for u := range study.Unit(len(s.Duties)) {
		if slices.Contains(feeders, s.Relay(u).Feeder) {
			s.Duties[u], s.Samples[u] = m.Duties[u], m.Samples[u]
		}
	}
	for _, c := range m.list {
		if c.refused != "" || c.kind == plan.Ordered || !slices.Contains(feeders, c.feeder) {
			continue
		}
		if c.kind == plan.Island {
			// Reverse elements that are set for the island stay on in normal running.
			home, err := m.home(c.feeder, plan.Ordered, false)
			if err != nil {
				return err
			}
			home.addBehind(&s, study.Normal)
		}
		c.ending.addDuties(&s, c.site)
	}
	ladders, err := optimiser.Optimise(&s, optimiser.Options{FixedOnly: true, Hasty: true})
	if _, loops := errors.AsType[study.LoopError](err); loops {
		return nil // relays that cannot tell direction have no one setting for both ways
	}
	for r := range ladders {
		one := study.Complete(m.relay(r), *ladders[r].Default())
		if slices.Contains(feeders, m.relay(r).Feeder) && !reflect.DeepEqual(one, m.normal[r].Settings) {
			baselines[r] = &one
		}
	}
	return err
}

func (w *world) unit(post *bounds.Post) study.Unit {
	return study.UnitOf(w.place(post), post.Unit.Reverse())
}

// flat restates a bound for another study, with every site at nameplate.
func (w *world) flat(s *study.Study, b *study.Bound) *study.Bound {
	return s.NewBound(int32(b.At[w.Top()]), nil)
}

func (w *world) standing(s *study.Study, from *study.Duty, topology int) study.Duty {
	return study.Duty{Transfer: topology, Standing: [2]*study.Bound{w.flat(s, from.Standing[0]), w.flat(s, from.Standing[1])}, Rides: from.Rides}
}

// links restates for another study those from a relay to the next ones.
func (w *world) links(s *study.Study, relay *bounds.Post) (links []study.Link) {
	for _, post := range relay.Children {
		for _, link := range relay.Spans[post].Links {
			link.Primary, link.Through, link.Excess = w.unit(post), w.flat(s, link.Through), w.flat(s, link.Excess)
			links = append(links, link)
		}
	}
	return links
}

// addDuties adds to a study what the world asks of each relay while all of them trip.
func (w *world) addDuties(s *study.Study, topology int) {
	for _, relay := range w.Posts {
		u, duty, cover := w.unit(relay), w.standing(s, relay.Own, topology), relay.Spans[relay].Cover
		duty.Rides, duty.Weakest = slices.Concat(duty.Rides, cover.Rides), cover.Weakest
		duty.Links = w.links(s, relay)
		if s.Duties[u] = append(slices.Clip(s.Duties[u]), duty); len(s.Samples[u]) == 0 {
			s.Samples[u] = relay.Samples
		}
	}
	w.addBehind(s, topology)
}

func (w *world) addBehind(s *study.Study, topology int) {
	for _, relay := range w.Posts {
		if u := w.unit(relay) ^ 1; relay.Behind != nil {
			s.Duties[u] = append(slices.Clip(s.Duties[u]), w.standing(s, relay.Behind, topology))
		}
	}
}
