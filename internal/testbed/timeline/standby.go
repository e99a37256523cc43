package timeline

import (
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

// drawStandbys gives a share of a station's relays a second node. One that is leased, or behind a converter that holds writes, can have none.
func (t *Timeline) drawStandbys(station *Station) {
	if t.Scenario.Links.Standby == 0 || t.Scenario.Holds(scenario.Relay) {
		return
	}
	for _, zone := range station.Zones {
		for r := range zone.Relays {
			id, planned := node.Standby(zone.Index, r), &zone.Relays[r]
			fit := !planned.Leased() && !planned.IsFuse()
			if fit && t.dice.For(-33).For(int(id)).Rand().Float64() < t.Scenario.Links.Standby {
				station.Standbys = append(station.Standbys, id)
			}
		}
	}
}

// Paired reports whether a node is one of a relay's two.
func (s *Station) Paired(id node.ID) bool {
	for _, standby := range s.Standbys {
		if standby.Principal() == id.Principal() {
			return true
		}
	}
	return false
}
