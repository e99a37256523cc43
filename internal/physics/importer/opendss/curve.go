package opendss

import (
	"fmt"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/importer/script"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// builtInPoints are those of OpenDSS's own tabulated curves.
func builtInPoints(name string) []protection.Point {
	return map[string][]protection.Point{
		"a":     {{1, 0.15}, {2.5, 0.07}, {4.5, 0.05}, {8, 0.045}, {14, 0.045}},
		"d":     {{1, 6}, {2.5, 0.7}, {4.5, 0.2}, {8, 0.06}, {14, 0.02}},
		"tlink": {{2, 300}, {2.1, 100}, {3, 10.1}, {4, 4}, {6, 1.4}, {22, 0.1}, {50, 0.02}},
		"klink": {{2, 300}, {2.2, 20}, {3, 4}, {4, 1.3}, {6, 0.41}, {30, 0.02}},
	}[name]
}

// isLink reports whether a curve is one of OpenDSS's own two links, which Save Circuit writes out.
func (b *builder) isLink(name string) bool {
	own := b.script.Find("tcc_curve", name)
	return (name == "tlink" || name == "klink") && (own == nil || slices.Equal(readPoints(own), builtInPoints(name)))
}

func link(curve string, ratingA float64) protection.Link {
	return protection.Link(fmt.Sprintf("%g%s", ratingA, strings.ToUpper(curve[:1])))
}

// element returns the element for a named curve, whose multiples are of baseA.
//
// Any `TCC_Curve` is taken point for point, and so are `A` and `D`. `mod_inv`, `very_inv` and `ext_inv` are the IEEE curves.
// With a pickup of 1, its points are amps, and the first is the pickup. Otherwise none may be below 1.
//
//reference:opendss Protective devices
func (d device) element(name string, baseA, dial float64) protection.Element {
	if baseA == 0 {
		return protection.Element{}
	}
	points, own := builtInPoints(name), d.script.Find("tcc_curve", name)
	if own != nil {
		points = readPoints(own)
	}
	standard := map[string]protection.Curve{
		"definite": protection.Definite, "mod_inv": protection.IEEEModerate, "very_inv": protection.IEEEVery, "ext_inv": protection.IEEEExtreme,
	}[name]
	switch {
	case own == nil && standard != "":
		return protection.Element{Curve: standard, PickupA: baseA, TMS: dial}
	case d.Class == "fuse" && d.isLink(name):
		d.Note("T and K links are the band of the standard link, not OpenDSS's one curve", d.String())
		e, err := link(name, baseA).Element()
		if err != nil {
			d.refuse("%v", err)
		}
		return e
	case len(points) == 0:
		return d.suppliedElement(name, baseA, dial)
	}
	if len(points) == 1 {
		points = append(points, protection.Point{1000 * points[0][0], points[0][1]})
	}
	e, err := d.Tabulated(draft.Curve{Name: name, IsFuse: d.Class == "fuse", IsInAmps: d.Class != "fuse" && baseA == 1, Points: points})
	if err != nil {
		d.refuse("tcc_curve.%s: %v", name, err)
	}
	e.PickupA, e.TMS = draft.Round(e.PickupA*baseA), dial
	return e
}

// suppliedElement is element for a curve that the model does not hold.
func (d device) suppliedElement(name string, baseA, dial float64) protection.Element {
	e, found := d.SuppliedCurve(d.supplied, name)
	if !found || e.IsFuse() || d.Class == "fuse" {
		d.refuse("there is no curve %q", name)
		return protection.Element{}
	}
	e.PickupA, e.TMS = baseA, dial
	return e
}

func readPoints(o *script.Object) []protection.Point {
	points := make([]protection.Point, o.Int("npts", 0, protection.MaxPoints))
	for axis, name := range []string{"c_array", "t_array"} {
		p, given := o.Last(name)
		if !given || len(points) == 0 || len(p.List()) != len(points) {
			o.Failf("it needs npts, and that many values in each of c_array and t_array")
			return nil
		}
		for i, value := range p.Numbers() {
			points[i][axis] = value
		}
	}
	return points
}
