package copier

import (
	"time"
)

// An agent tells the others when its record has grown, so they need neither ask nor look at a file in between.
// It says so again in each CopyEvery, until each has asked.

// Grown takes in that the agent has added to its record.
func (c *Copier) Grown() {
	for _, s := range c.streams {
		s.untold = s.inheritance == nil
	}
}

// announce returns the notes that are due for that.
func (c *Copier) announce(now time.Time) (notes []Note) {
	for _, s := range c.streams {
		if s.untold && !now.Before(s.tellAt) {
			s.tellAt = now.Add(CopyEvery)
			notes = append(notes, note{Reply: true, Urge: true}.to(s.peer))
		}
	}
	return notes
}
