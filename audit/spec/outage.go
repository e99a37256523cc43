package spec

import (
	"math"
	"slices"
	"time"
)

// The promised limits.
const (
	MarginS  = 0.3
	Follow   = 500 * time.Millisecond
	Fallback = 5 * time.Second
	Release  = 15 * time.Second
	// Patience is how long a zone that is free of failures has for anything unfinished.
	Patience = 10 * time.Second
)

// Never is the start of something that has not begun.
const Never = time.Duration(math.MaxInt64)

// Outage holds, by cause, when each thing began that now keeps a node from making round trips.
type Outage map[string]time.Duration

// Since is the start of the oldest cause. Two causes in turn are not joined, since a datagram
// sent under one may be answered under the next.
func (o Outage) Since() time.Duration {
	since := Never
	for _, start := range o {
		since = min(since, start)
	}
	return since
}

// Leaderless is since when too many of a zone's agents have been out to leave a majority.
func Leaderless(agents []Outage) time.Duration {
	starts := make([]time.Duration, len(agents))
	for i, agent := range agents {
		starts[i] = agent.Since()
	}
	slices.Sort(starts)
	return starts[(len(agents)-1)/2]
}
