// Package grading compares two time-current characteristics over a whole range of current,
// as an engineer does on a plot. It samples nothing: both fall as current rises, so each
// step of a staircase between them proves an interval.
package grading

import (
	"cmp"
	"math"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// ToleranceS absorbs rounding in sums of settings, such as 0.1 + 0.31.
const ToleranceS = 1e-9

// Threshold is the least current from which one edge of an element may operate within the given
// time, or +Inf. Its stages count from their pickups divided by security.
func Threshold(e *protection.Element, seconds, security float64) float64 {
	return threshold(e, seconds, &Need{Security: security})
}

func threshold(e *protection.Element, seconds float64, n *Need) float64 {
	switch {
	case e.PickupA <= 0:
		return math.Inf(1)
	case e.BackstopS > 0 && e.BackstopS <= seconds:
		return e.PickupA
	}
	amps := e.CurveFrom(seconds)
	for _, stage := range e.Stages {
		if stage.DelayS <= seconds {
			amps = min(amps, max(e.PickupA, stage.PickupA/n.SecurityOf(stage.DelayS)))
		}
	}
	return amps
}

// Need is what something that must end first asks of a backup's element.
type Need struct {
	// Primary is the slowest edge of what ends it. If that is nil, it just lasts for MarginS.
	Primary *protection.Element
	// The backup sees at most UpToA, and at most Ratio times the primary's current plus ExcessA.
	UpToA, Ratio, ExcessA float64
	// The backup must take the primary's time divided by Share, if that is set, and MarginS more.
	Share, MarginS float64
	// WaitS, if set, stands for the primary's time wherever that is longer. The backup may be first at those currents.
	WaitS float64
	// Security is how far the backup's stages must keep from a current at which they would be too fast.
	Security float64
	// Tight asks that only of the quick stages, which a fault's offset can trip. Others are graded as a pickup is.
	Tight bool
	// Earlier are the primary's shots before this one. They bear only on a curve, which is slow to reset.
	Earlier []*protection.Element
	// MidFault bears only on a curve too.
	MidFault MidFault
}

// SecurityOf is how far a stage with some delay must keep from a current at which it would be too fast.
//
// In a restoration or an island, a stage of 0.2 s or more is graded as a pickup is, without the factor of 1.2.
//
//reference:modes What is proven
func (n *Need) SecurityOf(delayS float64) float64 {
	const offsetS = 0.2
	if n.Tight && delayS >= offsetS {
		return 1
	}
	return max(1, n.Security)
}

// Seconds is the least operate time that the backup may have at a current.
func (n *Need) Seconds(backupA float64) float64 {
	if n.Primary == nil {
		return n.MarginS
	}
	amps := (backupA - n.ExcessA) / n.Ratio
	seconds := n.Primary.Time(amps)
	for _, shot := range n.Earlier {
		seconds += shot.Time(amps)
	}
	if n.Share != 0 {
		seconds /= n.Share
	}
	return n.Behind(seconds)
}

// Behind is the least operate time that the backup may have, if the primary takes so long.
func (n *Need) Behind(primaryS float64) float64 {
	if n.WaitS > 0 {
		primaryS = min(primaryS, n.WaitS)
	}
	return primaryS + n.MarginS
}

// From is the backup's current from which a stage's delay is long enough.
func (n *Need) From(seconds float64) float64 {
	const rounding = 1 + 1e-9
	seconds += ToleranceS - n.MarginS
	switch {
	case n.Earlier != nil || n.Primary == nil && seconds >= 0, n.WaitS > 0 && seconds >= n.WaitS:
		return 0
	case n.Primary == nil:
		return math.Inf(1)
	}
	return (Threshold(n.Primary, seconds*cmp.Or(n.Share, 1), 1)*n.Ratio + n.ExcessA) * rounding
}

// HoldsBelow returns a current such that the backup's fastest edge is slow enough at every lower
// one. It stops looking once past enoughA.
func (n *Need) HoldsBelow(backup *protection.Element, enoughA float64) float64 {
	const mostSteps = 5000 // two curves that all but touch are taken to cross
	if backup.PickupA <= 0 {
		return math.Inf(1)
	}
	edge, amps := backup.Fastest(), backup.PickupA
	if n.Earlier != nil {
		edge.Stages, edge.BackstopS = nil, 0
	}
	for range mostSteps {
		if amps > enoughA {
			break
		}
		// From here on the need is no higher, so it is met until the backup falls below it.
		next := threshold(&edge, n.Seconds(amps)-2*ToleranceS, n)
		if next <= amps {
			break
		}
		amps = next
	}
	return amps
}

// Holds says whether a backup meets the need at every current that it can see, and in every step between two.
func (n *Need) Holds(backup *protection.Element) bool {
	return n.HoldsBelow(backup, n.UpToA) > n.UpToA && n.Slips(backup) == nil
}

// NowhereSlower says whether one element is at least as fast and as sensitive as another of the
// same relay, on each edge of their bands.
func NowhereSlower(fast, slow *protection.Element) bool {
	if fast.FlatUpTo == 0 && slow.FlatUpTo == 0 {
		return edgeNowhereSlower(fast, slow)
	}
	return edgeNowhereSlower(new(fast.Slowest()), new(slow.Slowest())) && edgeNowhereSlower(new(fast.Fastest()), new(slow.Fastest()))
}

func edgeNowhereSlower(fast, slow *protection.Element) bool {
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
	if fast.Curve == slow.Curve && fast.TMS <= slow.TMS && fast.AdderS <= slow.AdderS && fast.FlatMultiple() == slow.FlatMultiple() {
		return true
	}
	need := Need{Primary: fast, Ratio: 1}
	return math.IsInf(need.HoldsBelow(slow, math.MaxFloat64), 1)
}

// GroupNowhereSlower is NowhereSlower for each element of two groups, in every shot.
func GroupNowhereSlower(fast, slow *protection.Settings) bool {
	for trips := range max(fast.FastShots(), slow.FastShots()) + 1 {
		one, other := fast.Shot(trips), slow.Shot(trips)
		for i, e := range one.Elements() {
			if !NowhereSlower(e, other.Elements()[i]) {
				return false
			}
		}
	}
	return true
}
