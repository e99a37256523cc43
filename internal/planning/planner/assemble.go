package planner

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/groups"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// assembly is a plan being filled in. Parts share no zone and no site, so each adds its own unlocked.
type assembly struct {
	g    *grid.Grid
	plan *plan.Plan
	// slots gives each of the grid's relays its place in its zone.
	slots []int
}

func newAssembly(g *grid.Grid, parts []*grid.Part) (*assembly, error) {
	if len(g.Lines) == 0 {
		return nil, errors.New("the grid has no lines, and so no relays to plan for")
	}
	if len(g.Relays) == 0 {
		return nil, errors.New("the grid has no relays to plan for")
	}
	if err := groups.CheckNames(g); err != nil {
		return nil, err
	}
	seen := make([]bool, len(g.Feeders))
	for _, part := range parts {
		for _, feeder := range part.Feeders {
			if seen[feeder] {
				return nil, fmt.Errorf("feeder %q has relays in parts of the grid that nothing connects", g.Feeders[feeder].Name)
			}
			seen[feeder] = true
		}
	}
	return blankPlan(g), nil
}

// blankPlan has a grid's zones, relays and sites, and no settings.
func blankPlan(g *grid.Grid) *assembly {
	a := &assembly{g: g, plan: &plan.Plan{}, slots: make([]int, len(g.Relays))}
	for i, feeder := range g.Feeders {
		a.plan.Zones = append(a.plan.Zones, &plan.Zone{Index: i, Name: feeder.Name, Agents: feeder.Agents})
	}
	for i, relay := range g.Relays {
		zone, spec := a.plan.Zones[relay.Feeder], relay.Spec()
		a.slots[i] = len(zone.Relays)
		// A relay on a line that is never closed keeps this empty group.
		zone.Relays = append(zone.Relays, plan.Relay{
			Name: relay.Name, Ladder: make([]protection.Settings, 1), Valid: make([]plan.Conditions, 1),
			Lease: plan.LongestLease, SwitchTime: relay.SwitchTime, Dwell: relay.Dwell, DailySwitches: relay.DailySwitches,
			Gateway: relay.Gateway, WriteBound: spec.WriteBound, Boot: spec.Boot,
		})
	}
	bands := study.Bands()
	for i, site := range g.Sites {
		a.plan.Sites = append(a.plan.Sites, plan.Site{Index: i, Name: site.Name, KVA: site.KVA, Control: plan.Control(site.Control), Bands: bands[:]})
	}
	for _, transfer := range g.Transfers {
		a.plan.Sites = append(a.plan.Sites, plan.Site{
			Index: len(a.plan.Sites), Name: transfer.Name, Transfer: true, Control: plan.Permit, Bands: []uint16{plan.FullOutput},
			Zones: slices.Compact([]int{min(transfer.From, transfer.To), max(transfer.From, transfer.To)}),
		})
	}
	for _, island := range g.Islands {
		a.plan.Sites = append(a.plan.Sites, plan.Site{
			Index: len(a.plan.Sites), Name: island.Name, Transfer: true, Island: true, Control: plan.Switched,
			Bands: []uint16{plan.FullOutput}, Zones: []int{island.Feeder},
		})
	}
	return a
}

func (a *assembly) add(o *outcome) { a.addWith(o, o.modes.Fill) }

// addUnproven adds a refused part's groups, and none of its modes.
func (a *assembly) addUnproven(o *outcome) {
	refused := outcome{proof: o.proof, refused: map[int]string{}}
	for _, transfer := range o.proof.Part.Transfers {
		if o.leavesOut(transfer) {
			refused.refused[transfer] = cmp.Or(o.refused[transfer], "the groups of normal were not judged for it")
		}
	}
	for _, island := range o.proof.Part.Islands {
		a.plan.Sites[len(a.g.Sites)+len(a.g.Transfers)+island].Refused = "its substation is not proven"
	}
	a.addWith(&refused, o.modes.FillGroups)
}

func (a *assembly) addWith(o *outcome, fillModes func(p *plan.Plan, slots []int)) {
	part := o.proof.Part
	list := func(site *plan.Site) {
		for _, zone := range site.Zones {
			a.plan.Zones[zone].Sites = append(a.plan.Zones[zone].Sites, *site)
		}
	}
	for i, index := range part.Sites {
		a.plan.Sites[index].Zones = o.proof.Zones[i]
		list(&a.plan.Sites[index])
	}
	for _, transfer := range part.Transfers {
		a.plan.Sites[len(a.g.Sites)+transfer].Refused = o.refused[transfer]
	}
	fillModes(a.plan, a.slots)
	for _, transfer := range part.Transfers {
		list(&a.plan.Sites[len(a.g.Sites)+transfer])
	}
	for _, island := range part.Islands {
		list(&a.plan.Sites[len(a.g.Sites)+len(a.g.Transfers)+island])
	}
	o.proof.Fill(a.plan.Zones, a.slots)
}
