package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
)

// A candidate with a quick disk learns from one late vote how long to wait for the next.
func TestALeaderIsElectedThoughTheVotesThatItNeedsTakeSecondsToStore(t *testing.T) {
	for _, agents := range []int{3, 5} {
		for _, sync := range []time.Duration{3 * time.Second, 4500 * tick} {
			w := newWorld(agents)
			for i := range agents / 2 {
				w.members[w.agents()[(w.leader.Index()+agents-1-i)%agents]].sync = sync
			}
			term := w.latest.Term
			w.play(t, "kill leader")
			w.run(5 * sync)
			require.Greater(t, w.latest.Term, term, "%d agents, and syncs of %v", agents, sync)
		}
	}
}

func TestALeaderIsElectedThoughItsOnlyVoterTakesSixSecondsToStore(t *testing.T) {
	bugtest.Open(t, "nobody leads")
	w := newWorld(3)
	w.members[w.agents()[(w.leader.Index()+2)%3]].sync = 6 * time.Second
	term := w.latest.Term
	w.play(t, "kill leader")
	w.run(time.Minute)
	require.Greater(t, w.latest.Term, term, "nobody leads")
}
