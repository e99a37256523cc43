package protocol_test

import (
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/agent"
	"github.com/epochrelay/epochrelay/internal/protocol/beat"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// backlog is how long a message waits on a starved server before its agent takes it in.
const backlog = 250 * time.Millisecond

// server is that of one agent. Once it is starved, its loop is full and messages queue up, but it still answers beats at once.
type server struct {
	*process
	agent   node.ID
	starved bool
	queued  map[node.Time][]datagram
}

func (s *server) Load() float64 {
	if s.starved {
		return 1
	}
	return 0
}

// runOnAServer restarts an agent on such a server, which is not yet starved, and lets the zone's leader go home.
func runOnAServer(t *testing.T, w *world, id node.ID) *server {
	m := w.members[id]
	config, beats := m.config(), m.join()
	s := &server{process: m.process, agent: m.id, queued: map[node.Time][]datagram{}}
	s.Loop = beat.New(s, sha256.Sum256([]byte("server")))
	beats.Loop, config.Load = s.Loop, s.Load
	a, err := agent.Open(w.now, config, beats, w.plan.Zones[0], m, m.stored)
	require.NoError(t, err)
	m.machine, m.due = a, 0
	w.run(15 * time.Second)
	return s
}

// starveFor runs the zone with the server starved.
func (s *server) starveFor(d time.Duration) {
	w := s.w
	s.starved = true
	for range d / tick {
		w.flying = slices.DeleteFunc(w.flying, func(d datagram) bool {
			waits := d.to == s.agent && !link.IsBeat(d.bytes)
			if waits {
				s.queued[w.now+backlog] = append(s.queued[w.now+backlog], d)
			}
			return waits
		})
		w.flying = append(w.flying, s.queued[w.now]...)
		w.run(tick)
	}
}

// timeAnOrder starves the server for 10 s, and returns how long a fast trip then takes.
func (s *server) timeAnOrder(t *testing.T) time.Duration {
	w := s.w
	s.starveFor(10 * time.Second)
	began := w.now
	w.order(t, plan.FastTrip)
	for !slices.Equal(w.groups(), inFastTrip) {
		require.Less(t, w.now-began, 10*time.Second, "it is stuck on %v", w.groups())
		s.starveFor(tick)
	}
	return w.now - began
}

func TestAStarvedFollowerHoldsUpNoMove(t *testing.T) {
	w := worldWith(chainWithModes(3), node.Succession{0, 1, 2})
	s := runOnAServer(t, w, node.Agent(0, 1))
	require.LessOrEqual(t, s.timeAnOrder(t), 500*time.Millisecond)
}

func TestAStarvedLeaderMakesWayForAFollowerWithRoom(t *testing.T) {
	w := worldWith(chainWithModes(3), node.Succession{0, 1, 2})
	s := runOnAServer(t, w, w.leader)
	require.Equal(t, s.agent, w.leader)
	took := s.timeAnOrder(t)
	require.NotEqual(t, s.agent, w.leader, "the starved server kept its zone, and a fast trip took %v", took)
	require.LessOrEqual(t, took, 500*time.Millisecond)
}
