package task

import "time"

// LongestPutOff is how long a chore gives way to a strained loop. That outlasts an order for every zone of a large machine.
const LongestPutOff = 5 * time.Second

// Chore is work that no switching waits for. It gives way to a burst, but not to a load that lasts.
type Chore struct{ strainedSince time.Time }

// GivesWay takes in whether the loop is strained, and reports whether the chore is to wait.
func (c *Chore) GivesWay(now time.Time, strained bool) bool {
	if !strained {
		c.strainedSince = time.Time{}
		return false
	}
	if c.strainedSince.IsZero() {
		c.strainedSince = now
	}
	return now.Sub(c.strainedSince) < LongestPutOff
}
