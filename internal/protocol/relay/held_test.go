package relay

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

func TestNoMoveFollowsWhileACopyOfTheLastMayBeHeld(t *testing.T) {
	for _, copies := range []int{1, 2} {
		spec, p := Spec{Default: 1, Others: 1, WriteBound: 50 * ms}, &puppet{}
		p.state = newState(p.now, &spec, p)
		p.look(device.Reading{Group: 1})
		p.choose(p.now, 2, 0, node.CauseGrant)
		for range copies - 1 {
			p.answered(p.now, device.Answer{Unfenced: true, Unmoved: true})
			p.now += repeatInterval
			p.repeat(p.now)
		}
		p.answered(p.now, device.Answer{Outcome: device.Done, Unfenced: true, Reading: &device.Reading{Group: 2}})
		require.True(t, p.settled(), "a landing could change nothing, so the zone may go on")

		back := &Node{spec: spec, state: p.state, waiting: &wire.Grant{Group: 1}, look: justLooked}
		require.Equal(t, copies > 1, back.readyAt(p.now) >= p.now+device.LongestHold-repeatInterval)
	}
}
