package grid

import (
	"fmt"
	"slices"
)

// None stands for a missing index.
const None = -1

// Section is what one relay protects as primary: everything from it to the next relays.
type Section struct {
	// Relay feeds the section. It is None for a busbar, which a source feeds directly.
	Relay int
	// Reversed is set when a transfer makes the source's current pass the relay backwards.
	// The relay's own line then lies in the parent section.
	Reversed bool
	// Parent and Children index the tree's sections. A busbar's Parent is None.
	Parent   int
	Children []int
	// Depth counts the relays from the source, this one included.
	Depth int

	Buses, Lines, Sites, Loads []int
}

// Tree is one topology of a part, cut at its relays. It leaves out whatever no source reaches.
type Tree struct {
	// Sections come after their parents.
	Sections []Section

	part  *Part
	ofBus []int
}

// OfBus returns the section that holds one of the part's buses, or None if it is dead.
func (t *Tree) OfBus(bus int) int { return t.ofBus[Local(t.part.Buses, bus)] }

// OfLine returns the section that holds a line, or None if it is dead.
func (t *Tree) OfLine(line int) int {
	return slices.IndexFunc(t.Sections, func(s Section) bool { return Local(s.Lines, line) >= 0 })
}

// OfRelay returns the section that a relay feeds, or None if it carries no current.
func (t *Tree) OfRelay(relay int) int {
	return slices.IndexFunc(t.Sections, func(s Section) bool { return s.Relay == relay })
}

// Tree returns the topology with the given transfers in force. Loops within a section are
// fine; it is an error if a relay lies on a loop or between two sources.
func (p *Part) Tree(transfers ...int) (*Tree, error) { return p.TreeWith(transfers, nil) }

// TreeWith is Tree with some islands formed too. Their batteries feed sections that have no relay.
func (p *Part) TreeWith(transfers, formed []int) (*Tree, error) {
	g := p.Grid
	closed := func(line int) bool { return g.InService(line, transfers) && !g.IsBoundary(line, formed) }
	pieces, relaysAt := p.cut(closed)
	piece := func(bus int) int { return pieces.first(Local(p.Buses, bus)) }
	t := &Tree{part: p, ofBus: slices.Repeat([]int{None}, len(p.Buses))}

	var starts []int
	grow := func(bus int, s Section) {
		t.ofBus[piece(bus)] = len(t.Sections)
		t.Sections, starts = append(t.Sections, s), append(starts, piece(bus))
	}
	roots := each(p.Sources, func(source int) int { return g.Sources[source].Bus })
	for _, i := range formed {
		if Local(p.Islands, i) >= 0 {
			roots = append(roots, g.Islands[i].Bus)
		}
	}
	for _, bus := range roots {
		if t.ofBus[piece(bus)] == None {
			grow(bus, Section{Relay: None, Parent: None})
		}
	}
	for s := 0; s < len(t.Sections); s++ {
		for _, relay := range relaysAt[starts[s]] {
			if relay == t.Sections[s].Relay {
				continue
			}
			near, beyond := g.Ends(relay)
			reversed := piece(near) != starts[s]
			if reversed {
				beyond = near
			}
			if t.ofBus[piece(beyond)] != None {
				return nil, fmt.Errorf("relay %q lies on a loop or between two sources; feeders must be radial", g.Relays[relay].Name)
			}
			add(&t.Sections[s].Children, len(t.Sections))
			grow(beyond, Section{Relay: relay, Reversed: reversed, Parent: s, Depth: t.Sections[s].Depth + 1})
		}
	}
	for i := range t.ofBus {
		t.ofBus[i] = t.ofBus[pieces.first(i)]
	}
	t.fill(closed)
	return t, nil
}

// cut joins the buses that no relay separates, and lists the relays around each such piece.
func (p *Part) cut(closed func(line int) bool) (pieces sets, relaysAt map[int][]int) {
	g := p.Grid
	guarded := make(map[int]bool, len(p.Relays))
	for _, relay := range p.Relays {
		guarded[g.Relays[relay].Line] = true
	}
	pieces = p.join(func(i int) bool { return !guarded[p.Lines[i]] && closed(p.Lines[i]) })
	relaysAt = make(map[int][]int)
	for _, relay := range p.Relays {
		if closed(g.Relays[relay].Line) {
			near, far := g.Ends(relay)
			for _, bus := range []int{near, far} {
				piece := pieces.first(Local(p.Buses, bus))
				relaysAt[piece] = append(relaysAt[piece], relay)
			}
		}
	}
	return pieces, relaysAt
}

// fill lists what each section holds.
func (t *Tree) fill(closed func(line int) bool) {
	p, g := t.part, t.part.Grid
	var dead Section
	at := func(bus int) *Section {
		if s := t.OfBus(bus); s != None {
			return &t.Sections[s]
		}
		return &dead
	}
	farEnd := make(map[int]int, len(p.Relays))
	for _, relay := range p.Relays {
		_, farEnd[g.Relays[relay].Line] = g.Ends(relay)
	}
	for _, line := range p.Lines {
		bus, guarded := farEnd[line]
		if !guarded {
			bus = g.Lines[line].From
		}
		if closed(line) {
			add(&at(bus).Lines, line)
		}
	}
	for _, bus := range p.Buses {
		add(&at(bus).Buses, bus)
	}
	for _, site := range p.Sites {
		add(&at(g.Sites[site].Bus).Sites, site)
	}
	for _, load := range p.Loads {
		add(&at(g.Loads[load].Bus).Loads, load)
	}
}
