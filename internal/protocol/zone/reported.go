package zone

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A tie's node may be cut off when its operator reports it closed, and forgets that if it restarts. But who said so reaches the leader
// by another way too, as a remark for the record. So the log keeps that word until the node bears it out, or the tie is withdrawn.
// It only keeps the feeder from passing for protected, and moves no relay.

// HearRemark gives a leader an act for the record, which may be late or repeated. It reports whether the log has what follows from it.
// If a later remark has outdated it, that was made by outdatedBy.
func HearRemark(l *Leader, now node.Time, from node.ID, act node.Act) (outdatedBy time.Time, logged bool) {
	place, known := l.sites.places[act.To.Index()]
	if act.To.Role() != node.RoleSite || !known {
		return time.Time{}, true
	}
	s := &l.switches.all[place]
	before := s.remarked
	// A node that says where it stands has taken the order of each remark that it passes on, and any later one.
	nodeKnowsBetter := from == s.ID && s.Answered && s.report.Seq > 0 && !s.standing.Presumed
	if stale := nodeKnowsBetter || predatesLog(l, act); !stale || !act.ReportsClosed() {
		l.switches.hearRemark(s, act, l.cfg.Calendar().Latest)
	}
	if s.remarked != before {
		l.lull.stir(now)
	}
	if s.remarked.RemarkedAt > act.At.UnixMilli() {
		outdatedBy = node.FromMillis(s.remarked.RemarkedAt)
	}
	saved, _ := l.log.saved.Switch(s.plan.Name)
	return outdatedBy, saved.Remarked == s.remarked
}

// predatesLog reports whether an act is from before the log began. Its withdrawal may then have been lost with the last.
// A log's base is that time in microseconds, unless an earlier log had passed it.
func predatesLog(l *Leader, act node.Act) bool {
	began := time.UnixMicro(int64(l.log.saved.Began))
	return act.At.Before(began) && began.Before(l.cfg.Calendar().Latest)
}

// misdatedBeyond is how far a remark's time may be ahead of the leader's latest. An API learns the time over a link that may be slow.
const misdatedBeyond = 5 * time.Second

func (sw *switches) hearRemark(s *switchState, act node.Act, latest time.Time) {
	if givesPosition := s.plan.Transfer && (act.Did == "withdraw" || act.ReportsClosed()); !givesPosition {
		return
	}
	at, misdated := act.At.UnixMilli(), !latest.IsZero() && act.At.After(latest.Add(misdatedBeyond))
	switch {
	case misdated && act.ReportsClosed():
		// Its place among the others is not known, so it counts and outdates none. Such a withdrawal does neither.
		s.remarked = ledger.Remarked{RemarkedAt: max(1, s.remarked.RemarkedAt), Reported: true}
	case !misdated && at > s.remarked.RemarkedAt:
		s.remarked = ledger.Remarked{RemarkedAt: at, Reported: act.ReportsClosed()}
	}
	sw.bearOut(s)
}

// bearOut drops a report once the switch's own position says as much.
func (sw *switches) bearOut(s *switchState) {
	if s.remarked.Reported && achieved.Position(s.plan, s.standing.Position, s.saved.Status) == plan.Away {
		s.remarked.Reported = false
	}
}
