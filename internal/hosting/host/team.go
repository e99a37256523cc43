package host

import (
	"bytes"
	"net/netip"
	"slices"
	"sync"

	"github.com/epochrelay/epochrelay/internal/protocol/beat"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A team is the loops of one process, which share its addresses. Each node belongs to one of them by its ID, and each loop has a
// socket of its own at the address. The kernel gives a packet to the loop of its first datagram (see steer.go), so most packets
// wake only the loop that they are for. That is only for speed: a loop passes on whatever it gets for another.

// mostPassed is how many packets may wait for a loop that others have passed them to. The rest are lost, as in a full socket.
const mostPassed = 2048

type team struct {
	Division
	mu sync.Mutex
	// sockets has those at each address, in the order that the kernel keeps them in.
	sockets map[netip.AddrPort][]teamSocket
}

type teamSocket struct {
	Socket
	port *port
}

// Team has loops share their addresses. Call it before any has a node. A node must then listen on the loop that Division names.
func Team(byZone bool, loops ...*Loop) {
	if len(loops) == 1 {
		return
	}
	t := &team{Division: Division{len(loops), byZone}, sockets: map[netip.AddrPort][]teamSocket{}}
	beats := make([]*beat.Loop, len(loops))
	for i, l := range loops {
		l.team, l.number = t, i
		beats[i] = l.pulse.beats
	}
	beat.Team(new(sync.Mutex), beats...)
}

// Division is that of the loop's process.
func (l *Loop) Division() Division {
	if l.team == nil {
		return Division{Loops: 1}
	}
	return l.team.Division
}

// open binds a socket for a port. The first at an address shares it with no other, so a second process is still refused.
func (t *team) open(p *port, own Address) (Socket, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	others := t.sockets[p.address]
	s, err := bindInTeam(own, len(others) == 0)
	if err == nil {
		t.arrange(p.address, append(others, teamSocket{s, p}))
	}
	return s, err
}

// close closes a socket. The kernel moves the last into its place.
func (t *team) close(address netip.AddrPort, s Socket) {
	t.mu.Lock()
	defer t.mu.Unlock()
	s.Close()
	sockets := t.sockets[address]
	i, last := slices.IndexFunc(sockets, func(other teamSocket) bool { return other.Socket == s }), len(sockets)-1
	sockets[i] = sockets[last]
	t.arrange(address, sockets[:last])
}

func (t *team) arrange(address netip.AddrPort, sockets []teamSocket) {
	t.sockets[address] = sockets
	if len(sockets) == 0 {
		delete(t.sockets, address)
		return
	}
	loops := make([]int, len(sockets))
	for i, s := range sockets {
		loops[i] = s.port.loop.number
	}
	sockets[0].steer(loops, t.Division)
}

// owns reports whether a node's place would be on the port's loop.
func (p *port) owns(id node.ID) bool {
	return p.team == nil || p.team.LoopOf(id) == p.loop.number
}

// passOn gives a packet to the other loops that it has datagrams for.
func (p *port) passOn(packet []byte, source netip.AddrPort, loops uint64) {
	packet = bytes.Clone(packet)
	p.tellOthers(loops, func(other *port) { other.dealOwn(packet, source, Now()) })
}

// tellOthers has some of the other loops, named by bits, each work on its port at this address.
func (p *port) tellOthers(loops uint64, work func(*port)) {
	if p.team == nil {
		return
	}
	p.team.mu.Lock()
	defer p.team.mu.Unlock()
	loops &^= 1 << p.loop.number
	for _, s := range p.team.sockets[p.address] {
		other, bit := s.port, uint64(1)<<s.port.loop.number
		if loops&bit == 0 || other.passed.Load() >= mostPassed {
			continue
		}
		loops &^= bit // a port has two sockets while it is renewed
		other.passed.Add(1)
		other.loop.Post(func() {
			other.passed.Add(-1)
			if len(other.nodes) > 0 { // or it has closed meanwhile
				work(other)
			}
		})
	}
}
