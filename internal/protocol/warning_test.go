package protocol_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/link"
)

// failover kills the leader as work comes for it, and returns how long the zone takes to elect another.
func (w *world) failover(t *testing.T) time.Duration {
	dead, died := w.leader, w.now
	w.members[dead].cut = true
	w.setOutput(900)
	for w.leader == dead {
		require.Less(t, w.now-died, time.Second)
		w.run(tick)
	}
	return w.now - died
}

func TestALongAnswerThatIsOverDoesNotSlowTheNextElection(t *testing.T) {
	after := func(restart bool) time.Duration {
		w := newWorld(3)
		w.clerk(t, 0).fill()
		w.run(time.Minute) // so that reading the holds is forgotten
		if restart {
			w.members[w.aliases["follower1"]].start()
		}
		w.run(600 * tick)
		return w.failover(t)
	}
	require.LessOrEqual(t, after(true), after(false)+5*tick)
}

// A leader that is sending a long answer warns its followers, who then wait the longest for it.
func TestALeaderThatIsSendingALongAnswerIsNotGivenUp(t *testing.T) {
	w := newWorld(5) // of three, the one that is up to date could elect nobody
	w.clerk(t, 0).fill()
	w.run(time.Minute)
	leader := w.leader
	behind := w.aliases["follower1"]
	w.members[behind].start()
	for !slices.ContainsFunc(w.flying, func(d datagram) bool { return d.from == leader && d.to == behind && len(d.bytes) > link.LeastPortion }) {
		require.Less(t, w.now, 2*time.Minute, "no piece is sent")
		w.run(tick)
	}
	w.members[leader].mute, w.events = true, nil // as if its words were in a queue
	w.setOutput(900)
	w.run(150 * tick)
	w.members[leader].mute = false
	w.run(time.Second)
	require.NotContains(t, strings.Join(w.events, ""), "leads term")
}
