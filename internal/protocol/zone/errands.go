package zone

import (
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// WaitsForItsAlarm follows a step, and reports whether reads alone would give the next one nothing to do before its time.
// secondLook says that nothing else had come before this one either: in a zone that is not at rest, a step can leave work for the next.
func WaitsForItsAlarm(l *Leader, secondLook bool) bool {
	if !l.Granting() || !l.deferral.Over() { // a read in a hurry ends a deferral
		return false
	}
	if l.zone.Leases() && l.leases.leasing() { // any confirmation makes a newer stamp usable, and so may renew a lease
		return false
	}
	return secondLook || l.lull.atRest()
}

// ReadWasNews reports whether one since the last step has ended a lull, or has shown that an API is back.
func ReadWasNews(l *Leader) bool {
	return l.lull.cutShort || l.briefing.company.alone != l.log.saved.Alone
}

// HasReads reports whether any wait for AnswerReads.
func HasReads(l *Leader) bool { return len(l.reads) > 0 }

// TakeConfirmation is the part of Step that each confirmation needs. It reports false if the rest is needed too.
// A gap is judged by the last confirmation that was taken, so without this a short break would pass for a long one.
func TakeConfirmation(l *Leader, now node.Time) (suffices bool) {
	l.briefing.watchForGap(now)
	return !l.briefing.unbriefed
}

// ViewOf is what a leader would show of its zone. A simulation compares that after a short step and after a whole one.
func ViewOf(l *Leader, now node.Time) *wire.View {
	view := new(wire.View)
	l.Describe(now, view)
	return view
}
