package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func everyNode(node.ID) bool { return true }

// requireElectionAfterARise has every message take 2 s, from some time after the zone has settled.
func requireElectionAfterARise(t *testing.T, agents int, after time.Duration) {
	const hop = 2 * time.Second
	w := newWorld(agents)
	w.run(after)
	term := w.latest.Term
	w.runSlow(8*hop, everyNode, func() time.Duration { return hop })
	require.NotEqual(t, term, w.latest.Term, "it still has no leader")
}

// Each agent takes its campaign for lost long before any answer can come, and begins the next.
func TestLinksThatSlowDownSplitNoVote(t *testing.T) {
	for _, agents := range []int{3, 5} {
		requireElectionAfterARise(t, agents, 370*tick)
	}
}

// The old leader has an entry on its way. The agent that the others give way to follows it once more, which ends its campaign.
func TestACampaignThatALateWordOfTheLeaderHasEndedIsResumed(t *testing.T) {
	for _, agents := range []int{3, 5} {
		requireElectionAfterARise(t, agents, 740*tick)
	}
}

// No vote is recent enough to count there.
func TestRequestsForVotesDoNotMultiplyOnVerySlowLinks(t *testing.T) {
	w, sent := newWorld(3), 0
	const hop, greetings = 2600 * tick, 310 // in the last 10 s
	w.runDelayed(70*time.Second, func(d datagram) time.Duration {
		if w.now > 60*time.Second && d.from.Role() == node.RoleAgent && d.to.Role() == node.RoleAgent {
			sent++
		}
		return hop
	})
	require.Less(t, sent, 2*greetings)
}
