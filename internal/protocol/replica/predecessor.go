package replica

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// settledAfter is how long a leader takes to have asked every node, and renewed every lease.
const settledAfter = time.Second

// predecessor is what a follower has heard of its leader, for the day that it takes over.
type predecessor struct {
	term        uint64
	first, last node.Time
	busy        bool
	// newest is the last leader that this agent or another has heard. settledAt is when either last heard one that had settled.
	newest    lastWord
	settledAt node.Time
}

// lastWord is when the leader of a term was last heard.
type lastWord struct {
	term uint64
	at   node.Time
}

func (w *lastWord) take(other lastWord) {
	if other.term > w.term || (other.term == w.term && other.at > w.at) {
		*w = other
	}
}

func (p *predecessor) hear(now node.Time, term uint64) {
	if term != p.term {
		p.term, p.first = term, now
	}
	p.last = now
	p.newest.take(lastWord{term, now})
	if p.settled() {
		p.settledAt = max(p.settledAt, now)
	}
}

func isOfAnElection(m *pb.Message) bool {
	return slices.Contains([]pb.MessageType{pb.MsgPreVote, pb.MsgPreVoteResp, pb.MsgVote, pb.MsgVoteResp}, m.GetType())
}

// tell is what the others are told in an election.
func (p *predecessor) tell(now node.Time) *wire.Led {
	if p.newest.term == 0 {
		return nil
	}
	return &wire.Led{Term: p.newest.term, Ago: max(0, now-p.newest.at), Settled: p.settledAt != 0, SettledAgo: max(0, now-p.settledAt)}
}

// hearOf takes in what another agent has told. Each time counts as the earliest that it can have been.
func (p *predecessor) hearOf(from *link.Message, led *wire.Led) {
	if led == nil {
		return
	}
	p.newest.take(lastWord{led.Term, max(0, from.SentAfter-node.AtMost(led.Ago))})
	if led.Settled {
		p.settledAt = max(p.settledAt, from.SentAfter-node.AtMost(led.SettledAgo))
	}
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

// LastLed tells a new leader when the zone is last known to have had one, by this agent or its voters, or gives 0.
// One that had not settled counts if this log has an epoch of its making, since that says whether a gap came before it.
// But it or the one before must have committed something, or a run of leaders that took no order would hide a gap.
func (r *Replica) LastLed() node.Time {
	p, committed := &r.detector.leader.newest, r.log.committed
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
	if madeAnEpoch && followedACommit {
		return max(p.at, r.detector.leader.settledAt)
	}
	return r.detector.leader.settledAt
}
