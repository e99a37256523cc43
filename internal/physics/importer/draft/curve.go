package draft

import (
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// Curve is a table of points, as a model or the user gives it. Clearing may be nil.
type Curve struct {
	Name   string
	IsFuse bool
	// IsInAmps is set for a relay's curve whose points are not multiples of a pickup.
	IsInAmps         bool
	Points, Clearing []protection.Point
}

// Element keeps a relay's multiples as they are given, so that its pickup is the one in the relay. That pickup is 1 here.
// Any other curve has no pickup of its own, and takes its first point for one.
func (c Curve) Element() protection.Element {
	pickup := 1.0
	if c.IsFuse || c.IsInAmps {
		pickup = c.Points[0][0]
	}
	multiples := func(points []protection.Point) (list []protection.Point) {
		for _, p := range points {
			list = append(list, protection.Point{Round(p[0] / pickup), p[1]})
		}
		return list
	}
	table := &protection.Table{Fuse: c.IsFuse, Points: multiples(c.Points), Clearing: multiples(c.Clearing)}
	return protection.Element{PickupA: Round(pickup), TMS: 1, Table: table}
}

// tabulated is a curve's element, which has the grid's name for it, and the name that the curve came with.
type tabulated struct {
	protection.Element
	given string
}

// Tabulated is a curve's Element, under a name of the grid's. Devices with the same curve share its table.
func (d *Draft) Tabulated(c Curve) (protection.Element, error) {
	given := c.Name
	c.Name = Key(given)
	key := fmt.Sprint(c)
	t, known := d.tabulated[key]
	if !known {
		t = &tabulated{c.Element(), given}
		t.Curve = d.nameCurve(given, t.Table)
		d.tabulated[key] = t
	}
	return t.Element, t.Table.Validate()
}

// OtherCurve ends the name of a curve whose own is taken.
const OtherCurve = "-table"

// nameCurve returns the name of a declared curve that is the same, or else one that no other curve has.
func (d *Draft) nameCurve(name string, table *protection.Table) protection.Curve {
	for _, declared := range d.Curves {
		if Key(string(declared.Name)) == Key(name) && reflect.DeepEqual(declared.Table, table) {
			return declared.Name
		}
	}
	if d.isCurve(name) {
		name += OtherCurve
	}
	for {
		if unique := d.Unique("curve", name); !d.isCurve(unique) {
			return protection.Curve(unique)
		}
	}
}

// isCurve says whether a built-in or a declared curve has a name, in any letter case.
func (d *Draft) isCurve(name string) bool {
	_, isBuiltIn := protection.ParseCurve(name)
	return isBuiltIn || slices.ContainsFunc(d.Curves, func(c grid.NamedCurve) bool { return Key(string(c.Name)) == Key(name) })
}

// SetCurvesApart renames each curve of a model's that differs from a declared one of its name. Call it once those are declared.
func (d *Draft) SetCurvesApart() {
	renamed := map[*protection.Table]protection.Curve{}
	for _, key := range slices.Sorted(maps.Keys(d.tabulated)) {
		t := d.tabulated[key]
		if d.isCurve(string(t.Curve)) {
			t.Curve = d.nameCurve(t.given, t.Table)
			renamed[t.Table] = t.Curve
		}
		d.noteNewName(t.given, t.Curve)
	}
	for i := range d.Relays {
		d.Relays[i].MapElements(func(e protection.Element) protection.Element {
			if name, isRenamed := renamed[e.Table]; isRenamed {
				e.Curve = name
			}
			return e
		})
	}
}

// NameCurves gives each of the user's curves its name in the grid, whether or not a device has it yet.
func (d *Draft) NameCurves(curves []Curve) (named []grid.NamedCurve) {
	for _, c := range curves {
		e, _ := d.Tabulated(c) // it was checked as it was read
		d.noteNewName(c.Name, e.Curve)
		named = append(named, grid.NamedCurve{Name: e.Curve, Table: e.Table})
	}
	return named
}

// IsShared says whether a curve came with this name, and had to take another.
func (d *Draft) IsShared(name protection.Curve) bool {
	for _, t := range d.tabulated {
		if Key(t.given) == Key(string(name)) && t.Curve != name {
			return true
		}
	}
	return false
}

func (d *Draft) noteNewName(given string, name protection.Curve) {
	if Key(given) != Key(string(name)) {
		d.Note("these curves differ from another of the same name, and keep their own points", fmt.Sprintf("%s is now %s", given, name))
	}
}

// SuppliedCurve is Tabulated for the user's curve of a name, if there is one.
func (d *Draft) SuppliedCurve(supplied Supplied, name string) (protection.Element, bool) {
	at := slices.IndexFunc(supplied.Curves, func(c Curve) bool { return Key(c.Name) == Key(name) })
	if at < 0 {
		return protection.Element{}, false
	}
	d.Applies(CurveList, name)
	element, _ := d.Tabulated(supplied.Curves[at]) // it was checked as it was read
	return element, true
}

// Scratch returns a draft for a reading that may fail. Its notes are lost, but its curves have the names that they would have in this one.
func (d *Draft) Scratch() *Draft {
	scratch := New("")
	scratch.Curves, scratch.tabulated, scratch.taken = d.Curves, d.tabulated, d.taken
	return scratch
}
