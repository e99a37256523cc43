package optimiser

import (
	"cmp"
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/planner/ideal"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// press adds each fault that some defaults clear late to the objective, unless not even an ideal
// relay would do. It says whether it added any.
func (o *optimiser) press(units []study.Unit, defaults []group) (pressed bool) {
	for _, u := range units {
		o.eachLate(u, &defaults[u], func(weak *study.Weak) {
			kind := study.Phase
			if o.ideal().Element(u, study.Ground, weak.Amps[study.Ground]) < o.ideal().Element(u, kind, weak.Amps[kind]) {
				kind = study.Ground
			}
			if !o.ideal().Late(u, weak) {
				o.pressDown(u, kind, weak.Amps[kind], o.limitS(u, weak), defaults)
				pressed = true
			}
		})
	}
	return pressed
}

func (o *optimiser) anyPrimaryPressed(u study.Unit) bool {
	return o.anyLink(u, func(link study.Link) bool { return o.pressed[link.Primary] })
}

func (o *optimiser) ideal() *ideal.Relays {
	if o.best == nil {
		o.best = ideal.Fastest(o.Study)
	}
	return o.best
}

// pressDown asks an element to operate within a time at a current, and its primaries to leave it room.
// That room is for a stage if an ideal primary could give it, and otherwise for the curve.
func (o *optimiser) pressDown(u study.Unit, kind study.Kind, amps, seconds float64, defaults []group) {
	if o.Relay(u).Fixed != nil || u.Element(&defaults[u], kind).Time(amps) <= seconds {
		return
	}
	points, weight := o.objectives[u][kind], 0.01
	for _, p := range points {
		if !p.pressed {
			weight += p.weight
		}
	}
	o.pressed[u] = true
	at, again := slices.BinarySearchFunc(points, amps, func(p weighted, amps float64) int { return cmp.Compare(p.amps, amps) })
	if again && points[at].pressed {
		points[at].weight += weight
	} else {
		o.objectives[u][kind] = slices.Insert(points, at, weighted{amps: amps, weight: weight, pressed: true})
	}
	for _, duty := range o.Duties[u] {
		for l := range duty.Links {
			link := &duty.Links[l]
			if link.Kind != kind || o.pressed[link.Primary] {
				continue
			}
			n := o.needs(u, link, &defaults[link.Primary], o.Top())[0]
			for _, backupA := range [...]float64{0.99 * amps / study.Security, 0.97 * amps, amps} {
				primaryA := (backupA - n.ExcessA) / n.Ratio
				if backupA <= n.UpToA && o.ideal().Element(link.Primary, link.Against, primaryA) <= seconds-n.MarginS-timeStepS {
					o.pressDown(link.Primary, link.Against, primaryA, seconds-n.MarginS-timeStepS, defaults)
					break
				}
			}
		}
	}
}
