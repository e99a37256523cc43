package replica

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// An agent that hears no other cannot be elected. On a server that is cut off, thousands of them would fill its cores with
// campaigns and greetings. So such an agent only campaigns, and seldom. Any word from another ends that at once.

const (
	// aloneAfter is that silence, besides some round trips.
	aloneAfter = time.Second
	// aloneWait is what it adds to the time between campaigns, and so at most to a zone's time with no leader.
	aloneWait = 400 * time.Millisecond
)

func isAlone(r *Replica, now node.Time) bool {
	if r.role != electing || !r.member.Shares() {
		return false
	}
	heard := r.election.leaderless // followers say nothing to each other, so a silence from before that shows nothing
	for _, id := range r.others {
		heard = max(heard, r.link.LastHeard(id))
	}
	return now-heard > aloneAfter+4*r.RoundTrip()
}
