package optimiser

import (
	"cmp"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/grading"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// group holds one unit's elements, and its shots. The other direction's are off.
type group = protection.Settings

// task says what one group of one unit is designed for.
type task struct {
	unit   study.Unit
	anchor int
	// everywhere covers the transfers too.
	everywhere bool
	// primary returns the group that a primary is taken to be on.
	primary func(study.Unit) *group
	upper   *group
	style   style
	// fast is set for a fast shot, which need not wait for the fuses that it saves.
	fast bool
}

// style holds the choices that are made for a whole tree, by trying each.
type style struct {
	// upstream weighs the faults of a unit's backups in its own objective, since what it leaves
	// slow they must leave slower.
	upstream float64
	// fuseS is how fast a primary with no backstop must be where its backup picks up.
	fuseS float64
	// outwait lets elements pick up on their neighbours' faults, and leaves them slow enough there.
	outwait bool
}

func (t *task) covers(duty *study.Duty) bool { return t.everywhere || duty.Transfer == study.Normal }

// design fits the ground element, then the phase element to the faults that it leaves.
// Fast shots are designed with the default, and are the same in every group.
func (o *optimiser) design(t *task) group {
	relay := o.Relay(t.unit)
	if relay.Fixed != nil {
		return study.Complete(relay, *relay.Fixed)
	}
	g := o.designShot(t)
	if !t.everywhere {
		g.Reclosing = t.upper.Reclosing
		return g
	}
	if len(relay.OpenS) > 0 {
		g.Reclosing = &protection.Reclosing{OpenS: relay.OpenS}
	}
	if relay.FastShots > 0 && len(relay.OpenS) > 0 && !t.unit.Reverse() {
		fastTask := *t
		fastTask.fast, fastTask.upper = true, &g
		fast := o.designShot(&fastTask)
		g.Reclosing.Fast = slices.Repeat([]protection.Shot{{Phase: fast.Phase, Ground: fast.Ground}}, relay.FastShots)
	}
	return g
}

func (o *optimiser) designShot(t *task) (g group) {
	f := &o.fitting
	f.offer = o.offers[t.unit.Relay()]
	for _, kind := range [...]study.Kind{study.Ground, study.Phase} {
		if f.upper = nil; t.upper != nil {
			f.upper = t.unit.Element(t.upper, kind)
		}
		standingA := o.listNeeds(t, kind)
		pickupA := f.leastPickup(standingA, t.style.fuseS)
		if t.fast {
			pickupA = f.upper.PickupA // or it would open for faults that the next shot does not see
		}
		o.listPoints(t, kind, t.unit.Element(&g, study.Ground))
		if i := slices.IndexFunc(o.objectives[t.unit][kind], func(p weighted) bool { return p.pressed }); i >= 0 && !t.fast {
			// Rather than miss that current, it follows a slower part of its fuses' curves.
			for fuseS := t.style.fuseS; pickupA*1.02 > o.objectives[t.unit][kind][i].amps && fuseS > 0 && fuseS < 20; {
				fuseS *= 1.5
				pickupA = f.leastPickup(standingA, fuseS)
			}
		}
		*t.unit.Element(&g, kind) = f.fit(pickupA)
	}
	return g
}

func (o *optimiser) needs(u study.Unit, link *study.Link, primary *group, anchor int) []grading.Need {
	return o.Needs(u, link, link.Primary.Shots(primary, link.Against), anchor, o.blindS[link.Primary.Relay()])
}

// listNeeds fills the fitting's needs, and returns the standing current.
func (o *optimiser) listNeeds(t *task, kind study.Kind) (standingA float64) {
	o.fitting.needs = o.fitting.needs[:0]
	for d := range o.Duties[t.unit] {
		if duty := &o.Duties[t.unit][d]; t.covers(duty) {
			standingA = max(standingA, o.addDuty(t, duty, kind, t.anchor))
		}
	}
	if t.everywhere {
		standingA = max(standingA, o.addRunningNeeds(t, kind))
	}
	return standingA
}

func (o *optimiser) addDuty(t *task, duty *study.Duty, kind study.Kind, anchor int) (standingA float64) {
	for i := range duty.Rides {
		if ride := &duty.Rides[i]; ride.Kind == kind {
			n := o.RideNeed(t.unit, ride)
			if ride.Sympathetic && !t.style.outwait {
				n.MarginS = math.Inf(1)
			}
			o.fitting.add(need{n, ride.Fuse})
		}
	}
	for l := range duty.Links {
		if link := &duty.Links[l]; link.Kind == kind {
			o.addLink(t, link, t.primary(link.Primary), anchor)
		}
	}
	return duty.Standing[kind].At[anchor]
}

func (o *optimiser) addLink(t *task, link *study.Link, primary *group, anchor int) {
	o.addNeeds(t, link, primary, o.needs(t.unit, link, primary, anchor))
}

func (o *optimiser) addNeeds(t *task, link *study.Link, primary *group, needs []grading.Need) {
	// The last shot always waits for the fuses.
	if t.fast && link.Saved && o.Relay(t.unit).FastShots <= len(o.Relay(t.unit).OpenS) {
		return
	}
	for _, n := range needs {
		if len(needs) == 1 {
			o.fitting.add(need{n, link.Primary.Element(primary, link.Against)})
		} else {
			o.fitting.add(need{Need: n})
		}
	}
}

// add keeps a need unless another asks as much for the same element.
func (f *fitting) add(n need) {
	for i := 0; i < len(f.needs) && n.of != nil; i++ {
		if other := &f.needs[i]; other.of == n.of && other.Ratio == n.Ratio {
			if other.UpToA >= n.UpToA && other.ExcessA >= n.ExcessA && other.MidFault.Includes(n.MidFault) {
				return
			}
			if other.UpToA <= n.UpToA && other.ExcessA <= n.ExcessA && n.MidFault.Includes(other.MidFault) {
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
		if p.pressed {
			otherS *= 3
		} else if kind == study.Phase {
			otherS = min(otherS, ground.Time(p.groundA))
		}
		f.points = append(f.points, point{amps: p.amps, weight: p.weight, otherS: otherS, pressed: p.pressed})
	}
}

// weighted is a fault in a unit's objective, before a style has weighed it.
type weighted struct {
	amps, groundA, weight float64
	upstream              bool
	// pressed marks a current at which a default has been too slow.
	pressed bool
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
			if o.InService(u) {
				o.passDown(u, kind)
			}
		}
	}
}

func (o *optimiser) passDown(u study.Unit, kind study.Kind) {
	var deepest []*study.Link
	for l := range o.Duties[u][0].Links {
		if link := &o.Duties[u][0].Links[l]; link.Kind == kind && link.Against == kind && !link.Turned && o.height[link.Primary] == o.height[u]-1 {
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
func (o *optimiser) costOf(u study.Unit, g *group) (cost float64) {
	if u.Reverse() || !o.InService(u) {
		return 0 // transfers are rare, and the plan is judged in the normal topology
	}
	for _, s := range o.Samples[u] {
		cost += s.Weight * min(o.Part.Grid.Limits.BackupS, g.Phase.Time(s.Amps[study.Phase]), g.Ground.Time(s.Amps[study.Ground]))
	}
	return cost
}

// late counts the weakest faults that a group clears too late, after being blind for its time.
func (o *optimiser) late(u study.Unit, g *group) (count int) {
	o.eachLate(u, g, func(*study.Weak) { count++ })
	return count
}

// eachLate visits them, those of the running grid too.
func (o *optimiser) eachLate(u study.Unit, g *group, visit func(*study.Weak)) {
	among := func(weakest []study.Weak) {
		for i := range weakest {
			if weak := &weakest[i]; u.Seconds(g, weak.Amps) > o.limitS(u, weak) {
				visit(weak)
			}
		}
	}
	for _, duty := range o.Duties[u] {
		among(duty.Weakest)
	}
	o.eachRunningDuty(u, func(_ study.Mixture, _ study.Unit, duty study.Duty) { among(duty.Weakest) })
}

func (o *optimiser) limitS(u study.Unit, weak *study.Weak) float64 {
	return weak.LimitS(&o.Part.Grid.Limits) - o.blindS[u.Relay()] + grading.ToleranceS
}

func (o *optimiser) holds(u study.Unit, link *study.Link, primary, backup *group, anchor int) bool {
	return !slices.ContainsFunc(o.needs(u, link, primary, anchor), func(n grading.Need) bool { return !n.Holds(u.Element(backup, link.Kind)) })
}

// broken counts what a default trips on too soon. That is beyond its type's ranges, or it is fixed.
func (o *optimiser) broken(u study.Unit, defaults []group) (count int) {
	for _, duty := range o.Duties[u] {
		for kind, standing := range duty.Standing {
			if pickupA := u.Element(&defaults[u], study.Kind(kind)).PickupA; pickupA > 0 && pickupA < study.Security*standing.At[o.Top()]-1e-6 {
				count++
			}
		}
		for i := range duty.Rides {
			need := o.RideNeed(u, &duty.Rides[i])
			if slices.ContainsFunc(slices.Compact(u.Shots(&defaults[u], duty.Rides[i].Kind)), func(shot *protection.Element) bool { return !need.Holds(shot) }) {
				count++
			}
		}
		for l := range duty.Links {
			if link := &duty.Links[l]; !o.holds(u, link, &defaults[link.Primary], &defaults[u], o.Top()) {
				count++
			}
		}
	}
	return count
}
