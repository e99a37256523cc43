package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/agent"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

func TestAnAgentThatWasOutMakesAMajorityWithOneSurvivor(t *testing.T) {
	bugtest.Open(t, "a majority runs, and takes no order")
	w := worldOf(chainWithModes(3))
	w.play(t, "cut follower1; run 35s; kill follower2; run 1s; heal follower1; order fast-trip; run 15s")
	require.Equal(t, []plan.Group{4, 4, 4}, w.groups(), "a majority runs, and takes no order")
}

func TestALeaderStaysForAnAPIThatFallsSilentBeforeItsEcho(t *testing.T) {
	bugtest.Open(t, "the leader made way")
	w := newWorld(3)
	term, api := w.latest.Term, w.desk(0)
	for _, id := range w.agents() {
		w.members[id].machine.(*agent.Agent).AddWitness(node.Operator(0))
	}
	w.run(6 * time.Second)
	api.Start(api.Order(w.agents(), wire.Ask{Place: []wire.Hold{{Subject: wire.WholeZone}}}, func(*wire.View) {}))
	w.members[node.Operator(0)].due = 0
	w.runWithout(200*tick, func(d datagram) bool { return d.from == w.leader && d.to == node.Operator(0) })
	w.members[node.Operator(0)].machine = nil
	w.run(6 * time.Second)
	require.Equal(t, term, w.latest.Term, "the leader made way")
}
