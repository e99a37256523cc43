package importer

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// doubtCurve refuses an element that is the user's own, if its curve's name has come to mean something else.
func (e *edits) doubtCurve(d *draft.Draft, relay string, element protection.Element, now *protection.Table) {
	_, before, _ := e.earlier.CurveNamed(string(element.Curve))
	if before == nil || now == nil || element.Table != before || reflect.DeepEqual(before, now) {
		return
	}
	switch {
	case e.wasScaled(before, now):
		e.refuseCurve("relay "+relay, element.Curve, scaledDoubt)
	case d.IsShared(element.Curve), slices.ContainsFunc(e.earlier.Curves, func(c grid.NamedCurve) bool { return reflect.DeepEqual(c.Table, now) }):
		e.refuseCurve("relay "+relay, element.Curve, "and another input's curve now has that name; rename it in the grid, or give it those points")
	}
}

// wasScaled says whether an earlier import made a curve start at 1, which now starts higher.
func (e *edits) wasScaled(before, now *protection.Table) bool {
	return e.earlier.HasOutdatedImport() && before.Points[0][0] == 1 && now.Points[0][0] > 1
}

const scaledDoubt = "whose multiples an earlier import scaled; give that curve its true points, and the relay its true pickups"

func (e *edits) refuseCurve(entry string, curve protection.Curve, why string) {
	if doubt := fmt.Sprintf("%s is on the curve %q, %s", entry, curve, why); !slices.Contains(e.unkept, doubt) {
		e.unkept = append(e.unkept, doubt)
	}
}

// isUnchangedButForCurves says whether the import gives the settings that it gave before, apart from how their curves are written.
func (e *edits) isUnchangedButForCurves(entry string, was, is key) bool {
	own, areSettings := was.value.(**protection.Settings)
	if !areSettings || *own == nil || is.isUsual() {
		return false
	}
	given := *is.value.(**protection.Settings)
	isAsBefore := slices.ContainsFunc([]string{"", draft.OtherCurve}, func(ending string) bool {
		return e.old[mark(markGiven, entry, is.name, textOf(given.Map(func(element protection.Element) protection.Element { return e.asBefore(element, ending) })))]
	})
	if isAsBefore {
		e.doubtScaled(entry, *own, given)
	}
	return isAsBefore
}

// asBefore gives an element as the earlier import wrote it, if its curve's name then had that ending. An outdated one made each curve start at 1.
func (e *edits) asBefore(element protection.Element, ending string) protection.Element {
	if element.Table == nil {
		return element
	}
	element.Curve = givenName(element.Curve) + protection.Curve(ending)
	if e.earlier.HasOutdatedImport() {
		scaled := draft.Curve{IsFuse: element.Table.Fuse, IsInAmps: true, Points: element.Table.Points, Clearing: element.Table.Clearing}.Element()
		element.PickupA, element.Table = draft.Round(element.PickupA*scaled.PickupA), scaled.Table
	} else if _, table, _ := e.earlier.CurveNamed(string(element.Curve)); table != nil {
		element.Table = table
	}
	return element
}

// doubtScaled refuses the user's settings if they are on a scaled copy of a curve that the import gives that relay.
func (e *edits) doubtScaled(entry string, own, given *protection.Settings) {
	for _, was := range tabulated(own) {
		for _, is := range tabulated(given) {
			if givenName(was.Curve) == givenName(is.Curve) && e.wasScaled(was.Table, is.Table) {
				e.refuseCurve(entry, was.Curve, scaledDoubt)
			}
		}
	}
}

func tabulated(s *protection.Settings) (elements []protection.Element) {
	s.Map(func(element protection.Element) protection.Element {
		if element.Table != nil {
			elements = append(elements, element)
		}
		return element
	})
	return elements
}

// givenName is the name that a curve came with.
func givenName(curve protection.Curve) protection.Curve {
	name, _, _ := strings.Cut(string(curve), draft.OtherCurve)
	return protection.Curve(name)
}
