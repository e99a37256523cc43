package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// The APIs are lost as the leader and another agent restart. The third is slow for a moment, so one of those may win.
func TestAShortTimeWithNoLeaderPutsOffNoEndWhoeverWins(t *testing.T) {
	wonAfterARestart := 0
	for pause := time.Duration(0); pause <= 400*time.Millisecond; pause += 50 * time.Millisecond {
		w := worldWith(chainWithModes(3), node.Succession{0, 1, 2})
		w.run(6 * time.Second)
		w.enter(t, allDay)
		require.True(t, w.clocksSay(morning, morning))
		w.give(t, wire.Ask{})
		survivor, began := w.members[node.Agent(0, 1)], w.now
		w.members[w.leader].start()
		w.members[node.Agent(0, 2)].start()
		for w.leader = 0; w.leader == 0; w.run(tick) {
			survivor.cut = w.now-began < pause
		}
		survivor.cut = false
		require.Less(t, w.now-began, time.Second)
		if w.leader != survivor.id {
			wonAfterARestart++
		}
		w.run(2 * time.Second)
		require.False(t, w.clocksSay(evening, evening), "after a pause of %v, under %v", pause, w.leader)
	}
	require.NotZero(t, wonAfterARestart)
}

func TestWhatAVoterLastHeardHidesNoLongTimeWithoutALeader(t *testing.T) {
	w := inTimedFastTrip(t)
	w.give(t, wire.Ask{})
	old := w.leader
	for _, id := range w.agents() {
		w.members[id].cut = true
	}
	w.run(3 * time.Second)
	w.members[old].start()
	for _, id := range w.agents() {
		w.members[id].cut = false
	}
	w.run(2 * time.Second)
	require.True(t, w.give(t, wire.Ask{}).Unbriefed)
}
