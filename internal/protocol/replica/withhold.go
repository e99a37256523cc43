package replica

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/epochrelay/epochrelay/internal/protocol/beat"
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

// withholding is what a leader keeps from the third agent.
type withholding struct {
	log     *log
	deliver func(node.Time, []*pb.Message)
	// urgent is the last entry that was not idle.
	urgent uint64
	run    run
}

// run is the entries that have yet to be sent.
type run struct {
	// to is the third agent's number in Raft, or 0 if nothing is withheld.
	to uint64
	// first is Raft's message with the first of them. Later ones are dropped, since the log has their entries.
	first          *pb.Message
	since          node.Time
	entries, bytes int
}

// mayDoWithoutThird reports whether a leader and its successor stored the last entry promptly, and are likely to do so again.
func mayDoWithoutThird(r *Replica) (third node.ID, may bool) {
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

// begin starts a run, unless there is one. The third agent must have the whole log, and know that all but idle entries are committed.
func (w *withholding) begin(now node.Time, third node.ID, f *follower) {
	upToDate := f.isVouchedFor() && f.match == w.log.last() && f.commit >= w.urgent
	if w.run.to == 0 && upToDate {
		w.run = run{to: raftID(third.Index()), since: now}
	}
}

// isFrom reports whether entries are withheld from an agent.
func (w *withholding) isFrom(agent int) bool { return w.run.to == raftID(agent) }

// takes reports whether a message is withheld.
func (w *withholding) takes(m *pb.Message) bool {
	return m.GetType() == pb.MsgApp && m.GetTo() == w.run.to
}

func (w *withholding) keep(m *pb.Message) { w.run.first = cmp.Or(w.run.first, m) }

// add counts the entry that has just been proposed.
func (w *withholding) add(data []byte, idle bool) {
	w.run.entries, w.run.bytes = w.run.entries+1, w.run.bytes+len(data)
	if !idle {
		w.urgent = w.log.last()
	}
}

func (w *withholding) isFull(now node.Time) bool {
	return now-w.run.since >= withheldFor || w.run.entries >= mostWithheld || w.run.bytes >= mostWithheldBytes
}

// send ends the run, if there is one.
func (w *withholding) send(now node.Time) {
	first := w.run.first
	w.run = run{}
	if first != nil {
		w.log.extend(first)
		w.deliver(now, []*pb.Message{first})
	}
}

// sendBy ends the run once a time has come, and returns when to call it again.
func (w *withholding) sendBy(now, at node.Time) node.Time {
	if w.run.to != 0 && now < at {
		return at
	}
	w.send(now)
	return node.Never
}

// countedMatch is how far a follower has the log, with what it lacks only because that is withheld.
func (w *withholding) countedMatch(n *raft.RawNode, agent int) uint64 {
	if w.isFrom(agent) {
		return w.log.last()
	}
	return matchOf(n, raftID(agent))
}
