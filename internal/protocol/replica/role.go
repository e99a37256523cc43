package replica

import (
	"go.etcd.io/raft/v3"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// role is an agent's part in its zone. Raft runs from electing on.
type role uint8

const (
	// asking has started, or has given its log up, and asks the others for theirs.
	asking role = iota
	// rejoining has adopted a log, which has yet to reach its disk.
	rejoining
	// electing waits for a leader, and campaigns in its turn.
	electing
	following
	leading
	// handingOver is still Raft's leader, but only to have an heir elected.
	handingOver
)

func (r *Replica) become(next role) {
	node.Assert(r.role != asking || next == rejoining, "an agent takes no part before it has recovered")
	node.Assert(next != leading || r.role == electing, "only a candidate becomes leader")
	node.Assert((r.raft != nil) == (next >= electing), "Raft runs exactly while an agent takes part")
	if r.role == leading {
		r.detector.leader.noteOwn(r.leaderState.term, r.leaderState.elected, r.leaderState.confirmed)
		r.leaderState.end()
	}
	if next != following {
		r.detector.End()
	}
	r.role = next
}

// Leads reports whether this agent leads in its current term, as far as it knows.
func (r *Replica) Leads() bool { return r.role == leading }

// Recovered reports whether it votes, signs and acknowledges.
func (r *Replica) Recovered() bool { return r.role >= electing }

// changeRole follows a change of Raft's state or leader.
func (r *Replica) changeRole(now node.Time, state *raft.SoftState) {
	switch {
	case state.RaftState == raft.StateLeader:
		r.become(leading)
		r.leaderState = leaderState{term: r.raft.BasicStatus().GetTerm(), elected: now, beaten: now, asked: now, followers: make([]follower, r.agents)}
		r.leaderState.snapshots = snapshots{raft: r.raft, link: r.link, pieces: &r.pieces, sendPiece: r.sendPiece, offers: make([]offer, r.agents)}
		r.leaderState.withholding = withholding{log: r.log, deliver: r.deliver}
		r.election.end()
	case state.RaftState == raft.StateCandidate:
		r.election.stand(now, r.agents)
		r.standBy(now)
	case r.role >= leading:
		r.standBy(now)
	case r.role == following && state.Lead == raft.None:
		r.standBy(now)
	}
	// An heir that has campaigned too soon hears its old leader again, which is still making way.
	if state.Lead != raft.None && r.raft.BasicStatus().GetTerm() != r.detector.leader.term {
		r.election.favourUntil = 0
	}
	r.lead, r.flight = state.Lead, nil
}
