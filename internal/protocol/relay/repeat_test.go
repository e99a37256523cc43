package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestAnUnshownMoveIsRepeatedLateOnlyIfTheLeaderStillAsks(t *testing.T) {
	for _, c := range []struct {
		outcome             device.Outcome
		flagged, turnedDown bool
		seconds             []int
	}{
		{device.Done, false, false, []int{1, 2, 3, 4}},
		{device.Done, true, false, []int{30}},
		{device.Unknown, false, false, []int{1, 2, 3, 4}},
		{device.Unknown, true, false, []int{1, 2, 3, 4, 34}},
		{device.Unknown, false, true, []int{1, 2, 3, 4, 34}},
	} {
		spec, p := Spec{Default: 1, Others: 1, WriteBound: 50 * ms}, &puppet{}
		p.state = newState(p.now, &spec, p)
		p.look(device.Reading{Group: 1})
		unmoved := device.Answer{Outcome: c.outcome, Unfenced: true, Unmoved: true, Flagged: c.flagged, TurnedDown: c.turnedDown}
		p.choose(p.now, 2, 0, node.CauseGrant)
		p.answered(p.now, unmoved)
		var seconds []int
		for second := 1; second < 70; second++ {
			p.now += time.Second
			if second < 50 { // the leader then falls silent
				p.grantedAt = p.now
			}
			p.read(p.now)
			if p.answered(p.now, unmoved); p.mayRepeat(p.now) {
				seconds = append(seconds, second)
				p.repeat(p.now)
				p.answered(p.now, unmoved)
			}
		}
		require.Equal(t, c.seconds, seconds)
	}
}
