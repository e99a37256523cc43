package optimiser

import (
	"math"
	"slices"
	"sync"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/grading"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// What a relay can be set to.
const (
	timeStepS = 0.01
	tmsStep   = 0.01
	leastTMS  = 0.05
	mostTMS   = 15
	// Pickups are in secondary amps.
	pickupStepA  = 0.05
	leastPickupA = 0.25
	// Up to inrushMultiple times its pickup, an element rides through inrush for inrushS.
	inrushMultiple = 4
	inrushS        = 0.1
)

// cellRatio is the width of the cells of current in which a curve is held above the need.
const cellRatio = 1.025

// curves are in order of preference, for where they cost the same. The first is always tried.
var curves = [...]protection.Curve{
	protection.IECVery, protection.IECExtreme, protection.IEEEVery, protection.IEEEExtreme,
	protection.IECStandard, protection.IEEEModerate, protection.IECLong,
}

// unitTimes[c][i] is curve c's time at a TMS of 1 at the top of cell i. The last cell has no top.
var unitTimes = sync.OnceValue(func() (times [][]float64) {
	for _, curve := range curves {
		var row []float64
		for multiple := 1.0; multiple < protection.MaxMultiple; multiple *= cellRatio {
			row = append(row, curve.Time(multiple*cellRatio))
		}
		times = append(times, row)
	}
	return times
})

// need is one primary's demand on an element, up to the largest through current.
type need struct {
	grading.Need
	throughA float64
}

// point is a fault in the objective. Another element clears it after otherS.
type point struct{ amps, weight, otherS float64 }

// fitting is the problem for one element: the fastest characteristic above every need.
// Curve, stages and backstop must each stay above the needs by themselves, so each has a
// least setting, and what is left to choose is the curve's shape and the stages' delays.
type fitting struct {
	needs []need
	// points are in order of current.
	points []point
	stepA  float64
	// upper, if set, is the next group's element, which this one may nowhere be slower than.
	upper *protection.Element

	best protection.Element
	cost float64

	stages []protection.Stage
	first  []int
	sums   []float64
	times  []float64
}

func ceilTo(value, step float64) float64 {
	return math.Round(math.Ceil(value/step-1e-7)*step*1e6) / 1e6
}

func (f *fitting) needS(amps float64) (seconds float64) {
	for i := range f.needs {
		n := &f.needs[i]
		if amps <= n.throughA && (n.Primary.BackstopS == 0 || n.Primary.BackstopS+n.MarginS > seconds) {
			seconds = max(seconds, n.Seconds(amps))
		}
	}
	return seconds
}

// leastPickup is above the standing current, and high enough that each primary sees whatever
// this element sees. A primary with no backstop must be down to fuseS by then.
func (f *fitting) leastPickup(standingA, fuseS float64) float64 {
	amps := max(study.Security*standingA, f.stepA*leastPickupA/pickupStepA)
	for i := range f.needs {
		n, seconds := &f.needs[i], fuseS
		if n.Primary.BackstopS > 0 {
			seconds = n.Primary.BackstopS
		}
		amps = max(amps, min(n.throughA+1, n.From(seconds+n.MarginS)))
	}
	return ceilTo(amps*(1+1e-6), f.stepA)
}

func (f *fitting) costOf(e *protection.Element) (cost float64) {
	for _, p := range f.points {
		cost += p.weight * min(p.otherS, e.Time(p.amps))
	}
	return cost
}

// fit returns the cheapest element. Under an upper group it also tries that group's pickup,
// with which the same curve is sure to fit, but gives up sensitivity only for a real gain.
func (f *fitting) fit(pickupA float64) protection.Element {
	f.cost = math.Inf(1)
	if f.upper == nil {
		f.try(pickupA)
		return f.best
	}
	const worthSensitivity = 0.995
	f.try(min(pickupA, f.upper.PickupA))
	if pickupA < f.upper.PickupA {
		f.cost *= worthSensitivity
		f.try(f.upper.PickupA)
	}
	if f.costOf(f.upper) < f.cost*(1-1e-9) {
		return *f.upper
	}
	return f.best
}

// try considers every curve and pair of stages with one pickup.
func (f *fitting) try(pickupA float64) {
	e := protection.Element{PickupA: pickupA, BackstopS: ceilTo(max(inrushS, f.needS(pickupA)), timeStepS)}
	f.listStages(&e)
	for c, tms := range f.multipliers(pickupA) {
		if e.Curve, e.TMS = curves[c], tms; tms <= mostTMS || c == 0 {
			f.chooseStages(e)
		}
	}
}

// multipliers gives each curve's least TMS.
func (f *fitting) multipliers(pickupA float64) (tms [len(curves)]float64) {
	unit, amps := unitTimes(), pickupA
	cells, before := len(unit[0]), 0.0
	hold := func(cell int, seconds float64) {
		for c := range tms {
			tms[c] = max(tms[c], seconds/unit[c][cell])
		}
	}
	for cell := range cells {
		seconds := study.LeastDelayS
		if amps < inrushMultiple*pickupA {
			seconds = inrushS
		}
		// Along a flat stretch of the need, only the last cell binds.
		if seconds = max(seconds, f.needS(amps)); cell > 0 && seconds != before {
			hold(cell-1, before)
		}
		before, amps = seconds, amps*cellRatio
	}
	hold(cells-1, before)
	for c := range tms {
		tms[c] = ceilTo(max(leastTMS, tms[c]*(1+1e-6)), tmsStep)
	}
	return tms
}

// listStages lists the stages worth having, slowest first: one at each corner of the need.
func (f *fitting) listStages(e *protection.Element) {
	delays := append(f.times[:0], study.LeastDelayS)
	for i := range f.needs {
		n := &f.needs[i]
		delays = append(delays, n.Seconds(n.throughA), n.Primary.BackstopS+n.MarginS)
		for _, stage := range n.Primary.Stages {
			delays = append(delays, stage.DelayS+n.MarginS)
		}
	}
	for i := 1; i < 6 && len(f.points) > 0; i++ {
		delays = append(delays, f.needS(f.points[i*len(f.points)/6].amps/study.Security))
	}
	if f.upper != nil {
		for _, stage := range f.upper.Stages {
			delays = append(delays, stage.DelayS)
		}
	}
	for i := range delays {
		delays[i] = ceilTo(max(delays[i], study.LeastDelayS), timeStepS)
	}
	slices.Sort(delays)
	f.times, f.stages = delays, f.stages[:0]
	for _, delayS := range slices.Compact(delays) {
		amps := f.threshold(e.PickupA, delayS)
		if last := len(f.stages) - 1; delayS < e.BackstopS && (last < 0 || amps < f.stages[last].PickupA) {
			f.stages = append(f.stages, protection.Stage{PickupA: amps, DelayS: delayS})
		}
	}
	slices.Reverse(f.stages)
	f.first = f.first[:0]
	at := 0
	for _, stage := range f.stages {
		for at < len(f.points) && f.points[at].amps < stage.PickupA {
			at++
		}
		f.first = append(f.first, at)
	}
}

// threshold is the least pickup of a stage with the given delay.
func (f *fitting) threshold(pickupA, delayS float64) float64 {
	amps := pickupA
	if delayS < inrushS {
		amps *= inrushMultiple
	}
	for i := range f.needs {
		if n := &f.needs[i]; n.throughA >= pickupA {
			if unsafeA := min(n.throughA+1, n.From(delayS)); unsafeA > pickupA {
				amps = max(amps, study.Security*unsafeA*(1+1e-6))
			}
		}
	}
	return ceilTo(amps, f.stepA)
}

// chooseStages adds the best two stages to a curve, and keeps the result if it is the best so far.
func (f *fitting) chooseStages(e protection.Element) {
	width, cost := len(f.points)+1, 0.0
	f.times = f.times[:0]
	// Most points lie where the backstop is faster or the curve is flat, and need no evaluating.
	fromA, flatS := grading.Threshold(&protection.Element{Curve: e.Curve, PickupA: e.PickupA, TMS: e.TMS}, e.BackstopS, 1), e.Time(math.MaxFloat64)
	for _, p := range f.points {
		seconds := p.otherS
		switch {
		case p.amps < e.PickupA:
		case p.amps < fromA:
			seconds = min(seconds, e.BackstopS)
		case p.amps >= protection.MaxMultiple*e.PickupA || seconds <= flatS:
			seconds = min(seconds, flatS)
		default:
			seconds = min(seconds, e.Time(p.amps))
		}
		f.times, cost = append(f.times, seconds), cost+p.weight*seconds
	}
	// saved(s, i) is what stage s saves on the points from i on.
	f.sums = slices.Grow(f.sums[:0], width*len(f.stages))[:width*len(f.stages)]
	saved := func(s, i int) float64 { return f.sums[s*width+i] }
	for s, stage := range f.stages {
		row := f.sums[s*width:][:width]
		row[width-1] = 0
		for i := width - 2; i >= f.first[s]; i-- {
			row[i] = row[i+1] + f.points[i].weight*max(0, f.times[i]-stage.DelayS)
		}
	}
	var pair [2]protection.Stage
	consider := func(cost float64, stages ...protection.Stage) {
		if e.Stages = stages; cost < f.cost*(1-1e-9) && (f.upper == nil || grading.NowhereSlower(&e, f.upper)) {
			f.best, f.cost = e, cost
			f.best.Stages = slices.Clone(stages)
		}
	}
	consider(cost)
	for high := len(f.stages) - 1; high >= 0; high-- {
		pair[1] = f.stages[high]
		consider(cost-saved(high, f.first[high]), pair[1:]...)
	}
	for high := len(f.stages) - 1; high >= 0; high-- {
		pair[1] = f.stages[high]
		for low := range high {
			pair[0] = f.stages[low]
			consider(cost-saved(high, f.first[high])-saved(low, f.first[low])+saved(low, f.first[high]), pair[:]...)
		}
	}
}
