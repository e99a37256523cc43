package studypage_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// curve is a path in a plot. Frame is the x, y, width and height that it is cut to.
type curve struct {
	Title, D   string
	Frame      [4]float64
	Across, Up axis
}

// axis has a value and a position for each of its labels.
type axis [][2]float64

func (a axis) at(pixel float64) float64 {
	first, last := a[0], a[len(a)-1]
	return first[0] * math.Pow(last[0]/first[0], (pixel-first[1])/(last[1]-first[1]))
}

// checkCurves compares each with the plan's element, which checkSheets has shown to be the table's.
func (s *subject) checkCurves(t *testing.T, curves []curve) {
	drawn := map[string]bool{}
	for _, c := range curves {
		m := find(`^(.*), group (\d+)(?: fast shot (\d))?, (\w+), (\w+) edge$`, c.Title)[0]
		_, planned := s.relay(m[0])
		group := *planned.Settings(plan.Group(number(t, m[1])))
		if m[2] != "" {
			group = group.Shot(int(number(t, m[2])) - 1)
		}
		e := group.Elements()[slices.Index(new(protection.ElementNames())[:], m[3])]
		c.follows(t, map[string]protection.Element{"fastest": e.Fastest(), "slowest": e.Slowest()}[m[4]])
		drawn[fmt.Sprint(m[0], m[1], m[3])] = true
	}
	for _, relay := range s.g.Relays {
		_, planned := s.relay(relay.Name)
		for g := range planned.Groups() {
			for i, e := range planned.Settings(g + 1).Elements() {
				if key := fmt.Sprint(relay.Name, fmt.Sprint(g+1), protection.ElementNames()[i]); e.PickupA > 0 && (g+1 <= planned.Default() || i < 2) {
					require.Contains(t, drawn, key)
				}
			}
		}
	}
}

// follows requires that the frame holds every corner of an element, and that what is drawn in it is within a pixel or so of the truth.
func (c *curve) follows(t *testing.T, e protection.Element) {
	const slack = 1.2
	left, top, right, bottom := c.Frame[0], c.Frame[1], c.Frame[0]+c.Frame[2], c.Frame[1]+c.Frame[3]
	for _, stage := range append([]protection.Stage{{PickupA: e.PickupA}}, e.Stages...) {
		require.True(t, c.Across.at(left) < stage.PickupA && stage.PickupA < c.Across.at(right), "%s: %g A is off the plot", c.Title, stage.PickupA)
	}
	var path [][]float64
	for _, m := range find(`[ML](\S+) ([^L]+)`, c.D) {
		path = append(path, []float64{number(t, m[0]), number(t, m[1])})
	}
	require.InDelta(t, right, path[len(path)-1][0], slack, c.Title)
	for i, to := range path[1:] {
		for _, along := range [...]float64{0, 0.25, 0.5, 0.75, 1} {
			x, y := path[i][0]+along*(to[0]-path[i][0]), path[i][1]+along*(to[1]-path[i][1])
			slowestS, fastestS := e.Time(c.Across.at(x-slack)), e.Time(c.Across.at(x+slack))
			tooFast, tooSlow := y > top && c.Up.at(y-slack) < fastestS, y < bottom && c.Up.at(y+slack) > slowestS
			if tooFast || tooSlow {
				t.Fatalf("%s is drawn with %.3f s at %.1f A, and takes %.3f s", c.Title, c.Up.at(y), c.Across.at(x), e.Time(c.Across.at(x)))
			}
		}
	}
}
