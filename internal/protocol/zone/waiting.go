package zone

import (
	"strings"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A request or a withdrawal can wait for hours, and meet a later order. Only the switch's node knows whether it has
// moved, so the zone tells it, and goes on serving it until it reports that it has stopped. site/waiting.go is the other half.

// yieldsToFire reports whether a switch that the zone serves would keep it from the mode for fire that is ordered, and may yet stop.
func (s *switchState) yieldsToFire(sw *switches) bool {
	ordered := sw.modes.ordered
	return sw.serves == s.ID && s.unmoved() && sw.zone.Base(s.modeIn(sw.modes)) != ordered && sw.zone.Guard(ordered) != plan.Unguarded
}

// unmoved reports whether switchgear was last heard to be at home. An operator opens their switch before they ask.
func (s *switchState) unmoved() bool { return s.geared() && s.standing.Position == plan.Home }

// newestHold numbers the last hold that stops a switch's order, and says whether any stands. The numbers rise from log to log.
func (s *switchState) newestHold(sw *switches) (newest uint64, stands bool) {
	if sw.zone.ModeOf(s.plan.Index) == 0 {
		return 0, false
	}
	for _, note := range sw.log.saved.Notes {
		if note.Subject == wire.WholeZone || note.Subject == wire.OneRelay {
			newest, stands = max(newest, sw.log.saved.Began+note.Placed), stands || note.Stands()
		}
	}
	return newest, stands
}

// newestFire numbers, as newestHold does, the last order for fire that the zone has followed, even if that is over. A repeat is none.
func (d *desk) newestFire() (newest uint64) {
	saved, plain := d.log.saved, ""
	for i := range saved.Notes {
		switch note := &saved.Notes[i]; {
		case note.Subject == wire.ModeOrder && note.ID != plain:
			if plain = note.ID; plan.ForFire(strings.TrimPrefix(plain, modeID)) {
				newest = max(newest, saved.Began+note.Placed)
			}
		case note.Started != 0 && note.Zones.Has(d.zone.Index) && plan.ForFire(note.Mode):
			newest = max(newest, saved.Began+note.Started)
		}
	}
	return newest
}

// dateOrders gives the grant that has just been numbered the ages of what its permits tell of.
func (s *switchState) dateOrders(now node.Time, p wire.Permits, ages *Ages) {
	if p.Hold > s.sent.Hold {
		s.heldAt = s.sent.Number
	}
	s.sent.HeldFor, s.sent.FiredFor = ages.of(now, p.Hold), ages.of(now, p.Fired)
	s.sent.HoldDated, s.sent.FireDated = ages.dates(p.Hold), ages.dates(p.Fired)
}

// mayReturn reports whether a withdrawal from before a hold may still close a switch at home. One that the log does
// not have yet cannot, since the grant that says that it is saved tells of the hold too.
func (s *switchState) mayReturn(sw *switches) bool {
	hold, stands := s.newestHold(sw)
	heard := s.sent.Hold == hold && s.standing.Answered >= s.heldAt
	return stands && sw.cutsOff(s) && s.course.State.Homing() && !heard
}

// onlyPresumed reports whether nothing but a request, which may be a repeat, tells a new log that a switch is not closed.
func (s *switchState) onlyPresumed(mo *modes) bool {
	return mo.unknown() && s.standing.Presumed && s.standing.Position != plan.Away
}

// believe takes in a report, but for a position that its node only presumes. Only a withdrawal says that a closed switch is open.
func (s *switchState) believe(report wire.SwitchReport) {
	s.mistaken = report.Presumed && report.Position != plan.Away && s.standing.Position == plan.Away
	if was := s.standing; s.mistaken {
		report.Position, report.Asking, report.Course, report.Cut = was.Position, was.Asking, was.Course, was.Cut
	}
	s.standing = report
}
