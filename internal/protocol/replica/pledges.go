package replica

import (
	"github.com/epochrelay/epochrelay/internal/protocol/beat"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A leader and each follower exchange pledges, so that their processes' beat can stand for their heartbeats.
// The follower pledges that it has recovered, and is still in the term. Confirmed rests on that.
// The leader pledges that it still leads, which only keeps the follower from campaigning.

// addPledge completes a message between a leader and its follower.
func (r *Replica) addPledge(now node.Time, to node.ID, message *wire.Raft) {
	term := r.log.term
	switch {
	case r.Leads():
		f := &r.leaderState.followers[to.Index()]
		message.Bond = f.Tell(r.member, to, beat.Claim{Holds: func() bool { return r.Leads() && r.log.term == term }})
		message.Brisk, message.Bulk = now < r.leaderState.briskUntil, r.leaderState.warns(now, r.link, r.others)
		f.expect(now)
	case r.role == following && to == r.Leader():
		d := &r.detector
		message.Bond = d.Tell(r.member, to, beat.Claim{Holds: func() bool { return r.Recovered() && r.log.term == term }})
		message.Commit, message.Brisk, message.Bulk = r.log.committed, d.leader.busy, d.warned
	}
}
