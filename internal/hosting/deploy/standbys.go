package deploy

import (
	"fmt"
	"maps"
	"slices"

	"github.com/epochrelay/epochrelay/internal/files/words"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// pair tells each standby's principal and agents of it.
func (l *Layout) pair(standbys []node.ID, peer func(node.ID) nodeconfig.Peer) {
	byZone := map[int][]node.ID{}
	for _, id := range standbys {
		byZone[id.Zone()] = append(byZone[id.Zone()], id)
	}
	for _, configs := range l.machines {
		for _, c := range configs {
			for _, id := range byZone[c.Zones()[0]] {
				switch {
				case c.Node.Principal() == id.Principal():
					c.Paired = true
				case c.Node.Role() == node.RoleAgent:
					c.Peers, c.Standbys = append(c.Peers, peer(id)), append(c.Standbys, id.Index())
				}
			}
		}
	}
}

// checkStandbys refuses a machine's standby unless it could take over every device there.
func (l *Layout) checkStandbys(inv *inventory.Inventory) error {
	for _, m := range inv.Machines {
		for _, c := range l.machines[m.Name] {
			hasDevice := c.Device != nil && !c.Node.IsStandby()
			switch why := c.Unpairable(); {
			case c.Node.IsStandby() && c.Metered:
				return fmt.Errorf("machine %s cannot be a standby for relay %s (%s), because %s", m.Name, c.Name, c.Node.Principal(), why)
			case m.Standby == "" || !hasDevice:
			case c.Site != nil:
				return fmt.Errorf("machine %s cannot have a standby, since it has the device of %s (%s): a switch's order ends with its node, and an inverter has one writer. "+
					"Name that node in the nodes of a machine with no standby", m.Name, c.Site.Site.Name, c.Node)
			case why != "":
				return fmt.Errorf("machine %s cannot have a standby for relay %s (%s), because %s. Put that right, or name the node in the nodes of a machine with no standby",
					m.Name, c.Name, c.Node, why)
			}
		}
	}
	return nil
}

// standbyNotes says in what order to install the standbys that come and go, given the places that nodes had before.
func (l *Layout) standbyNotes(before inventory.Pins) (notes []string) {
	only := func(in, notIn inventory.Pins) (count int) {
		for id := range in {
			if _, also := notIn[id]; id.IsStandby() && !also {
				count++
			}
		}
		return count
	}
	if count := only(l.Pins, before); count > 0 && len(before) > 0 {
		notes = append(notes, fmt.Sprintf("a standby is new for %s. Copy and reload the machines of the APIs and the agents first, then the relays' own, and the standbys last",
			words.Count(count, "relay")))
	}
	if count := only(before, l.Pins); count > 0 {
		notes = append(notes, fmt.Sprintf("a standby goes for %s. Copy and reload the machines that stood by first, or stop them", words.Count(count, "relay")))
	}
	return notes
}

// unserved lists the relays and sites that would have no node left without some nodes.
func (l *Layout) unserved(lost []node.ID) []node.ID {
	sorted := slices.Sorted(slices.Values(lost))
	return slices.DeleteFunc(withRole(lost, node.RoleRelay, node.RoleSite), func(id node.ID) bool {
		if id.Role() != node.RoleRelay {
			return false
		}
		_, paired := l.Pins[id.Twin()]
		_, bothLost := slices.BinarySearch(sorted, id.Twin())
		return id.IsStandby() || (paired && !bothLost)
	})
}

// addStandbys has each step concern the standbys of its relays too, as they are under the running plan and the next.
func (r *Rollout) addStandbys(running, next inventory.Pins) {
	for i, step := range r.Steps {
		var nodes []node.ID
		for _, id := range step.Nodes {
			nodes = append(nodes, id)
			if !isRelay(id) {
				continue
			}
			_, runs := running[id.Twin()]
			_, comes := next[id.Twin()]
			if (runs && step.Action != ChangeSites) || (comes && step.Action != LoadRelays) {
				nodes = append(nodes, id.Twin())
			}
		}
		r.Steps[i].Nodes = nodes
	}
}

// departedKeys are those of the nodes that have gone. Standbys go by the thousand, so a node is told only of those in its own zone.
type departedKeys struct {
	all, others keys.Revoked
	standbys    map[int]keys.Revoked
}

func departedOf(revoked keys.Revoked, public keys.Directory) departedKeys {
	d := departedKeys{keys.Revoked{}, keys.Revoked{}, map[int]keys.Revoked{}}
	for id, prints := range revoked {
		if _, stays := public[id]; stays {
			continue
		}
		d.all[id] = prints
		if !id.IsStandby() {
			d.others[id] = prints
			continue
		}
		if d.standbys[id.Zone()] == nil {
			d.standbys[id.Zone()] = keys.Revoked{}
		}
		d.standbys[id.Zone()][id] = prints
	}
	return d
}

func (d departedKeys) toldTo(id node.ID) keys.Revoked {
	switch {
	case isAPI(id):
		return d.all
	case id.Role() == node.RoleSite || d.standbys[id.Zone()] == nil:
		return d.others
	}
	told := maps.Clone(d.others)
	maps.Copy(told, d.standbys[id.Zone()])
	return told
}
