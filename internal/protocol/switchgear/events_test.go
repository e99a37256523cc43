package switchgear

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestEventsBetweenTwoLikeReadingsStopAnOpenSwitch(t *testing.T) {
	for name, c := range map[string]struct {
		events device.SwitchEvents
		want   node.SwitchState
	}{
		"none":                   {want: node.Requested},
		"where it stands":        {device.SwitchEvents{Reached: [3]bool{plan.Open: true}}, node.Requested},
		"a lockout":              {device.SwitchEvents{Visited: true}, node.Void},
		"a closing that tripped": {device.SwitchEvents{Reached: [3]bool{plan.Open: true, plan.Away: true}}, node.Void},
		"a closing at home":      {device.SwitchEvents{Reached: [3]bool{plan.Home: true, plan.Open: true}}, node.Void},
	} {
		s := remote(island)
		s.tell(0, true, false)
		s.equipment = struct{ device.Switch }{}
		// The events come with an answer that has no reading, and must be kept for the next.
		for i, a := range []device.SwitchAnswer{{Events: c.events}, {Reading: &device.SwitchReading{Position: plan.Open, Asks: true}}} {
			at := time.Duration(i+1) * time.Millisecond
			s.write.sendRead(at, device.SwitchCommand{})
			s.Answered(at, a)
		}
		require.Equal(t, c.want, s.course.State, name)
	}
}
