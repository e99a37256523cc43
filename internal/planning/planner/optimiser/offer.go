package optimiser

import (
	"cmp"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// What the planner keeps to where a type leaves it free.
const (
	timeStepS = 0.01
	tmsStep   = 0.01
	leastTMS  = 0.05
	mostTMS   = 15
	// Pickups are in secondary amps.
	pickupStepA  = 0.05
	leastPickupA = 0.25
	// mostStages is how many stages groups.csv has room for.
	mostStages = 2
)

// cellRatio is the width of the cells of current in which a curve is held above the need, and cells their number.
const cellRatio, cells = 1.025, 160

// usualCurves are in order of preference, for where they cost the same. Any other is tried only if
// the type lacks one of these, since the US curves have nearly the same shapes.
var usualCurves = [...]protection.Curve{
	protection.IECVery, protection.IECExtreme, protection.IEEEVery, protection.IEEEExtreme,
	protection.IECStandard, protection.IEEEModerate, protection.IECLong,
}

// offer is what one relay can be set to, in primary amps.
type offer struct {
	curves                  []curve
	pickupA, stageA, delayS grid.Range
	// floorA is the least pickup that the planner chooses freely.
	floorA   float64
	stages   int
	backstop bool
}

// curve is one of a type's curves.
type curve struct {
	// shape is an element on it, as it behaves on the type.
	shape protection.Element
	tms   grid.Range
	// unitS[i] is its fastest time at a TMS of 1 at the top of cell i. The last cell has no top.
	unitS []float64
}

// stepped gives a range a step, if it has none.
func stepped(r grid.Range, step float64) grid.Range {
	if r.Step > 0 || r.Max-r.Min < step {
		return r
	}
	return grid.Range{Min: max(step, math.Round(math.Ceil(r.Min/step-1e-7)*step*1e9)/1e9), Max: r.Max, Step: step}
}

// curvesOf lists a type's curves, the usual ones first.
// curveCache keeps the curves of the relays that have been asked about. The zero value is ready.
type curveCache map[curveKind][]curve

// curveKind is all that shapes a relay's curves. Relays of one type can differ in the rest.
type curveKind struct {
	relayType        *grid.RelayType
	reset            protection.Reset
	flatAt, flatUpTo float64
}

func (c *curveCache) of(relay *grid.Relay) []curve {
	if *c == nil {
		*c = curveCache{}
	}
	spec := relay.Spec()
	kind := curveKind{relay.Type, spec.Reset, spec.FlatAt, spec.FlatUpTo}
	if (*c)[kind] == nil {
		(*c)[kind] = curvesOf(&spec)
	}
	return (*c)[kind]
}

func curvesOf(spec *grid.RelayType) (curves []curve) {
	for _, offered := range spec.Curves {
		c := curve{shape: spec.StampElement(protection.Element{Curve: offered.Curve, Table: offered.Table, PickupA: 1, TMS: 1}), tms: stepped(offered.TMS, tmsStep)}
		fastest := c.shape.Fastest()
		for cell := range cells - 1 {
			c.unitS = append(c.unitS, fastest.CurveTime(math.Pow(cellRatio, float64(cell+1))))
		}
		c.unitS = append(c.unitS, fastest.CurveTime(math.MaxFloat64))
		curves = append(curves, c)
	}
	rank := func(c curve) uint { return uint(slices.Index(usualCurves[:], c.shape.Curve)) }
	slices.SortStableFunc(curves, func(a, b curve) int { return cmp.Compare(rank(a), rank(b)) })
	return curves
}

// Where the type leaves them free, pickups go in steps of 0.05 A secondary from 0.25 A, multipliers in steps of 0.01 from 0.05, and
// delays in steps of 0.01 s from 0.03 s. Below four times pickup the least delay is 0.1 s. A ground pickup is always at least a
// tenth of peak load.
//
//reference:planning How groups are chosen
func newOffer(relay *grid.Relay, curves []curve) *offer {
	spec := relay.Spec()
	return &offer{
		curves: curves, stages: min(spec.Stages, mostStages), backstop: spec.LongestTime, delayS: stepped(spec.DelayS, timeStepS),
		floorA:  leastPickupA * relay.CTRatio,
		pickupA: stepped(spec.PickupA, pickupStepA).Times(relay.CTRatio), stageA: stepped(spec.StageA, pickupStepA).Times(relay.CTRatio),
	}
}

// fine returns the offer with every pickup that the type can take, down to a thousandth of an amp.
func (o *offer) fine(relay *grid.Relay) *offer {
	const stepA = 0.001
	spec, fine := relay.Spec(), *o
	fine.pickupA, fine.stageA = stepped(spec.PickupA, stepA).Times(relay.CTRatio), stepped(spec.StageA, stepA).Times(relay.CTRatio)
	return &fine
}

// usual is how many of the curves are worth trying first.
func (o *offer) usual() int {
	if n := len(usualCurves); len(o.curves) >= n && o.backstop && o.curves[n-1].shape.Curve == usualCurves[n-1] {
		return n
	}
	return len(o.curves)
}

func (c *curve) element(pickupA, tms float64) protection.Element {
	e := c.shape
	e.PickupA, e.TMS = pickupA, tms
	return e
}
