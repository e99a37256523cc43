// Package grading compares two time-current characteristics over a whole range of current,
// as an engineer does on a plot. It samples nothing: both fall as current rises, so each
// step of a staircase between them proves an interval.
package grading

import (
	"math"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// ToleranceS absorbs rounding in sums of settings, such as 0.1 + 0.31.
const ToleranceS = 1e-9

// Threshold is the least current from which an element may operate within the given time, or
// +Inf. Its stages count from their pickups divided by security.
func Threshold(e *protection.Element, seconds, security float64) float64 {
	switch {
	case e.PickupA <= 0:
		return math.Inf(1)
	case e.BackstopS > 0 && e.BackstopS <= seconds || math.IsInf(seconds, 1):
		return e.PickupA
	}
	amps := math.Inf(1)
	if e.TMS*e.Curve.Time(math.Inf(1)) <= seconds {
		a, b, p := e.Curve.Constants()
		if amps = e.PickupA; a > 0 {
			amps *= root(a/(seconds/e.TMS-b)+1, p)
		}
	}
	for _, stage := range e.Stages {
		if stage.DelayS <= seconds {
			amps = min(amps, max(e.PickupA, stage.PickupA/security))
		}
	}
	return amps
}

func root(x, p float64) float64 {
	switch p {
	case 1:
		return x
	case 2:
		return math.Sqrt(x)
	}
	return math.Exp(math.Log(x) / p)
}

// Need is what a primary asks of its backup.
type Need struct {
	Primary *protection.Element
	// The backup sees at most Ratio times the primary's current, plus ExcessA.
	Ratio, ExcessA float64
	MarginS        float64
}

// Seconds is the least operate time that the backup may have at a current.
func (n *Need) Seconds(backupA float64) float64 {
	return n.Primary.Time((backupA-n.ExcessA)/n.Ratio) + n.MarginS
}

// From is the backup's current from which an operate time is long enough.
func (n *Need) From(seconds float64) float64 {
	const rounding = 1 + 1e-9
	return (Threshold(n.Primary, seconds-n.MarginS+ToleranceS, 1)*n.Ratio + n.ExcessA) * rounding
}

// HoldsBelow returns a current such that the backup keeps the margin at every lower one.
// It stops looking once past enoughA.
func (n *Need) HoldsBelow(backup *protection.Element, security, enoughA float64) float64 {
	const mostSteps = 5000 // two curves that all but touch are taken to cross
	if backup.PickupA <= 0 {
		return math.Inf(1)
	}
	amps := backup.PickupA
	for range mostSteps {
		// From here on the need is no higher, so it is met until the backup falls below it.
		next := Threshold(backup, n.Seconds(amps)-2*ToleranceS, security)
		if next <= amps {
			break
		}
		if amps = next; amps > enoughA {
			break
		}
	}
	return amps
}

// NowhereSlower says whether one element is at least as fast and as sensitive as another.
func NowhereSlower(fast, slow *protection.Element) bool {
	switch {
	case slow.PickupA <= 0:
		return true
	case fast.PickupA <= 0 || fast.PickupA > slow.PickupA:
		return false
	case slow.BackstopS > 0 && fast.Time(slow.PickupA) > slow.BackstopS+ToleranceS:
		return false
	}
	for _, stage := range slow.Stages {
		if fast.Time(stage.PickupA) > stage.DelayS+ToleranceS {
			return false
		}
	}
	if fast.Curve == slow.Curve && fast.TMS <= slow.TMS {
		return true
	}
	need := Need{Primary: fast, Ratio: 1}
	return math.IsInf(need.HoldsBelow(slow, 1, math.MaxFloat64), 1)
}

// GroupNowhereSlower is NowhereSlower for each element of two groups.
func GroupNowhereSlower(fast, slow *protection.Settings) bool {
	return NowhereSlower(&fast.Phase, &slow.Phase) && NowhereSlower(&fast.Ground, &slow.Ground) &&
		NowhereSlower(&fast.ReversePhase, &slow.ReversePhase) && NowhereSlower(&fast.ReverseGround, &slow.ReverseGround)
}
