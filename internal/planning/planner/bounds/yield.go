package bounds

import (
	"cmp"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// The relay before a fuse that yields may trip first at low currents. So it takes over the faults for which the fuse
// is too slow, and since the fuse no longer holds it back, it must trail whatever lies next beyond by itself.

// overtaker is the section of the relay that may trip before a section's fuse, or grid.None.
func (t *topology) overtaker(section int) int {
	by := section
	for t.tree.Sections[by].Relay != grid.None && study.Yields(t.relay(by)) {
		by = t.tree.Sections[by].Parent
	}
	if by == section || t.tree.Sections[by].Relay == grid.None || study.Melts(t.relay(by)) {
		return grid.None
	}
	return by
}

// trailing lists the sections whose devices must trail a section's by themselves.
//
// A relay that may beat a fuse still trails each relay, fuse and service transformer's link next beyond the fuse, by the usual
// margin.
//
//reference:planning Large fuses
func (t *topology) trailing(section int) []int {
	parent := t.tree.Sections[section].Parent
	sections := append([]int{parent}, t.remembering(section)...)
	if by := t.overtaker(parent); by != grid.None && !slices.Contains(sections, by) {
		sections = append(sections, by)
	}
	return sections
}

// clearers lists the sections, from one towards the source, whose devices may have to clear its faults.
//
// In a fuse's band in `normal`, a second device clears within `backup_s`, unless the relay is the feeder's first or has `no_backup`.
// Other modes name the fuse as unbacked where they leave its faults to the relay.
//
//reference:planning Large fuses
func (t *topology) clearers(section int) (path []int) {
	wanted := 2
	if t.relay(section).NoBackup != "" {
		wanted = 1
	}
	for by := section; wanted > 0 && t.concerns(by); by = t.tree.Sections[by].Parent {
		path = append(path, by)
		if !t.passesOn(by) {
			wanted--
		}
	}
	return path
}

// passesOn says whether a section's device may leave a fault to those before it, all of which have duties in the state.
func (t *topology) passesOn(section int) bool {
	by := t.overtaker(section)
	for s := section; by != grid.None && t.concerns(s); s = t.tree.Sections[s].Parent {
		if s == by {
			return true
		}
	}
	return false
}

// role is what a device does about a fault, or what the fault still needs on its way towards the source.
type role int

const (
	// asPrimary is owed along with a backup.
	asPrimary role = iota
	asBackup
	settled
	// onlyPrimary is owed once a slow fuse is the backup.
	onlyPrimary
)

// takes gives a device's role in a fault of some section's, and what is owed after it.
//
// In a fuse's band, in every mode, the fuse or the relay clears each fault within `primary_s`, and before it damages a wire. The
// band's current is the fuse's own. Relays wait for the fuse up to the stated time, and 0.12 s more.
//
//reference:planning Large fuses
func (t *topology) takes(section, by int, owed role, weak *study.Weak) (own, left role) {
	var seconds float64
	if t.passesOn(by) {
		seconds = meltS(t.relay(by), weak)
	}
	limits, accepted := &t.g.Limits, t.relay(section).NoBackup != "" || t.relay(by).NoBackup != ""
	switch {
	case owed == settled || seconds > max(limits.PrimaryS, limits.BackupS):
		return settled, owed
	case owed == asBackup:
		return asBackup, settled
	case seconds > limits.PrimaryS:
		return asBackup, onlyPrimary
	case owed == onlyPrimary || accepted:
		return asPrimary, settled
	}
	return asPrimary, asBackup
}

// meltS is the longest that a fuse takes over a fault.
func meltS(fuse *grid.Relay, weak *study.Weak) float64 {
	return study.UnitOf(0, false).Seconds(fuse.Fixed, weak.Amps)
}

// shareDamage gives a relay the part of a section's damage curve that its fuse does not meet. A recloser that
// is first heats the wires once for each shot, and each shot lasts no longer than the fuse would.
func (t *topology) shareDamage(section, by int, duty *study.Duty) {
	fuse, relay := t.relay(section), t.relay(by)
	shots, breakerS := float64(study.Shots(relay)), cmp.Or(relay.BreakerS, grid.UsualBreakerS)
	var fuses, relays study.Duty
	t.addDamageUpTo(section, section, &fuses, shots*(t.g.Limits.PrimaryS+breakerS))
	t.addDamage(section, by, &relays)
	t.afterwards(func() {
		var unmet []study.Weak
		for i := range fuses.Weakest {
			seconds := meltS(fuse, &fuses.Weakest[i])
			if seconds > fuse.WaitS {
				seconds *= shots
			}
			if seconds > fuses.Weakest[i].WithinS {
				unmet = fuses.Weakest[:i+1]
			}
		}
		if unmet == nil {
			return
		}
		// The fuse has every fault that would damage a wire sooner than this.
		heatS := slices.MinFunc(unmet, func(a, b study.Weak) int { return cmp.Compare(a.WithinS, b.WithinS) }).WithinS
		for _, step := range relays.Weakest {
			step.WithinS = max(step.WithinS, heatS/shots-breakerS)
			if step.WithinS < t.g.Limits.PrimaryS {
				duty.Weakest = append(duty.Weakest, step)
			}
		}
	})
}

// addShare gives a span of a fuse that yields its Share. It has its Cover.
func (t *topology) addShare(span *Span, section, by int) {
	span.Share = &study.Duty{Transfer: t.transfer}
	faults := t.farFaults(section)
	own, seen := t.least(section, faults), t.least(by, faults)
	t.afterwards(func() {
		span.Share.Rides = slices.Clone(span.Cover.Rides)
		for f := range faults {
			span.AddShared(seen[f], by == section, meltS(t.relay(section), &own[f]) > t.g.Limits.PrimaryS)
		}
	})
	if !study.Melts(t.relay(by)) {
		t.shareDamage(section, by, span.Share)
	}
}

// AddShared adds a fault to a span's Share, if it has one: to the fuse's own if that is in time, and otherwise to the others'.
func (s *Span) AddShared(weak study.Weak, own, late bool) {
	if s.Share != nil && own != late {
		s.Share.Weakest = withWeak(s.Share.Weakest, weak)
	}
}
