package zone

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A tie's node may be cut off when its operator reports it closed, and forgets that if it restarts. But who said so reaches the leader
// by another way too, as a remark for the record. So the log keeps that word until the node bears it out, or the tie is withdrawn.
// It only keeps the feeder from passing for protected, and moves no relay.

// remarked is what operators have said of a switch. Its times are their remarks', in milliseconds since 1970.
type remarked struct {
	// closedAt is that of a report that it is closed, which its node has not borne out, or 0.
	closedAt int64
	// lastAt is that of the newest that this leader has heard.
	lastAt int64
}

// HearRemark gives a leader an act for the record, which may be late or repeated. It reports whether the log has what follows from it.
func HearRemark(l *Leader, now node.Time, act node.Act) (logged bool) {
	place, known := l.sites.places[act.To.Index()]
	if act.To.Role() != node.RoleSite || !known {
		return true
	}
	s := &l.switches.all[place]
	before := s.closedAt
	l.switches.hearRemark(s, act)
	if s.closedAt != before {
		l.lull.stir(now)
	}
	saved, _ := l.log.saved.Switch(s.plan.Name)
	if l.log.flight != nil {
		if flying, _ := l.log.flight.Switch(s.plan.Name); flying.Reported != saved.Reported {
			return false
		}
	}
	return saved.Reported == s.closedAt
}

func (sw *switches) hearRemark(s *switchState, act node.Act) {
	at := act.At.UnixMilli()
	if at <= s.lastAt || !s.plan.Transfer {
		return
	}
	switch {
	case act.Did == "withdraw":
		s.lastAt, s.closedAt = at, 0
	case act.ReportsClosed():
		s.lastAt, s.closedAt = at, at
		sw.bearOut(s)
	}
}

// bearOut drops a report once the switch's own position says as much.
func (sw *switches) bearOut(s *switchState) {
	if s.closedAt != 0 && achieved.Position(s.plan, s.standing.Position, s.saved.Status) == plan.Away {
		s.closedAt = 0
	}
}
