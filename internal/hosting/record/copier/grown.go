package copier

import (
	"slices"
	"time"
)

// An agent tells the others when its record has grown, so they need neither ask nor look at a file in between.
// It says so again in each CopyEvery, until each has asked.
//
// While its machine is busy with an order for many zones, it first lets the lines gather, so that one round fetches them all.
// Only one of the two ends may put a copy off for long, or their waits would add up to more than is promised.

// longestWait is how long either end puts a copy off. A write, the usual CopyEvery and a busy machine's own delays come on top.
const longestWait = 3 * time.Second

// Grown takes in that the agent has added to its record.
func (c *Copier) Grown(now time.Time) {
	for _, s := range c.streams {
		if s.inheritance == nil && s.untoldSince.IsZero() {
			s.untoldSince = now
		}
	}
}

// hasYetToTell reports whether the peer has been told nothing since the record grew.
func (s *stream) hasYetToTell() bool { return s.toldAt.Before(s.untoldSince) }

// tellAt is when a peer is next to be told, if it is.
func (c *Copier) tellAt(s *stream) (at time.Time, tells bool) {
	at = s.toldAt.Add(CopyEvery)
	if gathered := s.untoldSince.Add(longestWait); s.hasYetToTell() && gathered.After(at) && c.Rushed() {
		at = gathered
	}
	return at, !s.untoldSince.IsZero()
}

// announce returns the notes that are due for that.
func (c *Copier) announce(now time.Time) (notes []Note) {
	for _, s := range c.streams {
		if at, tells := c.tellAt(s); tells && !now.Before(at) {
			s.toldAt = now
			notes = append(notes, note{Reply: true, Urge: true, Late: now.Sub(s.untoldSince) > CopyEvery}.to(s.peer))
		}
	}
	return notes
}

// isLate leaves out a round whose peer has long been silent, and may have died.
func (s *stream) isLate(now time.Time) bool {
	return !s.lateAt.IsZero() && !now.Before(s.lateAt) && now.Sub(s.urged) < failingFor
}

// IsLate reports whether some copy has waited all that it may, so that no Step is to be put off.
func (c *Copier) IsLate(now time.Time) bool {
	return slices.ContainsFunc(c.streams, func(s *stream) bool {
		untold := now.Sub(s.untoldSince) // the first word may have been lost, or have crossed the end of a round
		return s.isLate(now) || (untold >= longestWait && untold < failingFor)
	})
}
