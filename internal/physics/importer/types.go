package importer

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// keepTypes comes before the list of relays, which may name them. It takes the curves of the user's list.
//
// `default_type` is kept, and so is each `relay_type` or `curve` that you have added or corrected.
//
//reference:import Edits that are kept
func (e *edits) keepTypes(d *draft.Draft, listed []grid.NamedCurve) {
	declared, all := d.Curves, d.OwnCurves()
	for _, c := range listed {
		if !slices.ContainsFunc(all, func(own grid.NamedCurve) bool { return own.Name == c.Name }) {
			all = append(all, c)
		}
	}
	d.Curves = slices.Clone(all)
	mergeWhole(e, d, kind[grid.NamedCurve]{
		list: func(g *grid.Grid) *[]grid.NamedCurve { return &g.Curves },
		describe: func(_ *grid.Grid, c *grid.NamedCurve) (string, string) {
			return "curve " + string(c.Name), textOf(c.Table)
		},
		move:   func(*grid.NamedCurve) bool { return true },
		needed: true, writtenIfUsed: true,
	})
	e.curves.Curves = slices.Clone(d.Curves)
	// Those of the model and the list are written only while a device has them.
	d.Curves = slices.DeleteFunc(d.Curves, func(c grid.NamedCurve) bool { return slices.Contains(all, c) && !slices.Contains(declared, c) })
	mergeWhole(e, d, kind[*grid.RelayType]{
		list: func(g *grid.Grid) *[]*grid.RelayType { return &g.RelayTypes },
		describe: func(_ *grid.Grid, t **grid.RelayType) (string, string) {
			return "relay_type " + (*t).Name, textOf(withCurvesOf(&grid.Grid{}, *t))
		},
		move:   func(**grid.RelayType) bool { return true },
		needed: true,
	})
	for i, t := range d.RelayTypes {
		d.RelayTypes[i] = withCurvesOf(d.Grid, t)
	}
}

func withCurvesOf(g *grid.Grid, t *grid.RelayType) *grid.RelayType {
	bound := *t
	bound.Curves = slices.Clone(t.Curves)
	for i, offer := range t.Curves {
		_, bound.Curves[i].Table, _ = g.CurveNamed(string(offer.Curve))
	}
	return &bound
}

// bindRelays gives each relay the type and the curves that now have the names of its own.
func (e *edits) bindRelays(d *draft.Draft) {
	for i := range d.Relays {
		r := &d.Relays[i]
		if r.Type != nil {
			r.Type = cmp.Or(d.TypeNamed(r.Type.Name), r.Type)
		}
		r.MapElements(func(element protection.Element) protection.Element {
			_, table, _ := e.curves.CurveNamed(string(element.Curve))
			e.doubtCurve(d, r.Name, element, table)
			element.Table = cmp.Or(table, element.Table)
			return element
		})
		for name, value := range map[string]any{"type": r.Type, "fixed": r.Fixed, "in_service": r.InService} {
			if at := (place{"relay " + r.Name, name}); e.kept[at] != "" {
				e.kept[at] = textOf(value)
			}
		}
	}
}

// typesBlind stands for the blind time of whichever type a relay ends up with, as 0 does for its groups.
const typesBlind = time.Duration(-1)

// leaveToTypes takes out the values that relays only have from their types, so that those do not pass for edits and outlast the types.
func leaveToTypes(g *grid.Grid) {
	for i := range g.Relays {
		r := &g.Relays[i]
		groups, blind := typesValues(g, r)
		if r.Groups == groups {
			r.Groups = 0
		}
		if r.SwitchTime == blind {
			r.SwitchTime = typesBlind
		}
	}
}

// readFirstBlindTimes finds those that are no edits in a grid of an earlier version. Its marks have a type's time as a number. And
// early imports wrote the usual time on every relay, where it outranks a slower type's.
func (e *edits) readFirstBlindTimes() {
	if e.knowsAll() {
		return
	}
	e.staleBlind = map[string]bool{}
	for i := range e.earlier.Relays {
		r := &e.earlier.Relays[i]
		written := func(value time.Duration) string {
			return mark(markWritten, "relay "+r.Name, "switch_time", textOf(value))
		}
		_, blind := typesValues(e.earlier, r)
		isUnedited := r.SwitchTime == blind && e.old[written(blind)]
		if r.SwitchTime == grid.DefaultType().Blind && blind > r.SwitchTime {
			r.SwitchTime, e.staleBlind[r.Name], isUnedited = blind, true, true
		}
		if isUnedited && e.hasFirstMarks() {
			e.old[written(typesBlind)] = true
		}
	}
}

func (e *edits) noteStaleBlindTimes(d *draft.Draft) {
	for i := range d.Relays {
		if r := &d.Relays[i]; e.staleBlind[r.Name] && r.SwitchTime != grid.DefaultType().Blind {
			noteReplaced(d, place{"relay " + r.Name, "switch_time"})
		}
	}
}

// takeFromTypes undoes leaveToTypes.
func takeFromTypes(g *grid.Grid) {
	for i := range g.Relays {
		takeFromType(g, &g.Relays[i])
	}
}

func takeFromType(g *grid.Grid, r *grid.Relay) {
	groups, blind := typesValues(g, r)
	r.Groups = cmp.Or(r.Groups, groups)
	if r.SwitchTime == typesBlind {
		r.SwitchTime = blind
	}
}

func typesValues(g *grid.Grid, r *grid.Relay) (groups int, blind time.Duration) {
	if r.Fixed != nil {
		return 0, 0
	}
	return g.TypeOf(r).Groups, g.TypeOf(r).Blind
}

// isOnlyATypes says whether a relay's key has no more than an import writes for a type.
func isOnlyATypes(k key) bool {
	if k.name == "groups" {
		return k.isUsual() || *k.value.(*int) == grid.DefaultType().Groups
	}
	return k.name == "switch_time" && k.isUsual()
}
