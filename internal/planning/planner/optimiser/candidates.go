package optimiser

import (
	"cmp"
	"fmt"
	"math"
	"runtime"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/grading"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// demands are all that bears on one element in a search.
type demands struct {
	standingA float64
	// always must hold, and so must the needs of one option of each of primaries.
	always    []grading.Need
	primaries [][]option
	// limits are the faults left to the element.
	limits []limit
	key    []byte
}

// option is a setting that a primary may take, with what it would need in every topology.
type option struct {
	element *protection.Element
	needs   []grading.Need
}

type limit struct{ amps, seconds float64 }

func holdAll(needs []grading.Need, e *protection.Element) bool {
	for i := range needs {
		if !needs[i].Holds(e) {
			return false
		}
	}
	return true
}

// allow says whether an element is slow enough for some option of each primary.
func (d *demands) allow(e *protection.Element, ruledOut map[*protection.Element]bool) bool {
	return holdAll(d.always, e) && !slices.ContainsFunc(d.primaries, func(options []option) bool {
		return !slices.ContainsFunc(options, func(o option) bool { return !ruledOut[o.element] && holdAll(o.needs, e) })
	})
}

func (s *search) demandsOn(u study.Unit, kind study.Kind, lists [][2]*list) *demands {
	d, places := &demands{}, map[*list]int{}
	for _, duty := range s.Duties[u] {
		d.standingA = max(d.standingA, duty.Standing[kind].At[s.Top()])
		for i := range duty.Rides {
			if duty.Rides[i].Kind == kind {
				d.always = append(d.always, s.RideNeed(u, &duty.Rides[i]))
			}
		}
		for l := range duty.Links {
			link := &duty.Links[l]
			if primary := s.Relay(link.Primary); link.Kind == kind && primary.Fixed != nil {
				d.always = append(d.always, s.needs(u, link, new(study.Complete(primary, *primary.Fixed)), s.Top())...)
			} else if link.Kind == kind {
				s.addOptions(d, u, link, lists[link.Primary][link.Against], places)
			}
		}
	}
	s.eachRunningDuty(u, func(m study.Mixture, was study.Unit, duty study.Duty) {
		for _, link := range duty.Links {
			if link.Kind == kind {
				_, needs := s.trailingOld(m, was, link, duty.Transfer)
				d.always = append(d.always, needs...)
			}
		}
	})
	s.eachWeak(u, func(weak *study.Weak) {
		left, decided := s.leftTo[weak]
		if d.key = strconv.AppendBool(d.key, decided && left == kind); decided && left == kind {
			d.limits = append(d.limits, limit{weak.Amps[kind], s.limitS(u, weak)})
		}
	})
	return d
}

func (s *search) addOptions(d *demands, u study.Unit, link *study.Link, from *list, places map[*list]int) {
	place, known := places[from]
	if !known {
		place, places[from] = len(d.primaries), len(d.primaries)
		d.primaries, d.key = append(d.primaries, make([]option, len(from.elements))), fmt.Append(d.key, from.id, ",")
	}
	for i := range from.elements {
		o := &d.primaries[place][i]
		o.element = &from.elements[i]
		shots := slices.Repeat([]*protection.Element{o.element}, len(s.Relay(link.Primary).OpenS)+1)
		o.needs = append(o.needs, s.Needs(u, link, shots, s.Top(), s.blindS[link.Primary.Relay()])...)
	}
}

// list returns the settings that an element may take. For each pickup and curve, only the fastest can be of use.
func (s *search) list(u study.Unit, kind study.Kind, d *demands) *list {
	key := listKey{u, kind, string(d.key)}
	if known := s.lists[key]; known != nil {
		return known
	}
	l := &list{id: len(s.lists)}
	s.lists[key], s.budget = l, s.budget-1
	if relay := s.Relay(u); relay.Fixed != nil {
		// Its fastest shot is what its primaries must lead.
		shots := u.Shots(new(study.Complete(relay, *relay.Fixed)), kind)
		if relay.Fuses == grid.SaveFuses {
			shots = shots[len(shots)-1:]
		}
		if d.allow(shots[0], nil) {
			l.elements = []protection.Element{*shots[0]}
		}
		return l
	}
	offer := s.offers[u.Relay()]
	critical, curvesOnly := s.critical[u][kind], offer.stages == 0 && !offer.backstop
	var tried []*protection.Element
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	try := func(c *curve, pickupA float64, first part, stageA float64) {
		kept := &protection.Element{}
		tried = append(tried, kept)
		workers.Go(func() error {
			if e, found := s.candidate(u, kind, d, c.element(pickupA, 0), c.tms, first, stageA); found {
				*kept = e
			}
			return nil
		})
	}
	for _, pickupA := range d.pickups(offer, critical, curvesOnly) {
		for c := range offer.usual() {
			try(&offer.curves[c], pickupA, curvePart, 0)
		}
		if curvesOnly {
			continue
		}
		// Of the curves that are left slow, this one can be the slowest.
		slowest := slices.MaxFunc(offer.curves, func(a, b curve) int {
			return cmp.Compare(min(a.tms.Max, mostSearchedTMS)*a.unitS[cells-1], min(b.tms.Max, mostSearchedTMS)*b.unitS[cells-1])
		})
		try(&slowest, pickupA, backstopPart, 0)
		for i, last := 0, 0.0; i < len(critical) && offer.stages > 0; i++ {
			if stageA := offer.stageA.Floor(critical[i]); stageA >= pickupA && stageA > 1.05*last {
				try(&slowest, pickupA, backstopPart, stageA)
				try(&slowest, pickupA, stagePart, stageA)
				last = stageA
			}
		}
	}
	_ = workers.Wait()
	var all []protection.Element
	for _, e := range tried {
		if e.PickupA > 0 {
			all = append(all, *e)
		}
	}
	l.elements = s.best(all, critical, curvesOnly)
	if kind == study.Ground && len(d.limits) == 0 {
		l.elements = append(l.elements, protection.Element{})
	}
	return l
}

// pickups lists every pickup that could be of use, or if there are many, a spread and those at the critical currents.
func (d *demands) pickups(o *offer, critical []float64, curvesOnly bool) (pickups []float64) {
	every, spread := 8.0, 3.0
	if curvesOnly {
		every, spread = 48, 16
	}
	leastA, mostA := max(study.Security*d.standingA, 1), 0.0
	for _, needs := range append([][]option{{{needs: d.always}}}, d.primaries...) {
		fromA := math.Inf(1)
		for _, option := range needs {
			optionA := 0.0
			for _, n := range option.needs {
				optionA, mostA = max(optionA, min(n.UpToA, max(n.From(math.MaxFloat32), n.HeldFrom(math.MaxFloat32)))), max(mostA, n.UpToA+1)
			}
			fromA = min(fromA, optionA)
		}
		leastA = max(leastA, fromA*(1-1e-6))
	}
	mostA = o.pickupA.Ceil(max(mostA, leastA*(1+2e-6)))
	for _, l := range d.limits {
		mostA = min(mostA, l.amps)
	}
	leastA, mostA = o.pickupA.Ceil(leastA), o.pickupA.Floor(mostA)
	ratio := 1 + 1e-5
	if (mostA-leastA)/o.pickupA.Step > every || o.pickupA.Step == 0 {
		ratio = max(ratio, math.Pow(mostA/leastA, 1.0/spread))
	}
	for amps := leastA; amps < mostA; amps = o.pickupA.Ceil(max(amps*ratio, amps+o.pickupA.Step)) {
		pickups = append(pickups, amps)
	}
	if leastA <= mostA {
		pickups = append(pickups, mostA)
	}
	for _, amps := range critical {
		if amps = o.pickupA.Floor(amps); amps > leastA && amps < mostA {
			pickups = append(pickups, amps)
		}
	}
	slices.Sort(pickups)
	return slices.Compact(pickups)
}

// lower sets one value of an element to the least in its range that is allowed, and says whether any is. A higher value meets
// whatever a lower one does, so an option is looked into only if it beats the best so far.
func (d *demands) lower(e *protection.Element, value *float64, r grid.Range) bool {
	least, most, step := r.Ceil(0), r.Floor(r.Max), max(r.Step, 1e-6)
	holdAt := func(needs []grading.Need, tried float64) bool {
		*value = tried
		return holdAll(needs, e)
	}
	bisect := func(needs []grading.Need, low, high float64) float64 {
		for low < high {
			if middle := max(low, r.Floor((low+high)/2)); holdAt(needs, middle) {
				high = middle
			} else {
				low = r.Ceil(middle + step)
			}
		}
		return high
	}
	for _, options := range append([][]option{{{needs: d.always}}}, d.primaries...) {
		best := math.Inf(1)
		for i := 0; i < len(options) && best > least; i++ {
			switch needs, better := options[i].needs, min(most, r.Floor(best-step)); {
			case better < least || !holdAt(needs, better):
			case holdAt(needs, least):
				best = least
			default:
				best = bisect(needs, least, better)
			}
		}
		least = best
	}
	*value = min(least, most)
	return least <= most
}

// part is one of the things that make an element operate.
type part int

const (
	curvePart part = iota
	backstopPart
	stagePart
)

const mostSearchedTMS = 200

// candidate makes one part of an element as fast as is allowed, and then the others. It has a stage
// at firstStageA if that is set. Other stages go where it is furthest behind an ideal relay.
func (s *search) candidate(u study.Unit, kind study.Kind, d *demands, e protection.Element, tms grid.Range, first part, firstStageA float64) (_ protection.Element, found bool) {
	o, pickupA := s.offers[u.Relay()], e.PickupA
	delayS := o.delayS
	tms.Max, delayS.Max = min(tms.Max, mostSearchedTMS), min(delayS.Max, 4*s.Part.Grid.Limits.BackupS)
	if e.TMS = tms.Floor(tms.Max); first == curvePart && !d.lower(&e, &e.TMS, tms) || first != curvePart && !d.allow(&e, nil) {
		return e, false
	}
	addStage := func(amps float64) {
		if e.Stages = append(e.Stages, protection.Stage{PickupA: amps}); !d.lower(&e, &e.Stages[len(e.Stages)-1].DelayS, delayS) {
			e.Stages = e.Stages[:len(e.Stages)-1]
		}
	}
	if first == stagePart {
		addStage(firstStageA)
	}
	backstopS := delayS
	backstopS.Min = delayS.Ceil(study.LeastDelayS / 10) // 0 would be none
	if o.backstop && !d.lower(&e, &e.BackstopS, backstopS) {
		e.BackstopS = 0
	}
	if first == backstopPart && firstStageA > 0 {
		addStage(firstStageA)
	}
	if first != curvePart {
		d.lower(&e, &e.TMS, tms)
	}
	for range o.stages - len(e.Stages) {
		var stageA, behindS float64
		for _, amps := range s.critical[u][kind] {
			seconds := min(e.Time(amps), 2*delayS.Max) - s.ideal().Element(u, kind, amps)
			if slices.ContainsFunc(d.limits, func(l limit) bool { return l.amps < 1.04*amps && l.amps >= amps && e.Time(l.amps) > l.seconds }) {
				seconds += 1e3
			}
			taken := slices.ContainsFunc(e.Stages, func(stage protection.Stage) bool { return stage.PickupA == o.stageA.Floor(amps) })
			if seconds > behindS && o.stageA.Floor(amps) >= pickupA && !taken {
				stageA, behindS = o.stageA.Floor(amps), seconds
			}
		}
		if stageA == 0 {
			break
		}
		addStage(stageA)
	}
	e.Stages = slices.DeleteFunc(e.Stages, func(stage protection.Stage) bool { return e.BackstopS > 0 && stage.DelayS >= e.BackstopS })
	slices.SortFunc(e.Stages, func(a, b protection.Stage) int { return cmp.Compare(a.PickupA, b.PickupA) })
	return e, !slices.ContainsFunc(d.limits, func(l limit) bool { return e.Time(l.amps) > l.seconds })
}

// best orders settings by their times at the critical currents, and drops any that another beats.
// A curve must be beaten at every current. Stages can follow any shape, so for them the critical ones suffice.
func (s *search) best(all []protection.Element, critical []float64, curvesOnly bool) (kept []protection.Element) {
	const most = 300
	type scored struct {
		e       *protection.Element
		seconds []float64
		cost    float64
	}
	list := make([]scored, len(all))
	for i := range all {
		list[i].e = &all[i]
		for _, amps := range critical {
			list[i].seconds = append(list[i].seconds, all[i].Time(amps))
			list[i].cost += min(all[i].Time(amps), 2*s.Part.Grid.Limits.BackupS)
		}
	}
	slices.SortStableFunc(list, func(a, b scored) int { return cmp.Compare(a.cost, b.cost) })
	var front []scored
	for _, next := range list {
		beaten := slices.ContainsFunc(front, func(other scored) bool {
			for i, seconds := range other.seconds {
				if seconds > next.seconds[i]+grading.ToleranceS {
					return false
				}
			}
			return !curvesOnly && other.e.PickupA <= next.e.PickupA || grading.NowhereSlower(other.e, next.e)
		})
		if !beaten && len(front) < most {
			front, kept = append(front, next), append(kept, *next.e)
		}
	}
	return kept
}
