package grid

import (
	"fmt"
	"slices"
)

// topology checks that every allowed topology is fed and radial, and that the feeders match it.
//
// A source must reach every bus, normally and in each transfer. Loops and parallel sources are allowed as long as no relay lies on
// them.
//
//reference:grid What is refused
func (c *checker) topology(g *Grid) {
	guarded := make([]bool, len(g.Lines))
	for _, r := range g.Relays {
		c.table, c.name = "relay", r.Name
		c.need(!guarded[r.Line], "line", "has another relay already")
		guarded[r.Line] = true
	}
	parts, relays := make([]int, len(g.Feeders)), make([]bool, len(g.Relays))
	for _, part := range g.Parts() {
		c.part(part)
		for _, feeder := range part.Feeders {
			parts[feeder]++
		}
		for _, relay := range part.Relays {
			relays[relay] = true
		}
	}
	if relay := slices.Index(relays, false); relay >= 0 {
		c.table, c.name = "relay", g.Relays[relay].Name
		c.need(false, "line", "is open, and no transfer closes it")
	}
	for feeder, count := range parts {
		c.table, c.name = "feeder", g.Feeders[feeder].Name
		c.need(count > 0, "name", "no relay belongs to it")
		c.need(count < 2, "name", "its relays lie in networks that are not connected")
	}
}

func (c *checker) part(p *Part) {
	g := p.Grid
	normal, err := p.Tree()
	if err != nil {
		c.table = ""
		c.need(false, "relay", err.Error())
		return
	}
	if bus := normal.deadBus(); bus != None {
		c.table, c.name = "bus", g.Buses[bus].Name
		c.need(false, "name", "no source reaches it")
		return
	}
	for _, section := range normal.Sections {
		if section.Reversed {
			c.table, c.name = "relay", g.Relays[section.Relay].Name
			c.need(false, "at_to", "must put the relay at the end of its line that is nearer the source")
		}
	}
	for _, transfer := range p.Transfers {
		c.table, c.name = "transfer", g.Transfers[transfer].Name
		c.move(normal, transfer)
	}
	for _, island := range p.Islands {
		c.table, c.name = "island", g.Islands[island].Name
		c.formed(normal, island)
	}
	c.services(p)
}

func (c *checker) formed(normal *Tree, island int) {
	p := normal.part
	i := &p.Grid.Islands[island]
	sources := each(p.Sources, func(source int) int { return p.Grid.Sources[source].Bus })
	reached := p.Reached(sources, func(place int) bool { return p.Lines[place] != i.Boundary && p.Grid.InService(p.Lines[place], nil) })
	c.need(!reached[Local(p.Buses, i.Bus)], "boundary", "does not cut the battery's bus off from the sources")
	c.need(normal.feederOf(i.Boundary) == i.Feeder, "feeder", "is not the feeder of the boundary")
}

// services refuses a transformer that is said to be a service transformer, and cannot be one.
func (c *checker) services(p *Part) {
	var services []Service
	for _, index := range p.Transformers {
		if t := &p.Grid.Transformers[index]; t.Service != nil && *t.Service || t.Link != "" {
			if services == nil {
				services = p.Services()
			}
			_, found := slices.BinarySearchFunc(services, index, func(s Service, index int) int { return s.Transformer - index })
			c.table, c.name = "transformer", t.Name
			c.need(found || t.Service != nil && *t.Service, "link", "applies only to a service transformer; give this one a [[relay]] with a link, on the line before it")
			c.need(found, "service", "a relay, a tie or a source lies behind it, so its secondary cannot be left out")
		}
	}
}

func (c *checker) move(normal *Tree, transfer int) {
	g := normal.part.Grid
	t := &g.Transfers[transfer]
	moved, err := normal.part.Tree(transfer)
	if err != nil {
		c.need(false, "close", err.Error())
		return
	}
	if bus := moved.deadBus(); bus != None {
		c.need(false, "open", fmt.Sprintf("leaves bus %q without a source", g.Buses[bus].Name))
		return
	}
	c.need(normal.feederOf(t.Open) == t.From, "from", "is not the feeder of the line that opens")
	c.need(moved.feederOf(t.Close) == t.To, "to", "is not the feeder that supplies the tie")
}

func (t *Tree) deadBus() int {
	if i := slices.Index(t.ofBus, None); i >= 0 {
		return t.part.Buses[i]
	}
	return None
}

// feederOf gives the feeder whose head relay supplies a line, or None.
func (t *Tree) feederOf(line int) int { return t.feederAbove(t.OfLine(line)) }

// SiteFeeders gives the feeder that each site of a valid grid is normally on, or None.
func (g *Grid) SiteFeeders() []int {
	feeders := slices.Repeat([]int{None}, len(g.Sites))
	for _, p := range g.Parts() {
		if normal, err := p.Tree(); err == nil {
			for _, site := range p.Sites {
				feeders[site] = normal.feederAbove(normal.ofBus[Local(p.Buses, g.Sites[site].Bus)])
			}
		}
	}
	return feeders
}

func (t *Tree) feederAbove(section int) int {
	feeder := None
	for at := section; at != None && t.Sections[at].Relay != None; at = t.Sections[at].Parent {
		feeder = t.part.Grid.Relays[t.Sections[at].Relay].Feeder
	}
	return feeder
}
