package node

import "time"

// Serving says which of a relay's two nodes has the stint, as of an epoch that has just been certified. If Stint is 0, neither has.
type Serving struct {
	Node               ID
	Stint, Epoch, Term uint64
	// New is false if the leader has only found it in the log.
	New bool
	// Removed says that the leader's configuration has no standby for the relay any more.
	Removed bool
}

func (Serving) event() {}

// LongestRight is the most that any grant lets a relay's node write for, after a majority last followed its leader.
const LongestRight = 20 * time.Second
