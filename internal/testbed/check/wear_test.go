package check_test

import (
	"testing"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

func TestAFailureSpendsSwitchesOnlyIfARelayMayHaveMoved(t *testing.T) {
	budget := func(p *plan.Plan) { p.Zones[0].Relays[1].DailySwitches = 8 }
	pauses := func(s *story) *story {
		for range 3 {
			s.wait(second).do(history.Pause, tail).wait(ms).do(history.Resume, tail)
		}
		return s
	}
	falls := func(s *story) *story { return s.change(low).emit(farm, node.Limited{Level: 1}) }
	stays := func(s *story) { s.commit(2, 2).grant(head, 2).grant(tail, 2).wait(30 * second) }
	tell(t, []tale{
		{name: "at rest", edit: budget, breaks: "Convergence", says: "has not been on the right one", play: func(s *story) { stays(falls(pauses(s.rise(ms)))) }},
		{name: "while it is sent down", edit: budget, play: func(s *story) { stays(pauses(falls(s.rise(ms)).commit(1, 1))) }},
	})
}
