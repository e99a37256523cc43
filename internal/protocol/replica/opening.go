package replica

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Raft opens a term by sending each follower an empty entry, and sends no other until that is answered. The term's
// first epoch, which is proposed in the same step, would wait a round trip and a sync. So it goes in the same message.

// opensTerm reports whether a message is to wait for the term's first epoch.
func (g *leaderState) opensTerm(m *pb.Message, followers int) bool {
	return m.GetType() == pb.MsgApp && g.proposed == 0 && len(g.opening) < followers
}

// open sends the messages that have waited, with the entry that has just been proposed.
func (r *Replica) open(now node.Time) {
	messages := r.leaderState.opening
	r.leaderState.opening = nil
	for _, m := range messages {
		r.log.extend(m)
	}
	r.deliver(now, messages)
}

// extend brings a message that has waited up to date, so that it reaches the end of the log.
func (l *log) extend(m *pb.Message) {
	entries, err := l.Entries(m.GetIndex()+1, l.last()+1, 1<<62)
	must(err)
	m.Entries, m.Commit = entries, new(l.committed)
}
