package studypage

import (
	"fmt"
	"math"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// edge is one edge of a curve's band, as points from which the script draws any setting of it.
type edge struct {
	// Points are multiples of pickup, and the seconds that they take with a TMS of 1.
	Points [][2]float32 `json:"points"`
	// AdderS is a fuse's arcing time, which no TMS scales.
	AdderS float64 `json:"adder_s"`
}

func shapeKey(e *protection.Element) string {
	return fmt.Sprint(e.Curve, " ", e.FlatAt, " ", e.FlatUpTo)
}

func shapeOf(e protection.Element) (edges [2]edge) {
	const points, nearest, furthest = 80, 1e-3, 2e3
	e.PickupA, e.TMS, e.AdderS = 1, 1, 0
	for i, one := range [...]protection.Element{e.Fastest(), e.Slowest()} {
		edges[i].AdderS, one.AdderS = one.AdderS, 0
		from, flat := one.CurveFrom(math.Inf(1)), one.FlatMultiple()
		for k, last := 0, 0.0; k <= points && last < flat; k++ {
			last = min(flat, from*(1+nearest*math.Pow(furthest/nearest, float64(k)/points)))
			edges[i].Points = append(edges[i].Points, [2]float32{float32(last), float32(one.CurveTime(last))})
		}
	}
	return edges
}
