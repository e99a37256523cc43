package control

import (
	"cmp"
	"strings"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// names finds things by what the grid calls them. Nodes' names are not taken, since one could be
// the grid's name for something else.
type names struct {
	zoneNamed, siteNamed, transferNamed, islandNamed map[string]int
	relayNamed                                       map[string]node.ID
}

func newNames(p *plan.Plan) names {
	n := names{
		zoneNamed: map[string]int{}, siteNamed: map[string]int{}, transferNamed: map[string]int{},
		islandNamed: map[string]int{}, relayNamed: map[string]node.ID{},
	}
	for _, zone := range p.InService() {
		n.zoneNamed[zone.Name] = zone.Index
		for r := range zone.Relays {
			n.relayNamed[zone.Relays[r].Name] = node.Relay(zone.Index, r)
		}
	}
	for i := range p.Sites {
		if site := &p.Sites[i]; site.Island {
			n.islandNamed[site.Name] = i
		} else if site.Transfer {
			n.transferNamed[site.Name] = i
		} else {
			n.siteNamed[site.Name] = i
		}
	}
	delete(n.relayNamed, "") // vacancies
	delete(n.siteNamed, "")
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

// FindIsland returns the index of an island's boundary among the plan's sites.
func (n *names) FindIsland(name string) (int, error) { return find(n.islandNamed, "island", name) }

// foundAtMost bounds the answer to a search.
const foundAtMost = 50

// Found is the first things whose names have some text in them.
type Found struct {
	Found []Thing `json:"found"`
	// More counts the rest.
	More int `json:"more"`
}

// Thing is a zone, relay, site, transfer or island.
type Thing struct {
	Kind string `json:"kind"`
	Name string `json:"name"`
	// Zone is one that it belongs to, if any does.
	Zone string `json:"zone,omitempty"`
}

// Search finds things by part of their name, in any case. One with just that name comes first.
func (d *Client) Search(text string) Found {
	var exact, others []Thing
	text = strings.ToLower(cmp.Or(strings.TrimSpace(text), text))
	offer := func(thing Thing) {
		if name := strings.ToLower(thing.Name); name == text {
			exact = append(exact, thing)
		} else if strings.Contains(name, text) {
			others = append(others, thing)
		}
	}
	for _, z := range d.Plan.InService() {
		offer(Thing{"zone", z.Name, z.Name})
	}
	for i := range d.Plan.Sites {
		site := &d.Plan.Sites[i]
		thing := Thing{Kind: site.Kind(), Name: site.Name}
		if feeders := d.feeders(site); len(feeders) > 0 {
			thing.Zone = d.Plan.Zones[feeders[0]].Name
		} else if len(site.Zones) > 0 {
			thing.Zone = d.Plan.Zones[site.Zones[0]].Name
		}
		offer(thing)
	}
	for _, z := range d.Plan.Zones {
		for r := range z.Relays {
			offer(Thing{"relay", z.Relays[r].Name, z.Name})
		}
	}
	all := append(append([]Thing{}, exact...), others...)
	return Found{all[:min(len(all), foundAtMost)], max(0, len(all)-foundAtMost)}
}
