package zone

import (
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
	changing := l.modes.changesMode()
	switch news := l.pace.Changing(changing); {
	case news && changing:
		l.replica.BeBrisk(now + longestBrisk)
	case !changing && (news || !l.leases.moving()):
		l.replica.BeBrisk(0)
	}
}

// announceMoves does it for an epoch that is about to be proposed.
func (l *Leader) announceMoves(now node.Time) {
	if l.log.regroups() && !l.modes.changesMode() {
		l.replica.BeBrisk(now + briskMoves + briskTrips*l.leases.relayTrip)
	}
}
