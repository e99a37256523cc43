package draft

import (
	"cmp"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/omit"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// Join takes in another model as a network of its own, with a label before each of its names. Its taps must be settled.
func (d *Draft) Join(other *Draft, label string) {
	named := func(name string) string { return label + "." + name }
	d.joinLimits(other.Grid)
	d.joinNetwork(other.Grid, named)
	d.joinNames(other, named)
	for _, note := range other.AllNotes() {
		d.Notes = append(d.Notes, label+": "+note)
	}
	for _, item := range other.LeftOut {
		d.LeftOut = append(d.LeftOut, label+": "+item)
	}
	for flag, items := range other.applied {
		for _, item := range items {
			if flag != omit.Flag { // whose items are its own entries
				item += " of " + label
			}
			d.Applies(flag, item)
		}
	}
}

// joinLimits covers the loads and the voltages of both.
func (d *Draft) joinLimits(other *grid.Grid) {
	spread := func(g *grid.Grid) float64 {
		if slices.ContainsFunc(g.Loads, func(l grid.Load) bool { return l.Profile != "" }) {
			return cmp.Or(g.Limits.ProfileSpread, 1)
		}
		return 0
	}
	l, o := &d.Limits, other.Limits
	l.MinLoad, l.MaxLoad = min(l.MinLoad, o.MinLoad), max(l.MaxLoad, o.MaxLoad)
	l.MinSourcePU, l.MaxSourcePU = min(l.MinSourcePU, o.MinSourcePU), max(l.MaxSourcePU, o.MaxSourcePU)
	l.ProfileSpread = max(spread(d.Grid), spread(other))
}

func appendChanged[T any](list *[]T, more []T, change func(*T)) {
	for _, item := range more {
		change(&item)
		*list = append(*list, item)
	}
}

func (d *Draft) joinNetwork(other *grid.Grid, named func(string) string) {
	buses, conductors, lines := len(d.Buses), len(d.Conductors), len(d.Lines)
	appendChanged(&d.Buses, other.Buses, func(b *grid.Bus) { b.Name = named(b.Name) })
	appendChanged(&d.Conductors, other.Conductors, func(c *grid.Conductor) { c.Name = named(c.Name) })
	appendChanged(&d.Lines, other.Lines, func(l *grid.Line) {
		l.Name, l.From, l.To, l.Conductor = named(l.Name), buses+l.From, buses+l.To, conductors+l.Conductor
	})
	appendChanged(&d.Transformers, other.Transformers, func(t *grid.Transformer) {
		windings := t.Windings
		t.Name, t.Windings = named(t.Name), nil
		appendChanged(&t.Windings, windings, func(w *grid.Winding) { w.Bus += buses })
	})
	appendChanged(&d.Sources, other.Sources, func(s *grid.Source) { s.Name, s.Bus = named(s.Name), buses+s.Bus })
	appendChanged(&d.Loads, other.Loads, func(l *grid.Load) { l.Name, l.Bus = named(l.Name), buses+l.Bus })
	appendChanged(&d.Shunts, other.Shunts, func(s *grid.Shunt) { s.Name, s.Bus = named(s.Name), buses+s.Bus })
	appendChanged(&d.Groundings, other.Groundings, func(g *grid.Grounding) { g.Name, g.Bus = named(g.Name), buses+g.Bus })
	appendChanged(&d.Sites, other.Sites, func(s *grid.Site) { s.Name, s.Bus = named(s.Name), buses+s.Bus })
	appendChanged(&d.Relays, other.Relays, func(r *grid.Relay) {
		r.Name, r.Line = named(r.Name), lines+r.Line
		r.MapElements(func(e protection.Element) protection.Element {
			if _, _, isBuiltIn := other.CurveNamed(string(e.Curve)); !isBuiltIn {
				e.Curve = protection.Curve(named(string(e.Curve)))
			}
			return e
		})
	})
}

// joinNames takes in all that is found by name.
func (d *Draft) joinNames(other *Draft, named func(string) string) {
	for key, origin := range other.origins {
		d.origins[[2]string{key[0], named(key[1])}] = origin
	}
	for name, err := range other.Unset {
		d.Unset[named(name)] = err
	}
	for name, source := range other.Shots {
		d.Shots[named(name)] = source
	}
	for name, link := range other.Links {
		d.Links[named(name)] = link
	}
	for name, former := range other.GridForming {
		d.GridForming[Key(named(name))] = former
	}
	for line, point := range other.OpenPoints {
		d.OpenPoints[named(line)] = named(point)
	}
	for name, end := range other.CTs {
		d.CTs[named(name)] = LineEnd{named(end.Line), end.AtTo}
	}
	for leg, first := range other.LegOf {
		d.LegOf[named(leg)] = named(first)
	}
	for classed, name := range other.Classed {
		d.Classed[Key(named(classed))] = named(name)
	}
	for key, twins := range other.taken {
		key[1] = Key(named(key[1]))
		for _, twin := range twins {
			d.taken[key] = append(d.taken[key], named(twin))
		}
	}
}
