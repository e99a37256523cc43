package deploy

import (
	"maps"

	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// lastPin is where a node has been. That of a standby which was removed has only its count of moves.
func (n *Numbering) lastPin(id node.ID) inventory.Pin {
	if pin, placed := n.Pins[id]; placed {
		return pin
	}
	return inventory.Pin{Moves: n.Retired[id]}
}

// retire counts the removal of a standby as a move, given the places that nodes had before, and tells its agents.
// Its old copy may still run, so they must tell it from one that is added again, and a new log must wait for it.
func (l *Layout) retire(before inventory.Pins) {
	retired := map[node.ID]uint64{}
	maps.Copy(retired, l.Retired)
	for id, pin := range before {
		if id.IsStandby() {
			retired[id] = pin.Moves + 1
		}
	}
	maps.DeleteFunc(retired, func(id node.ID, _ uint64) bool {
		_, runs := l.Pins[id]
		_, relayStays := l.Pins[id.Principal()]
		return runs || !relayStays
	})
	l.Retired = retired
	byZone := map[int]map[node.ID]uint64{}
	for id, moves := range retired {
		if byZone[id.Zone()] == nil {
			byZone[id.Zone()] = map[node.ID]uint64{}
		}
		byZone[id.Zone()][id] = moves
	}
	for _, configs := range l.machines {
		for _, c := range configs {
			if c.Node.Role() == node.RoleAgent {
				c.Retired = byZone[c.Node.Zone()]
			}
		}
	}
}
