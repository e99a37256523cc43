package trial

import (
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// tripSites sets the second solver to the bench's state without some of its sites, and reports whether any was connected.
// It draws from a stream of its own, so that a seed's states and faults do not depend on it.
func (b *Bench) tripSites() (tripped bool) {
	after, share := b.state, []float64{1, 1, 0.5}[b.trippings.IntN(3)]
	after.Sites = slices.Clone(after.Sites)
	for _, index := range b.part.Sites {
		if after.Sites[index].Connected && b.trippings.Float64() < share {
			after.Sites[index], tripped = fault.SiteState{}, true
		}
	}
	if tripped {
		b.afterTrips.Set(after)
	}
	return tripped
}

// checkStep has the sites trip at several times in a fault that lies beyond two relays.
//
// Mid-fault. A backup must have the margin left when its primary trips, if all or some of the sites trip at any of six times in the
// fault.
//
//reference:trials Checks
func (s *search) checkStep(before, after *fault.Result, primary, backup *device, primaryGroup, backupGroup *protection.Settings) {
	if after == nil || primaryGroup.IsFuse() || backupGroup.IsFuse() {
		return
	}
	step := Step{
		Primary: [2]protection.Currents{before.Relay(primary.index), after.Relay(primary.index)},
		Backup:  [2]protection.Currents{before.Relay(backup.index), after.Relay(backup.index)}, BlindS: primary.blindS,
	}
	leftS := step.LeastLeftS(primaryGroup, backupGroup)
	if s.Stepped++; leftS < marginS+primary.SlowBreakerS()-roundingS {
		s.found("%s has %.3f s left when %s trips, as sites step their currents from %+.0f to %+.0f", backup.Name, leftS, primary.Name, step.Backup[0], step.Backup[1])
	}
}

// Step is what two relays see of a fault before some sites trip, and after.
type Step struct {
	Primary, Backup [2]protection.Currents
	// BlindS is how long the primary takes to see it.
	BlindS float64
}

// LeastLeftS is the least time that a backup has left when its primary trips, in any two of their shots, whenever the step comes.
func (s *Step) LeastLeftS(primary, backup *protection.Settings) float64 {
	slow, fast, leastS := primary.Slowest(), backup.Fastest(), math.Inf(1)
	for i := range slow.FastShots() + 1 {
		for j := range fast.FastShots() + 1 {
			for _, share := range [...]float64{0.1, 0.3, 0.5, 0.7, 0.9, 0.999} {
				leastS = min(leastS, s.leftS(new(slow.Shot(i)), new(fast.Shot(j)), share))
			}
		}
	}
	return leastS
}

// leftS plays both timers, with the step after a share of the time to the first trip.
func (s *Step) leftS(primary, backup *protection.Settings, share float64) float64 {
	var first, second protection.Timer
	second.Apply(backup, s.Backup[0])
	second.Advance(s.BlindS)
	first.Apply(primary, s.Primary[0])
	untilS := share * min(first.Remaining(), second.Remaining())
	if math.IsInf(untilS, 1) {
		return untilS // neither has started, so the rest is a steady fault
	}
	first.Advance(untilS)
	second.Advance(untilS)
	first.Apply(primary, s.Primary[1])
	second.Apply(backup, s.Backup[1])
	if math.IsInf(second.Remaining(), 1) {
		return math.Inf(1)
	}
	return second.Remaining() - first.Remaining()
}
