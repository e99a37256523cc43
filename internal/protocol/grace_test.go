package protocol_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// stallLeader freezes the leader's machine just as a site changes. It returns how long the zone then had no other leader.
func (w *world) stallLeader(length time.Duration) (waited time.Duration) {
	m := w.members[w.leader]
	delete(w.members, m.id)
	w.setOutput(1 + int(w.now/tick)%499)
	var socket []datagram
	for range length / tick {
		for _, d := range w.flying {
			if d.to == m.id {
				socket = append(socket, d)
			}
		}
		if w.run(tick); w.leader == m.id {
			waited += tick
		}
	}
	w.members[m.id], w.flying = m, append(socket, w.flying...)
	return waited
}

func TestRareStallsCostNoElection(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, agents := range []int{3, 5} {
		for length := 20 * tick; length <= 110*tick; length += 15 * tick {
			w := newWorld(agents)
			w.run(time.Duration(random.IntN(150)) * tick)
			term := w.latest.Term
			w.stallLeader(length)
			w.run(time.Second)
			require.Equal(t, term, w.latest.Term, length)
		}
	}
}

// Where leaders keep stalling for over 240 ms, the followers give a silent one no grace for the next 10 s, unless it shares its process.
func TestLeadersThatKeepPausingAreNotWaitedFor(t *testing.T) {
	w := newWorld(3)
	for pause := range 10 {
		limit := 50 * tick
		if pause < 3 {
			limit += 100 * tick
		}
		require.Less(t, w.stallLeader(300*tick), limit, pause)
		w.run(2 * time.Second)
	}
	w.run(10 * time.Second)
	require.Equal(t, 100*tick, w.stallLeader(100*tick), "the grace is back")
}

// A leader that is merely silent gets 100 ms of grace, because a busy machine stalls now and then. It gets none if a probe
// bounces: its kernel refuses it by ICMP, or its `serve` process says that it has stopped. So on 2 ms links, with work waiting,
// a dead process is replaced in about 25 ms, and a lost machine in about 130 ms. If a firewall drops ICMP between agents, both
// take the longer time.
func TestALeaderWhoseDatagramsBounceGetsNoGrace(t *testing.T) {
	w := newWorld(3)
	old := w.leader
	w.members[old].machine = nil
	w.setOutput(900)
	w.run(25 * tick)
	require.NotEqual(t, old, w.leader)
}

// A bounce is only a hint, and a leader that answers stays.
func TestFalseBouncesDeposeNoLeaderThatAnswers(t *testing.T) {
	w := newWorld(3)
	term := w.latest.Term
	for i := range 2000 {
		for _, id := range w.agents() {
			w.flying = append(w.flying, datagram{w.leader, id, link.Bounce(node.Agent(0, i%4))})
		}
		w.run(tick)
	}
	require.Equal(t, term, w.latest.Term)
}
