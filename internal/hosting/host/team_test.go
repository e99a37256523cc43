package host

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// server is a team with one agent on each loop, at the far address of a field.
type server struct {
	*field
	agents []*Node
	heard  []*probe
}

func newServer(t *testing.T, size int) *server { return newServerOf(t, Division{Loops: size}) }

func newServerOf(t *testing.T, d Division) *server {
	s, loops := &server{field: newField(t, 0)}, make([]*Loop, d.Loops)
	for i := range loops {
		loops[i] = newLoop(t)
	}
	Team(d.ByZone, loops...)
	for i, loop := range loops {
		zone := 0
		for d.LoopOf(node.Agent(zone, 1)) != i {
			zone++
		}
		n, p := startProbe(t, loop, node.Agent(zone, 1), s.there)
		s.agents, s.heard = append(s.agents, n), append(s.heard, p)
		require.NoError(t, s.agent.SetPeer(n.id, s.there))
	}
	return s
}

// requireSteered sends an agent a packet, and finds it in that one's own socket.
func (s *server) requireSteered(t *testing.T, n *Node) {
	s.inOneInstant(t, func() { s.agent.Send(n.id, []byte("yours")) })
	to, _, _ := unbundle(packets(t, n.port.socket, 1)[0])
	require.Equal(t, n.id, to)
}

func TestTheKernelGivesAPacketToItsNodesLoopAsSocketsComeAndGo(t *testing.T) {
	s := newServer(t, 5)
	for _, n := range s.agents {
		s.requireSteered(t, n)
	}
	s.agents[0].Close()
	for _, n := range s.agents[1:3] {
		require.NoError(t, n.port.renew())
	}
	for _, n := range s.agents[1:3] {
		n.loop.timers.fire(Now()) // which closes the old socket
	}
	s.agents[0], _ = startProbe(t, s.agents[0].loop, s.agents[0].id, s.there)
	for _, n := range s.agents {
		s.requireSteered(t, n)
	}
}

func TestABundleForSeveralLoopsReachesEachNodeOnce(t *testing.T) {
	s := newServer(t, 3)
	s.inOneInstant(t, func() {
		for _, n := range s.agents {
			s.agent.Send(n.id, []byte(n.id.String()))
		}
	})
	for i, n := range s.agents {
		await(t, n.loop, s.heard[i], 1)
		require.Equal(t, []string{n.id.String()}, s.heard[i].received)
	}
}

func TestALoopThatIsStuckIsPassedOnlySoMuch(t *testing.T) {
	s := newServer(t, 2)
	var b bundle
	b.add(s.agents[1].id, []byte("flood"))
	for range 2 * mostPassed {
		s.agents[0].port.deal(b.bytes, s.here, Now())
	}
	require.Len(t, s.agents[1].loop.posted, mostPassed)
}

func TestEveryLoopHearsThatAFellowsProcessHasEnded(t *testing.T) {
	s := newServer(t, 3)
	dead := netip.AddrPortFrom(s.here.Addr(), 7001)
	fellow := func(n *Node) node.ID { return node.Agent(n.id.Zone(), 2) }
	var sockets []unix.PollFd
	for _, n := range s.agents {
		require.NoError(t, n.SetPeer(fellow(n), dead))
		sockets = append(sockets, unix.PollFd{Fd: int32(n.port.socket)})
	}
	s.agents[0].Send(fellow(s.agents[0]), []byte("anyone?"))
	s.agents[0].loop.send()
	for ready := 0; ready <= 0; {
		ready, _ = unix.Poll(sockets, -1)
	}
	for _, n := range s.agents {
		n.port.takeErrors(n.port.socket)
	}
	for i, n := range s.agents {
		await(t, n.loop, s.heard[i], 1)
		require.Equal(t, []string{string(link.Bounce(fellow(n)))}, s.heard[i].received)
	}
}

func TestASubstationsFeedersHaveALoopEach(t *testing.T) {
	s := newServerOf(t, Division{Loops: 6, ByZone: true})
	for zone, n := range s.agents {
		require.Equal(t, zone, n.id.Zone())
		s.requireSteered(t, n)
	}
}

func TestASecondProcessCannotShareATeamsAddress(t *testing.T) {
	s, other := newServer(t, 2), newLoop(t)
	Team(false, other, newLoop(t))
	_, err := other.Listen(node.Agent(0, 2), s.there, nil)
	require.ErrorIs(t, err, unix.EADDRINUSE)
}

func TestZonesAreSpreadEvenlyOverLoopsThoughAServerLeadsEveryThirdSubstation(t *testing.T) {
	const zones, substation = 1200, 4
	for size := 1; size <= 8; size++ {
		d, led := Division{Loops: size}, make([]int, size)
		for zone := range zones {
			require.Equal(t, d.LoopOf(node.Agent(zone/substation*substation, 0)), d.LoopOf(node.Relay(zone, node.MaxMembers-1)))
			if zone/substation%3 == 0 {
				led[d.LoopOf(node.Agent(zone, 2))]++
			}
		}
		for _, count := range led {
			require.InDelta(t, zones/3/size, count, 3*substation, "%d loops", size)
		}
	}
}
