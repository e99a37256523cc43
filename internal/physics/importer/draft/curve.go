package draft

import (
	"fmt"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// Tabulated returns the element for a curve of amps and seconds, which picks up at its first point. Clearing may be nil.
// Devices with the same name and points share a curve.
func (d *Draft) Tabulated(name string, fuse bool, points, clearing []protection.Point) (protection.Element, error) {
	key := fmt.Sprint(name, fuse, points, clearing)
	element, known := d.tabulated[key]
	if !known {
		pickupA := points[0][0]
		multiples := func(points []protection.Point) (list []protection.Point) {
			for _, p := range points {
				list = append(list, protection.Point{Round(p[0] / pickupA), p[1]})
			}
			return list
		}
		if _, _, taken := d.CurveNamed(name); taken {
			name += "-table"
		}
		table := &protection.Table{Fuse: fuse, Points: multiples(points), Clearing: multiples(clearing)}
		element = protection.Element{Curve: protection.Curve(d.Unique("curve", name)), PickupA: Round(pickupA), TMS: 1, Table: table}
		d.tabulated[key] = element
	}
	return element, element.Table.Validate()
}
