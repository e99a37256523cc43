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
	// failuresToGiveUp is how many writes must fail in a row before the site promises nothing.
	failuresToGiveUp = 3
	// freedWithin is how long after a leader's last word a limit may last. With 1% of drift, that is within the 15 s of P6.
	freedWithin = 14750 * time.Millisecond
	// longestPromise leaves a second each for rounding a revert time up, for its write's wait, and for device.UsualRevert's.
	longestPromise = freedWithin - 3*time.Second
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
	// reading is the last, or nil while the equipment is away, as it has been since lostAt.
	reading *device.SiteReading
	lostAt  node.Time

	// written is the last write that worked, at writtenAt. Its Revert is 0 if there is none in force.
	written   device.SiteCommand
	writtenAt node.Time
	// obeyAt[l] is when the equipment will have obeyed a limit of l or less, or Never.
	obeyAt []node.Time
	// kept is the level that the output has been seen to keep to, for as long as the timer runs.
	kept plan.Level
	// failures counts the writes since the last that worked.
	failures int
	// restUntil, unless it is 0, is the end of a time in which the equipment is sent nothing.
	restUntil node.Time
	// heard is when a leader last asked for a promise.
	heard node.Time
}

// newDriver assumes that the node's previous life wrote to the equipment in its last instant.
func newDriver(now node.Time, site *plan.Site, spec device.SiteSpec, equipment device.Site) *driver {
	l := &driver{spec: spec, site: site, equipment: equipment, sent: now - retryInterval, obeyAt: make([]node.Time, site.Top())}
	if site.Control == plan.Permit {
		l.quietUntil = now + node.AtMost(spec.WriteBound)
	}
	l.withhold(true)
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

// withhold keeps the equipment's driver from writing by itself, or lets it.
func (l *driver) withhold(withheld bool) {
	if polled, ok := l.equipment.(device.Polled); ok {
		polled.Withhold(withheld)
	}
}

// read reports whether the last reading still stands for the equipment.
func (l *driver) read() bool { return l.reading != nil && l.restUntil == 0 }

// floor is the lowest level to which the equipment can be held.
func (l *driver) floor() plan.Level {
	switch {
	case l.spec.OnlyRead && l.site.Control == plan.Permit:
		return l.site.Top()
	case l.reading != nil:
		return l.reading.Floor
	}
	return 0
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
	switch l.reading = reading; {
	case !l.pending:
		l.observe(l.sent)
	case reading != nil:
		l.loosen(reading.Level) // the write that is under way would hide that it had forgotten its limit
	}
}

// silent takes in that the equipment has already been away for long enough to be restarting.
func (l *driver) silent(now node.Time) { l.reading, l.lostAt = nil, min(l.lostAt, now-device.AwayFor) }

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
		// Something that no point shows may outrank the limit.
		for l.kept < l.site.Top() && !l.within(r.Output, l.kept) {
			l.kept++
		}
	}
}

func (l *driver) within(output plan.Status, level plan.Level) bool {
	return !output.Connected || (level > 0 && output.Size() <= int(l.site.Bands[level-1])+meterError)
}

// due reports whether the equipment lacks a limit of this level that lasts until then.
func (l *driver) due(level plan.Level, until node.Time) bool {
	if l.reading.Level != level || level == l.site.Top() {
		return l.reading.Level != level
	}
	return l.failures > 0 || l.written.Level != level || l.obeyAt[level] == node.Never || l.writtenAt+l.written.Revert < until
}

// step keeps the equipment to a level until a time, or only watches it if that time is 0. It returns
// when to look again.
func (l *driver) step(now node.Time, level plan.Level, until node.Time) node.Time {
	if l.restUntil != 0 && now >= l.restUntil {
		// A timer has run out, so the last reading is stale.
		l.restUntil, l.failures, l.settled, l.reading = 0, 0, false, nil
	}
	l.lostAt = min(l.lostAt, now)
	if l.reading != nil {
		l.lostAt = node.Never
	}
	if l.read() && l.reading.Lingers > 0 && l.spec.ReadsRestart && !l.pending {
		l.rest(now)
	}
	switch {
	case l.restUntil != 0:
		if l.site.Control == plan.Report {
			l.reading = nil // it will rise unseen, so its zones must not go by its last word
		}
		return l.restUntil
	case l.pending:
		return node.Never
	}
	return l.drive(now, level, until)
}

// rest leaves the equipment alone, so that a restriction which reads may be keeping up ends by itself. A request may be on its way.
func (l *driver) rest(now node.Time) {
	l.restUntil = now + node.AtMost(l.reading.Lingers+time.Second)
	if polled, ok := l.equipment.(device.Polled); ok {
		polled.Rest(l.restUntil)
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
	case l.due(level, until):
		next, command = now, device.SiteCommand{Write: true, Level: level}
		if l.failures > 0 {
			next = l.sent + retryInterval<<min(l.failures-1, failuresToGiveUp)
		}
		if level < l.site.Top() {
			// Rounded up, so that no write shortens what an earlier one was trusted for.
			command.Revert = (until - now + time.Second - 1).Truncate(time.Second)
			command.Unheard, command.EndsBy = now-l.heard, l.heard+freedWithin
		}
	case l.kept > level:
		// An earlier limit, on the way to this one, is obeyed sooner.
		next = l.obeyAt[l.kept-1]
		if next <= l.sent {
			next = retry
		}
	default:
		l.failures = 0 // nothing is left to write
	}
	if now < next {
		return next
	}
	if command.Write {
		l.loosen(level) // a rise counts from before it is written
	}
	l.command, l.sent, l.pending = command, now, true
	l.equipment.Do(command)
	return node.Never
}
