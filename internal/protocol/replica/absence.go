package replica

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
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

// surelyAbsent is the agent whose absence is committed, with no return after it, or 0.
func (d *durable) surelyAbsent() node.ID {
	returns := func(e storedEntry) bool { return len(e.data) > 0 && ledger.AbsentIn(e.data) != d.state.Absent }
	if slices.ContainsFunc(d.entries, returns) {
		return 0
	}
	return d.state.Absent
}

// isOut reports whether the log leaves out the agent with a number of Raft's.
func (r *Replica) isOut(id uint64) bool {
	return r.log.absent != 0 && raftID(r.log.absent.Index()) == id
}

// countsAbsent reports whether a message would have an agent that is out vote, acknowledge or stand.
func (r *Replica) countsAbsent(m *pb.Message) bool {
	switch m.GetType() {
	case pb.MsgPreVoteResp, pb.MsgVoteResp, pb.MsgAppResp, pb.MsgHeartbeatResp:
		return r.isOut(m.GetFrom())
	case pb.MsgTimeoutNow:
		return r.isOut(r.id)
	default:
		return false
	}
}

// feedsAbsent reports whether a message has entries for an agent that is out.
func (r *Replica) feedsAbsent(m *pb.Message) bool {
	return r.isOut(m.GetTo()) && (m.GetType() == pb.MsgApp || m.GetType() == pb.MsgSnap)
}

// apply folds committed entries in. Both survivors must know of an absence after a power cut, and of a return
// before either dies, so those go to the disk and to the followers at once.
func (r *Replica) apply(entries []*pb.Entry) {
	before := r.log.state.Absent
	r.log.apply(entries)
	if r.log.state.Absent != before {
		r.writer.dirty = true
		r.Reconfirm(node.Never)
	}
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
func (r *Replica) thirdStands(now node.Time, leader node.ID) bool {
	return slices.ContainsFunc(r.others, func(id node.ID) bool {
		stands := r.presences[id.Index()].stood > max(0, now-2*heartbeat)
		return id != leader && stands && r.link.Echoed(id) > max(0, now-partedAfter)
	})
}

func (r *Replica) hearOfThird(now node.Time, from node.ID) {
	for _, id := range r.others {
		if id != from {
			r.presences[id.Index()].reported = now
		}
	}
}

// lastSign is the last time at which an agent is known to have heard another.
func (r *Replica) lastSign(id node.ID) node.Time {
	return max(r.link.Echoed(id), r.presences[id.Index()].reported)
}

// expectEcho notes a message to which a live agent would reply. Other silences show nothing: followers do not talk.
func (r *Replica) expectEcho(now node.Time, to node.ID, m *pb.Message) {
	beats := m.GetType() == pb.MsgHeartbeat || m.GetType() == pb.MsgHeartbeatResp
	if p := &r.presences[to.Index()]; beats && r.lastSign(to) >= p.unechoed {
		p.unechoed = now
	}
}

func (r *Replica) longSilent(now node.Time, id node.ID) bool {
	since := r.presences[id.Index()].unechoed
	return now-since > absentAfter && r.lastSign(id) < since
}

// Absent returns the agent that a leader's next entry is to leave out, or 0. last is the one that its last entry does.
func (r *Replica) Absent(now node.Time, last node.ID) node.ID {
	elected := r.leaderState.elected
	if out := r.log.absent; out != 0 {
		if r.lastSign(out) >= elected && !r.longSilent(now, out) {
			return 0
		}
		return last
	}
	if r.agents != 3 || r.Confirmed()-elected < cutOffAfter {
		return 0
	}
	for _, id := range r.others {
		if r.longSilent(now, id) {
			return id
		}
	}
	return 0
}

// vouchedAbsent returns the agent that an answer shows to have been in no majority without the answerer, or 0.
// One that has not recovered may be on an old disk, so this agent's own must then show the same.
func (r *Replica) vouchedAbsent(from int, a *answer) node.ID {
	own := r.log.durable().compact()
	absent := a.state.surelyAbsent()
	agreed := own.surelyAbsent() == absent && r.trusts(own, r.recovery.distrusted)
	sound := r.trusts(a.state, a.distrusted) && (a.recovered || agreed)
	// A term so far ahead is a promised base. The absent agent may have begun a log on it.
	promised := max(own.term, a.state.term) > a.state.lastTerm()+mostTerms
	if !sound || promised || absent.Index() == from {
		return 0
	}
	return absent
}
