package service

import "time"

// longestPutOff is how long a chore gives way to a strained loop. That outlasts an order for every zone of a large machine.
const longestPutOff = 2 * time.Second

// chore is work that comes round, and that no switching waits for.
type chore struct{ putOff time.Time }

// waits reports whether the chore, which is due, is to be put off once more.
func (c *chore) waits(now time.Time, strained bool) bool {
	if c.putOff.IsZero() {
		c.putOff = now
	}
	if strained && now.Sub(c.putOff) < longestPutOff {
		return true
	}
	c.putOff = time.Time{}
	return false
}
