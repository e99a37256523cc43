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

// LastLed tells a new leader when the zone is last known to have had one, or gives 0.
// One that had not settled counts if this log has an epoch of its making, since that says whether a gap came before it.
func (r *Replica) LastLed() node.Time {
	p := &r.detector.leader
	made := func(index uint64) bool {
		term, err := r.log.Term(index)
		return err == nil && term == p.term
	}
	// The last entry is this term's first. Each term's first is empty, so the predecessor needs two.
	if last := r.log.last(); p.settled() || (made(last-1) && made(last-2)) {
		return p.last
	}
	return 0
}
