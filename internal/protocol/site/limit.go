package site

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	// retryInterval paces failed commands, and reads of an output that is slow to obey.
	retryInterval = 100 * time.Millisecond
	// overrun is how long after the last promise the equipment may lift the limit of a dead node. With
	// a promise, and 1% of drift, that is within the 15 s of P6.
	overrun = 1750 * time.Millisecond
	// Where any request restarts the timer, so do those of a write that fails. tryAllowance comes off a promise
	// to leave time for one, and once one has failed, commands begin only within tryWindow of a renewal.
	tryAllowance, tryWindow = time.Second, time.Second
	// failuresToGiveUp is how many writes must fail in a row before the site promises nothing.
	failuresToGiveUp = 3
	// meterError is how far a measured output may be above a limit that it is sitting on.
	meterError = 5
)

// driver keeps a site's equipment to a level, under the equipment's own revert timer, and knows how
// far that can be relied on if the node dies now.
type driver struct {
	spec      device.SiteSpec
	site      *plan.Site
	equipment device.Site

	// command is the last given, at sent. It is unanswered while pending.
	command device.SiteCommand
	sent    node.Time
	pending bool
	// Until quietUntil a write may yet take effect. settled is set by a reading asked for after that.
	quietUntil node.Time
	settled    bool
	// reading is the last, or nil while the equipment is away.
	reading *device.SiteReading

	// written is the last write that worked, at writtenAt. Its Revert is 0 if there is none in force.
	written   device.SiteCommand
	writtenAt node.Time
	// obeyAt[l] is when the equipment will have obeyed a limit of l or less, or Never.
	obeyAt []node.Time
	// kept is the level that the output has been seen to keep to, for as long as the timer runs.
	kept plan.Level
	// failures counts the writes since the last that worked.
	failures int
	// renewed is set if a zone has asked for a renewal or a report since the last write. renewedAt is when one last did,
	// or when the node started.
	renewed   bool
	renewedAt node.Time
}

// newDriver assumes that the node's previous life wrote to the equipment in its last instant.
func newDriver(now node.Time, site *plan.Site, spec device.SiteSpec, equipment device.Site) *driver {
	l := &driver{spec: spec, site: site, equipment: equipment, sent: now - retryInterval, renewedAt: now, obeyAt: make([]node.Time, site.Top())}
	if site.Control == plan.Permit {
		l.quietUntil = now + node.AtMost(spec.WriteBound)
	}
	l.loosen(site.Top())
	return l
}

// loosen forgets all that was known of limits below a level.
func (l *driver) loosen(level plan.Level) {
	l.kept = max(l.kept, level)
	for below := range level {
		l.obeyAt[below] = node.Never
	}
	if level == l.site.Top() {
		l.written = device.SiteCommand{Level: level}
	}
}

// lasts is the least time, on the equipment's clock, until it lifts the limit by itself.
func (l *driver) lasts(now node.Time) time.Duration {
	return max(0, l.written.Revert-node.AtMost(now-l.writtenAt))
}

// keeps is the level that the equipment keeps to with no more help.
func (l *driver) keeps(now node.Time) plan.Level {
	if l.lasts(now) == 0 {
		l.loosen(l.site.Top())
	}
	return l.kept
}

// obedient reports whether the equipment can be made to keep a promise.
func (l *driver) obedient() bool {
	return l.reading != nil && !l.reading.Local && l.failures < failuresToGiveUp
}

// answered takes in the answer to the last command.
func (l *driver) answered(now node.Time, a device.SiteAnswer) {
	node.Assert(l.pending, "an answer follows a command")
	l.pending, l.reading = false, a.Reading
	switch {
	case !l.command.Write:
		l.settled = a.Reading != nil && l.sent >= l.quietUntil
	case a.Outcome == device.Done && a.Reading != nil && a.Reading.Level == l.command.Level && !a.Reading.Local:
		// If the old timer ran out first, the output was free meanwhile.
		l.keeps(now + node.AtMost(l.spec.WriteBound))
		l.written, l.writtenAt, l.failures = l.command, l.sent, 0
		for level := l.command.Level; level < l.site.Top(); level++ {
			l.obeyAt[level] = min(l.obeyAt[level], now+node.AtMost(l.spec.Obey))
		}
	case a.Outcome == device.Refused:
		l.failures++
	default:
		l.failures, l.settled, l.quietUntil = l.failures+1, false, now+node.AtMost(l.spec.WriteBound)
		l.written.Revert = min(l.written.Revert, l.sent+l.command.Revert-l.writtenAt) // it may have set the timer
	}
	asked := l.sent
	if l.spec.Obey == 0 {
		asked = now // a limit that reads back is already obeyed
	}
	l.observe(asked)
}

// changed takes in a report.
func (l *driver) changed(reading *device.SiteReading) {
	if l.reading = reading; !l.pending {
		l.observe(l.sent)
	}
}

// observe takes in the last reading, which was made no earlier than asked.
func (l *driver) observe(asked node.Time) {
	r := l.reading
	switch {
	case r == nil:
	case r.Local || r.Level == l.site.Top():
		l.loosen(l.site.Top()) // its owner has taken over, or it has restarted and forgotten
	default:
		l.loosen(r.Level)
		// A low output shows nothing until the limit is in force, nor a limit until the output has followed.
		for l.kept > r.Level && l.obeyAt[l.kept-1] <= asked && l.within(r.Output, l.kept-1) {
			l.kept--
		}
	}
}

func (l *driver) within(output plan.Status, level plan.Level) bool {
	return !output.Connected || level > 0 && output.Size() <= int(l.site.Bands[level-1])+meterError
}

// due reports whether the equipment lacks a limit of this level that lasts until then.
func (l *driver) due(now node.Time, level plan.Level, until node.Time) bool {
	if l.reading.Level != level || level == l.site.Top() {
		return l.reading.Level != level
	}
	return l.failures > 0 || l.written.Level != level || l.obeyAt[level] == node.Never ||
		l.writtenAt+l.written.Revert < until || now >= l.overruns(until)
}

// overruns is when a read would restart the timer so late that the limit outlasted its purpose.
func (l *driver) overruns(until node.Time) node.Time {
	if !l.spec.ReadsRestart || l.written.Revert == 0 {
		return node.Never
	}
	return max(until+overrun-l.written.Revert, l.writtenAt+retryInterval)
}

// rest gives the time for which equipment is left alone whose writes fail, and whose limit every request prolongs.
// It is tried only just after a renewal, so its own timer frees it in time once those stop.
func (l *driver) rest(now node.Time) (from, until node.Time) {
	if !l.spec.ReadsRestart || l.failures == 0 || l.reading != nil && l.reading.Level == l.site.Top() {
		return node.Never, 0
	}
	from = l.renewedAt + tryWindow
	until = max(from, l.sent) + plan.Promise + overrun
	if l.failures >= failuresToGiveUp && l.settled && l.reading != nil && !l.renewed {
		from = min(from, now) // one try for each renewal is enough
	}
	return from, until
}

// step keeps the equipment to a level until a time, or only watches it if that time is 0. It returns
// when to look again.
func (l *driver) step(now node.Time, level plan.Level, until node.Time) node.Time {
	if l.pending {
		return node.Never
	}
	from, to := l.rest(now)
	switch {
	case now < from:
		l.stopPolls(now)
		return min(from, l.drive(now, level, until))
	case now < to:
		l.stopPolls(to)
		return to
	}
	l.failures, l.settled = 0, false // its timer has run out, so the last reading is stale
	return l.drive(now, level, until)
}

// stopPolls replaces the time until which the equipment is not read unasked.
func (l *driver) stopPolls(until node.Time) {
	if polled, ok := l.equipment.(device.Polled); ok {
		polled.Rest(until)
	}
}

// drive gives whatever command is due, and returns when to look again.
func (l *driver) drive(now node.Time, level plan.Level, until node.Time) node.Time {
	next, command := node.Never, device.SiteCommand{}
	retry := l.sent + retryInterval
	switch {
	case !l.settled || l.reading == nil:
		next = max(retry, l.quietUntil)
	case until == 0 || l.reading.Local:
	case l.due(now, level, until):
		next, command = now, device.SiteCommand{Write: true, Level: level}
		if l.failures > 0 {
			next = retry
		}
		if level < l.site.Top() {
			// Rounded up, so that no write shortens what an earlier one was trusted for.
			command.Revert = (until - now + time.Second - 1).Truncate(time.Second)
		}
	case l.kept > level:
		if next = l.obeyAt[level]; next <= l.sent {
			next = retry
		}
		if wake := l.overruns(until); wake < next {
			return wake
		}
	default:
		l.failures = 0 // nothing is left to write
		return l.overruns(until)
	}
	if now < next {
		return next
	}
	if command.Write {
		l.loosen(level) // a rise counts from before it is written
	}
	l.command, l.sent, l.pending, l.renewed = command, now, true, l.renewed && !command.Write
	l.equipment.Do(command)
	l.stopPolls(node.Never) // or a new connection's would begin before a failure was heard of
	return node.Never
}
