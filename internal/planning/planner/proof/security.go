package proof

import (
	"fmt"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/grading"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// standingLimitA is the most standing current that a pickup is secure against.
func standingLimitA(pickupA float64) float64 {
	if pickupA <= 0 {
		return math.MaxInt32
	}
	return min(math.MaxInt32, math.Floor(pickupA/study.Security+1e-9))
}

func (p *Proof) secure(u study.Unit, duty *study.Duty, group, anchor int, kind study.Kind) bool {
	return duty.Standing[kind].At[anchor] <= standingLimitA(p.pickupA(u, group, kind))
}

// Load. Each pickup is at least 1.2 times the load, infeed, imbalance and current of capacitors and reactors that its element can
// see. It is also above cold load, with any one lateral open.
//
//reference:planning The checks
func (p *Proof) checkStanding(u study.Unit, duty *study.Duty, group, anchor int) {
	for _, kind := range study.Kinds() {
		if amps := duty.Standing[kind].At[anchor]; !p.secure(u, duty, group, anchor, kind) {
			f := Failure{
				Relay: p.Name(u), Group: group + 1, Transfer: duty.Transfer, State: p.state(duty.Transfer, anchor),
				Problem: fmt.Sprintf("has a %v pickup of %g A, but can see %.0f A of load or infeed", kind, p.pickupA(u, group, kind), amps),
				Advice:  fmt.Sprintf("raise the pickup to %.0f A", math.Ceil(study.Security*amps)),
			}
			if p.group(u, group).Fuse {
				f.Problem += ", in either direction, with a neighbour's fault too"
			}
			p.Failures = append(p.Failures, f)
		}
	}
}

// tripsOn returns the first of a duty's rides that a group trips on in any shot, and from which current.
func (p *Proof) tripsOn(u study.Unit, duty *study.Duty, group int) (ride *study.Ride, e *protection.Element, amps float64) {
	for i := range duty.Rides {
		need := p.RideNeed(u, &duty.Rides[i])
		for _, e := range slices.Compact(u.Shots(p.group(u, group), duty.Rides[i].Kind)) {
			if amps := need.HoldsBelow(e, need.UpToA); amps <= need.UpToA {
				return &duty.Rides[i], e, amps
			}
		}
	}
	return nil, nil, 0
}

func (p *Proof) rides(u study.Unit, duty *study.Duty, group int) bool {
	ride, _, _ := p.tripsOn(u, duty, group)
	return ride == nil
}

func (p *Proof) checkRides(u study.Unit, duty *study.Duty, group int) {
	ride, e, amps := p.tripsOn(u, duty, group)
	if ride == nil {
		return
	}
	need := p.RideNeed(u, ride)
	f := Failure{
		Relay: p.Name(u), Group: group + 1, Transfer: duty.Transfer, State: p.state(duty.Transfer, p.Top()),
		Problem: fmt.Sprintf("can trip on %s: its %v element can see %.0f A of that, and is too fast from %.0f A", ride.Cause, ride.Kind, ride.UpToA, amps),
		Advice:  fmt.Sprintf("make it take over %.2f s at %.0f A, on its stages too, or raise its pickup", need.Seconds(amps), amps),
	}
	if math.IsInf(need.Seconds(e.PickupA), 1) {
		f.Advice = fmt.Sprintf("raise the pickup above %.0f A", math.Ceil(min(ride.UpToA, need.From(p.Part.Grid.Limits.PrimaryS))))
	}
	if e.IsFuse() {
		f.Advice = "use a larger or a slower link"
	}
	p.Failures = append(p.Failures, f)
}

// checkReach reports a duty's latest fault, if it is late.
//
// Reach. Faults up to the grid's resistances are cleared within its limits, by primary and by backup, in every shot, from the
// weakest source and with sites hiding as much as they can. That covers every live line, and a transformer's terminal that a
// transfer, an island or a ring's switch leaves live with no line.
//
//reference:planning The checks
func (p *Proof) checkReach(u study.Unit, duty *study.Duty) {
	var worst *study.Weak
	worstS := grading.ToleranceS
	for i := range duty.Weakest {
		if lateS := p.LateS(u, &duty.Weakest[i]); lateS > worstS {
			worst, worstS = &duty.Weakest[i], lateS
		}
	}
	if worst != nil {
		p.failReach(u, duty, worst, worstS)
	}
}

// LateS is how long after its limit a unit's default clears a fault, in its slowest shot.
func (p *Proof) LateS(u study.Unit, weak *study.Weak) float64 {
	return u.Seconds(p.group(u, p.top(u.Relay())), weak.Amps) + p.blindS(u) - weak.LimitS(&p.Part.Grid.Limits)
}
