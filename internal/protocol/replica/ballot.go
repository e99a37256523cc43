package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Raft would count a vote for as long as its campaign lasts, though the voter may have lost its disk since. So a candidate
// shows Raft its votes only once a majority are recent. It asks again for an old one, which costs the voter no write.

// campaignWindow is how long a vote counts after it was sent. Recovery relies on it.
const campaignWindow = 5 * time.Second

// vote is one agent's part in this one's campaign.
type vote struct {
	request, answer *pb.Message
	// sentAfter bounds the answer's age. The candidate's own never grows old.
	sentAfter node.Time
}

// countVote takes in an answer to a request for a vote.
func (r *Replica) countVote(now node.Time, m *pb.Message, sentAfter node.Time) {
	if status := r.raft.BasicStatus(); status.RaftState != raft.StateCandidate || m.GetTerm() != status.GetTerm() {
		r.step(now, m, nil) // only its term matters
		return
	}
	if v := &r.election.ballot[agentIndex(m.GetFrom())]; !v.answer.GetReject() { // Raft takes a refusal as final
		v.answer, v.sentAfter = m, max(v.sentAfter, sentAfter)
	}
	if m.GetReject() {
		r.step(now, m, nil)
		return
	}
	var recent, repeats []*pb.Message
	for _, v := range r.election.ballot {
		switch {
		case v.answer == nil || v.answer.GetReject():
		case now-campaignWindow > v.sentAfter:
			repeats = append(repeats, v.request)
		default:
			recent = append(recent, v.answer)
		}
	}
	switch majority := node.Majority(r.agents); {
	case len(recent) >= majority:
		for _, answer := range recent {
			r.step(now, answer, nil)
		}
	case len(recent)+len(repeats) >= majority:
		for i := range r.election.ballot { // or each late answer would have them all repeated again
			if v := &r.election.ballot[i]; slices.Contains(repeats, v.request) {
				v.answer = nil
			}
		}
		r.deliver(now, repeats)
		r.standBy(now)
	}
}
