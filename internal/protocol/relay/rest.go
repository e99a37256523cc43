package relay

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/beat"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A node that shares its process can spare its leader the polls of an idle relay. It pledges that its last report still holds,
// and that the relay has lately been read on that group. It then reads the relay unasked. zone/rests.go is the other half.

const (
	// It reads as often as a leader would ask in a mode, and somewhat more often than one would in normal.
	readInAMode, readInNormal = time.Second, 2 * time.Second
	// A relay that takes longer than slowestRest to answer is left to its leader, which keeps it free for a move.
	// readingSlack is how late a reading of any other may be.
	slowestRest, readingSlack = 250 * time.Millisecond, 600 * time.Millisecond
	// hearLeaderEvery is seldom, since the leader's own process asks more often.
	hearLeaderEvery = 3 * time.Second
)

// rest is the node's bond with the leader of a term.
type rest struct {
	member *beat.Member
	bond   beat.Bond
	term   uint64
	// asked is set from a grant with a word for the bond, until a report has one.
	asked bool
	// offered is whether the last full report said that the node may rest.
	offered bool
	// news counts the times that the leader has had more to learn than a pledge says.
	news uint64
	// The pledge needs the relay read every so often, unless that is 0, and lets no reading grow older than within.
	every, within time.Duration
}

// Join lets the node's process speak for it while it is idle. Call it before the first step.
func (n *Node) Join(member *beat.Member) { n.rest.member = member }

// hear takes in a grant of the leader that the node follows.
func (r *rest) hear(m *link.Message, g *wire.Grant) {
	if g.Term != r.term {
		r.bond.End()
		r.term, r.asked = g.Term, false
	}
	if g.Rest != nil && m.Newest {
		r.bond.Hear(r.member, m, *g.Rest, hearLeaderEvery)
		r.asked = true
	}
}

// notice ends the pledge if the next report would differ from the last. A report that is lost would otherwise never be asked for.
func (r *rest) notice(last, next *wire.RelayReport, news bool) {
	if news || differsInDetail(last, next) || last.Busy != next.Busy || last.Resting != next.Resting {
		r.news++
	}
}

func (r *rest) isPossible(s *state) bool {
	return r.member.Shares() && (s.spec.Quiet() || s.took[0] <= slowestRest)
}

// isAsTold reports whether the leader knows if the node can rest, which only a full report tells.
func (r *rest) isAsTold(s *state) bool { return r.offered == r.isPossible(s) }

// offerRest completes a full report.
func (n *Node) offerRest(report *wire.RelayReport) {
	r, s := &n.rest, &n.state
	r.offered = r.isPossible(s)
	report.MayRest = r.offered
	if !r.asked || !r.offered {
		return
	}
	r.asked = false
	if !r.bond.HasPledged() {
		r.every, r.within = s.restingTimes()
	}
	term, news, stay, within := r.term, r.news, n.stays.present.number, r.within
	report.Within = within
	holds := func() bool {
		unchanged := n.leader.Term == term && r.news == news && n.stays.present.number == stay
		idle := s.readable && !s.local() && !s.PickedUp && !s.fenced && !s.spec.leases(s.Group)
		return unchanged && idle && r.isPossible(s)
	}
	until := func() node.Time { return n.stays.present.until + within }
	report.Rest = new(r.bond.Tell(r.member, n.leader.Leader, beat.Claim{Holds: holds, Until: until}))
}

// readAt is when the relay is next to be read for the pledge's sake.
func (r *rest) readAt(s *state) node.Time {
	if r.every == 0 || s.pending || s.stale {
		return node.Never
	}
	return s.sent + r.every
}

func (r *rest) readIfDue(now node.Time, s *state) {
	if now < r.readAt(s) {
		return
	}
	if r.bond.HasPledged() {
		s.doubtReading()
	} else {
		r.every = 0
	}
}

// doubtReading has the device read, as its own report would.
func (s *state) doubtReading() { s.stale = true }

// restingTimes returns how often to read the relay, and the age that its readings then keep within. A quiet one has its own polls.
func (s *state) restingTimes() (every, within time.Duration) {
	switch {
	case s.spec.Quiet():
		return 0, s.spec.Watch + device.QuietAnswer
	case s.fire || s.Group > s.spec.Default:
		every = readInAMode
	default:
		every = readInNormal
	}
	return every, every + readingSlack + s.spec.Lag
}
