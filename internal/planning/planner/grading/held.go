package grading

import (
	"iter"
	"math"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// A backstop or a stage that has started runs on until its current falls below the dropout ratio. So after a small step
// down, a backup's can be held at a current that would not have started it. The primary's curve is slower there.
// Its own backstop and stages are held too, but the excess does not step down with them.

// mayHold says whether a step down can hold a backup's clock that starts at some current.
func (n *Need) mayHold(startA float64) bool {
	return n.MidFault.Down != Swing{} && n.Earlier == nil && startA <= n.UpToA
}

// heldExcessA is how far above a primary's clock a backup's must start, if it is to drop out no later.
func (n *Need) heldExcessA() float64 {
	if n.MidFault.HeldAlike {
		return n.ExcessA
	}
	return n.ExcessA / protection.DropoutRatio
}

// HeldSeconds is the least delay of a backstop or a stage that starts at some current, for when it is held.
func (n *Need) HeldSeconds(startA float64) float64 {
	if !n.mayHold(startA) {
		return 0
	}
	heldA := protection.DropoutRatio * startA
	return min(n.Primary.CurveTime((heldA-n.ExcessA)/n.Ratio), clockS(n.Primary, (startA-n.heldExcessA())/n.Ratio)) + n.MarginS
}

// HeldFrom inverts HeldSeconds.
func (n *Need) HeldFrom(seconds float64) float64 {
	const rounding = 1 + 1e-9
	if !n.mayHold(0) {
		return 0
	}
	seconds += ToleranceS - n.MarginS
	amps := (n.Primary.CurveFrom(seconds)*n.Ratio + n.ExcessA) / protection.DropoutRatio
	for clock := range clocks(n.Primary) {
		if clock.DelayS <= seconds {
			amps = min(amps, clock.PickupA*n.Ratio+n.heldExcessA())
		}
	}
	return min(n.UpToA+1, amps*rounding)
}

// IsHeldTooLong says whether a step down can leave a backup's backstop or stage running, and too fast.
func (n *Need) IsHeldTooLong(backup *protection.Element) bool {
	return backup.PickupA > 0 && n.heldSlip(backup) != nil
}

// heldSlip returns a step after which a backstop or a stage is held and is too fast, or nil.
func (n *Need) heldSlip(backup *protection.Element) *Slip {
	for clock := range clocks(backup) {
		if neededS := n.HeldSeconds(clock.PickupA); neededS > clock.DelayS+2*ToleranceS {
			return &Slip{FromA: clock.PickupA, ToA: protection.DropoutRatio * clock.PickupA, ShortS: neededS - clock.DelayS, Held: true}
		}
	}
	return nil
}

// clocks gives an element's backstop and stages.
func clocks(e *protection.Element) iter.Seq[protection.Stage] {
	return func(yield func(protection.Stage) bool) {
		if e.BackstopS > 0 && !yield(protection.Stage{PickupA: e.PickupA, DelayS: e.BackstopS}) {
			return
		}
		for _, stage := range e.Stages {
			if !yield(stage) {
				return
			}
		}
	}
}

// clockS is the least delay of those that a current starts, or +Inf.
func clockS(e *protection.Element, amps float64) float64 {
	seconds := math.Inf(1)
	for clock := range clocks(e) {
		if clock.PickupA <= amps {
			seconds = min(seconds, clock.DelayS)
		}
	}
	return seconds
}
