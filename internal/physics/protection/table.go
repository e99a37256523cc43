package protection

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
)

// Point is a multiple of pickup, and the seconds that it takes with a TMS of 1.
type Point [2]float64

// Table is a tabulated curve. It is straight between its points on log-log paper, does not
// operate below the first, and is flat beyond the last. Elements share it, so it never changes.
type Table struct {
	Points []Point `json:"points"`
	// Fuse makes Points a minimum melt, which goes on at constant I²t beyond the last.
	Fuse bool `json:"fuse,omitempty"`
	// Clearing is a fuse's total clearing, if its maker gives one.
	Clearing []Point `json:"clearing,omitempty"`
}

// MaxPoints is the most points in a curve.
const MaxPoints = 1000

func (t *Table) time(multiple float64) float64 {
	next, exact := slices.BinarySearchFunc(t.Points, multiple, func(p Point, m float64) int { return cmp.Compare(p[0], m) })
	switch last := t.Points[len(t.Points)-1]; {
	case exact:
		return t.Points[next][1]
	case next == 0:
		return math.Inf(1)
	case next < len(t.Points):
		return between(t.Points[next-1], t.Points[next], 0, multiple)
	case t.Fuse:
		return last[1] * (last[0] / multiple) * (last[0] / multiple)
	default:
		return last[1]
	}
}

// multiple is the least at which the curve operates within a time, or +Inf.
func (t *Table) multiple(seconds float64) float64 {
	const rounding = 1 + 1e-12 // which must not carry a time past a level stretch
	next := slices.IndexFunc(t.Points, func(p Point) bool { return p[1] <= seconds*rounding })
	switch last := t.Points[len(t.Points)-1]; {
	case next == 0:
		return t.Points[0][0]
	case next > 0:
		return between(t.Points[next-1], t.Points[next], 1, max(seconds, t.Points[next][1]))
	case t.Fuse && seconds > 0:
		return last[0] * math.Sqrt(last[1]/seconds)
	default:
		return math.Inf(1)
	}
}

// between gives the other coordinate of the place between two points where one has a value.
func between(p, q Point, axis int, value float64) float64 {
	other := 1 - axis
	return p[other] * math.Pow(q[other]/p[other], math.Log(value/p[axis])/math.Log(q[axis]/p[axis]))
}

// Validate names what keeps the table from being a curve.
func (t *Table) Validate() error {
	if err := validatePoints(t.Points); err != nil {
		return fmt.Errorf("points: %w", err)
	}
	if t.Clearing == nil {
		return nil
	}
	if !t.Fuse {
		return errors.New("clearing: applies only with fuse = true")
	}
	if err := validatePoints(t.Clearing); err != nil {
		return fmt.Errorf("clearing: %w", err)
	}
	clearing := Table{Points: t.Clearing}
	for _, p := range slices.Concat(t.Points, t.Clearing) {
		if clearing.time(p[0]) < t.time(p[0]) {
			return fmt.Errorf("clearing: comes before the melt at %g times pickup", p[0])
		}
	}
	return nil
}

func validatePoints(points []Point) error {
	if len(points) < 2 || len(points) > MaxPoints {
		return fmt.Errorf("there must be 2 to %d, not %d", MaxPoints, len(points))
	}
	for i, p := range points {
		switch {
		case !(p[0] >= 1 && p[0] <= 1e6):
			return fmt.Errorf("point %d: the multiple of pickup must be from 1 to 1e6, not %g", i+1, p[0])
		case !(p[1] >= 1e-6 && p[1] <= 1e6):
			return fmt.Errorf("point %d: the seconds must be from 1e-6 to 1e6, not %g", i+1, p[1])
		case i > 0 && p[0] <= points[i-1][0]:
			return fmt.Errorf("point %d: the multiples must rise, and %g follows %g", i+1, p[0], points[i-1][0])
		case i > 0 && p[1] > points[i-1][1]:
			return fmt.Errorf("point %d: the times must not rise, and %g s follows %g s", i+1, p[1], points[i-1][1])
		}
	}
	return nil
}
