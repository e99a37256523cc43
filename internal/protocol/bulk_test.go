package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// holdAmongMany gives such an order, and returns how many views each agent had sent by its answer.
func holdAmongMany(t *testing.T, w *world, lastLeader node.ID) map[node.ID]int {
	m, views := &member{w: w, id: node.Operator(0)}, map[node.ID]int{}
	var answer *wire.View
	o := operator.New(m.config(), func(from node.ID, _ time.Duration, body codec.Value) {
		if _, isView := body.(*wire.View); isView && answer == nil {
			views[from]++
		}
	})
	m.machine, w.members[m.id] = o, m
	agents, hold := node.Agents(w.plan.Zones[0]), []wire.Hold{{Subject: wire.WholeZone}}
	for _, id := range agents {
		o.Send(w.now, id, nil) // the API has met them all
	}
	w.run(10 * tick)
	o.Start(o.OrderAmongMany(agents, lastLeader, wire.Ask{Place: hold}, func(v *wire.View) { answer = v }))
	m.due = 0
	w.run(2 * time.Second)
	require.NotNil(t, answer)
	require.Equal(t, hold, answer.Holds)
	require.NotZero(t, answer.Read, "a majority has not confirmed it")
	return views
}

func TestAnOrderAmongManyTroublesOnlyTheLeaderHoweverSlowItsDisks(t *testing.T) {
	for sync, most := range map[time.Duration]int{0: 2, 300 * time.Millisecond: 30} { // a view for each heartbeat, and not each round trip
		w := newWorld(3)
		for _, m := range w.members {
			m.sync = sync
		}
		views := holdAmongMany(t, w, w.leader)
		require.Len(t, views, 1)
		require.LessOrEqual(t, views[w.leader], most, "syncs of %v", sync)
	}
}

func TestAnOrderAmongManyFindsANewLeader(t *testing.T) {
	w := newWorld(3)
	w.members[w.leader].machine = nil
	holdAmongMany(t, w, w.leader)

	w = newWorld(3)
	holdAmongMany(t, w, node.Agent(0, (w.leader.Index()+1)%3))
}
