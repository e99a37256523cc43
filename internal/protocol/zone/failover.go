package zone

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	// longestBrisk covers a change of mode on any link but radio. One that has stalled costs no more.
	longestBrisk = 2 * time.Second
	// briskMoves and briskTrips cover the waves of an epoch's moves on the ladders.
	briskMoves, briskTrips = 60 * time.Millisecond, 8
)

// While relays move, no site may be waiting that would alert the followers. So the leader has them look out for its death.

// watchChange does that during a change of mode, and ends it once every relay has arrived.
func (l *Leader) watchChange(now node.Time) {
	changing := l.changesMode()
	switch news := l.pace.Changing(changing); {
	case news && changing:
		l.replica.BeBrisk(now + longestBrisk)
	case !changing && (news || !l.moving()):
		l.replica.BeBrisk(0)
	}
}

// announceMoves does it for an epoch that is about to be proposed.
func (l *Leader) announceMoves(now node.Time) {
	if l.regroups() && !l.changesMode() {
		l.replica.BeBrisk(now + briskMoves + briskTrips*l.relayTrip)
	}
}

// regroups reports whether the epoch in flight names other groups than the last.
func (l *Leader) regroups() bool {
	return l.flight != nil && !slices.Equal(l.flight.Groups, l.saved.Groups)
}

// moving reports whether a relay that can be heard has yet to reach its group.
func (l *Leader) moving() bool {
	for r := range l.relays {
		if relay := &l.relays[r]; !relay.lost && relay.report.Group != l.certificate.Groups[r] {
			return true
		}
	}
	return l.regroups()
}

// changesMode reports whether the log has the zone anywhere but in the mode that it is making for.
func (l *Leader) changesMode() bool {
	return l.goal() != l.saved.Modes.In || l.saved.Modes.Phase != node.Closed
}
