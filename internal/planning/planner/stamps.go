package planner

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// Loading is what a plan has entered in one relay.
type Loading struct {
	plan.Entered
	Stamp plan.Stamp
	relay string
}

// Stamps are the two that a new plan may give it.
func (l Loading) Stamps() [2]plan.Stamp { return l.In(l.relay).Stamps() }

// Loadings gives each relay's by its name. The receiver may be nil.
func (r *Running) Loadings() map[string]Loading {
	loadings := map[string]Loading{}
	if r != nil {
		r.eachRelay(func(wired *grid.Relay, planned *plan.Relay) {
			loadings[wired.Name] = Loading{planned.Entered(wired), planned.Stamp, wired.Name}
		})
	}
	return loadings
}

// eachRelay visits the relays that both the grid and the plan have. It leaves out fuses.
func (r *Running) eachRelay(visit func(wired *grid.Relay, planned *plan.Relay)) {
	for i := range r.Grid.Relays {
		wired := &r.Grid.Relays[i]
		if planned := plannedFor(r.Plan, wired); planned != nil && !planned.IsFuse() {
			visit(wired, planned)
		}
	}
}

// stamp gives each relay of a plan its stamp. That changes from the running plan's if its settings do, and otherwise stays.
func (options *Options) stamp(next Running) {
	running := options.After.Loadings()
	next.eachRelay(func(wired *grid.Relay, planned *plan.Relay) {
		entered, was := planned.Entered(wired), running[wired.Name]
		stamps, nameless, same := entered.In(wired.Name).Stamps(), entered.Stamps(), entered == was.Entered
		valid, stated := slices.Concat(stamps[:], nameless[:]), options.stated[wired.Name]
		switch {
		case same && slices.Contains(valid, was.Stamp):
			planned.Stamp = was.Stamp
		case same && was.Stamp == plan.NoStamp && options.After.amending:
			planned.Stamp = plan.NoStamp // an amendment does not load it, so nobody would enter one
		case stated != was.Stamp && slices.Contains(valid, stated):
			planned.Stamp = stated
		case was.Stamp == stamps[0]:
			planned.Stamp = stamps[1]
		default:
			planned.Stamp = stamps[0]
		}
	})
}
