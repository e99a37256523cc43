package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/agent"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// It stops before the canvass, or during it.
func TestALeaderStaysForAnAPIThatFallsSilentBeforeItsEcho(t *testing.T) {
	for _, speaks := range []time.Duration{40 * tick, 200 * tick} {
		staysForASilentAPI(t, speaks)
	}
}

func staysForASilentAPI(t *testing.T, speaks time.Duration) {
	w := newWorld(3)
	term, api := w.latest.Term, w.desk(0)
	for _, id := range w.agents() {
		w.members[id].machine.(*agent.Agent).AddWitness(node.Operator(0))
	}
	w.run(6 * time.Second)
	api.Start(api.Order(w.agents(), wire.Ask{Place: []wire.Hold{{Subject: wire.WholeZone}}}, func(*wire.View) {}))
	w.members[node.Operator(0)].due = 0
	w.runWithout(speaks, func(d datagram) bool { return d.from == w.leader && d.to == node.Operator(0) })
	w.members[node.Operator(0)].machine = nil
	w.run(6 * time.Second)
	require.Equal(t, term, w.latest.Term, "the leader made way")
}

// Silent relays bring a canvass, in which the followers ask the API.
func TestALeaderStaysForAnAPIThatSpeaksOnlyWhenAsked(t *testing.T) {
	w := newWorld(3)
	term, api := w.latest.Term, w.desk(0)
	for _, id := range w.agents() {
		w.members[id].machine.(*agent.Agent).AddWitness(node.Operator(0))
		api.Send(w.now, id, nil)
	}
	w.play(t, "run 6s; cut r0.1 r0.2; output 900; run 30s")
	require.Equal(t, term, w.latest.Term, "the leader made way")
}
