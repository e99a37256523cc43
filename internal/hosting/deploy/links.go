package deploy

import (
	"fmt"
	"maps"
	"slices"

	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// link tells each node what kind of link its machine has, and which of its peers dial out.
func (l *Layout) link(p *plan.Plan, inv *inventory.Inventory) error {
	dialsFrom, moves := map[node.ID]string{}, map[node.ID]uint64{}
	for i := range inv.Machines {
		m := &inv.Machines[i]
		for _, c := range l.machines[m.Name] {
			inField := c.Node.Role() == node.RoleRelay || c.Node.Role() == node.RoleSite
			if m.DialsOut() && !inField {
				return fmt.Errorf("machine %s needs a host, since it has %s: only relays and sites can dial out, and not agents or the API", m.Name, c.Node)
			}
			if m.Metered && !inField {
				return fmt.Errorf("machine %s cannot be metered, since it has %s: agents and the API talk all the time", m.Name, c.Node)
			}
			giveLink(c, m, !node.MustStayInReach(p, c.Node))
			if m.Metered && (!c.Metered || c.Site != nil || c.Relay.Leased()) {
				l.costly = append(l.costly, c.Node)
			}
			dialsFrom[c.Node], moves[c.Node] = c.DialsFrom, c.Moves
		}
	}
	for _, configs := range l.machines {
		for _, c := range configs {
			for i := range c.Peers {
				c.Peers[i].DialsFrom = dialsFrom[c.Peers[i].ID]
				c.NoteMoves(&c.Peers[i], moves[c.Peers[i].ID])
			}
		}
	}
	return nil
}

func giveLink(c *nodeconfig.Config, m *inventory.Machine, maySave bool) {
	c.DialsFrom, c.Metered = m.DialsFrom(), m.Metered && maySave
}

// cellularNotes names the quiet relays for which a cellular link would be too slow.
func (l *Layout) cellularNotes() (notes []string) {
	relays := map[string][]node.ID{}
	for _, configs := range l.machines {
		for _, c := range configs {
			if c.Relay == nil || c.Device == nil {
				continue
			}
			for _, why := range c.Device.Misgivings(c.Relay.WriteBound) {
				relays[why] = append(relays[why], c.Node)
			}
		}
	}
	for _, why := range slices.Sorted(maps.Keys(relays)) {
		notes = append(notes, fmt.Sprintf("for %s and the relays like it, %d in all, %s", slices.Min(relays[why]), len(relays[why]), why))
	}
	return notes
}

// meteredNotes names the nodes that can use a metered link as much as any other.
func (l *Layout) meteredNotes() []string {
	if len(l.costly) == 0 {
		return nil
	}
	return []string{"these nodes can use hundreds of MB a month on their metered links, since they are sites, " +
		"or relays that may be leased or whose feeder has an island: " + Spaced(slices.Sorted(slices.Values(l.costly)))}
}
