package replica

import (
	"crypto/sha256"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/durable"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// keptEntries is how far a follower may lag and still catch up without a snapshot.
const keptEntries = 64

// Raft sends entries in bursts, and a snapshot is paced. So only keptLong of those that are kept are long.
const keptLong, longEntry = 4, link.LeastPortion / 3

// A long snapshot is offered unchanged for offeredEntries, so that it is still of use when it has arrived.
const offeredEntries = 4096

// log is Raft's storage. It runs ahead of the disk; nothing is acknowledged from it until
// the disk has caught up.
type log struct {
	*raft.MemoryStorage
	voters     []uint64
	term, vote uint64
	// state is the fold of every entry up to applied.
	state   ledger.Entry
	applied uint64
	// committed may be further, since nothing is applied before this agent's disk has it.
	committed uint64
	// absent is the agent that does not count, or 0.
	absent node.ID
	// offered is that snapshot. The entries after it are kept.
	offered *pb.Snapshot
	// long has the indexes of the last long entries.
	long []uint64
	// These are kept here so that each epoch leaves less garbage.
	whole   durable.Log
	encoded []byte
	decoded ledger.Entry
}

func newLog(d *durable.Log, agents int) *log {
	l := &log{MemoryStorage: raft.NewMemoryStorage()}
	for i := range agents {
		l.voters = append(l.voters, raftID(i))
	}
	l.restore(l.snapshotOf(d.Index, d.LogTerm, &d.State))
	for i, e := range d.Entries {
		must(l.Append([]*pb.Entry{{Index: new(d.Index + 1 + uint64(i)), Term: new(e.Term), Data: e.Data}}))
	}
	l.setHardState(d.Term, d.Vote, d.Index)
	l.findAbsent()
	return l
}

func (l *log) setHardState(term, vote, commit uint64) {
	node.Assert(term >= l.term, "an agent's term never falls")
	node.Assert(term > l.term || l.vote == 0 || vote == l.vote, "an agent votes once in a term")
	node.Assert(commit <= l.last(), "what is committed is in the log")
	node.Assert(commit >= l.committed, "what is committed stays so")
	l.term, l.vote, l.committed = term, vote, commit
	must(l.SetHardState(&pb.HardState{Term: &term, Vote: &vote, Commit: &commit}))
}

func (l *log) snapshotOf(index, term uint64, state *ledger.Entry) *pb.Snapshot {
	return &pb.Snapshot{
		Data:     codec.Append(nil, state),
		Metadata: &pb.SnapshotMetadata{Index: &index, Term: &term, ConfState: &pb.ConfState{Voters: l.voters}},
	}
}

// Snapshot implements raft.Storage, making one on demand.
func (l *log) Snapshot() (*pb.Snapshot, error) {
	if l.offered != nil {
		return l.offered, nil
	}
	s := l.snapshotOf(l.applied, l.termAt(l.applied), &l.state)
	if len(s.GetData()) > link.LeastPortion {
		l.offered = s
	}
	return s, nil
}

func (l *log) restore(s *pb.Snapshot) {
	node.Assert(s.GetMetadata().GetIndex() >= l.applied, "a snapshot undoes nothing that is applied")
	must(l.ApplySnapshot(s))
	l.offered = nil
	l.state, l.applied = *durable.DecodeEntry(s.GetData()), s.GetMetadata().GetIndex()
}

// encode returns an entry's data, which takes one allocation.
func (l *log) encode(entry *ledger.Entry) []byte {
	l.encoded = codec.Append(l.encoded[:0], entry)
	return slices.Clone(l.encoded)
}

// decode returns nil if data is no entry. The next call overwrites the entry, but not its lists.
func (l *log) decode(data []byte) *ledger.Entry {
	l.decoded = ledger.Entry{}
	if codec.Decode(data, &l.decoded) != nil {
		return nil
	}
	return &l.decoded
}

func (l *log) apply(entries []*pb.Entry) {
	for _, e := range entries {
		if e.GetIndex() > l.applied {
			node.Assert(e.GetIndex() == l.applied+1 && e.GetTerm() >= l.termAt(l.applied), "entries are applied in order, and none is left out")
			if len(e.GetData()) > 0 {
				l.state.Fold(l.decode(e.GetData()))
			}
			l.applied = e.GetIndex()
			if len(e.GetData()) > longEntry {
				l.long = append(l.long[max(0, len(l.long)-keptLong):], l.applied)
			}
		}
	}
	if l.applied > l.offered.GetMetadata().GetIndex()+offeredEntries {
		l.offered = nil
	}
	if first, _ := l.FirstIndex(); l.offered == nil && l.applied > first+2*keptEntries {
		must(l.Compact(l.applied - keptEntries))
	}
	if first, _ := l.FirstIndex(); l.offered == nil && len(l.long) > keptLong && l.long[0] >= first {
		must(l.Compact(l.long[0]))
	}
}

func (l *log) termAt(index uint64) uint64 {
	term, err := l.Term(index)
	must(err)
	return term
}

func (l *log) last() uint64 {
	index, _ := l.LastIndex()
	return index
}

// unapplied returns the entries after the state.
func (l *log) unapplied() []*pb.Entry {
	if l.last() == l.applied {
		return nil
	}
	entries, err := l.Entries(l.applied+1, l.last()+1, 1<<62)
	must(err)
	return entries
}

// durable returns the log as it goes to disk. It shares the log's memory.
func (l *log) durable() *durable.Log { return l.fill(new(durable.Log)) }

func (l *log) fill(d *durable.Log) *durable.Log {
	*d = durable.Log{Term: l.term, Vote: l.vote, Index: l.applied, LogTerm: l.termAt(l.applied), State: l.state}
	for _, e := range l.unapplied() {
		d.Entries = append(d.Entries, durable.Entry{Term: e.GetTerm(), Data: e.GetData()})
	}
	return d
}

func digest(data []byte) [sha256.Size]byte { return sha256.Sum256(data) }

// must stops the agent on a broken invariant: restarting is always safe, and going on is not.
func must(err error) {
	if err != nil {
		panic(err)
	}
}
