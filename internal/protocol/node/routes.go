package node

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// Routes is a driver's part in reaching peers that dial out, and so have no address of their own.
// Its methods are about the datagram that is being received.
type Routes interface {
	// Elsewhere reports whether the peer dials out, and the datagram came from another address than the one that Send would use.
	Elsewhere(peer ID) bool
	// Follow has Send use the datagram's address for the peer from now on.
	Follow(peer ID)
	// Reply sends to the datagram's address, and changes no route.
	Reply(peer ID, datagram []byte)
	// Dials lists the peers to which this node must keep a path open. It may be called at any time.
	Dials() []ID
}

// MeteredSilence is how long a leader may take to notice that a relay on a metered link has fallen silent.
const MeteredSilence = time.Minute

// MustStayInReach reports whether a node is a relay of a zone with an island. That forms with no warning and cannot
// wait for a rare knock, so such a relay saves no data on a metered link.
func MustStayInReach(p *plan.Plan, id ID) bool {
	return id.Role() == RoleRelay && slices.ContainsFunc(p.Zones[id.Zone()].Modes, func(m plan.Mode) bool { return m.Kind == plan.Island })
}
