package ledger

import "github.com/epochrelay/epochrelay/internal/protocol/node"

// Dates let a new leader count a wait from before its election. They are on its own clock, and none is earlier than the truth.
type Dates struct {
	// Arrived is when its log got its last entry that is not empty.
	Arrived node.Time
	// Recovered is when its agent, or any that it has heard in an election, last recovered.
	Recovered node.Time
	// Unled is since when all of those have followed no leader that could grant. It is Never, unless the log is new and has no epoch.
	Unled node.Time
}
