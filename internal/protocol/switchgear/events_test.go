package switchgear

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func cameTo(positions ...plan.Position) (events device.SwitchEvents) {
	for _, position := range positions {
		events.Reached[position], events.Last = true, position
	}
	return events
}

func TestEventsBetweenTwoLikeReadingsStopAnOpenSwitch(t *testing.T) {
	open := &device.SwitchReading{Position: plan.Open, Asks: true}
	for name, c := range map[string]struct {
		answers []device.SwitchAnswer
		want    node.SwitchState
	}{
		"none":                   {[]device.SwitchAnswer{{Reading: open}}, node.Requested},
		"where it stands":        {[]device.SwitchAnswer{{Reading: open, Events: cameTo(plan.Open)}}, node.Requested},
		"a lockout":              {[]device.SwitchAnswer{{Reading: open, Events: device.SwitchEvents{Visited: true}}}, node.Void},
		"one with no reading":    {[]device.SwitchAnswer{{Events: device.SwitchEvents{Visited: true}}, {Reading: open}}, node.Void},
		"a closing that tripped": {[]device.SwitchAnswer{{Reading: open, Events: cameTo(plan.Away, plan.Open)}}, node.Void},
		"a closing at home":      {[]device.SwitchAnswer{{Reading: open, Events: cameTo(plan.Home, plan.Open)}}, node.Void},
		"a move just after":      {[]device.SwitchAnswer{{Reading: open, Events: cameTo(plan.Away)}}, node.Requested},
		"and a trip after that":  {[]device.SwitchAnswer{{Reading: open, Events: cameTo(plan.Away)}, {Reading: open, Events: cameTo(plan.Open)}}, node.Void},
	} {
		s := remote(island)
		s.tell(0, true, false)
		s.equipment = struct{ device.Switch }{}
		for i, a := range c.answers {
			at := time.Duration(i+1) * time.Millisecond
			s.write.sendRead(at, device.SwitchCommand{})
			s.Answered(at, a)
		}
		require.Equal(t, c.want, s.course.State, name)
	}
}
