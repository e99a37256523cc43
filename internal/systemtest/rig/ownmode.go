package rig

import (
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// OwnMode is a mode of the utility's own.
const OwnMode = "hot-work"

// WithOwnMode is WithModes, with that mode on the first feeder. Its head does not reclose in it.
func WithOwnMode() (*grid.Grid, *plan.Plan) {
	g, p := Planned("../testdata/modes.toml")()
	zone := p.Zones[0]
	head := plan.Move{To: zone.Ends(zone.ForFastTrip())[0]}
	zone.Modes = append(zone.Modes, plan.Mode{Name: OwnMode, Kind: plan.Ordered, Moves: []plan.Move{head}})
	if err := p.Seal(); err != nil {
		panic(err)
	}
	return g, p
}
