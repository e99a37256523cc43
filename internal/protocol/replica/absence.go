package replica

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// One of three agents must hear both others to recover, since either may have shared an entry or an election with
// its last life. So the log can say that an agent is out. The other two are then in every majority, and each can
// recover from the other.
//
// Raft keeps its three voters, and only has messages withheld. A change of voters would not do: it takes effect
// when each agent applies it, so one survivor could count the third while the other still vouched that none did.

// absentAfter is the silence that puts an agent out. It is long, since the zone then stops if either of the others does.
const absentAfter = 30 * time.Second

// findAbsent works out whom the log leaves out: from when it has the entry, until it knows that the return is committed.
func (l *log) findAbsent() {
	l.absent = l.state.Absent
	for _, e := range l.unapplied() {
		if len(e.GetData()) == 0 {
			continue
		}
		if absent := ledger.AbsentIn(e.GetData()); absent != 0 || e.GetIndex() <= l.committed {
			l.absent = absent
		}
	}
}

// isOut reports whether the log leaves out the agent with a number of Raft's.
func (l *log) isOut(id uint64) bool {
	return l.absent != 0 && raftID(l.absent.Index()) == id
}

// countsAbsent reports whether a message would have an agent that is out vote, acknowledge or stand.
func (l *log) countsAbsent(m *pb.Message) bool {
	switch m.GetType() {
	case pb.MsgPreVoteResp, pb.MsgVoteResp, pb.MsgAppResp, pb.MsgHeartbeatResp:
		return l.isOut(m.GetFrom())
	case pb.MsgTimeoutNow:
		return l.isOut(m.GetTo())
	default:
		return false
	}
}

// feedsAbsent reports whether a message has entries for an agent that is out.
func (l *log) feedsAbsent(m *pb.Message) bool {
	return l.isOut(m.GetTo()) && (m.GetType() == pb.MsgApp || m.GetType() == pb.MsgSnap)
}

// apply folds committed entries in. Both survivors must know of an absence after a power cut, and of a return
// before either dies, so those go to the disk and to the followers at once.
func (r *Replica) apply(entries []*pb.Entry) {
	before := r.log.state.Absent
	r.log.apply(entries)
	if r.log.state.Absent != before {
		r.writer.dirty = true
		r.leaderState.hurried = true
	}
}

// presences are the signs of life of the zone's other agents.
type presences struct {
	link   *link.Link
	others []node.ID
	// of goes by agent.
	of []presence
}

// presence is what shows whether another agent lives.
type presence struct {
	// unechoed is when the first message went that it may not have answered.
	unechoed node.Time
	// stood is when it last asked this follower for a vote, and reported when this leader was last told of that.
	stood, reported node.Time
}

// thirdStands reports whether this follower could go on with another that has lost their leader. It is
// then only a link that has failed, and with that agent out, the leader's death would stop the zone.
func (p *presences) thirdStands(now node.Time, leader node.ID) bool {
	return slices.ContainsFunc(p.others, func(id node.ID) bool {
		stands := p.of[id.Index()].stood > max(0, now-2*heartbeat)
		return id != leader && stands && p.link.Echoed(id) > max(0, now-partedAfter)
	})
}

// hearCandidate takes in that an agent has asked this follower for a vote.
func (p *presences) hearCandidate(now node.Time, from node.ID) { p.of[from.Index()].stood = now }

func (p *presences) hearOfThird(now node.Time, from node.ID) {
	for _, id := range p.others {
		if id != from {
			p.of[id.Index()].reported = now
		}
	}
}

// lastSign is the last time at which an agent is known to have heard another.
func (p *presences) lastSign(id node.ID) node.Time {
	return max(p.link.Echoed(id), p.of[id.Index()].reported)
}

// expectEcho notes a message to which a live agent would reply. Other silences show nothing: followers do not talk.
func (p *presences) expectEcho(now node.Time, to node.ID, m *pb.Message) {
	if m.GetType() == pb.MsgHeartbeat || m.GetType() == pb.MsgHeartbeatResp {
		p.await(now, to)
	}
}

// await starts to time an agent's silence, unless that runs already.
func (p *presences) await(now node.Time, id node.ID) {
	if own := &p.of[id.Index()]; p.lastSign(id) >= own.unechoed {
		own.unechoed = now
	}
}

func (p *presences) longSilent(now node.Time, id node.ID) bool {
	since := p.of[id.Index()].unechoed
	return now-since > absentAfter && p.lastSign(id) < since
}

// Absent returns the agent that a leader's next entry is to leave out, or 0. last is the one that its last entry does.
func (r *Replica) Absent(now node.Time, last node.ID) node.ID {
	elected := r.leaderState.elected
	if out := r.log.absent; out != 0 {
		if r.presences.lastSign(out) >= elected && !r.presences.longSilent(now, out) {
			return 0
		}
		return last
	}
	if r.agents != 3 || r.Confirmed()-elected < cutOffAfter {
		return 0
	}
	for _, id := range r.others {
		if r.presences.longSilent(now, id) {
			return id
		}
	}
	return 0
}

// vouchedAbsent returns the agent that an answer shows to have been in no majority without the answerer, or 0.
// One that has not recovered may be on an old disk, so this agent's own must then show the same.
func (r *Replica) vouchedAbsent(from int, a *answer) node.ID {
	own := r.log.durable().Compact()
	absent := a.state.SurelyAbsent()
	agreed := own.SurelyAbsent() == absent && countsAsALog(own, r.recovery.distrusted, r.oldestBase)
	sound := countsAsALog(a.state, a.distrusted, r.oldestBase) && (a.recovered || agreed)
	// A term so far ahead is a promised base. The absent agent may have begun a log on it.
	promised := max(own.Term, a.state.Term) > a.state.LastTerm()+mostTerms
	if !sound || promised || absent.Index() == from {
		return 0
	}
	return absent
}
