package agent

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	leastSilence = 300 * time.Millisecond
	// longestRetry bounds the time to find a node that has come back.
	longestRetry = 500 * time.Millisecond
	// maxUnconfirmed is more than the renewals in one round trip of the slowest link.
	maxUnconfirmed = 12
	// A node that has not followed the leader after strandedAfter is asked what it knows, since it follows no lower term.
	strandedAfter = 2 * time.Second
)

// contact is the leader's conversation with one relay or site.
type contact struct {
	id   node.ID
	boot uint64
	// write is the bound on its device's writes, for which it may keep an answer back.
	write time.Duration
	// answered is set once this boot has reported in this term.
	answered bool

	// A stamp becomes usable once a majority has confirmed the leader after its arrival.
	usable      stamp
	unconfirmed []stamp

	// The node has owed an answer since askedAt, if awaited.
	awaited                     bool
	askedAt, lastAsked, retryAt node.Time
	retries                     int
	silence                     time.Duration
}

// stamp is a reading of a node's clock, and when that was on the leader's.
type stamp struct {
	set                       bool
	value, sentAfter, arrived node.Time
}

// meet reports whether a message is from a boot that is new to this leader, and if so forgets
// the last one.
func (c *contact) meet(m *link.Message) bool {
	if m.Boot == c.boot {
		return false
	}
	*c = contact{id: c.id, boot: m.Boot, write: c.write, awaited: c.awaited, askedAt: c.askedAt, silence: c.silence}
	return true
}

// heard notes a report of this term.
func (c *contact) heard(m *link.Message) {
	c.answered, c.awaited, c.retries = true, false, 0
	// The oldest stay, so that a stream of newer stamps cannot put confirmation off for ever.
	c.unconfirmed = append(c.unconfirmed[:min(len(c.unconfirmed), maxUnconfirmed-1)], stamp{true, m.Stamp, m.SentAfter, m.Arrived})
}

// confirm makes usable the newest stamp that it can.
func (l *leader) confirm(now node.Time, c *contact) {
	confirmed := l.replica.Confirmed()
	for len(c.unconfirmed) > 0 && c.unconfirmed[0].arrived <= confirmed {
		c.usable = c.unconfirmed[0]
		c.unconfirmed = slices.Delete(c.unconfirmed, 0, 1)
	}
	// One is needed at once, and the next in time for the next renewal.
	if len(c.unconfirmed) > 0 && (!c.usable.set || l.reached(now, c.unconfirmed[0].arrived+(l.sweepAt-l.swept)/2)) {
		l.replica.Reconfirm(c.unconfirmed[0].arrived)
	}
}

// asked notes a message that must be answered.
func (l *leader) asked(now node.Time, c *contact) {
	patience := l.link.Patience(c.id)
	if !c.awaited {
		c.awaited, c.askedAt = true, now
	}
	if !c.answered && now-c.askedAt > strandedAfter {
		l.replica.AwaitWitnesses(c.id)
	}
	c.silence = max(leastSilence, 3*patience+3*c.write)
	c.retryAt = now + max(patience, min(longestRetry, patience<<(c.retries/2)))
	c.lastAsked, c.retries = now, min(c.retries+1, 12)
	l.reached(now, c.retryAt)
}

// overdue reports whether it is time to ask, or to ask again. An answer that is only in a queue is waited
// for: asking again would add to that queue, and end in a collapse.
func (l *leader) overdue(now node.Time, c *contact) bool {
	queued := l.pace.Patience(l.owing)
	return (c.awaited || !c.answered) && l.reached(now, c.retryAt) && (c.retries == 0 || l.reached(now, c.lastAsked+queued))
}

// silent reports whether the node has owed an answer for too long.
func (l *leader) silent(now node.Time, c *contact) bool {
	return c.awaited && l.reached(now, c.askedAt+c.silence)
}
