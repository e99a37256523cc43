package picture

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// SetStandbys takes in which relays have a second node, from a list of all nodes. It needs the lock.
func (w *Watcher) SetStandbys(nodes []node.ID) {
	for _, z := range w.Zones {
		z.standbys = nil
	}
	for _, id := range nodes {
		if id.IsStandby() && id.Zone() < len(w.Zones) {
			z := w.Zones[id.Zone()]
			z.standbys = append(z.standbys, id)
		}
	}
}

// Paired reports whether a relay has a standby.
func (z *Zone) Paired(relay int) bool {
	return slices.Contains(z.standbys, node.Standby(z.Plan.Index, relay))
}

// RelayNodes lists the nodes of its relays, with the standbys last. A fuse has none.
func (z *Zone) RelayNodes() []node.ID {
	principals := slices.DeleteFunc(node.Relays(z.Plan), func(id node.ID) bool { return z.Plan.Relays[id.Index()].IsFuse() })
	return append(principals, z.standbys...)
}

// Serving is the node through which the leader last said that it reaches a relay.
func (z *Zone) Serving(relay int) node.ID {
	if z.View != nil && z.View.Relays[relay].Standby {
		return node.Standby(z.Plan.Index, relay)
	}
	return node.Relay(z.Plan.Index, relay)
}

// Standbys lists the second nodes of its relays.
func (z *Zone) Standbys() []node.ID { return z.standbys }
