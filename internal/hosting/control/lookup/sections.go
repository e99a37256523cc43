package lookup

import (
	"cmp"
	"slices"
	"sync"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Section is a feeder's lines from one relay to the next ones. Those beyond a fuse belong to the relay before it.
type Section struct {
	// Relay feeds it, and has the Name. A switch can make that another feeder's. It is 0 next to the battery of the island of that Name.
	Relay node.ID
	Name  string
	// Above is the place in the list of the section that feeds this one, or -1.
	Above int
	// Km is its length, and BeyondKm that of all that its relay feeds, on any feeder.
	Km, BeyondKm float64
}

// layout has the sections of every feeder.
type layout struct {
	normal map[int][]Section
	// parts are by zone, and zoneOfLine is by the grid's index.
	parts      map[int]*part
	zoneOfLine map[int]int
}

// part is a piece of the grid that no tie leaves. It keeps its zones' sections for the switches that were last away.
type part struct {
	*grid.Part
	mutex              sync.Mutex
	transfers, islands []int
	sections           map[int][]Section
}

// Sections lists those of a zone in the normal topology, each after the one that feeds it. The first call works out those of every zone.
func (n *Names) Sections(zone int) []Section { return n.layout().normal[zone] }

// SectionsWith is Sections with some switches away, given by their indices in the plan. It has normal's if those make a loop.
func (n *Names) SectionsWith(zone int, isAway func(site int) bool) []Section {
	l := n.layout()
	p := l.parts[zone]
	if p == nil {
		return nil
	}
	transfers := slices.DeleteFunc(slices.Clone(p.Transfers), func(i int) bool { return !isAway(n.transferNamed[p.Grid.Transfers[i].Name]) })
	islands := slices.DeleteFunc(slices.Clone(p.Islands), func(i int) bool { return !isAway(n.islandNamed[p.Grid.Islands[i].Name]) })
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.sections == nil || !slices.Equal(transfers, p.transfers) || !slices.Equal(islands, p.islands) {
		p.transfers, p.islands, p.sections = transfers, islands, l.normal
		if tree, err := p.TreeWith(transfers, islands); err == nil {
			p.sections = n.sectionsIn(p, tree, l.zoneOfLine)
		}
	}
	return p.sections[zone]
}

// Supplier is the zone that feeds another while a switch is away, if one does.
func (n *Names) Supplier(site *plan.Site, fed int) (zone int, found bool) {
	feeders := n.Feeders(site)
	if len(feeders) < 2 || feeders[0] != fed {
		return 0, false
	}
	return feeders[1], true
}

func (n *Names) layoutOf(g *grid.Grid) *layout {
	l := &layout{map[int][]Section{}, map[int]*part{}, map[int]int{}}
	for _, piece := range g.Parts() {
		tree, err := piece.Tree()
		if err != nil {
			continue // no plan is made for such a grid
		}
		for _, cut := range tree.Sections {
			for i := 0; i < len(cut.Lines) && cut.Relay != grid.None; i++ {
				l.zoneOfLine[cut.Lines[i]] = n.relayNamed[g.Relays[cut.Relay].Name].Zone()
			}
		}
		p := &part{Part: piece}
		for zone, sections := range n.sectionsIn(p, tree, l.zoneOfLine) {
			l.normal[zone], l.parts[zone] = sections, p
		}
	}
	return l
}

// sectionsIn gives each zone the sections of a tree that its relays feed, or that have lines of its own.
func (n *Names) sectionsIn(p *part, tree *grid.Tree, zoneOfLine map[int]int) map[int][]Section {
	type share struct{ cut, zone int }
	g, all, places := p.Grid, map[int][]Section{}, map[share]int{}
	// heads has, for each cut of the tree, the one that its lines count with.
	heads, fed := make([]int, len(tree.Sections)), n.feedsOf(p, tree)
	placeOf := func(head, zone int) int {
		if _, listed := places[share{head, zone}]; !listed {
			section := fed[head]
			if parent := tree.Sections[head].Parent; parent != grid.None {
				if above, within := places[share{heads[parent], zone}]; within {
					section.Above = above
				}
			}
			places[share{head, zone}], all[zone] = len(all[zone]), append(all[zone], section)
		}
		return places[share{head, zone}]
	}
	for i, cut := range tree.Sections {
		heads[i] = i
		if cut.Relay != grid.None && n.joins(fed[i].Relay, fed[heads[cut.Parent]]) {
			heads[i] = heads[cut.Parent]
		}
		head := fed[heads[i]]
		if head.Relay != 0 {
			placeOf(heads[i], head.Relay.Zone())
		}
		for _, line := range cut.Lines {
			zone, owned := zoneOfLine[line]
			if !owned { // it is a tie, or a busbar's
				zone = head.Relay.Zone()
			}
			if head.Relay != 0 || (owned && head.Name != "") {
				place := placeOf(heads[i], zone)
				all[zone][place].Km += g.Lines[line].LengthKm
			}
		}
	}
	return all
}

// joins reports whether the lines beyond a device count with the section above, as those beyond a fuse do that is no feeder's head.
func (n *Names) joins(device node.ID, above Section) bool {
	fedWithin := above.Name != "" && cmp.Or(above.Relay, device).Zone() == device.Zone()
	return fedWithin && n.Plan.Zones[device.Zone()].Relays[device.Index()].IsFuse()
}

// feedsOf says what feeds each cut of a tree, and how much that feeds in all. A busbar's has no name.
func (n *Names) feedsOf(p *part, tree *grid.Tree) []Section {
	g, fed := p.Grid, make([]Section, len(tree.Sections))
	for i, cut := range slices.Backward(tree.Sections) {
		fed[i].Above = -1
		for _, line := range cut.Lines {
			fed[i].BeyondKm += g.Lines[line].LengthKm
		}
		if cut.Relay != grid.None {
			fed[i].Name = g.Relays[cut.Relay].Name
			fed[i].Relay = n.relayNamed[fed[i].Name]
			fed[cut.Parent].BeyondKm += fed[i].BeyondKm
		}
	}
	for _, island := range p.islands {
		if cut := tree.OfBus(g.Islands[island].Bus); tree.Sections[cut].Relay == grid.None {
			fed[cut].Name = g.Islands[island].Name
		}
	}
	return fed
}
