package rig

import (
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// OwnMode is a mode of the utility's own, and HotWork an order for it.
const OwnMode, HotWork = "hot-work", `{"mode": "hot-work"}`

// WithOwnMode has that mode on the first feeder, in place of fast-trip-head. Its head does not reclose in it.
func WithOwnMode() (*grid.Grid, *plan.Plan) {
	return WithAnotherHead("../testdata/fire.toml", func(_ *plan.Zone, mode *plan.Mode, ends []plan.Group) {
		mode.Name, mode.SideSteps, mode.Moves = OwnMode, nil, []plan.Move{{To: ends[0]}}
	})
}
