package modes

import (
	"reflect"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/fixed"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// Rival is one setting for each relay of some feeders that switches join, for all of their topologies.
type Rival struct {
	Feeders []int
	// Fixed and Selective follow Part.Relays, and are nil if no safe setting was found.
	Fixed, Selective []protection.Settings
	modes            *Modes
}

// Rivals lists those that the part's plan is measured against. Each has yet to be found.
func (m *Modes) Rivals() []*Rival {
	m.rivals = nil
	for _, feeder := range m.Part.Feeders {
		m.rivals = append(m.rivals, &Rival{Feeders: []int{feeder}, modes: m})
	}
	join := func(a, b int) {
		of := func(feeder int) int {
			return slices.IndexFunc(m.rivals, func(r *Rival) bool { return slices.Contains(r.Feeders, feeder) })
		}
		if i, j := of(a), of(b); i != j {
			m.rivals[i].Feeders = append(m.rivals[i].Feeders, m.rivals[j].Feeders...)
			m.rivals = slices.Delete(m.rivals, j, j+1)
		}
	}
	for _, transfer := range m.permitted() {
		join(m.Part.Grid.Transfers[transfer].From, m.Part.Grid.Transfers[transfer].To)
	}
	for r, parent := range m.parent {
		if parent >= 0 {
			join(m.relay(r).Feeder, m.relay(parent).Feeder)
		}
	}
	return m.rivals
}

// permitted lists the transfers that the normal defaults cover, or a mode.
func (m *Modes) permitted() []int {
	return slices.DeleteFunc(slices.Clone(m.Part.Transfers), func(t int) bool { return !slices.Contains(m.Transfers, t) && !m.Restores(t) })
}

// Problem solves the rival's topologies. They differ from the modes' in that any relay may stop tripping.
func (r *Rival) Problem() (*fixed.Problem, error) {
	m, free := r.modes, *r.modes.part
	free.restsIn = func(r int, _ bool) bool { return m.relay(r).Fixed == nil }
	p := &fixed.Problem{Part: m.Part, Trunk: m.trunk}
	for _, group := range m.normal {
		p.Defaults = append(p.Defaults, group.Settings)
	}
	scopes := []bounds.Scope{{Transfer: study.Normal, Feeders: r.Feeders}}
	for _, transfer := range m.permitted() {
		if t := &m.Part.Grid.Transfers[transfer]; slices.Contains(r.Feeders, t.From) {
			scopes = append(scopes, bounds.Scope{Transfer: transfer, Feeders: []int{t.From, t.To}})
		}
	}
	for _, scope := range scopes {
		scope.MayRest, scope.Closely, scope.Cold = free.mayRest(false), true, true
		chain, err := bounds.NewChain(m.Part, scope)
		if err != nil {
			return nil, err
		}
		p.Topologies = append(p.Topologies, &fixed.Topology{Chain: chain, Normal: scope.Transfer == study.Normal})
	}
	for _, c := range m.islands() {
		if !slices.Contains(r.Feeders, c.feeder) {
			continue
		}
		w, err := free.islandWorld(c.index)
		if err != nil {
			return nil, err
		}
		w.prolong(m.Part.Grid.Limits.PrimaryS - w.Part.Grid.Limits.PrimaryS)
		p.Topologies = append(p.Topologies, &fixed.Topology{Chain: w.Chain, Places: w.places, BySource: func(post *bounds.Post) bool { return w.unguarded(post) == nil }})
	}
	return p, nil
}

// prolong has neighbours' faults last longer. An island's own limit is for relays that lead its battery, and a
// fixed setting may leave a fault to the battery itself.
func (w *world) prolong(seconds float64) {
	for _, post := range w.Posts {
		for _, duty := range [...]*study.Duty{post.Own, post.Behind} {
			for i := 0; duty != nil && i < len(duty.Rides); i++ {
				if duty.Rides[i].Sympathetic {
					duty.Rides[i].Seconds += seconds
				}
			}
		}
	}
}

// Find searches for both, with so many kicks. The search cannot share a fuse's lines, so feeders with a fuse that yields get none.
func (r *Rival) Find(kicks int) error {
	for i := range r.modes.normal {
		if relay := r.modes.relay(i); study.Yields(relay) && slices.Contains(r.Feeders, relay.Feeder) {
			return nil
		}
	}
	p, err := r.Problem()
	if err != nil {
		return err
	}
	r.Fixed = p.Search(kicks)
	p.Selective = true
	r.Selective = p.Search(kicks)
	return nil
}

// fill writes a rival into a plan, if it was found.
func (r *Rival) fill(p *plan.Plan, slots []int) {
	if r.Fixed == nil || r.Selective == nil {
		return
	}
	m := r.modes
	for _, feeder := range r.Feeders {
		p.Zones[feeder].Compared = true
	}
	for i, normal := range m.normal {
		unlessNormal := func(s *protection.Settings) *protection.Settings {
			if reflect.DeepEqual(*s, normal.Settings) {
				return nil
			}
			return s
		}
		if feeder := m.relay(i).Feeder; slices.Contains(r.Feeders, feeder) {
			relay := &p.Zones[feeder].Relays[slots[m.Part.Relays[i]]]
			relay.Baseline, relay.Selective = unlessNormal(&r.Fixed[i]), unlessNormal(&r.Selective[i])
		}
	}
}
