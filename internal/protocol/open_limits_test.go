package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// journal/bug-limits-that-stay.md says why these are open.

func TestARelayKeepsItsGroupThroughALongPickup(t *testing.T) {
	bugtest.Open(t, "it changed group in a pickup")
	w := newWorld(3)
	before := w.groups()[0]
	w.play(t, "pickup r0.0")
	w.cutAgents()
	w.run(6 * time.Second)
	require.Equal(t, before, w.groups()[0], "it changed group in a pickup")
}

func TestALeadersKeyCannotSendACertifiedMoveOutOfOrder(t *testing.T) {
	bugtest.Open(t, outOfOrder)
	w := newWorld(3)
	w.play(t, "pickup r0.0; output 900; run 100ms")
	certified, thief := w.latest, w.steal(w.leader)
	thief.meet(lastRelay)
	thief.say(lastRelay, &wire.Grant{
		Term: certified.Term, Number: 1000, Group: certified.Groups[2], Stamp: thief.stamps[lastRelay], Lease: time.Second, Certificate: &certified,
	})
	w.requireOrderFor(t, 200*time.Millisecond)
}
