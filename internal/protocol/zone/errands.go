package zone

import "github.com/epochrelay/epochrelay/internal/protocol/node"

// WaitsForItsAlarm reports whether Step would have nothing to do before the time that it last asked for, if only reads have come since.
// A read in a hurry ends a deferral and a lull. Any confirmation makes a newer stamp usable, and so may renew a lease.
func (l *Leader) WaitsForItsAlarm() bool {
	leases := l.zone.Leases() && l.leases.leasing()
	return l.deferral.Over() && !l.lull.cutShort && !leases
}

// HasReads reports whether any wait for AnswerReads.
func (l *Leader) HasReads() bool { return len(l.reads) > 0 }

// TakeConfirmation is the part of Step that each confirmation needs. It reports false if the rest is needed too.
// A gap is judged by the last confirmation that was taken, so without this a short break would pass for a long one.
func (l *Leader) TakeConfirmation(now node.Time) (suffices bool) {
	l.briefing.watchForGap(now)
	return !l.briefing.unbriefed
}
