package host

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Failures is how the test bed comes between a node and the world. A deployed node has none, and uses nothing in this file.
type Failures interface {
	// Local gives the node's time at a time of the machine's clock, and Host is its inverse.
	Local(host time.Duration) node.Time
	Host(local node.Time) time.Duration
	// Receiving returns what arrives now of a datagram that reached the socket at a time of the machine's clock,
	// which is the same for all of one bundle. It may return nil, and keep a copy to Deliver later.
	Receiving(datagram []byte, reached time.Duration) []byte
}

// Suspend freezes the node as SIGSTOP does a process, until Resume: its inputs queue, and its clock runs on.
func (n *Node) Suspend() {
	if n.state == running {
		n.state = waiting
		n.timer.Set(node.Never)
	}
}

// Doze says whether a packet may wait in the node's socket, whichever node it is for, without waking the loop.
// Failures that would hold it back anyway can save a wake-up so, and Collect it later.
func (n *Node) Doze(dozing bool) {
	if p := n.port; n.state != closed && dozing != p.dozing {
		p.dozing = dozing
		n.loop.mute(int(p.socket), dozing)
	}
}

// Collect takes in what has reached a dozing socket.
func (n *Node) Collect() {
	if p := n.port; n.state != closed && p.dozing {
		p.receive(p.socket)
	}
}

func (p *port) stampArrivals() {
	if !p.stamped {
		p.stamped = true
		p.socket.stampArrivals()
	}
}
