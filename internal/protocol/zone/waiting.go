package zone

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A request or a withdrawal can wait for hours, and meet a later order. Only the switch's node knows whether it has
// moved, so the zone tells it, and goes on serving it until it reports that it has stopped. switchgear/waiting.go is the other half.

// yieldsToFire reports whether a switch that the zone serves would keep it from the mode for fire that is ordered, and may yet stop.
func (s *switchState) yieldsToFire(sw *switches) bool {
	ordered := sw.modes.ordered
	return sw.serves == s.ID && s.unmoved() && sw.zone.Base(s.modeIn(sw.modes)) != ordered && sw.zone.Guard(ordered) != plan.Unguarded
}

// reclosesOnCrew reports whether the way to a switch's mode restores reclosing, from a mode that a tag keeps the zone in.
func (s *switchState) reclosesOnCrew(mo *modes) bool {
	mode, limit := s.modeIn(mo), mo.crews.limitInForce()
	recloses := mode != 0 && RestoresReclosing(mo.zone, limit, mo.zone.Base(mode))
	return recloses && mo.ordered != 0 && mo.crews.guard(mo.zone.OrderOf(limit))
}

// unmoved reports whether switchgear was last heard to be at home. An operator opens their switch before they ask.
func (s *switchState) unmoved() bool { return s.geared() && s.standing.Position == plan.Home }

// newestHold numbers the last hold that stops a switch's order, and says whether any stands. The numbers rise from log to log.
func (s *switchState) newestHold(sw *switches) (newest uint64, stands bool) {
	if sw.zone.ModeOf(s.plan.Index) == 0 {
		return 0, false
	}
	saved := sw.log.saved
	return numberOf(saved, saved.Stops.Hold), slices.ContainsFunc(saved.Notes, func(n wire.Note) bool { return n.HoldsRelays() && n.Stands() })
}

// noteHold takes in any note.
func (d *desk) noteHold(note wire.Note) {
	if note.HoldsRelays() {
		d.stops.Hold = max(d.stops.Hold, note.Placed)
	}
}

// noteFire takes in the mode that an epoch has as ordered. So an order for the mode that stands is no new one.
func (d *desk) noteFire(ordered int) {
	if ordered != d.log.saved.Modes.Ordered && plan.ForFire(d.zone.ModeName(ordered)) {
		d.stops.Fire = d.book.Count()
	}
}

// dateOrders gives the grant that has just been numbered the ages of what its permits tell of.
func (s *switchState) dateOrders(now node.Time, p wire.Permits, ages *Ages) {
	if p.Hold > s.sent.Hold {
		s.heldAt = s.sent.Number
	}
	s.sent.HeldFor, s.sent.HoldDated = ages.of(now, p.Hold, ages.hold)
	s.sent.FiredFor, s.sent.FireDated = ages.of(now, p.Fired, ages.fire)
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
