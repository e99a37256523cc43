package host

import (
	"net/netip"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// AwaitPeer says that a peer dials out. It keeps any route that it has, until the machine follows it to another.
func (n *Node) AwaitPeer(id node.ID) {
	if n.awaited == nil {
		n.awaited = map[node.ID]bool{}
	}
	n.awaited[id] = true
}

// Elsewhere is that of node.Routes.
func (n *Node) Elsewhere(peer node.ID) bool {
	if !n.awaited[peer] || !n.source.IsValid() {
		return false
	}
	r := n.peers[peer]
	return r == nil || r.at != n.source
}

// Source is the address of the datagram that the machine is receiving.
func (n *Node) Source() netip.AddrPort { return n.source }

// Reply is that of node.Routes. Anyone can forge a source, so one that the kernel refuses is not reported.
func (n *Node) Reply(peer node.ID, datagram []byte) {
	if address, err := NewAddress(n.source, n.port.address); err == nil {
		var alone bundle
		alone.add(peer, datagram)
		_ = n.port.sendBare(address, alone.bytes)
	}
}
