package replica

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A dead leader matters only once there is work for it. So heartbeats are slow, and a follower
// that learns of work expects a word at once. If none comes it probes the leader, and counts
// probes rather than time, so that its own delays are not held against the leader.
// None of this bears on safety: it only says when to ask for votes.

const (
	// probesToCampaign is one more than probesToAgree, since followers start a little apart.
	probesToAgree    = 3
	probesToCampaign = 4
	leastProbeGap    = 4 * time.Millisecond
	// A leader that was slow but alive earns its successors patience, up to longestLag.
	longestLag  = 100 * time.Millisecond
	lagHalfLife = 10 * time.Second
	// outage is a silence too long to be put down to load.
	outage = 500 * time.Millisecond
)

// doubt is a follower's watch on its leader.
type doubt struct {
	// expected is when the leader should next have spoken, and probed when it was last asked to.
	expected, probed node.Time
	probes           int

	// suspect has owed an answer since the first probe.
	suspect node.ID
	since   node.Time
	// lag is the longest that an answer has taken lately, as of lagAt.
	lag   time.Duration
	lagAt node.Time
}

func (d *doubt) recentLag(now node.Time) time.Duration {
	return d.lag >> ((now - d.lagAt) / lagHalfLife)
}

// hear learns from a suspect's first word how slow a live leader can be.
func (d *doubt) hear(now node.Time, m *link.Message) {
	if m.From != d.suspect {
		return
	}
	d.suspect = 0
	if took := now - d.since; !m.NewBoot && took < outage && took > d.recentLag(now) {
		d.lag, d.lagAt = min(longestLag, took), now
	}
}

// ExpectLeader notes that the leader has just been given work.
func (r *Replica) ExpectLeader(now node.Time) { r.doubt.expected = min(r.doubt.expected, now) }

// hasLeader reports whether the leader is so far from being given up that a challenger is ignored.
func (r *Replica) hasLeader() bool {
	return r.leads || r.lead != 0 && r.doubt.probes < probesToAgree
}

func (r *Replica) probeGap(now node.Time) time.Duration {
	return max(leastProbeGap, r.RoundTrip()/2, r.doubt.recentLag(now)/2)
}

// probeAt is when the next probe is due or, after the last, when the leader is given up.
func (r *Replica) probeAt(now node.Time) node.Time {
	if r.doubt.probes == 0 {
		return r.doubt.expected + max(r.RoundTrip(), r.probeGap(now))
	}
	return r.doubt.probed + r.probeGap(now)
}

// probe asks the leader for a heartbeat if it is time, and reports whether any more will follow.
func (r *Replica) probe(now node.Time) bool {
	d := &r.doubt
	if d.probes < probesToCampaign && now >= r.probeAt(now) {
		leader := node.Agent(r.cfg.ID.Zone(), agentIndex(r.lead))
		if d.probes == 0 {
			d.suspect, d.since = leader, now
		}
		d.probes, d.probed = d.probes+1, now
		r.link.Send(now, leader, &wire.Probe{})
	}
	return d.probes < probesToCampaign
}
