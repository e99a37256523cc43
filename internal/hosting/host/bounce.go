package host

import (
	"errors"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// An agent waits for a leader that may only have stalled, but not for one whose datagrams bounce. If the leader's
// process has ended, its kernel refuses them by ICMP. If only its node has, the port that it has left says so.

// fellows has the ways from an agent to the other agents of its zone.
type fellows map[node.ID]way

type way struct {
	at      netip.AddrPort
	address Address
}

// noteFellow keeps a route between two agents, for as long as the port is open.
func (p *port) noteFellow(r *route) {
	from := r.from.id
	if from.Role() != node.RoleAgent || r.to.Role() != node.RoleAgent {
		return
	}
	if p.agents == nil {
		p.agents = map[node.ID]fellows{}
		p.keepErrors()
	}
	if p.agents[from] == nil {
		p.agents[from] = fellows{}
	}
	p.agents[from][r.to] = way{netip.AddrPortFrom(r.at.Addr().Unmap(), r.at.Port()), r.address}
}

func (p *port) keepErrors() {
	p.keepsErrors = true
	if p.onMedium == nil {
		p.socket.keepErrors()
	}
}

// bounce answers a datagram for an agent that has left the port. It goes only to where a fellow is known to be.
func (p *port) bounce(gone node.ID, datagram []byte) {
	if _, bounced := link.Bounced(datagram); bounced || p.agents[gone] == nil {
		return
	}
	from, _ := link.Sender(datagram)
	if back, known := p.agents[gone][from]; known {
		var b bundle
		b.add(from, link.Bounce(gone))
		_ = p.sendBare(back.address, b.bytes) // without it the fellow only waits longer
	}
}

// takeErrors empties a socket's queue of errors, and reports whether it had any.
func (p *port) takeErrors(s Socket) (had bool) {
	type refusal struct {
		at  netip.AddrPort
		why Obstacle
	}
	var refusals []refusal
	for range batch * batchesPerTurn {
		at, why, more := s.nextError()
		if !more {
			break
		}
		had = true
		if why != 0 && !slices.Contains(refusals, refusal{at, why}) {
			refusals = append(refusals, refusal{at, why})
		}
	}
	for _, r := range refusals {
		p.takeObstacle(r.at, r.why)
		p.tellOthers(^uint64(0), func(other *port) { other.takeObstacle(r.at, r.why) }) // the kernel tells any one of a team's sockets
	}
	return had
}

func (p *port) takeObstacle(at netip.AddrPort, why Obstacle) {
	if why == PortClosed && p.agents != nil {
		p.loop.At(0, func() { p.refusedAt(at) }) // not at once, since a machine may be at work
	}
	p.noteObstacle(at, why)
}

// refusedAt gives each agent a bounce for its fellow at an address. Kernels ration their refusals, so one serves all.
func (p *port) refusedAt(at netip.AddrPort) {
	now := Now()
	for id, others := range p.agents {
		for gone, w := range others {
			if n := p.nodes[id]; w.at == at && n != nil {
				n.arrive(link.Bounce(gone), at, now)
			}
		}
	}
}

// sendPastErrors is sender.send on the port's socket. One that keeps errors fails a send for an earlier packet's.
func (p *port) sendPastErrors(parcels []*parcel) (int, error) {
	sent, err := p.loop.sender.send(p.socket, parcels)
	for tries := 0; err != nil && p.keepsErrors && tries < batch; tries++ {
		if errors.Is(err, unix.ENOBUFS) {
			return 1, nil // lost in a full queue on its way out, which no other socket is told of
		}
		if !p.takeErrors(p.socket) && tries > 0 {
			break
		}
		sent, err = p.loop.sender.send(p.socket, parcels)
	}
	if p.keepsErrors && err == nil && sent < len(parcels) { // an error has cut the call short, and those that queue take room from arrivals
		p.takeErrors(p.socket)
	}
	return sent, err
}

// keepErrors has the kernel queue what ICMP says of the socket's packets. An IPv6 socket needs both options, and an IPv4 one takes only the first.
func (s Socket) keepErrors() {
	_ = unix.SetsockoptInt(int(s), unix.IPPROTO_IP, unix.IP_RECVERR, 1)
	_ = unix.SetsockoptInt(int(s), unix.IPPROTO_IPV6, unix.IPV6_RECVERR, 1)
}

// nextError takes one from that queue. It returns where the packet was going, and what was in its way, if that is known.
func (s Socket) nextError() (at netip.AddrPort, why Obstacle, found bool) {
	var control [256]byte
	_, length, _, to, err := unix.Recvmsg(int(s), make([]byte, 1), control[:], unix.MSG_ERRQUEUE)
	if err != nil {
		return at, 0, false
	}
	switch to := to.(type) {
	case *unix.SockaddrInet4:
		at = netip.AddrPortFrom(netip.AddrFrom4(to.Addr), uint16(to.Port))
	case *unix.SockaddrInet6:
		at = netip.AddrPortFrom(netip.AddrFrom16(to.Addr).Unmap(), uint16(to.Port))
	}
	return at, obstacleIn(control[:length]), true
}
