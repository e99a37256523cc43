package lookup

import (
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Section is the lines from one relay to the next ones, in the normal topology. Those beyond a fuse belong to the relay before it.
type Section struct {
	// Relay is by its index in the zone. Above is the place in the list of the section that feeds this one, or -1.
	Relay, Above int
	// Km is its length, and BeyondKm that of all that its relay feeds.
	Km, BeyondKm float64
}

// Sections lists those of a zone, each after the one that feeds it. The first call works out those of every zone.
func (n *Names) Sections(zone int) []Section { return n.sections()[zone] }

func (n *Names) sectionsOf(g *grid.Grid) map[int][]Section {
	all := map[int][]Section{}
	for _, part := range g.Parts() {
		tree, err := part.Tree()
		if err != nil {
			continue // no plan is made for such a grid
		}
		// owners has, for each of the tree's sections, the relay whose lines they count as. places has each relay's in its zone's list.
		owners, places := make([]node.ID, len(tree.Sections)), map[node.ID]int{}
		for i, cut := range tree.Sections {
			if cut.Relay == grid.None {
				continue
			}
			id, above := n.relayNamed[g.Relays[cut.Relay].Name], owners[cut.Parent]
			fedWithin := above != 0 && above.Zone() == id.Zone()
			owners[i] = above
			if !fedWithin || !n.Plan.Zones[id.Zone()].Relays[id.Index()].IsFuse() {
				section := Section{Relay: id.Index(), Above: -1}
				if fedWithin {
					section.Above = places[above]
				}
				owners[i], places[id] = id, len(all[id.Zone()])
				all[id.Zone()] = append(all[id.Zone()], section)
			}
			for _, line := range cut.Lines {
				addLine(all[id.Zone()], places[owners[i]], g.Lines[line].LengthKm)
			}
		}
	}
	return all
}

func addLine(sections []Section, place int, km float64) {
	sections[place].Km += km
	for ; place >= 0; place = sections[place].Above {
		sections[place].BeyondKm += km
	}
}
