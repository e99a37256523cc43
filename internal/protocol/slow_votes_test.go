package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
	w := newWorld(3)
	w.members[w.agents()[(w.leader.Index()+2)%3]].sync = 6 * time.Second
	term := w.latest.Term
	w.play(t, "kill leader")
	w.run(time.Minute)
	require.Greater(t, w.latest.Term, term, "nobody leads")
}

// A campaign waits for disks however slow they are, and asks again for the votes that have grown old meanwhile.
func TestALeaderIsElectedOnAnyMixOfSlowDisks(t *testing.T) {
	const quick, slow, slower = tick, 6 * time.Second, 13 * time.Second
	for _, syncs := range [][]time.Duration{
		{slow, quick}, {slow, slow}, {quick, slower}, {slow, slower},
		{quick, quick, slow, slow}, {slow, quick, slower, slower}, {quick, slow, slower, slower}, {slow, slow, slow, slow},
	} {
		w := newWorld(len(syncs) + 1)
		for i, sync := range syncs {
			w.members[w.agents()[(w.leader.Index()+1+i)%len(w.agents())]].sync = sync
		}
		term := w.latest.Term
		w.play(t, "kill leader")
		for killed := w.now; w.latest.Term == term; w.run(time.Second) {
			require.Less(t, w.now-killed, 8*slices.Max(syncs), "syncs of %v", syncs)
		}
	}
}
