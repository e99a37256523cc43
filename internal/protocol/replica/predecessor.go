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
	// witnessWait is the last time in which the agents heard each other and some witness, and waited only for the other witnesses.
	witnessWait span
}

type span struct{ from, until node.Time }

// take keeps the later of two.
func (s *span) take(other span) {
	if other.until > s.until {
		*s = other
	}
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

// noteOwn takes in a term that this agent has led, and in which a majority last followed it at a time.
func (p *predecessor) noteOwn(term uint64, elected, confirmed node.Time) {
	p.newest.take(lastWord{term, confirmed})
	if confirmed-elected >= settledAfter {
		p.settledAt = max(p.settledAt, confirmed)
	}
}

func isOfAnElection(m *pb.Message) bool {
	return slices.Contains([]pb.MessageType{pb.MsgPreVote, pb.MsgPreVoteResp, pb.MsgVote, pb.MsgVoteResp}, m.GetType())
}

// tell is what the others are told in an election.
func (p *predecessor) tell(now node.Time) *wire.Led {
	ago := func(at node.Time) time.Duration { return max(0, now-at) }
	return &wire.Led{
		Term: p.newest.term, Ago: ago(p.newest.at), Settled: p.settledAt != 0, SettledAgo: ago(p.settledAt),
		Waited: p.witnessWait.until - p.witnessWait.from, WaitedAgo: ago(p.witnessWait.until),
	}
}

// hearOf takes in what another agent has told. Each time counts as the earliest that it can have been.
func (p *predecessor) hearOf(from *link.Message, led *wire.Led) {
	if led == nil {
		return
	}
	earliest := func(ago time.Duration) node.Time { return max(0, from.SentAfter-node.AtMost(ago)) }
	p.newest.take(lastWord{led.Term, earliest(led.Ago)})
	if led.Settled {
		p.settledAt = max(p.settledAt, earliest(led.SettledAgo))
	}
	if until := earliest(led.WaitedAgo); led.Waited > 0 {
		p.witnessWait.take(span{until - node.AtLeast(led.Waited), until})
	}
}

// LastLed tells a new leader since when the zone may have been out of all reach, or gives 0 if that is not known.
// It leaves out a wait for silent witnesses. A lost API is one of those, and any other could warn the relays' nodes meanwhile.
func (r *Replica) LastLed() node.Time {
	led, wait := r.detector.leader.lastHeard(r.log), r.detector.leader.witnessWait
	if led == 0 {
		return 0
	}
	return led + min(witnessWait, max(0, wait.until-max(led, wait.from)))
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

// lastHeard is when the zone is last known to have had one, by this agent or its voters, or gives 0.
// One that had not settled counts if this log has an epoch of its making, since that says whether a gap came before it.
// But it or the one before must have committed something, or a run of leaders that took no order would hide a gap.
func (p *predecessor) lastHeard(log *log) node.Time {
	newest, committed := p.newest, log.committed
	termAt := func(index uint64) uint64 {
		term, _ := log.Term(index) // 0 if the entry has been folded in
		return term
	}
	// The last entry is this term's first. Each term's first is empty, so the predecessor needs two.
	before := log.last() - 1
	madeAnEpoch := termAt(before) == newest.term && termAt(before-1) == newest.term
	for before > committed && termAt(before) == newest.term {
		before--
	}
	followedACommit := termAt(before) == termAt(committed)
	if madeAnEpoch && followedACommit {
		return max(newest.at, p.settledAt)
	}
	return p.settledAt
}
