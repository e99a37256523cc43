package draft

import (
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// Curve is a table of points, as a model or the user gives it. Clearing may be nil.
type Curve struct {
	Name             string
	IsFuse           bool
	Points, Clearing []protection.Point
}

// Element picks up at the curve's first point, in the unit of its points.
func (c Curve) Element() protection.Element {
	pickup := c.Points[0][0]
	multiples := func(points []protection.Point) (list []protection.Point) {
		for _, p := range points {
			list = append(list, protection.Point{Round(p[0] / pickup), p[1]})
		}
		return list
	}
	table := &protection.Table{Fuse: c.IsFuse, Points: multiples(c.Points), Clearing: multiples(c.Clearing)}
	return protection.Element{PickupA: Round(pickup), TMS: 1, Table: table}
}

// Tabulated is a curve's Element, under a name of the grid's. Devices with the same curve share its table.
func (d *Draft) Tabulated(c Curve) (protection.Element, error) {
	key := fmt.Sprint(c)
	element, known := d.tabulated[key]
	if !known {
		if _, _, taken := d.CurveNamed(c.Name); taken {
			c.Name += "-table"
		}
		element = c.Element()
		element.Curve = protection.Curve(d.Unique("curve", c.Name))
		d.tabulated[key] = element
	}
	return element, element.Table.Validate()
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
