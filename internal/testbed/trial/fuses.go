package trial

import (
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// beatsFuses says whether a group need not wait for line fuses: it is not normal's, and its mode gives them up.
func (b *Bench) beatsFuses(d *device, g plan.Group) bool {
	stance, changing := b.stances[d.Feeder]
	return changing && stance.BeatsFuses() && g > d.planned.Default()
}

// racing counts the first devices of a path of which any may clear a fault: the primary, or the fuses and a relay after them in a mode that gives those up.
// A fuse with a band is such a one in any mode.
func (b *Bench) racing(path []*device) int {
	for i, d := range path {
		stance, changing := b.stances[d.Feeder]
		givenUp := d.group(1).IsFuse() && changing && stance.BeatsFuses()
		if !givenUp && d.planned.Band == nil {
			return i + 1
		}
	}
	return len(path)
}

// longestS is the clearing time that the plan promises for a section in the present state, or +Inf. It allows for blind times.
func (b *Bench) longestS(section int, path []*device) float64 {
	relay := b.tree.Sections[section].Relay
	if relay == grid.None {
		return math.Inf(1)
	}
	feeder := b.g.Relays[relay].Feeder
	var seconds float64
	switch stance, changing := b.stances[feeder]; {
	case !changing && len(b.state.Transfers)+len(b.state.Islands) == 0:
		seconds = b.plan.Zones[feeder].LongestS
	case stance.whole() && stance.out < 0:
		seconds = stance.LongestS
	}
	if seconds == 0 {
		return math.Inf(1)
	}
	for _, d := range path[:b.racing(path)] {
		seconds += d.blindS
	}
	return seconds
}

// sharing counts the first devices of a path up to one that has no band.
func sharing(path []*device) int {
	for i, d := range path {
		if d.planned.Band == nil {
			return i + 1
		}
	}
	return len(path)
}

// backupS is the time of the second device to clear a fault, given each one's, or 0 if none need to.
func (b *Bench) backupS(path []*device, clearS []float64) float64 {
	first := sharing(path)
	primary := slices.IndexFunc(clearS[:first], func(seconds float64) bool { return seconds <= b.g.Limits.PrimaryS+roundingS })
	// A proof's bounds may leave to the relay a fault that the fuse in truth clears in time.
	accepted := slices.ContainsFunc(path[:first], func(d *device) bool { return d.NoBackup != "" })
	if accepted || len(path) < 2 || primary == len(path)-1 {
		return 0
	}
	return slices.Sorted(slices.Values(clearS[:first+sharing(path[first:])]))[1]
}
