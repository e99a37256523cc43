package studypage

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// rerouting is what a transfer or an island does to a feeder's diagram.
type rerouting struct {
	Name string `json:"name"`
	// From is the feeder that opens Line. To is the one that takes its load, and is empty for an island.
	From string `json:"from"`
	To   string `json:"to,omitzero"`
	Line string `json:"line"`
	// TieRelay names the relay on the tie, if it has one.
	TieRelay string `json:"tie_relay,omitzero"`
	// Opens is the place of the relay whose section has Line, or -1 in the other feeder. AtRelay says that it is that relay's own line.
	Opens   int  `json:"opens"`
	AtRelay bool `json:"at_relay"`
	// Beyond are the places of the relays that Line parts from the substation.
	Beyond []int `json:"beyond"`
}

// reroutings has one for each transfer and island that opens a line of a feeder, or feeds another from it.
func (s *study) reroutings(f *feeder, part *grid.Part, normal *grid.Tree) []rerouting {
	g, zone, all := s.grid, f.zone.Index, []rerouting{}
	add := func(r rerouting, line int, transfers, islands []int) {
		away, err := part.TreeWith(transfers, islands)
		r.Line, r.Opens, r.Beyond = g.Lines[line].Name, -1, []int{}
		for place, relay := range f.listed[:f.Own] {
			if normal.OfRelay(relay) == normal.OfLine(line) {
				r.Opens, r.AtRelay = place, g.Relays[relay].Line == line
			}
			// One that would close a loop has no tree, and is refused by the plan.
			if _, far := g.Ends(relay); err == nil && headOf(away, far) != headOf(normal, far) {
				r.Beyond = append(r.Beyond, place)
			}
		}
		all = append(all, r)
	}
	for _, index := range part.Transfers {
		t := &g.Transfers[index]
		if t.From != zone && t.To != zone {
			continue
		}
		r := rerouting{Name: t.Name, From: g.Feeders[t.From].Name, To: g.Feeders[t.To].Name}
		if i := slices.IndexFunc(part.Relays, func(relay int) bool { return g.Relays[relay].Line == t.Close }); i >= 0 {
			r.TieRelay = g.Relays[part.Relays[i]].Name
		}
		add(r, t.Open, []int{index}, nil)
	}
	for _, index := range part.Islands {
		if island := &g.Islands[index]; island.Feeder == zone {
			add(rerouting{Name: island.Name, From: f.zone.Name}, island.Boundary, nil, []int{index})
		}
	}
	return all
}

// headOf is the first relay on the way from its source to a bus, or grid.None.
func headOf(tree *grid.Tree, bus int) int {
	head := grid.None
	for at := tree.OfBus(bus); at != grid.None && tree.Sections[at].Relay != grid.None; at = tree.Sections[at].Parent {
		head = tree.Sections[at].Relay
	}
	return head
}
