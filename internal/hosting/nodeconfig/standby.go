package nodeconfig

import (
	"fmt"
	"maps"
	"slices"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Unpairable says why a node can have no standby, or is empty.
func (c *Config) Unpairable() string {
	switch d := c.Device; {
	case c.Relay == nil || d == nil:
		return "only a relay with a device can have one"
	case c.Relay.Leased():
		return "the plan gives it leases, whose pass is on one disk and whose fallback cannot expire: plan with --scheme modes"
	case !d.Direct:
		return "its profile lacks direct = true, and a converter may hold the last node's write for 30 s"
	case d.Protocol != gateway.DNP3:
		return "it is not reached by DNP3, whose select is what refuses a frozen node's write"
	case d.Arm != "":
		return "its profile has arm, and one node's arming would let the other's late write in"
	case c.Metered:
		return "its link to the agents is metered, so its node would hang up between their questions"
	}
	return ""
}

func (c *Config) validateStandbys() error {
	if c.Node.IsStandby() && !c.Paired {
		return fmt.Errorf("%s is the standby of %s, so it needs paired", c.Node, c.Node.Principal())
	}
	if why := c.Unpairable(); c.Paired && why != "" {
		return fmt.Errorf("%s cannot be paired: %s", c.Node, why)
	}
	unfit := func(r int) bool {
		return c.Zone == nil || r < 0 || r >= len(c.Zone.Relays) || c.Zone.Relays[r].IsFuse() || c.Zone.Relays[r].Leased()
	}
	if i := slices.IndexFunc(c.Standbys, unfit); i >= 0 {
		return fmt.Errorf("%s: standbys has %d, which is no unleased relay of an agent's zone", c.Node, c.Standbys[i])
	}
	return nil
}

// Moved lists the peers that have been given another machine, and the standbys that have been removed.
func (c *Config) Moved() (moved []node.Placement) {
	for _, peer := range c.Peers {
		if peer.Moves > 0 {
			moved = append(moved, node.Placement{Node: peer.ID, Moves: peer.Moves})
		}
	}
	for _, id := range slices.Sorted(maps.Keys(c.Retired)) {
		moved = append(moved, node.Placement{Node: id, Moves: c.Retired[id]})
	}
	return moved
}

// NoteMoves sets the count of a peer's moves, if the node has a use for it.
func (c *Config) NoteMoves(peer *Peer, moves uint64) {
	if c.Node.Role() == node.RoleAgent && peer.ID.Role() == node.RoleRelay {
		peer.Moves = moves
	}
}
