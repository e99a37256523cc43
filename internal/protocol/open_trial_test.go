package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
)

// Each selection restarts the timer, and the backups' leases cannot outlast one that gets no pulse.
func TestATrialEndsThoughTheSitesKeepItsRelayMoving(t *testing.T) {
	bugtest.Open(t, "the head falls back")
	w := newWorld(3)
	w.play(t, "run 5s; kill r0.2; run 10s; start r0.2")
	for swing := range 20 {
		w.play(t, []string{"output 0", "output 400"}[swing%2])
		for range 50 {
			w.run(50 * tick)
			require.True(t, swing < 8 || w.groups()[0] < 3, "the head falls back in swing %d", swing)
		}
	}
}

// Each of its times is short enough for a lease, but a poll that is in a pulse's way makes that late.
func TestALeasedRelayThatIsNearlyTooSlowSettlesOnOneGroup(t *testing.T) {
	const symptom = "the head keeps changing group"
	bugtest.Open(t, symptom)
	p := chain(3)
	for r := range p.Zones[0].Relays {
		p.Zones[0].Relays[r].WriteBound, p.Zones[0].Relays[r].Stagger = 300*tick, 100*tick
	}
	p.Zones[0].TimeLeases()
	w := worldOf(p)
	head := w.members[headRelay]
	head.device.Fail(model.Failures{Distance: 250 * tick})
	for poll := range 160 {
		if poll == 40 {
			w.events = nil
		}
		w.run(250 * tick)
		head.machine.(*relay.Node).Changed(w.now)
		head.due = 0
	}
	require.Zero(t, w.headMoves(), symptom)
}
