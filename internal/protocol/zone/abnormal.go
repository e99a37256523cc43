package zone

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Nothing is proven of a feeder that is declared abnormal, so it begins no transfer or island. To stop one that has begun would
// leave its load cut off. Switchgear shows which it is. But an operator opens a section before asking, so there a request is new
// only if the switch has been in its normal position since the declaration.

// noteRests keeps that for each switch. A refusal in the log shows it to a new leader.
func (sw *switches) noteRests() {
	declared := sw.desk.held(wire.Abnormal, 0)
	for i := range sw.all {
		s := &sw.all[i]
		s.rested = declared && (s.rested || s.rests() || s.course.Reason == node.Abnormal)
	}
}

// rests reports whether a switch is known to be in its normal position.
func (s *switchState) rests() bool {
	if s.plan.Control == plan.Switched {
		return s.standing.Position == plan.Home
	}
	return !s.status.Unbound && s.status.Wish == 0 && s.report.Cap == 0
}

// wouldBegin reports whether to serve a switch would begin something on a feeder that is abnormal.
func (sw *switches) wouldBegin(s *switchState) bool {
	if s.plan.Control == plan.Switched && s.geared() {
		return s.rested && s.rests()
	}
	return s.rested
}

// uncoveredIn names the switches that a log has closed where its groups are not proven for that.
func uncoveredIn(zone *plan.Zone, state *ledger.Entry) []string {
	return achieved.Uncovered(zone, state.Modes, func(place int) plan.Position {
		site := &zone.Sites[place]
		logged, _ := state.Switch(site.Name)
		if logged.Reported {
			return plan.Away
		}
		var status plan.Status
		if i := slices.IndexFunc(state.Changes, func(c node.Change) bool { return c.Site == site.Index }); i >= 0 {
			status = state.Changes[i].Status
		}
		return achieved.Position(site, logged.Position, status)
	})
}
