package plan

import "time"

// Limits that the planner and the protocol both keep to.
const (
	// LongestHold keeps a lease under 5 s on a clock that runs 1% slow.
	LongestHold = 4900 * time.Millisecond
	// LeastHold is the shortest hold that a relay with more than one group may have.
	LeastHold = 1500 * time.Millisecond
	// LongestLease bounds any relay's hold plus its stagger.
	LongestLease = 8 * time.Second
	// HoldSlack is what a primary's hold must exceed its ordered backup's hold and stagger by,
	// to cover drift and the round trip.
	HoldSlack = 200 * time.Millisecond
	// Promise is how long a site keeps to a cap without hearing from the zone.
	Promise = 13 * time.Second
)
