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

func TestAMoveThatIsCalledOffIsUndoneOnceItCannotLand(t *testing.T) {
	spec, p, filter := Spec{Default: 1, Others: 1, WriteBound: 50 * ms}, &puppet{}, device.Filter{Profile: device.Profile{Unvouched: true}}
	answer := func(outcome device.Outcome) {
		if p.now += ms; p.command.Op == device.Select {
			filter.Selected(p.now, p.command.Group, outcome)
		}
		a := device.Answer{Outcome: outcome, Unfenced: true, Flagged: true}
		filter.See(p.now, device.Sample{Reading: device.Reading{Group: 2}})
		filter.Tell(&a)
		p.answered(p.now, a)
	}
	p.state = newState(p.now, &spec, p)
	p.now = time.Second
	p.read(p.now)
	answer(device.Done)
	p.movedToRestore = true
	p.choose(p.now, 1, 0, node.CauseGrant)
	answer(device.Unknown)
	var seconds []int
	for second := 1; second < 100 && p.write != nil; second++ {
		p.now += time.Second
		p.grantedAt = p.now
		p.read(p.now)
		if answer(device.Done); p.mayRepeat(p.now) {
			seconds = append(seconds, second)
			p.repeat(p.now)
			require.EqualValues(t, 2, p.command.Group)
			answer(map[int]device.Outcome{1: device.Unknown, 2: device.Done}[len(seconds)])
		}
	}
	require.Equal(t, []int{31, 62}, seconds, "only one that is accepted ends the doubt")
	require.True(t, p.readable && p.settled() && !p.local())
}
