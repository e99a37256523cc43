package replica

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	rewriteInterval = 200 * time.Millisecond
	// maxHeld bounds the answers that wait for the disk. Past it, nothing new is taken in.
	maxHeld = 256
	// A write hangs once it has taken leastHang longer than twice the slowest lately. So leadership does
	// not swing where every disk is slow.
	leastHang    = time.Second
	slowHalfLife = time.Minute
)

// Disk stores one blob. Write returns at once, and is answered by one call of Written.
type Disk interface{ Write(blob []byte) }

// writer holds every vote, acknowledgement and signature back until the disk has the state
// behind it.
type writer struct {
	disk Disk
	// dirty is set when the log has changed since the last write began.
	dirty, writing, failing bool
	started, retryAt        node.Time
	took                    time.Duration
	// proved is when the last good write began.
	proved node.Time
	// stuck is set while the write under way hangs. slowest is the longest write lately, as of slowAt.
	stuck   bool
	slowest time.Duration
	slowAt  node.Time
	// outvoted is when a majority first certified an entry without waiting for the write under way.
	outvoted node.Time
	// lagged is set if the last write ended over slowDisk after that.
	lagged bool
	// held[:covered] wait for the write under way, and the rest for the next.
	held    []*pb.Message
	covered int
	// arriving are the entries in the write under way; onDisk those in the last good one.
	arriving, onDisk []node.Stored
	// syncing and synced are how far those two writes go.
	syncing, synced extent
}

// extent is an agent's term, and the last index of its log.
type extent struct{ term, index uint64 }

// covers reports whether an index has been reached in a term, or that term is over.
func (e extent) covers(term, index uint64) bool {
	return e.term > term || e.term == term && e.index >= index
}

func (w *writer) idle() bool { return !w.dirty && !w.writing }

// holdsVote reports whether a vote waits for the disk. A pre-vote would leave with it, and depose whomever it elects.
func (w *writer) holdsVote() bool {
	return slices.ContainsFunc(w.held, func(m *pb.Message) bool { return m.GetType() == pb.MsgVoteResp && !m.GetReject() })
}

func (w *writer) slowestLately(now node.Time) time.Duration {
	return w.slowest >> ((now - w.slowAt) / slowHalfLife)
}

func (w *writer) patience(now node.Time) time.Duration { return leastHang + 2*w.slowestLately(now) }

// write starts a write if one is needed, and returns when to try again.
func (r *Replica) write(now node.Time) node.Time {
	w := &r.writer
	if !w.dirty || w.writing {
		return node.Never
	}
	if now < w.retryAt {
		return w.retryAt
	}
	node.Assert(r.role != asking, "nothing is written before recovery")
	w.dirty, w.writing, w.started, w.covered = false, true, now, len(w.held)
	w.arriving, w.syncing, w.outvoted = nil, extent{r.log.term, r.log.last()}, node.Never
	for _, e := range r.log.unapplied() {
		if len(e.GetData()) > 0 {
			w.arriving = append(w.arriving, node.Stored{Epoch: e.GetIndex(), Term: e.GetTerm(), Entry: digest(e.GetData())})
		}
	}
	w.disk.Write(r.log.stored(r.label))
	return node.Never
}

// afterWrite delivers messages once all that is in the log now is on disk.
func (r *Replica) afterWrite(now node.Time, messages []*pb.Message) {
	w := &r.writer
	if w.idle() {
		r.deliver(now, messages)
		return
	}
	w.held = append(w.held, messages...)
	if !w.dirty {
		w.covered = len(w.held)
	}
}

// Written takes in the outcome of a write, after its sync. A failed one is repeated whole,
// so nothing depends on what it left behind.
func (r *Replica) Written(now node.Time, err error) {
	w := &r.writer
	node.Assert(w.writing, "an outcome follows a write")
	w.writing, w.failing, w.took = false, err != nil, now-w.started
	w.stuck, w.lagged = false, now-w.outvoted > slowDisk
	if lately := w.slowestLately(now); w.took >= lately {
		w.slowest, w.slowAt = min(max(campaignWindow, 2*lately), w.took), now // one long write may have waited out a pause
	}
	if w.failing {
		w.dirty, w.retryAt = true, now+rewriteInterval
		return
	}
	for _, e := range w.arriving {
		if !slices.Contains(w.onDisk, e) {
			e.Took = w.took
			r.cfg.Outside.Emit(e)
		}
	}
	w.onDisk, w.synced, w.proved = w.arriving, w.syncing, w.started
	if r.role == rejoining {
		r.rejoin(now)
		return
	}
	released := w.held[:w.covered:w.covered]
	w.held = w.held[w.covered:]
	r.deliver(now, released)
	r.drain(now)
}
