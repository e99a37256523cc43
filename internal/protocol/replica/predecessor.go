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
// But it or the one before must have committed something, or a run of leaders that took no order would hide a gap.
func (r *Replica) LastLed() node.Time {
	p, committed := &r.detector.leader, r.log.committed
	termAt := func(index uint64) uint64 {
		term, _ := r.log.Term(index) // 0 if the entry has been folded in
		return term
	}
	// The last entry is this term's first. Each term's first is empty, so the predecessor needs two.
	before := r.log.last() - 1
	madeAnEpoch := termAt(before) == p.term && termAt(before-1) == p.term
	for before > committed && termAt(before) == p.term {
		before--
	}
	followedACommit := termAt(before) == termAt(committed)
	if p.settled() || (madeAnEpoch && followedACommit) {
		return p.last
	}
	return 0
}
