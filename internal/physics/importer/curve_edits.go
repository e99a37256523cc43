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
	var before []protection.Element
	(*own).Map(func(element protection.Element) protection.Element {
		before = append(before, element)
		return element
	})
	// The earlier import may have given a curve the name that it came with, and not the one that it has in that grid.
	return slices.ContainsFunc([]bool{false, true}, func(asItCame bool) bool {
		asBefore := (*is.value.(**protection.Settings)).Map(func(element protection.Element) protection.Element {
			if at := slices.IndexFunc(before, func(old protection.Element) bool { return haveOneCurve(old, element) }); at >= 0 {
				if e.wasScaled(before[at].Table, element.Table) {
					e.refuseCurve(entry, before[at].Curve, scaledDoubt)
				}
				element = e.onEarlierCurve(element, before[at])
			}
			if asItCame {
				element.Curve = protection.Curve(strings.TrimSuffix(string(element.Curve), draft.OtherCurve))
			}
			return element
		})
		return e.old[mark(markGiven, entry, is.name, textOf(asBefore))]
	})
}

// haveOneCurve says whether two elements' tables have the same name, or the same times.
func haveOneCurve(one, other protection.Element) bool {
	return one.Table != nil && other.Table != nil &&
		(one.Curve == other.Curve || slices.EqualFunc(one.Table.Points, other.Table.Points, func(p, q protection.Point) bool { return p[1] == q[1] }))
}

// onEarlierCurve gives an element as the earlier import would have written it. An outdated one made each curve start at 1.
func (e *edits) onEarlierCurve(element, old protection.Element) protection.Element {
	if e.earlier.HasOutdatedImport() {
		scaled := draft.Curve{IsFuse: element.Table.Fuse, IsInAmps: true, Points: element.Table.Points, Clearing: element.Table.Clearing}.Element()
		element.PickupA, old.Table = draft.Round(element.PickupA*scaled.PickupA), scaled.Table
	}
	element.Curve, element.Table = old.Curve, old.Table
	return element
}
