package control

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// names finds things by what the grid calls them. Nodes' names are not taken, since one could be
// the grid's name for something else.
type names struct {
	zoneNamed, siteNamed, transferNamed map[string]int
	relayNamed                          map[string]node.ID
}

func newNames(p *plan.Plan) names {
	n := names{zoneNamed: map[string]int{}, siteNamed: map[string]int{}, transferNamed: map[string]int{}, relayNamed: map[string]node.ID{}}
	for z, zone := range p.Zones {
		n.zoneNamed[zone.Name] = z
		for r := range zone.Relays {
			n.relayNamed[zone.Relays[r].Name] = node.Relay(z, r)
		}
	}
	for i := range p.Sites {
		if site := &p.Sites[i]; site.Transfer {
			n.transferNamed[site.Name] = i
		} else {
			n.siteNamed[site.Name] = i
		}
	}
	return n
}

func find[T any](named map[string]T, kind, name string) (T, error) {
	found, ok := named[name]
	if !ok {
		return found, Refuse(NotFound, "the plan has no %s named %q", kind, name)
	}
	return found, nil
}

// FindZone returns the index of a feeder's zone.
func (n *names) FindZone(name string) (int, error) { return find(n.zoneNamed, "zone", name) }

// FindRelay returns a relay's node.
func (n *names) FindRelay(name string) (node.ID, error) { return find(n.relayNamed, "relay", name) }

// FindSite returns a source's index in the plan.
func (n *names) FindSite(name string) (int, error) { return find(n.siteNamed, "site", name) }

// FindTransfer returns a transfer's index among the plan's sites.
func (n *names) FindTransfer(name string) (int, error) {
	return find(n.transferNamed, "transfer", name)
}
