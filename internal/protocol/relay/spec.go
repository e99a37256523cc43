package relay

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// Spec is all that a relay node needs of the plan.
type Spec struct {
	Agents        int           `json:"agents"`
	Default       plan.Group    `json:"default"`
	Hold          time.Duration `json:"hold_ns"`
	Stagger       time.Duration `json:"stagger_ns"`
	Dwell         time.Duration `json:"dwell_ns,omitempty"`
	DailySwitches int           `json:"daily_switches,omitempty"`
	// Primary is set for the primary of an ordered pair: a backup may rely on its deadline.
	Primary bool `json:"primary,omitempty"`
}

// SpecOf returns the spec of one of a zone's relays.
func SpecOf(zone *plan.Zone, index int) Spec {
	r := &zone.Relays[index]
	return Spec{
		Agents: zone.Agents, Default: r.Default(), Hold: r.Hold, Stagger: r.Stagger,
		Dwell: r.Dwell, DailySwitches: r.DailySwitches,
		Primary: slices.ContainsFunc(zone.Pairs, func(p plan.Pair) bool { return p.Ordered && p.Primary == index }),
	}
}
