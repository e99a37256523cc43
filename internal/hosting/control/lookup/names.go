// Package lookup finds feeders, relays, sites and switches by their names, and says which feeders each one is on.
package lookup

import (
	"cmp"
	"strings"
	"sync"

	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Names finds things by what the grid calls them. Nodes' names are not taken, since one could be
// the grid's name for something else.
type Names struct {
	// Plan is numbered as the nodes are.
	Plan *plan.Plan
	// InService has the zones of the grid's feeders, in its order, and places each zone's place there.
	InService []int
	places    map[int]int
	// fed has the feeders of each site, transfer and island.
	fed    map[Thing][]int
	layout func() *layout

	zoneNamed, siteNamed, transferNamed, islandNamed map[string]int
	relayNamed                                       map[string]node.ID
}

// New takes a plan as the grid numbers it, and then as the nodes do.
func New(g *grid.Grid, own, p *plan.Plan) *Names {
	n := &Names{
		Plan: p, places: map[int]int{},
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
	n.layout = sync.OnceValue(func() *layout { return n.layoutOf(g) })
	n.fed = feedersOf(g, own, n.zoneNamed)
	for place, planned := range own.Zones {
		number := n.zoneNamed[planned.Name]
		n.InService, n.places[number] = append(n.InService, number), place
	}
	return n
}

func find[T any](named map[string]T, kind, name string) (T, error) {
	found, ok := named[name]
	if !ok {
		return found, reply.Refuse(reply.NotFound, "the plan has no %s named %q", kind, name)
	}
	return found, nil
}

// FindZone returns the index of a feeder's zone.
func (n *Names) FindZone(name string) (int, error) { return find(n.zoneNamed, "zone", name) }

// FindRelay returns a relay's node.
func (n *Names) FindRelay(name string) (node.ID, error) { return find(n.relayNamed, "relay", name) }

// FindSite returns a source's index in the plan.
func (n *Names) FindSite(name string) (int, error) { return find(n.siteNamed, "site", name) }

// FindTransfer returns a transfer's index among the plan's sites.
func (n *Names) FindTransfer(name string) (int, error) {
	return find(n.transferNamed, "transfer", name)
}

// FindIsland returns the index of an island's boundary among the plan's sites.
func (n *Names) FindIsland(name string) (int, error) { return find(n.islandNamed, "island", name) }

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
func (n *Names) Search(text string) Found {
	var exact, others []Thing
	text = strings.ToLower(cmp.Or(strings.TrimSpace(text), text))
	offer := func(thing Thing) {
		if name := strings.ToLower(thing.Name); name == text {
			exact = append(exact, thing)
		} else if strings.Contains(name, text) {
			others = append(others, thing)
		}
	}
	for _, z := range n.Plan.InService() {
		offer(Thing{"zone", z.Name, z.Name})
	}
	for i := range n.Plan.Sites {
		site := &n.Plan.Sites[i]
		thing := Thing{Kind: site.Kind(), Name: site.Name}
		if feeders := n.Feeders(site); len(feeders) > 0 {
			thing.Zone = n.Plan.Zones[feeders[0]].Name
		} else if len(site.Zones) > 0 {
			thing.Zone = n.Plan.Zones[site.Zones[0]].Name
		}
		offer(thing)
	}
	for _, z := range n.Plan.Zones {
		for r := range z.Relays {
			offer(Thing{"relay", z.Relays[r].Name, z.Name})
		}
	}
	all := append(append([]Thing{}, exact...), others...)
	return Found{all[:min(len(all), foundAtMost)], max(0, len(all)-foundAtMost)}
}

// Place is that of a zone's feeder in the grid.
func (n *Names) Place(zone int) int { return n.places[zone] }

// Feeders are those that a transfer or an island changes, or the one that a site is on.
func (n *Names) Feeders(site *plan.Site) []int {
	return n.fed[Thing{Kind: site.Kind(), Name: site.Name}]
}

// feedersOf takes a plan that is numbered as the grid is, and the zones' numbers by their names.
func feedersOf(g *grid.Grid, p *plan.Plan, numbers map[string]int) map[Thing][]int {
	fed := map[Thing][]int{}
	for site, feeder := range g.SiteFeeders() {
		if feeder != grid.None {
			fed[Thing{Kind: p.Sites[site].Kind(), Name: p.Sites[site].Name}] = []int{feeder}
		}
	}
	for place, site := range p.Sites[len(g.Sites):] {
		if thing := (Thing{Kind: site.Kind(), Name: site.Name}); site.Island {
			fed[thing] = []int{g.Islands[place-len(g.Transfers)].Feeder}
		} else {
			fed[thing] = []int{g.Transfers[place].From, g.Transfers[place].To}
		}
	}
	for _, feeders := range fed {
		for i, place := range feeders {
			feeders[i] = numbers[p.Zones[place].Name]
		}
	}
	return fed
}
