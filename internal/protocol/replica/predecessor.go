package replica

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// settledAfter is how long a leader takes to have asked every node, and renewed every lease.
const settledAfter = time.Second

// predecessor is what a follower has heard of its leader, for the day that it takes over.
type predecessor struct {
	term        uint64
	first, last node.Time
	busy        bool
}

func (p *predecessor) hear(now node.Time, term uint64) {
	if term != p.term {
		p.term, p.first = term, now
	}
	p.last = now
}

func (p *predecessor) settled() bool { return p.last-p.first >= settledAfter }

// unsettle notes that the leader may not be reaching the nodes.
func (p *predecessor) unsettle(now node.Time) { p.first = now }

// Predecessor returns when the last leader that this agent followed last spoke, and whether it had relays to move.
// The time is 0 unless that leader had settled.
func (r *Replica) Predecessor() (lastWord node.Time, busy bool) {
	p := &r.detector.leader
	if !p.settled() {
		return 0, p.busy
	}
	return p.last, p.busy
}
