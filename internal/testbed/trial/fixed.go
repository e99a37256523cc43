package trial

import (
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// Setting gives a relay's one setting for every topology.
type Setting func(*plan.Relay) *protection.Settings

// SearchFixed is Search with each relay on one setting in all of a plan's topologies. That may miss faults, and have no backup.
func SearchFixed(g *grid.Grid, p *plan.Plan, setting Setting, seed uint64, faults int) (Verdict, error) {
	return searchParts(g, faults, func(part *grid.Part) *Bench { return NewFixed(part, p, setting, seed) })
}

// NewFixed is New with each relay on one setting.
func NewFixed(part *grid.Part, p *plan.Plan, setting Setting, seed uint64) *Bench {
	one := *p
	one.Zones = slices.Clone(p.Zones)
	for _, feeder := range part.Feeders {
		z := *p.Zones[feeder]
		z.Relays, z.Pairs, z.Modes = nil, nil, nil
		for i := range p.Zones[feeder].Relays {
			r := &p.Zones[feeder].Relays[i]
			z.Relays = append(z.Relays, plan.Relay{Name: r.Name, Ladder: []protection.Settings{*setting(r)}, Valid: make([]plan.Conditions, 1)})
		}
		for _, mode := range p.Zones[feeder].Modes {
			if mode.Kind != plan.Ordered && mode.From == "" {
				limits := slices.DeleteFunc(slices.Clone(mode.GivesUp), func(what string) bool { return !strings.HasPrefix(what, "load above") })
				z.Modes = append(z.Modes, plan.Mode{Name: mode.Name, Kind: mode.Kind, Switch: mode.Switch, Isolated: mode.Isolated, Sheds: mode.Sheds, GivesUp: limits})
			}
		}
		one.Zones[feeder] = &z
	}
	b := New(part, &one, seed)
	b.fixed = true
	return b
}
