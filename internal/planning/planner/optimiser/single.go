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

// Brief is all that is asked of one direction of one group. Its arrays follow study.Kinds.
type Brief struct {
	StandingA [2]float64
	Needs     [2][]grading.Need
	// Samples are the faults to be fast for.
	Samples []study.Sample
	// UnseenS is what a fault costs that nothing sees, and FuseS how fast a fuse must be where the group picks up.
	UnseenS, FuseS float64
	// Deadlines are in order of current. The pickup goes no higher than the first, unless the needs force it.
	Deadlines [2][]Deadline
	// Stepped puts the pickup at the first deadline, and a stage at each other that would be missed.
	Stepped bool
	// Upper, if set, are elements than which it may nowhere be slower. They are returned if nothing faster fits.
	Upper [2]*protection.Element
	// Ground, if set, is the ground element, which has been fitted already.
	Ground *protection.Element
	// Brisk takes no account of inrush but what the needs ask.
	Brisk bool
}

// FineStepA is the step of a single group's pickups, in secondary amps, where its type has none.
const FineStepA = 0.01

// Deadline is the longest that an element should take at a current.
type Deadline struct{ Amps, Seconds float64 }

// Fitter designs single groups. The zero value is ready, and is not safe for concurrent use.
type Fitter struct {
	curves  curveCache
	fitting fitting
	// cells is gather's, and is all zero between calls.
	cells []int32
}

func (fitter *Fitter) begin(relay *grid.Relay, brief *Brief) *fitting {
	f := &fitter.fitting
	f.offer, f.brisk = newOffer(relay, fitter.curves.of(relay)), brief.Brisk
	spec := relay.Spec()
	f.pickupA, f.stageA = stepped(spec.PickupA, FineStepA).Times(relay.CTRatio), stepped(spec.StageA, FineStepA).Times(relay.CTRatio)
	return f
}

// Pickups are the least that a brief allows. Its standing currents bear on Fit only through them.
func (fitter *Fitter) Pickups(relay *grid.Relay, brief *Brief) (amps [2]float64) {
	f := fitter.begin(relay, brief)
	for _, kind := range study.Kinds() {
		amps[kind] = f.take(brief, kind)
	}
	return amps
}

// Fit returns the fastest elements that meet a brief, with the lowest pickups. It proves nothing.
func (fitter *Fitter) Fit(relay *grid.Relay, brief *Brief) (elements [2]protection.Element) {
	f := fitter.begin(relay, brief)
	for _, kind := range [...]study.Kind{study.Ground, study.Phase} {
		if kind == study.Ground && brief.Ground != nil {
			elements[kind] = *brief.Ground
			continue
		}
		pickupA := f.take(brief, kind)
		for _, s := range brief.Samples {
			p := point{amps: s.Amps[kind], weight: s.Weight, otherS: brief.UnseenS}
			if kind == study.Phase {
				p.otherS = min(p.otherS, elements[study.Ground].Time(s.Amps[study.Ground]))
			}
			if p.amps > 1 {
				f.points = append(f.points, p)
			}
		}
		f.points = fitter.gather(f.points, brief.UnseenS)
		slices.SortFunc(f.points, func(a, b point) int { return cmp.Compare(a.amps, b.amps) })
		elements[kind] = f.fitTo(pickupA, brief.Deadlines[kind])
	}
	return elements
}

// gather puts one point in the place of all those within about 2% of each other. A relay that covers a whole feeder has
// thousands. Faults that another element clears are kept apart from those that none does.
func (fitter *Fitter) gather(points []point, unseenS float64) []point {
	const perOctave, octaves = 32, 32
	if fitter.cells == nil {
		fitter.cells = make([]int32, 2*perOctave*octaves)
	}
	defer clear(fitter.cells)
	kept := points[:0]
	for _, p := range points {
		share, octave := math.Frexp(p.amps)
		cell := 2 * (perOctave*min(octave, octaves-1) + int((2*share-1)*perOctave))
		if p.otherS < unseenS {
			cell++
		}
		if fitter.cells[cell] == 0 {
			kept = append(kept, p)
			fitter.cells[cell] = int32(len(kept))
		} else if into := &kept[fitter.cells[cell]-1]; p.weight > 0 {
			into.weight += p.weight
			into.amps += (p.amps - into.amps) * p.weight / into.weight
			into.otherS += (p.otherS - into.otherS) * p.weight / into.weight
		}
	}
	return kept
}

// take starts on one element of a brief, and returns its least pickup.
func (f *fitting) take(brief *Brief, kind study.Kind) float64 {
	const slowestFuseS = 100
	f.needs, f.points, f.upper = f.needs[:0], f.points[:0], brief.Upper[kind]
	for _, n := range brief.Needs[kind] {
		f.needs = append(f.needs, need{Need: n})
	}
	pickupA, deadlines := f.leastPickup(brief.StandingA[kind], brief.FuseS), brief.Deadlines[kind]
	if len(deadlines) > 0 && (brief.Stepped || pickupA > deadlines[0].Amps) {
		pickupA = max(f.pickupA.Floor(deadlines[0].Amps), f.leastPickup(brief.StandingA[kind], slowestFuseS))
	}
	return pickupA
}

func (f *fitting) fitTo(pickupA float64, deadlines []Deadline) protection.Element {
	// Each part of an element meets the needs by itself, so its stages can be exchanged.
	e := f.fit(pickupA)
	missed := func(d Deadline) bool { return e.Time(d.Amps) > d.Seconds }
	if f.upper != nil || !slices.ContainsFunc(deadlines, missed) {
		return e
	}
	usual := e.Stages
	e.Stages = nil
	for _, d := range deadlines {
		if delayS := f.delayS.Floor(d.Seconds); missed(d) && len(e.Stages) < f.stages && delayS >= study.LeastDelayS {
			// The fastest stage that still starts in time serves the later deadlines best.
			for faster := f.delayS.Floor(delayS - timeStepS); faster >= study.LeastDelayS && f.threshold(e.PickupA, faster) <= d.Amps; faster = f.delayS.Floor(faster - timeStepS) {
				delayS = faster
			}
			if amps := f.threshold(e.PickupA, delayS); amps <= d.Amps {
				e.Stages = append(e.Stages, protection.Stage{PickupA: amps, DelayS: delayS})
			}
		}
	}
	for _, stage := range slices.Backward(usual) {
		if len(e.Stages) < f.stages && e.Time(stage.PickupA) > stage.DelayS {
			e.Stages = append(e.Stages, stage)
		}
	}
	slices.SortFunc(e.Stages, func(a, b protection.Stage) int { return cmp.Compare(a.PickupA, b.PickupA) })
	return e
}
