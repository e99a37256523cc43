package switchgear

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
		s := remote(island)
		s.tell(0, true, false)
		s.equipment, s.write.bound, s.reading.Position = struct{ device.Switch }{}, 10*time.Second, plan.Home
		answer := func(at node.Time, c device.SwitchCommand, a device.SwitchAnswer) {
			s.write.command, s.write.sent, s.write.state = c, at, readSent
			if c.Writes() {
				s.write.state = writeSent
			}
			s.Answered(at, a)
		}
		answer(0, moveTo(plan.Open), device.SwitchAnswer{Outcome: device.Done})
		for at := time.Second; at < 8*time.Second; at += time.Second {
			answer(at, device.SwitchCommand{}, device.SwitchAnswer{Travels: travels})
		}
		answer(8*time.Second, device.SwitchCommand{}, device.SwitchAnswer{Reading: &device.SwitchReading{Position: plan.Open, Asks: true}})
		require.Equal(t, want, s.course.State)
	}
}
