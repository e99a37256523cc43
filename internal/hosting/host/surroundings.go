package host

import (
	"net/netip"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Surroundings give a node a clock and a last stretch of network of its own. A deployed node has its machine's.
type Surroundings interface {
	// Local gives the node's time at a time of the machine's clock, and Host is its inverse.
	Local(host time.Duration) node.Time
	Host(local node.Time) time.Duration
	// Attached tells of the node's socket, and of each that replaces it. The epoll instance poller watches it, and
	// receive takes in what waits there.
	Attached(s Socket, poller int, receive func())
	// Receiving returns what arrives at once of a datagram that was read at a time of the machine's clock.
	// It may return nil, and keep a copy to Deliver later.
	Receiving(datagram []byte, read time.Duration) []byte
	// Apart reports whether the node is cut off where the rest of its process is not.
	Apart() bool
}

// Intake reads the sockets of a loop's ports. Inbox describes the methods.
type Intake interface {
	Fill(s Socket) (int, time.Duration)
	Datagram(i int) []byte
	Source(i int) netip.AddrPort
}

func (n *Node) attach() {
	if p := n.port; n.surroundings != nil {
		n.surroundings.Attached(p.socket, n.loop.epoll, func() { p.receive(p.socket) })
	}
}

// Suspend freezes a node as SIGSTOP does a process, until Resume: its inputs queue, and its clock runs on.
func Suspend(n *Node) {
	if n.state == running {
		n.state = waiting
		n.stir()
		n.timer.Set(node.Never)
	}
}
