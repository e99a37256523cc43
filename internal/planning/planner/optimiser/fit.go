package optimiser

import (
	"cmp"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/grading"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// Up to inrushMultiple times its pickup, an element takes at least inrushS, whatever the grid says of inrush.
const (
	inrushMultiple = 4
	inrushS        = 0.1
)

// need is one demand on an element.
type need struct {
	grading.Need
	// of tells needs from the same element apart from others, and is nil for any that is one of a kind.
	of *protection.Element
}

// point is a fault in the objective. Another element clears it after otherS.
type point struct {
	amps, weight, otherS float64
	pressed              bool
}

// fitting is the problem for one element: the fastest characteristic above every need.
// Curve, stages and backstop must each stay above the needs by themselves, so each has a
// least setting, and what is left to choose is the curve's shape and the stages' delays.
type fitting struct {
	needs []need
	// points are in order of current.
	points []point
	*offer
	// brisk drops the least time near pickup.
	brisk bool
	// upper, if set, is the next group's element, which this one may nowhere be slower than.
	upper *protection.Element

	best protection.Element
	cost float64

	tms   []float64
	worth []protection.Stage
	first []int
	sums  []float64
	times []float64
}

// slowestS is the least time near pickup.
func (f *fitting) slowestS() float64 {
	if f.brisk {
		return study.LeastDelayS
	}
	return inrushS
}

// needS is the least time at a current, for the curve or else for a stage.
func (f *fitting) needS(amps float64, curve bool) (seconds float64) {
	for i := range f.needs {
		switch n := &f.needs[i]; {
		case amps > n.UpToA:
		case n.Earlier != nil && !curve:
		case n.Earlier != nil || n.Primary == nil || n.Primary.BackstopS == 0 || n.Primary.BackstopS+n.MarginS > seconds:
			seconds = max(seconds, n.Seconds(amps))
		}
	}
	return seconds
}

// leastPickup is above the standing current, and high enough that each primary sees whatever
// this element sees. A primary with no backstop must be down to fuseS by then, if it ever is.
func (f *fitting) leastPickup(standingA, fuseS float64) float64 {
	amps := max(study.Security*standingA, f.floorA)
	for i := range f.needs {
		n, seconds := &f.needs[i], math.MaxFloat32
		if n.Primary != nil {
			seconds = n.MarginS + cmp.Or(n.Primary.BackstopS, max(fuseS, n.WaitS, 1.5*n.Primary.Time(math.MaxFloat32)))
		}
		amps = max(amps, min(n.UpToA+1, n.From(seconds)), n.HeldFrom(seconds))
	}
	return min(f.pickupA.Ceil(amps*(1+1e-6)), f.pickupA.Floor(math.MaxFloat32))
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
		// A curve that cannot be set slow enough may fit from a higher pickup. If none does, the proof says why.
		c := &f.curves[0]
		if f.best = c.element(pickupA, c.tms.Floor(1)); f.backstop {
			f.best.BackstopS = f.delayS.Floor(1)
		}
		for amps := pickupA; math.IsInf(f.cost, 1) && !math.IsInf(amps, 1); amps = f.pickupA.Ceil(1.15 * amps) {
			f.try(amps)
		}
		return f.best
	}
	if f.upper.PickupA == 0 {
		return *f.upper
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
	longestS := max(f.slowestS(), f.needS(pickupA, false))
	for i := range f.needs {
		longestS = max(longestS, f.needs[i].HeldSeconds(pickupA))
	}
	longestS = f.delayS.Ceil(longestS)
	f.listStages(pickupA, longestS)
	tryCurves := func(curves []curve) {
		for c, tms := range f.multipliers(curves, pickupA) {
			if math.IsInf(tms, 1) {
				continue
			}
			e := curves[c].element(pickupA, tms)
			if f.backstop && !math.IsInf(longestS, 1) {
				e.BackstopS = longestS
			}
			// Steps are costly to check and seldom bind, so only a curve that would be the best is checked.
			best, cost := f.best, f.cost
			if f.chooseStages(e); f.cost == cost || !f.slips(&e) {
				continue
			}
			f.best, f.cost = best, cost
			if e.TMS = f.multiplierForSteps(e, curves[c].tms); !math.IsInf(e.TMS, 1) {
				f.chooseStages(e)
			}
		}
	}
	if tryCurves(f.curves[:f.usual()]); math.IsInf(f.cost, 1) {
		tryCurves(f.curves[f.usual():])
	}
}

// slips says whether sites that trip in mid-fault can leave an element's curve too little time.
func (f *fitting) slips(e *protection.Element) bool {
	return slices.ContainsFunc(f.needs, func(n need) bool { return n.Slips(e) != nil })
}

// multiplierForSteps raises the TMS of an element that slips until it does not, or gives +Inf. Its stages and backstop need not change.
func (f *fitting) multiplierForSteps(e protection.Element, offered grid.Range) float64 {
	const leastRise = 1.01
	for i := range f.needs {
		for slip := f.needs[i].Slips(&e); slip != nil; slip = f.needs[i].Slips(&e) {
			// Its travel falls in proportion.
			if e.TMS = offered.Ceil(e.TMS * max(leastRise, slip.Travel)); e.TMS > mostTMS {
				return math.Inf(1)
			}
		}
	}
	return e.TMS
}

// multipliers gives each curve's least TMS, or +Inf if it cannot be set that high.
func (f *fitting) multipliers(curves []curve, pickupA float64) []float64 {
	f.tms = append(f.tms[:0], make([]float64, len(curves))...)
	before := 0.0
	hold := func(cell int, seconds float64) {
		for c := range curves {
			if unitS := curves[c].unitS[cell]; !math.IsInf(unitS, 1) {
				f.tms[c] = max(f.tms[c], seconds/unitS)
			}
		}
	}
	for cell, seconds := range f.floors(pickupA) {
		// Along a flat stretch of the need, only the last cell binds.
		if cell > 0 && seconds != before {
			hold(cell-1, before)
		}
		if before = seconds; seconds == study.LeastDelayS {
			break
		}
	}
	hold(cells-1, before)
	for c := range curves {
		if f.tms[c] = curves[c].tms.Ceil(max(min(leastTMS, curves[c].tms.Max), f.tms[c]*(1+1e-6))); f.tms[c] > mostTMS {
			f.tms[c] = math.Inf(1)
		}
	}
	return f.tms
}

// floors gives a curve's least time at the foot of each cell. That never rises, so a stretch whose ends are alike is flat.
func (f *fitting) floors(pickupA float64) (seconds [cells]float64) {
	amps := [cells]float64{pickupA}
	for cell := 1; cell < cells; cell++ {
		amps[cell] = amps[cell-1] * cellRatio
	}
	at := func(cell int) float64 {
		if amps[cell] < inrushMultiple*pickupA {
			return max(f.slowestS(), f.needS(amps[cell], true))
		}
		return max(study.LeastDelayS, f.needS(amps[cell], true))
	}
	var between func(low, high int)
	between = func(low, high int) {
		if middle := (low + high) / 2; seconds[low] == seconds[high] {
			for cell := low + 1; cell < high; cell++ {
				seconds[cell] = seconds[low]
			}
		} else if middle > low {
			seconds[middle] = at(middle)
			between(low, middle)
			between(middle, high)
		}
	}
	seconds[0], seconds[cells-1] = at(0), at(cells-1)
	between(0, cells-1)
	return seconds
}

// listStages lists the stages worth having, slowest first: one at each corner of the need.
func (f *fitting) listStages(pickupA, longestS float64) {
	delays := append(f.times[:0], study.LeastDelayS, longestS)
	for i := range f.needs {
		n := &f.needs[i]
		if delays = append(delays, n.Seconds(n.UpToA)); n.Primary == nil {
			continue
		}
		delays = append(delays, n.Primary.BackstopS+n.MarginS)
		for _, stage := range n.Primary.Stages {
			delays = append(delays, stage.DelayS+n.MarginS)
		}
	}
	for i := 1; i < 6 && len(f.points) > 0; i++ {
		delays = append(delays, f.needS(f.points[i*len(f.points)/6].amps/study.Security, false))
	}
	for _, p := range f.points {
		if p.pressed {
			delays = append(delays, f.needS(0.995*f.stageA.Floor(p.amps)/study.Security, false))
		}
	}
	if f.upper != nil {
		for _, stage := range f.upper.Stages {
			delays = append(delays, stage.DelayS)
		}
	}
	for i := range delays {
		delays[i] = f.delayS.Ceil(max(delays[i], study.LeastDelayS))
	}
	slices.Sort(delays)
	f.times, f.worth = delays, f.worth[:0]
	for _, delayS := range slices.Compact(delays) {
		if f.stages == 0 || delayS > longestS || delayS == longestS && f.backstop || math.IsInf(delayS, 1) {
			break
		}
		amps := f.threshold(pickupA, delayS)
		if last := len(f.worth) - 1; !math.IsInf(amps, 1) && (last < 0 || amps < f.worth[last].PickupA) {
			f.worth = append(f.worth, protection.Stage{PickupA: amps, DelayS: delayS})
		}
	}
	slices.Reverse(f.worth)
	f.first = f.first[:0]
	at := 0
	for _, stage := range f.worth {
		for at < len(f.points) && f.points[at].amps < stage.PickupA {
			at++
		}
		f.first = append(f.first, at)
	}
}

// threshold is the least pickup of a stage with the given delay.
func (f *fitting) threshold(pickupA, delayS float64) float64 {
	amps := pickupA
	if delayS < f.slowestS() {
		amps *= inrushMultiple
	}
	for i := range f.needs {
		if n := &f.needs[i]; n.UpToA >= pickupA {
			if unsafeA := min(n.UpToA+1, n.From(delayS)); unsafeA > pickupA {
				amps = max(amps, n.SecurityOf(delayS)*unsafeA*(1+1e-6))
			}
			amps = max(amps, n.HeldFrom(delayS))
		}
	}
	return f.stageA.Ceil(amps)
}

// chooseStages adds the best stages to a curve, and keeps the result if it is the best so far.
func (f *fitting) chooseStages(e protection.Element) {
	width, cost := len(f.points)+1, 0.0
	f.times = f.times[:0]
	// Most points lie where the backstop is faster or the curve is flat, and need no evaluating.
	fromA, flatA, flatS := e.PickupA, e.FlatMultiple()*e.PickupA, e.Time(math.MaxFloat32)
	if e.BackstopS > 0 {
		fromA = e.CurveFrom(e.BackstopS)
	}
	for _, p := range f.points {
		seconds := p.otherS
		switch {
		case p.amps < e.PickupA:
		case p.amps < fromA:
			seconds = min(seconds, e.BackstopS)
		case p.amps >= flatA || seconds <= flatS:
			seconds = min(seconds, flatS)
		default:
			seconds = min(seconds, e.Time(p.amps))
		}
		f.times, cost = append(f.times, seconds), cost+p.weight*seconds
	}
	// saved(s, i) is what stage s saves on the points from i on.
	f.sums = slices.Grow(f.sums[:0], width*len(f.worth))[:width*len(f.worth)]
	saved := func(s, i int) float64 { return f.sums[s*width+i] }
	for s, stage := range f.worth {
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
	for high := len(f.worth) - 1; high >= 0; high-- {
		pair[1] = f.worth[high]
		consider(cost-saved(high, f.first[high]), pair[1:]...)
	}
	for high := len(f.worth) - 1; high >= 0 && f.stages > 1; high-- {
		pair[1] = f.worth[high]
		for low := range high {
			pair[0] = f.worth[low]
			consider(cost-saved(high, f.first[high])-saved(low, f.first[low])+saved(low, f.first[high]), pair[:]...)
		}
	}
}
