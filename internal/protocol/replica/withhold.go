package replica

import (
	"cmp"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/epochrelay/epochrelay/internal/protocol/beat"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// An epoch needs only two of three agents. So one that nothing waits for may go at once only to the successor, the follower that
// would lead next. The third agent gets several in one message, and stores and signs once for them all.
//
// To Raft that is only a late message, so no safety rests on it. The third gets what it lacks along with any other epoch, when a
// certificate is late, before a handover, and with each heartbeat. One of those soon follows the zone's last epoch.

const (
	// A run of withheld epochs ends with the first that comes withheldFor after its start.
	withheldFor = 800 * time.Millisecond
	// It also ends at these sizes, so that the log keeps all of it, and the third needs no snapshot.
	mostWithheld, mostWithheldBytes = keptEntries / 8, keptLong * longEntry
)

// withheld is the run of entries that a leader has yet to send to the third agent.
type withheld struct {
	// from is that agent's number in Raft, or 0 if nothing is withheld.
	from uint64
	// first is Raft's message with the first of them. Later ones are dropped, since the log has their entries.
	first          *pb.Message
	since          node.Time
	entries, bytes int
}

// takes reports whether a message is withheld.
func (w *withheld) takes(m *pb.Message) bool { return m.GetType() == pb.MsgApp && m.GetTo() == w.from }

func (w *withheld) keep(m *pb.Message) { w.first = cmp.Or(w.first, m) }

func (w *withheld) count(entry []byte) { w.entries, w.bytes = w.entries+1, w.bytes+len(entry) }

func (w *withheld) isFull(now node.Time) bool {
	return now-w.since >= withheldFor || w.entries >= mostWithheld || w.bytes >= mostWithheldBytes
}

// ProposeIdle is Propose for an entry that has only sites' statuses, and moves nothing.
func (r *Replica) ProposeIdle(now node.Time, entry *ledger.Entry) {
	g := &r.leaderState
	third, spared := r.mayDoWithoutThird()
	if spared && g.withheld.from == 0 && g.followers[third.Index()].isUpToDate(r.log.last(), g.urgent) {
		g.withheld = withheld{from: raftID(third.Index()), since: now}
	}
	r.propose(now, entry)
	if !spared || g.withheld.from != raftID(third.Index()) || g.withheld.isFull(now) {
		r.sendWithheld(now)
	}
}

// mayDoWithoutThird reports whether this leader and its successor stored the last entry promptly, and are likely to do so again.
func (r *Replica) mayDoWithoutThird() (third node.ID, may bool) {
	if r.agents != 3 || r.log.absent != 0 || r.flight != nil {
		return 0, false
	}
	successor, third := r.others[0], r.others[1]
	if r.cfg.Preferred().Turn(successor.Index(), r.cfg.ID.Index(), r.agents) != 0 {
		successor, third = third, successor
	}
	g := &r.leaderState
	f, promptly := &g.followers[successor.Index()], beat.RepairAfter(r.RoundTrip())
	ownDisk := r.writer.idle() && r.writer.took <= promptly
	itsDisk := f.match == r.log.last() && f.stored-g.proposed <= promptly
	itsLink := f.isVouchedFor() && !r.link.Slow(successor) && !r.link.Lossy(successor)
	return third, ownDisk && itsDisk && itsLink
}

// isUpToDate reports whether a follower has the whole log, and knows that it is committed as far as some entry.
func (f *follower) isUpToDate(last, committed uint64) bool {
	return f.isVouchedFor() && f.match == last && f.commit >= committed
}

// sendWithheldIfLate turns to the third agent once a certificate is late, and otherwise returns when it will be.
// It allows nothing for a busy process, since a move may be waiting behind that epoch.
func (r *Replica) sendWithheldIfLate(now node.Time) node.Time {
	g := &r.leaderState
	if g.withheld.from == 0 || r.flight == nil {
		return node.Never
	}
	if late := g.proposed + beat.RepairAfter(r.RoundTrip()); now < late {
		return late
	}
	r.sendWithheld(now)
	return node.Never
}

// sendWithheld ends a run, if there is one.
func (r *Replica) sendWithheld(now node.Time) {
	first := r.leaderState.withheld.first
	r.leaderState.withheld = withheld{}
	if first != nil {
		r.log.extend(first)
		r.deliver(now, []*pb.Message{first})
	}
}

// countedMatch is how far a follower has the log, with what it lacks only because that is withheld.
func (r *Replica) countedMatch(agent int) uint64 {
	if r.leaderState.withheld.from == raftID(agent) {
		return r.log.last()
	}
	return matchOf(r.raft, raftID(agent))
}
