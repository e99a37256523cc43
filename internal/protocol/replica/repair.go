package replica

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Raft sends lost entries again only after an answer to a heartbeat, so mending one loss takes four datagrams in a row.
// On a link that loses half, that works once in 16 tries. A copy of the last message needs two.

// noteSent keeps a message to a follower, if it has entries and is short enough to repeat.
func (f *follower) noteSent(m *pb.Message, size int) {
	if m.GetType() == pb.MsgApp && len(m.GetEntries()) > 0 && size <= link.LeastPortion {
		f.entries = m
	}
}

// repeatEntries sends that again to a follower which is not known to have them.
func repeatEntries(r *Replica, now node.Time, to node.ID) {
	m := r.leaderState.followers[to.Index()].entries
	if m != nil && matchOf(r.raft, m.GetTo()) < m.GetIndex()+uint64(len(m.GetEntries())) {
		r.deliver(now, []*pb.Message{m})
	}
}
