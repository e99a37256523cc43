package copier

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
)

// Only a leader adds to its record, and it does so every markEvery. So while a term lasts, a stream
// that has had nothing for some time will have nothing later, unless a file is lost. It is asked seldom.
// So is one whose agent says when it has grown.
const calmAfter, calmEvery = 2 * record.MarkEvery, time.Minute

// Follow takes in the agent's term. Call it before each Step.
func (c *Copier) Follow(now time.Time, term uint64) {
	if term == c.term {
		return
	}
	c.term, c.termSeen = term, now
	for _, s := range c.streams {
		if soon := s.asked.Add(s.every()); s.number == 0 && soon.Before(s.due) {
			s.due = soon
		}
	}
}

func (s *stream) every() time.Duration {
	if s.inheritance != nil {
		return inheritEvery
	}
	return CopyEvery
}

// finish ends a round that has left nothing to fetch.
func (c *Copier) finish(now time.Time, s *stream) {
	s.rest(now)
	s.behind, s.compared = time.Time{}, true
	calm := c.term != 0 && now.Sub(c.termSeen) > calmAfter && now.Sub(s.fetched) > calmAfter
	if announces := now.Sub(s.urged) < calmAfter; calm || announces {
		s.due = now.Add(calmEvery - time.Duration(c.drift.Int64N(int64(calmEvery/2))))
	}
}
