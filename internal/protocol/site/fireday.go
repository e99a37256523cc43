package site

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// A supplier's devices clear faults on the lines that it feeds, or back those up. So a feeder in fast trip is fed only
// by another. Neither zone knows the other's mode, so each tells the switch along with its permits.

// reclosingSupplier is the place of a zone that would feed one in fast trip and is not in it, or -1.
func (s *Site) reclosingSupplier() int {
	if s.gear.Position == plan.Away || s.all(func(p permits) bool { return !p.isolates || !p.FromFastTrip }) {
		return -1
	}
	return slices.IndexFunc(s.zones, func(p promise) bool { return p.permits.Taken && !p.permits.FromFastTrip })
}
