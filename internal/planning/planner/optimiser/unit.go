package optimiser

import (
	"cmp"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/grading"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// pair is a unit's phase and ground elements.
type pair [2]protection.Element

// task says what one group of one unit is designed for.
type task struct {
	unit   study.Unit
	anchor int
	// everywhere covers the transfers too.
	everywhere bool
	// primary returns the group that a primary is taken to be on.
	primary func(study.Unit) *pair
	upper   *pair
	style   style
}

// style holds the choices that are made for a whole tree, by trying each.
type style struct {
	// upstream weighs the faults of a unit's backups in its own objective, since what it leaves
	// slow they must leave slower.
	upstream float64
	// fuseS is how fast a primary with no backstop must be where its backup picks up.
	fuseS float64
}

func (t *task) covers(duty *study.Duty) bool { return t.everywhere || duty.Transfer == study.Normal }

// design fits the ground element, then the phase element to the faults that it leaves.
func (o *optimiser) design(t *task) (group pair) {
	if fixed := o.Relay(t.unit).Fixed; fixed != nil {
		return pair{*t.unit.Element(fixed, study.Phase), *t.unit.Element(fixed, study.Ground)}
	}
	f := &o.fitting
	f.stepA = pickupStepA * o.Relay(t.unit).CTRatio
	for _, kind := range [...]study.Kind{study.Ground, study.Phase} {
		if f.upper = nil; t.upper != nil {
			f.upper = &t.upper[kind]
		}
		standingA := o.listNeeds(t, kind)
		o.listPoints(t, kind, &group[study.Ground])
		group[kind] = f.fit(f.leastPickup(standingA, t.style.fuseS))
	}
	return group
}

func (o *optimiser) need(link *study.Link, primary *pair, anchor int) need {
	return need{throughA: link.Through.At[anchor], Need: grading.Need{
		Primary: &primary[link.Against], Ratio: link.Ratio, ExcessA: link.Excess.At[anchor],
		MarginS: o.marginS[link.Primary.Relay()],
	}}
}

// listNeeds fills the fitting's needs, and returns the standing current.
func (o *optimiser) listNeeds(t *task, kind study.Kind) (standingA float64) {
	f := &o.fitting
	f.needs = f.needs[:0]
	for d := range o.Duties[t.unit] {
		duty := &o.Duties[t.unit][d]
		if !t.covers(duty) {
			continue
		}
		standingA = max(standingA, duty.Standing[kind].At[t.anchor])
		for l := range duty.Links {
			if link := &duty.Links[l]; link.Kind == kind {
				f.add(o.need(link, t.primary(link.Primary), t.anchor))
			}
		}
	}
	if t.everywhere && o.Running != nil {
		standingA = max(standingA, o.addRunningNeeds(t, kind))
	}
	return standingA
}

// add keeps a need unless another asks as much of the same primary.
func (f *fitting) add(n need) {
	for i := range f.needs {
		if other := &f.needs[i]; other.Primary == n.Primary && other.Ratio == n.Ratio {
			if other.throughA >= n.throughA && other.ExcessA >= n.ExcessA {
				return
			}
			if other.throughA <= n.throughA && other.ExcessA <= n.ExcessA {
				*other = n
				return
			}
		}
	}
	f.needs = append(f.needs, n)
}

// listPoints fills the fitting's objective. A fault that nothing sees costs the backup limit.
func (o *optimiser) listPoints(t *task, kind study.Kind, ground *protection.Element) {
	f, limits := &o.fitting, &o.Part.Grid.Limits
	f.points = f.points[:0]
	for _, p := range o.objectives[t.unit][kind] {
		otherS := limits.BackupS
		if p.upstream {
			if p.weight *= t.style.upstream; p.weight == 0 {
				continue
			}
		}
		if kind == study.Phase {
			otherS = min(otherS, ground.Time(p.groundA))
		}
		f.points = append(f.points, point{amps: p.amps, weight: p.weight, otherS: otherS})
	}
}

// weighted is a fault in a unit's objective, before a style has weighed it.
type weighted struct {
	amps, groundA, weight float64
	upstream              bool
}

// setObjectives lists each unit's own faults, and those of its backups that it holds up: the
// ones with currents that it could see, along the deepest branch.
func (o *optimiser) setObjectives() {
	o.objectives = make([][2][]weighted, len(o.Duties))
	for _, u := range slices.Backward(o.order) {
		for _, kind := range study.Kinds() {
			points := o.objectives[u][kind]
			for _, s := range o.Samples[u] {
				if s.Amps[kind] > 1 {
					points = append(points, weighted{amps: s.Amps[kind], groundA: s.Amps[study.Ground], weight: s.Weight})
				}
			}
			slices.SortStableFunc(points, func(a, b weighted) int { return cmp.Compare(a.amps, b.amps) })
			o.objectives[u][kind] = points
			if len(o.Duties[u]) > 0 && o.Duties[u][0].Transfer == study.Normal {
				o.passDown(u, kind)
			}
		}
	}
}

func (o *optimiser) passDown(u study.Unit, kind study.Kind) {
	var deepest []*study.Link
	for l := range o.Duties[u][0].Links {
		if link := &o.Duties[u][0].Links[l]; link.Kind == kind && link.Against == kind && o.height[link.Primary] == o.height[u]-1 {
			deepest = append(deepest, link)
		}
	}
	// Every third fault stands for three, so that the lists stay short.
	const thinning = 3
	for _, link := range deepest {
		var weight float64
		for i, p := range o.objectives[u][kind] {
			weight += p.weight / float64(len(deepest))
			if i%thinning != thinning/2 {
				continue
			}
			shift := func(amps float64) float64 {
				return (amps/math.Sqrt(study.Security) - link.Excess.At[o.Top()]) / link.Ratio
			}
			if p.amps <= study.Security*link.Through.At[o.Top()] && shift(p.amps) > 0 {
				down := weighted{amps: shift(p.amps), groundA: p.groundA / math.Sqrt(study.Security), weight: weight, upstream: true}
				o.objectives[link.Primary][kind] = append(o.objectives[link.Primary][kind], down)
			}
			weight = 0
		}
	}
}

// costOf is a group's operate time over the unit's own faults, in km-seconds.
func (o *optimiser) costOf(u study.Unit, group *pair) (cost float64) {
	if u.Reverse() {
		return 0 // transfers are rare, and the plan is judged in the normal topology
	}
	for _, s := range o.Samples[u] {
		cost += s.Weight * min(o.Part.Grid.Limits.BackupS, group.time(s.Amps))
	}
	return cost
}

func (p *pair) time(amps [2]float64) float64 {
	return min(p[study.Phase].Time(amps[study.Phase]), p[study.Ground].Time(amps[study.Ground]))
}

// late counts the weakest faults that a group clears too late, after being blind for a time.
func (o *optimiser) late(u study.Unit, group *pair, blindS float64) (count int) {
	for _, duty := range o.Duties[u] {
		for i := range duty.Weakest {
			if weak := &duty.Weakest[i]; group.time(weak.Amps)+blindS > weak.LimitS(&o.Part.Grid.Limits)+grading.ToleranceS {
				count++
			}
		}
	}
	return count
}
