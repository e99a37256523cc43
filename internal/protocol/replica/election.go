package replica

import (
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

const (
	leastHeartbeat   = 33 * time.Millisecond
	longestHeartbeat = 200 * time.Millisecond
	// campaignWindow is how long a candidate counts votes. Recovery relies on it.
	campaignWindow = 5 * time.Second
	// slowDisk is how far a leader's disk may lag a majority's before it makes way.
	slowDisk = 300 * time.Millisecond
)

// election times heartbeats and campaigns from the measured round trip. Raft's own timers
// are not used: they count ticks, and their jitter cannot be seeded.
type election struct {
	jitter *rand.Rand
	// heard is when a leader last spoke; the wait for one began at waiting.
	heard, waiting node.Time
	turn           float64
	electing       bool
	// campaigned is when this agent last asked for real votes.
	campaigned, greeted node.Time
	lostVotes           int

	// beaten is the time of the last heartbeat that asked for answers.
	elected, beatAt, beaten node.Time
	hurried                 bool
	// inTerm[i] is a time at or after which agent i was still in this leader's term.
	inTerm    []node.Time
	confirmed node.Time
}

// RoundTrip is the round trip to the nearest majority.
func (r *Replica) RoundTrip() time.Duration {
	trips := make([]time.Duration, 0, 8)
	for _, id := range r.others {
		if trip := r.link.RoundTrip(id); trip > 0 {
			trips = append(trips, trip)
		}
	}
	if len(trips) == 0 {
		return 0
	}
	slices.Sort(trips)
	return trips[min(len(trips), r.agents/2)-1]
}

// Confirmed is a time at which a majority still followed this leader. No later leader can
// have been elected before it.
func (r *Replica) Confirmed() node.Time { return r.election.confirmed }

// Reconfirm hurries the next confirmation, for a stamp that arrived at the given time.
func (r *Replica) Reconfirm(since node.Time) {
	if e := &r.election; e.beaten < since {
		e.beatAt, e.hurried = min(e.beatAt, e.beaten+time.Millisecond), true
	}
}

func (r *Replica) confirm(agent int, at node.Time) {
	e := &r.election
	e.inTerm[agent] = max(e.inTerm[agent], at)
	times := append(make([]node.Time, 0, 8), e.inTerm...)
	times[r.cfg.ID.Index()] = node.Never
	slices.Sort(times)
	e.confirmed = times[r.agents-node.Majority(r.agents)]
}

// timeout is the silence after which a leader is taken to be gone.
func (r *Replica) timeout() time.Duration { return 3*leastHeartbeat + 3*r.RoundTrip()/2 }

// postpone starts the wait for a campaign afresh. Agents take turns after the one given, so
// that the first campaign usually wins.
func (r *Replica) postpone(now node.Time, after int) {
	e := &r.election
	e.waiting, e.electing = now, false
	e.turn = float64((r.cfg.ID.Index()-after-1+r.agents)%r.agents) + e.jitter.Float64()/3
}

// standBy waits out an election.
func (r *Replica) standBy(now node.Time) {
	r.postpone(now, r.election.jitter.IntN(r.agents))
	r.election.electing = true
}

// campaignAt is when the wait ends. It follows the round trip as that changes.
func (r *Replica) campaignAt() node.Time {
	e := &r.election
	slot := 15*time.Millisecond + 3*r.RoundTrip()/2
	at := e.waiting + r.timeout() + time.Duration(e.turn*float64(slot))
	if e.electing { // each vote takes a write, on a disk that may be slower than this one
		at += min(campaignWindow, 2*r.writer.took+3*leastHeartbeat*(1<<e.lostVotes-1))
	}
	return at
}

// hasLeader reports whether a leader spoke so lately that a challenger should be ignored.
func (r *Replica) hasLeader(now node.Time) bool {
	return r.leads || now-r.election.heard < r.timeout()/2
}

// keepTime sends heartbeats or campaigns, and returns when it is next due.
func (r *Replica) keepTime(now node.Time) node.Time {
	e := &r.election
	if r.leads && r.unfit(now) {
		r.startRaft(now) // Raft has no call to resign, but a restarted node is a follower
	}
	switch {
	case r.leads && now >= e.beatAt:
		r.beat(now)
	case !r.leads && now >= r.campaignAt():
		if r.writer.idle() {
			if r.raft.BasicStatus().RaftState == raft.StateCandidate {
				e.lostVotes = min(e.lostVotes+1, 6)
			}
			must(r.raft.Campaign())
		}
		r.standBy(now)
	}
	r.drain(now)
	if r.leads {
		return e.beatAt
	}
	// Without heartbeats, only greetings would show that the network has changed.
	if now >= max(e.heard, e.greeted)+longestHeartbeat {
		e.greeted = now
		for _, id := range r.others {
			r.link.Send(now, id, nil)
		}
	}
	return min(r.campaignAt(), max(e.heard, e.greeted)+longestHeartbeat)
}

// beat tells the followers that the leader lives. While there is nothing to repair or confirm,
// two beats in three are pulses, which need no answer.
func (r *Replica) beat(now node.Time) {
	e := &r.election
	e.beatAt = now + min(longestHeartbeat, max(leastHeartbeat, r.RoundTrip()/2))
	if r.flight != nil || e.hurried || e.confirmed < e.beaten || now-e.beaten > 5*leastHeartbeat/2 {
		e.beaten, e.hurried = now, false
		r.raft.Tick()
		return
	}
	for _, id := range r.others {
		r.link.Send(now, id, &wire.Raft{Term: r.log.term})
	}
}

// hearLeader starts the wait for the leader's next word.
func (r *Replica) hearLeader(now node.Time) {
	r.election.heard, r.election.lostVotes = now, 0
	r.postpone(now, agentIndex(r.lead))
}

// unfit reports whether this leader is only in the way: it cannot hear a majority, or it
// cannot write.
func (r *Replica) unfit(now node.Time) bool {
	e, w := &r.election, &r.writer
	return now-max(e.elected, e.confirmed) > 3*r.timeout() || w.failing ||
		w.writing && r.flight != nil && now-r.flight.outvoted > slowDisk
}
