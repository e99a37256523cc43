package switchgear

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// A supplier's devices clear faults on the lines that it feeds, or back those up. So a feeder in fast trip is fed only
// by another. Neither zone knows the other's mode, so each tells the switch along with its permits.

// reclosingSupplier is the place of a zone that would feed one in fast trip and is not in it, or -1.
func (s *Switch) reclosingSupplier() int {
	if s.reading.Position == plan.Away || s.permits.all(func(p permit) bool { return !p.isolates || !p.FromFastTrip }) {
		return -1
	}
	return slices.IndexFunc(s.permits.zones, func(p permit) bool { return p.Taken && !p.FromFastTrip })
}
