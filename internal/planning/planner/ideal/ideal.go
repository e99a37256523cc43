// Package ideal gives the operate times of relays that can take any characteristic at all, with no
// steps in their settings and no lease to fit. Each is exactly as slow as what it must wait for, so
// no settings that the proof accepts are faster at any current.
package ideal

import (
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/grading"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// Relays are a study's ideal relays at one anchor. Devices that the grid fixes stay as they are.
type Relays struct {
	*study.Study
	anchor int
	// leastS is the fastest that an element may be.
	leastS float64
	units  [][2]element
}

// element is what bounds one element's time.
type element struct {
	pickupA float64
	rides   []grading.Need
	// links holds the links to each primary's element, from all topologies.
	links [][]link
}

type link struct {
	*study.Link
	need grading.Need
}

// Fastest returns the relays that decide whether any plan can exist: they hold in every state, and never change group.
func Fastest(s *study.Study) *Relays { return build(s, s.Top(), true, false) }

// Planned returns relays that keep to the planner's least delay and leave room for blind time. They
// hold at an anchor in the normal topology, and in the transfers too if everywhere is set.
func Planned(s *study.Study, anchor int, everywhere bool) *Relays {
	return build(s, anchor, everywhere, true)
}

func build(s *study.Study, anchor int, everywhere, planned bool) *Relays {
	r := &Relays{Study: s, anchor: anchor, units: make([][2]element, len(s.Duties))}
	if planned {
		r.leastS = study.LeastDelayS
	}
	for u := range study.Unit(len(s.Duties)) {
		for d := range s.Duties[u] {
			if duty := &s.Duties[u][d]; everywhere || duty.Transfer == study.Normal {
				r.add(u, duty, planned)
			}
		}
	}
	return r
}

func (r *Relays) add(u study.Unit, duty *study.Duty, planned bool) {
	for kind, standing := range duty.Standing {
		r.units[u][kind].pickupA = max(r.units[u][kind].pickupA, study.Security*standing.At[r.anchor])
	}
	for i := range duty.Rides {
		e := &r.units[u][duty.Rides[i].Kind]
		e.rides = append(e.rides, r.RideNeed(u, &duty.Rides[i]))
	}
	for i := range duty.Links {
		l, blindS := &duty.Links[i], 0.0
		if primary := r.Relay(l.Primary); planned && study.Switches(primary) {
			blindS = min(primary.SwitchTime, study.BlindAllowance).Seconds()
		}
		e := &r.units[u][l.Kind]
		at := slices.IndexFunc(e.links, func(same []link) bool { return same[0].Primary == l.Primary && same[0].Against == l.Against })
		if at < 0 {
			at, e.links = len(e.links), append(e.links, nil)
		}
		e.links[at] = append(e.links[at], link{l, r.Needs(u, l, []*protection.Element{{}}, r.anchor, blindS)[0]})
	}
}

// Element is the least time that one element can take at a current, or +Inf if it may not operate.
// The units must have an Order.
func (r *Relays) Element(u study.Unit, kind study.Kind, amps float64) float64 {
	if fixed := r.Relay(u).Fixed; fixed != nil {
		var only [2]float64
		only[kind] = amps
		return u.Seconds(new(study.Complete(r.Relay(u), *fixed)), only)
	}
	e, seconds := &r.units[u][kind], r.leastS
	if amps < max(e.pickupA, 1) {
		return math.Inf(1)
	}
	for i := range e.rides {
		if ride := &e.rides[i]; amps <= ride.UpToA {
			seconds = max(seconds, ride.Seconds(amps))
		}
	}
	for _, same := range e.links {
		primaryA := math.Inf(1)
		for i := range same {
			if n := &same[i].need; amps <= n.UpToA {
				primaryA = min(primaryA, (amps-n.ExcessA)/n.Ratio)
			}
		}
		if l := &same[0]; !math.IsInf(primaryA, 1) {
			seconds = max(seconds, l.need.Behind(r.Element(l.Primary, l.Against, primaryA)))
		}
	}
	return seconds
}

// Seconds is the least time that a unit can take for a fault.
func (r *Relays) Seconds(u study.Unit, amps [2]float64) float64 {
	return min(r.Element(u, study.Phase, amps[study.Phase]), r.Element(u, study.Ground, amps[study.Ground]))
}

// Late says whether no settings at all could clear a fault in time.
func (r *Relays) Late(u study.Unit, weak *study.Weak) bool {
	return r.Seconds(u, weak.Amps) > weak.LimitS(&r.Part.Grid.Limits)+grading.ToleranceS
}

// NeededA is the least current at which an element could operate within a time, to a thousandth.
func (r *Relays) NeededA(u study.Unit, kind study.Kind, seconds float64) float64 {
	low, high := 1.0, 1e7
	for high > 1.001*low {
		if middle := math.Sqrt(low * high); r.Element(u, kind, middle) > seconds+grading.ToleranceS {
			low = middle
		} else {
			high = middle
		}
	}
	return high
}
