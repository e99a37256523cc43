package grading

import (
	"cmp"
	"math"
	"time"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// clearAndReset is a five-cycle breaker and one cycle for the relay to drop out, at 60 Hz.
const clearAndReset = 100 * time.Millisecond

// LongestPickupS is the longest that a group stays picked up before it trips; +Inf without a backstop.
func LongestPickupS(s *protection.Settings) (seconds float64) {
	s.Map(func(e protection.Element) protection.Element {
		seconds = max(seconds, cmp.Or(e.BackstopS, math.Inf(1)))
		return e
	})
	return seconds
}

// Stagger is the longest that a relay's fallback can be delayed, given its longest pickup on
// any group but the default and the time that a change of group takes.
func Stagger(pickupS float64, change time.Duration) time.Duration {
	pickupS = min(pickupS, plan.LongestFallback.Seconds())
	return time.Duration(math.Ceil(pickupS*1e3-1e-6))*time.Millisecond + clearAndReset + change
}

// Lease is the longest that a relay's lease may last, with what its backups' leases depend on.
type Lease struct{ Duration, Stagger, Write, Boot time.Duration }

// NewLease returns the lease of a relay with no ordered primary, given its longest pickup on any group but the default.
func NewLease(spec *grid.RelayType, pickupS float64) Lease {
	stagger := Stagger(pickupS, spec.Blind)
	return Lease{min(plan.LongestLease, plan.LongestFallback-stagger), stagger, spec.WriteBound, spec.Boot}
}

// Before shortens a lease so that it ends before an ordered primary's.
func (l Lease) Before(primary Lease) Lease {
	l.Duration = min(l.Duration, plan.BackupLease(l.Stagger, primary.Duration, primary.Write, primary.Boot))
	return l
}

// Fits says whether the relay can keep the lease. If not, one of its ordered pairs must be cut.
func (l Lease) Fits() bool { return l.Duration >= plan.ShortestLease(l.Write) }
