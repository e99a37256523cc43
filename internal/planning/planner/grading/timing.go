package grading

import (
	"math"
	"time"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// clearAndReset is a five-cycle breaker and one cycle for the relay to drop out, at 60 Hz.
const clearAndReset = 100 * time.Millisecond

// LongestPickupS is the longest that a group stays picked up before it trips; +Inf without a backstop.
func LongestPickupS(s *protection.Settings) (seconds float64) {
	for _, e := range [...]*protection.Element{&s.Phase, &s.Ground, &s.ReversePhase, &s.ReverseGround} {
		if e.PickupA > 0 && e.BackstopS == 0 {
			return math.Inf(1)
		}
		seconds = max(seconds, e.BackstopS)
	}
	return seconds
}

// Stagger is the longest that a relay's fallback can be delayed, given its longest pickup on
// any group but the default and the time that a change of group takes.
func Stagger(pickupS float64, change time.Duration) time.Duration {
	pickupS = min(pickupS, plan.LongestLease.Seconds())
	return time.Duration(math.Ceil(pickupS*1e3-1e-6))*time.Millisecond + clearAndReset + change
}

// Hold is the longest lease for a relay whose ordered primaries have the given holds.
// Below plan.LeastHold, one of those pairs must be cut.
func Hold(stagger time.Duration, primaries ...time.Duration) time.Duration {
	hold := min(plan.LongestHold, plan.LongestLease-stagger)
	for _, primary := range primaries {
		hold = min(hold, primary-stagger-plan.HoldSlack)
	}
	return hold
}
