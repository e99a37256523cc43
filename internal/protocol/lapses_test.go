package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/relay"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
)

// nearlyTooSlow has a head whose times are each short enough for a lease, but a poll that is in a pulse's way makes that late.
func nearlyTooSlow() (w *world, pollFor func(time.Duration)) {
	p := chain(3)
	for r := range p.Zones[0].Relays {
		p.Zones[0].Relays[r].WriteBound, p.Zones[0].Relays[r].Stagger = 300*tick, 100*tick
	}
	p.Zones[0].TimeLeases()
	w = worldOf(p)
	head := w.members[headRelay]
	head.device.Fail(model.Failures{Distance: 250 * tick})
	return w, func(span time.Duration) {
		for range span / (250 * tick) {
			w.run(250 * tick)
			head.machine.(*relay.Node).Changed(w.now)
			head.due = 0
		}
	}
}

func TestALeasedRelayThatIsNearlyTooSlowSettlesOnOneGroup(t *testing.T) {
	w, pollFor := nearlyTooSlow()
	pollFor(10 * time.Second)
	w.events = nil
	pollFor(30 * time.Second)
	require.Zero(t, w.headMoves(), "the head keeps changing group")

	pollFor(140 * time.Second)
	require.EqualValues(t, 2, w.headMoves(), "it is tried again after a minute, and then left for two")
}

func TestARelayThatWasNearlyTooSlowIsLeasedOnceItIsQuicker(t *testing.T) {
	w, pollFor := nearlyTooSlow()
	pollFor(15 * time.Second)
	require.EqualValues(t, 3, w.groups()[0])
	w.members[headRelay].device.Fail(model.Failures{Distance: 100 * tick})
	pollFor(5 * time.Second)
	require.EqualValues(t, 1, w.groups()[0])
}
