package copier

import (
	"time"
)

// A leader that is stopped may never come back. So it writes a mark, and has the other agents fetch that at once.
// An agent that has just started takes no part: if the leader went in the middle of its first comparison, that would never end.

// Leave returns the notes that urge the other agents to copy now. Nothing more comes of them if they are lost, so repeat it.
func (c *Copier) Leave() (notes []Note) {
	c.leaving = true
	for _, s := range c.streams {
		if s.inheritance == nil {
			notes = append(notes, note{Reply: true, Urge: true}.to(s.peer))
		}
	}
	return notes
}

// Copied reports whether another agent has been seen to have all of this one's record, since the first Leave.
func (c *Copier) Copied() bool { return c.copied }

// noteServed takes in a reply to a question.
func (c *Copier) noteServed(reply note) {
	own := !reply.List && reply.Of == 0
	if c.leaving && own && reply.saysWhole() && reply.Compared {
		c.copied = true
	}
}

// urge begins a round at the next Step, unless one is under way.
func (s *stream) urge(now time.Time, late bool) {
	s.urged = now
	if late {
		s.lateAt = now
	} else if s.lateAt.IsZero() {
		s.lateAt = now.Add(longestWait)
	}
	if s.number == 0 {
		s.due = now
	}
}
