package protocol_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// resigning returns a zone whose leader has just found that its disk is full.
func resigning(t *testing.T, agents int) *world {
	w := newWorld(agents)
	w.members[w.leader].diskFull = true
	w.setOutput(400)
	for end := w.now + time.Second; !strings.Contains(strings.Join(w.events, ""), "steps down"); w.run(tick) {
		require.Less(t, w.now, end)
	}
	return w
}

// A leader that cannot hear a majority steps down. One whose write fails, or twice lags a majority's by 300 ms, brings a follower up
// to date and tells it to campaign at once. A single write may lag by 1 s, and by 5 s in a change of mode or a takeover.
func TestALeaderThatCannotWriteHasAnHeirWithinAFewHops(t *testing.T) {
	for _, agents := range []int{3, 5} {
		w := resigning(t, agents)
		old := w.leader
		w.run(8 * tick)
		require.NotEqual(t, old, w.leader)
	}
}

func TestAHandoverIsRepeated(t *testing.T) {
	w := resigning(t, 3)
	old := w.leader
	w.members[node.Site(0)].cut = true // or its alert would bring an election about
	w.run(2 * tick)
	w.runWithout(10*tick, func(d datagram) bool { return d.from == old })
	require.Equal(t, old, w.leader)
	w.run(25 * tick)
	require.NotEqual(t, old, w.leader)
}

func TestATermEndsThoughItsHeirHasDied(t *testing.T) {
	for heir := range 4 {
		w := resigning(t, 5)
		old := w.leader
		w.members[node.Agent(0, (old.Index()+1+heir)%5)].cut = true
		w.run(time.Second)
		require.NotEqual(t, old, w.leader)
		require.Equal(t, []plan.Group{2, 2, 2}, w.groups())
	}
}
