package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// loseDisks restarts some agents with no log.
func (w pairs) loseDisks(t *testing.T, ids ...node.ID) {
	for _, id := range ids {
		w.members[id].stored = nil
	}
	w.boot(t, ids...)
}

// timeToFirstStint begins a zone whose tail's first node is silent, and returns how long it is until the standby has the relay.
func (w pairs) timeToFirstStint(t *testing.T) time.Duration {
	began := w.now
	w.play(t, "run 100ms; begin zone")
	w.timeTo(t, 25*time.Second, func() bool { return w.onLine[tailsStandby] })
	return w.now - began
}

// A new log waits 20 s for a paired node that is silent. The time for which its agents had been waiting to be begun counts towards that.
func TestTheWaitToBeBegunCountsTowardsALostLogsRights(t *testing.T) {
	w := withStandbys(t, 50*tick)
	w.play(t, "cut r0.2")
	w.loseDisks(t, w.agents()...)
	w.run(16 * time.Second)
	require.Less(t, w.timeToFirstStint(t), 7500*tick)
}

// The other two went on, and could give rights until just before the beginning.
func TestOneAgentsWaitToBeBegunShortensNothing(t *testing.T) {
	for name, lostLast := range map[string][]int{"both lose their logs": {1, 2}, "one does": {1}} {
		for first := range 3 {
			w := withStandbys(t, 50*tick)
			agent := func(i int) node.ID { return node.Agent(0, (first+i)%3) }
			w.members[agent(0)].cut = true
			w.loseDisks(t, agent(0))
			w.play(t, "run 16s; cut r0.2")
			w.members[agent(0)].cut = false
			for _, i := range lostLast {
				w.loseDisks(t, agent(i))
			}
			require.Greater(t, w.timeToFirstStint(t), node.LongestRight, "%s, after agent %d", name, first)
		}
	}
}

// The new log's first leader knows of no standby, so nothing in the log bounds its rights.
func TestAWaitToBeBegunCountsOnlyForTheFirstEpoch(t *testing.T) {
	w := withStandbys(t, 50*tick)
	w.loseDisks(t, w.agents()...)
	w.reload(nil, 0, w.agents()...)
	w.play(t, "run 25s; begin zone; run 2s; cut r0.2")
	w.reload([]int{0, 1, 2}, 0, w.agents()...)
	w.replaceLeader(t)
	require.Greater(t, w.timeTo(t, 25*time.Second, func() bool { return w.onLine[tailsStandby] }), 19*time.Second)
}

func TestANewLeaderOnASlowLinkWaitsNoLongerThanRightsLast(t *testing.T) {
	w := withStandbys(t, 50*tick)
	var term uint64
	var elected time.Duration
	w.slowly(t, 450*tick, settling+time.Minute, func(elapsed time.Duration) bool {
		if elapsed == settling {
			term = w.latest.Term
			w.play(t, "cut r0.2")
			w.members[w.leader].cut = true
		}
		if elapsed > settling && elected == 0 && w.latest.Term > term {
			elected = elapsed
		}
		if w.onLine[tailsStandby] {
			require.Less(t, elapsed-elected, 8*time.Second)
		}
		return w.onLine[tailsStandby]
	})
}
