package agent

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	leastSilence = 300 * time.Millisecond
	// longestRetry bounds the time to find a node that has come back.
	longestRetry = 500 * time.Millisecond
)

// contact is the leader's conversation with one relay or site.
type contact struct {
	id   node.ID
	boot uint64
	// answered is set once this boot has reported in this term.
	answered bool

	// A stamp becomes usable once a majority has confirmed the leader after its arrival.
	// oldest keeps a stream of newer stamps from putting that off for ever.
	usable, oldest, newest stamp

	// The node has owed an answer since askedAt, if awaited.
	awaited          bool
	askedAt, retryAt node.Time
	retries          int
	silence          time.Duration
}

// stamp is a reading of a node's clock, and when that was on the leader's.
type stamp struct {
	set                       bool
	value, sentAfter, arrived node.Time
}

// asOf winds a stamp back to a reading that the node's clock had reached by t on the leader's.
func (s stamp) asOf(t node.Time) stamp {
	back := node.AtMost(s.arrived - t)
	return stamp{true, s.value - back, s.sentAfter - node.AtMost(back), t}
}

// meet reports whether a message is from a boot that is new to this leader, and if so forgets
// the last one.
func (c *contact) meet(m *link.Message) bool {
	if m.Boot == c.boot {
		return false
	}
	*c = contact{id: c.id, boot: m.Boot, awaited: c.awaited, askedAt: c.askedAt, silence: c.silence}
	return true
}

// heard notes a report of this term.
func (c *contact) heard(m *link.Message) {
	c.answered, c.awaited, c.retries = true, false, 0
	c.newest = stamp{true, m.Stamp, m.SentAfter, m.Arrived}
	if !c.oldest.set {
		c.oldest = c.newest
	}
}

// confirm makes usable the newest stamp that it can.
func (l *leader) confirm(now node.Time, c *contact) {
	confirmed := l.replica.Confirmed()
	switch {
	case !c.oldest.set:
	case c.newest.arrived <= confirmed:
		c.usable, c.oldest = c.newest, stamp{}
	case c.oldest.arrived <= confirmed:
		c.usable, c.oldest = c.oldest, c.newest
	case !c.usable.set || l.reached(now, c.oldest.arrived+(l.sweepAt-l.swept)/2): // in time for the next renewal
		l.replica.Reconfirm(c.oldest.arrived)
	}
	// On a slow link several stamps wait at once, and the newest gives the longest lease.
	if c.usable.set && c.oldest.set {
		if early := c.newest.asOf(confirmed); early.value > c.usable.value {
			c.usable = early
		}
	}
}

// asked notes a message that must be answered.
func (l *leader) asked(now node.Time, c *contact) {
	patience := l.link.Patience(c.id)
	if !c.awaited {
		c.awaited, c.askedAt = true, now
	}
	c.silence = max(leastSilence, 3*patience)
	c.retryAt = now + max(patience, min(longestRetry, patience<<(c.retries/2)))
	c.retries = min(c.retries+1, 12)
	l.reached(now, c.retryAt)
}

// overdue reports whether it is time to ask, or to ask again.
func (l *leader) overdue(now node.Time, c *contact) bool {
	return (c.awaited || !c.answered) && l.reached(now, c.retryAt)
}

// silent reports whether the node has owed an answer for too long.
func (l *leader) silent(now node.Time, c *contact) bool {
	return c.awaited && l.reached(now, c.askedAt+c.silence)
}
