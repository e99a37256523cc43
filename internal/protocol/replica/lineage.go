package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A zone does not wait for every witness, and soon passes a late one's numbers. So its leaders log their lineage,
// and each asks all the witnesses again, until one has heard them all.

// trace puts the lineage's changes in an entry that is about to be proposed.
func (r *Replica) trace(entry *ledger.Entry) {
	s := &r.survey
	if r.leaderState.proposed == 0 {
		s.beginReign(entry, r.log, r.cfg.Boot)
	} else if len(s.lineage) > 0 && len(s.unheard) == 0 {
		entry.Witnessed, s.lineage = true, nil
	}
}

func (s *survey) beginReign(entry *ledger.Entry, l *log, boot uint64) {
	before := l.durable()
	for n := len(before.Entries); n > 0 && len(before.Entries[n-1].Data) == 0; n-- {
		before.Entries = before.Entries[:n-1]
	}
	reign := ledger.Reign{Term: l.term, Boot: boot, Follows: before.LastTerm()}
	borneOut := s.begun && len(s.unheard) == 0 && !s.outruns(before)
	if s.asFound && !borneOut {
		reign.FoundAt = before.LastIndex()
	}
	if s.lineage = before.Head().Lineage; len(s.lineage) > 0 || reign.FoundAt != 0 {
		entry.Lineage, s.lineage = ledger.Lineage{reign}, s.lineage.With(reign)
		s.await(s.witnesses...)
	}
}

// noteRestart follows a request to recover. An agent that has kept running may have missed what a majority has lost.
func (s *survey) noteRestart(now node.Time, agent node.ID, l *log, agents int) {
	isNew := l.last() == l.state.Began
	if !isNew && !slices.Contains(s.restarted, agent) {
		s.restarted = append(s.restarted, agent)
		if len(s.restarted) == node.Majority(agents) {
			s.asFound = true
			s.start(now) // what the witnesses said before shows nothing of those disks
		}
	}
}

// stored follows what Raft adds to the log.
func (s *survey) stored(m *pb.Message) {
	isEpoch := func(e *pb.Entry) bool { return len(e.GetData()) > 0 }
	if !raft.IsEmptySnap(m.GetSnapshot()) || slices.ContainsFunc(m.GetEntries(), isEpoch) {
		s.asFound, s.restarted = false, nil
	}
}
