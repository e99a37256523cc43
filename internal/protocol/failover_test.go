package protocol_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// runFar runs with one node's datagrams, both ways, taking longer, and with some datagrams lost.
func (w *world) runFar(d time.Duration, far node.ID, delay time.Duration, lost func(datagram) bool) {
	due := map[node.Time][]datagram{}
	for range d / tick {
		w.flying = slices.DeleteFunc(w.flying, func(d datagram) bool {
			if d.from == far || d.to == far {
				due[w.now+delay] = append(due[w.now+delay], d)
				return true
			}
			return false
		})
		w.flying = append(w.flying, due[w.now]...)
		w.runWithout(tick, lost)
	}
}

// A deaf agent campaigns for ever, and faster than the other two can answer each other. Deaf or
// dead, it leaves them a round trip on record that is much shorter than their own.
//
// Two agents' processes beat every 150 ms, every 50 ms if they share three zones, and every 8 ms on fibre while relays move.
// One that has no answer asks seven more times, and its followers then ask for votes. The first in the succession goes first,
// and the others agree once their own questions have gone unanswered.
func TestADistantMajorityReplacesANearLeader(t *testing.T) {
	for _, delay := range []time.Duration{20 * tick, 100 * tick, 400 * tick} {
		for _, dead := range []bool{false, true} {
			w := newWorld(3)
			near := node.Agent(0, 0)
			for w.leader != near {
				w.members[w.leader].start()
				w.run(2 * time.Second)
			}
			term := w.latest.Term
			w.members[near].cut, w.events = dead, nil
			w.runFar(15*time.Second, node.Agent(0, 2), delay, func(d datagram) bool { return d.to == near })
			story := fmt.Sprintf("%v each way, dead: %t\n%s", delay, dead, strings.Join(w.events, ""))
			require.Greater(t, w.latest.Term, term, story)
			require.Equal(t, 1, strings.Count(story, "leads term"), story)
		}
	}
}

// A follower times its way to the relays only as it starts, which may be the busiest moment that it ever sees.
func TestASuccessorThatStartedInACrowdMovesNoRelay(t *testing.T) {
	for _, delay := range []time.Duration{100 * tick, 300 * tick, 600 * tick} {
		p := chain(3)
		p.Zones[0].Relays[0].Lease, p.Zones[0].Relays[0].Timeout = plan.ShortestLease(50*tick), 320*tick
		w := generating(worldOf(p))
		heir := w.aliases["follower1"]
		w.members[heir].start()
		w.runSlow(4*time.Second, func(id node.ID) bool { return id == heir }, func() time.Duration { return delay })
		w.run(time.Minute)
		require.Equal(t, []plan.Group{2, 2, 2}, w.groups())
		w.events = nil
		w.succeed(t)
		require.Equal(t, heir, w.leader)
		w.run(3 * time.Second)
		require.NotContains(t, strings.Join(w.events, ""), "on group", "after %v each way", delay)
	}
}
