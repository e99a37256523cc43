package site

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestOnlyTravelThatIsSeenExcusesAnOpeningThatShowsLate(t *testing.T) {
	for travels, want := range map[bool]node.SwitchState{true: node.Requested, false: node.Void} {
		s := Switch{remoteIsland()}
		s.tell(0, true, false)
		g := s.gear
		g.equipment, g.write, g.Position = struct{ device.Switch }{}, 10*time.Second, plan.Home
		answer := func(at node.Time, c device.SwitchCommand, a device.SwitchAnswer) {
			g.command, g.sent, g.pending = c, at, true
			s.Answered(at, a)
		}
		answer(0, moveTo(plan.Open), device.SwitchAnswer{Outcome: device.Done})
		for at := time.Second; at < 8*time.Second; at += time.Second {
			answer(at, device.SwitchCommand{}, device.SwitchAnswer{Travels: travels})
		}
		answer(8*time.Second, device.SwitchCommand{}, device.SwitchAnswer{Reading: &device.SwitchReading{Position: plan.Open, Asks: true}})
		require.Equal(t, want, g.State)
	}
}
