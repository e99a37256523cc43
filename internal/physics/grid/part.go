package grid

import "slices"

// Part is a piece of the grid that is electrically separate from the rest in every allowed
// topology: usually one substation. Its lists hold the grid's indexes, in rising order.
type Part struct {
	Grid *Grid

	Buses, Transformers, Sources, Loads, Shunts, Groundings []int
	// Lines leaves out open lines that no transfer closes, and Relays those on them.
	Lines                                      []int
	Feeders, Relays, Sites, Transfers, Islands []int
	// Barred are those of Transfers that are never in force.
	Barred []int
}

// Permitted lists the transfers that are not barred.
func (p *Part) Permitted() []int {
	return slices.DeleteFunc(slices.Clone(p.Transfers), func(transfer int) bool { return slices.Contains(p.Barred, transfer) })
}

// Barring returns the part with some more transfers barred.
func (p *Part) Barring(transfers ...int) *Part {
	part := *p
	part.Barred = slices.Concat(p.Barred, transfers)
	return &part
}

// Parts splits a valid grid, in order of each part's first bus.
func (g *Grid) Parts() []*Part {
	usable := make([]bool, len(g.Lines))
	for _, t := range g.Transfers {
		usable[t.Close] = true
	}
	joined := newSets(len(g.Buses))
	for i, line := range g.Lines {
		if usable[i] = usable[i] || !line.Open; usable[i] {
			joined.join(line.From, line.To)
		}
	}
	for _, t := range g.Transformers {
		for _, w := range t.Windings {
			joined.join(t.Windings[0].Bus, w.Bus)
		}
	}

	var parts []*Part
	at := make([]*Part, len(g.Buses))
	for bus := range g.Buses {
		if at[bus] = at[joined.first(bus)]; at[bus] == nil {
			at[bus] = &Part{Grid: g}
			parts = append(parts, at[bus])
		}
		add(&at[bus].Buses, bus)
	}
	for i, line := range g.Lines {
		if usable[i] {
			add(&at[line.From].Lines, i)
		}
	}
	for i, r := range g.Relays {
		if usable[r.Line] {
			part := at[g.Lines[r.Line].From]
			add(&part.Relays, i)
			add(&part.Feeders, r.Feeder)
		}
	}
	for i, t := range g.Transformers {
		add(&at[t.Windings[0].Bus].Transformers, i)
	}
	for i, s := range g.Sources {
		add(&at[s.Bus].Sources, i)
	}
	for i, l := range g.Loads {
		add(&at[l.Bus].Loads, i)
	}
	for i, s := range g.Shunts {
		add(&at[s.Bus].Shunts, i)
	}
	for i, s := range g.Groundings {
		add(&at[s.Bus].Groundings, i)
	}
	for i, s := range g.Islands {
		add(&at[s.Bus].Islands, i)
	}
	for i, s := range g.Sites {
		add(&at[s.Bus].Sites, i)
	}
	for i, t := range g.Transfers {
		add(&at[g.Lines[t.Close].From].Transfers, i)
	}
	for _, part := range parts {
		slices.Sort(part.Feeders)
		part.Feeders = slices.Compact(part.Feeders)
	}
	return parts
}

// Join returns one or more of a grid's parts as one.
func Join(parts ...*Part) *Part {
	all := &Part{Grid: parts[0].Grid}
	for i, list := range all.lists() {
		for _, part := range parts {
			*list = append(*list, *part.lists()[i]...)
		}
		slices.Sort(*list)
	}
	return all
}

func (p *Part) lists() []*[]int {
	return []*[]int{&p.Buses, &p.Lines, &p.Transformers, &p.Sources, &p.Loads, &p.Shunts, &p.Groundings, &p.Feeders, &p.Relays, &p.Sites, &p.Transfers, &p.Islands}
}

func add(list *[]int, index int) { *list = append(*list, index) }

// InService says whether a line is closed while the given transfers are in force.
func (g *Grid) InService(line int, transfers []int) bool {
	for _, t := range transfers {
		switch line {
		case g.Transfers[t].Open:
			return false
		case g.Transfers[t].Close:
			return true
		}
	}
	return !g.Lines[line].Open
}

// IsBoundary says whether a line is isolated while the given islands are formed.
func (g *Grid) IsBoundary(line int, formed []int) bool {
	return slices.ContainsFunc(formed, func(island int) bool { return g.Islands[island].Boundary == line })
}

// Reached says, for each of the part's buses, whether transformers and closed lines join it to
// one of the roots. Closed is asked about places in the part's list of lines.
func (p *Part) Reached(roots []int, closed func(place int) bool) []bool {
	pieces := p.join(closed)
	reached := make([]bool, len(p.Buses))
	for _, bus := range roots {
		reached[pieces.first(Local(p.Buses, bus))] = true
	}
	for i := range reached {
		reached[i] = reached[pieces.first(i)]
	}
	return reached
}

// join puts the buses at the ends of each transformer and each closed line in one set.
func (p *Part) join(closed func(place int) bool) sets {
	g := p.Grid
	pieces := newSets(len(p.Buses))
	for i, line := range p.Lines {
		if closed(i) {
			pieces.join(Local(p.Buses, g.Lines[line].From), Local(p.Buses, g.Lines[line].To))
		}
	}
	for _, transformer := range p.Transformers {
		windings := g.Transformers[transformer].Windings
		for _, w := range windings {
			pieces.join(Local(p.Buses, windings[0].Bus), Local(p.Buses, w.Bus))
		}
	}
	return pieces
}

// Local returns the place of a grid index in one of a part's lists, or -1.
func Local(list []int, index int) int {
	// A generated part's indexes are consecutive, which saves the search.
	if len(list) > 0 {
		if guess := index - list[0]; guess >= 0 && guess < len(list) && list[guess] == index {
			return guess
		}
	}
	if place, found := slices.BinarySearch(list, index); found {
		return place
	}
	return -1
}

// sets is a union-find in which each set is named by its lowest member.
type sets []int

func newSets(size int) sets {
	s := make(sets, size)
	for i := range s {
		s[i] = i
	}
	return s
}

func (s sets) first(member int) int {
	for s[member] != member {
		s[member] = s[s[member]]
		member = s[member]
	}
	return member
}

func (s sets) join(a, b int) {
	a, b = s.first(a), s.first(b)
	s[max(a, b)] = min(a, b)
}

// HasOutage says whether the outage case differs from the normal one.
func (p *Part) HasOutage() bool {
	g := p.Grid
	return slices.ContainsFunc(p.Sources, func(s int) bool { return g.Sources[s].OutageFactor > 0 || g.Sources[s].Outage != nil }) ||
		slices.ContainsFunc(p.Lines, func(l int) bool { return g.Conductors[g.Lines[l].Conductor].OutageRFactor > 0 })
}
