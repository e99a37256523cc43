package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/agent"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func (d datagram) isBetweenAgents() bool {
	return d.from.Role() == node.RoleAgent && d.to.Role() == node.RoleAgent
}

// An idle zone's agents exchange a heartbeat every 3 s. Between those, their processes' beat speaks for them.
func TestAnIdleZoneRestsOnTheBeatAndKeepsItsLeases(t *testing.T) {
	for _, agents := range []int{3, 5} {
		w := newWorld(agents)
		w.tape = nil
		w.run(30 * time.Second)
		require.Empty(t, w.events)
		own := slices.DeleteFunc(w.tape, func(d datagram) bool { return !d.isBetweenAgents() || link.IsBeat(d.bytes) })
		require.Len(t, own, 10*2*(agents-1))
	}
}

// onlyBeatsReach loses all else between one agent and the others.
func onlyBeatsReach(id node.ID) func(datagram) bool {
	return func(d datagram) bool {
		_, bounced := link.Bounced(d.bytes)
		return d.isBetweenAgents() && (d.from == id || d.to == id) && !link.IsBeat(d.bytes) && !bounced
	}
}

func TestNoBeatConfirmsALeaderThatHasBeenDeposed(t *testing.T) {
	w := newWorld(3)
	old := w.leader
	for _, id := range w.agents() {
		w.flying = append(w.flying, datagram{old, id, link.Bounce(old)})
	}
	for w.leader == old {
		w.runWithout(tick, onlyBeatsReach(old))
	}
	elected := w.now
	for range 1000 {
		w.runWithout(tick, onlyBeatsReach(old))
		require.Greater(t, w.members[old].machine.(*agent.Agent).Led(w.now), w.now-elected)
	}
}

func TestALeaderWhoseOwnLinksFailIsReplacedThoughItsProcessIsHeard(t *testing.T) {
	w := newWorld(3)
	old := w.leader
	w.runWithout(5500*tick, onlyBeatsReach(old))
	require.NotEqual(t, old, w.leader)
}

func TestAZoneNeedsNoBeat(t *testing.T) {
	w := newWorld(3)
	noBeats := func(d datagram) bool { return link.IsBeat(d.bytes) }
	w.runWithout(2*time.Second, noBeats)
	w.events = nil
	w.runWithout(time.Minute, noBeats)
	require.Empty(t, w.events)
}
