package zone

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/peer"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A node that starts may find its device on a leased group, and cannot tell how long it was down. The device's logic may have failed.

func (l *Leader) foundOnLease(r int, report *wire.RelayReport) bool {
	return report.Found && report.Group != plan.Inactive && report.Group < l.zone.Relays[r].Default() && !report.Local && !report.Unsure
}

// overstayed reports whether no lease can account for such a group.
func (l *Leader) overstayed(sentAfter node.Time, r int, report *wire.RelayReport) bool {
	planned := &l.zone.Relays[r]
	return l.foundOnLease(r, report) && sentAfter > max(l.elected, l.relays[r].lastLease)+node.AtMost(planned.Lease+planned.Stagger)+peer.LeastSilence
}

// watchFoundLease takes in a report, before it replaces the last. Unless this leader knows that the timer was
// still running, the relay is neither renewed nor moved until it has fallen back, or its node has seen it fail to.
func (l *Leader) watchFoundLease(sentAfter node.Time, r int, report *wire.RelayReport) {
	if report.Unsure {
		return
	}
	relay := &l.relays[r]
	// The last life may have pulsed it for a period after its last report.
	earliest, _ := l.known.Deadline(r)
	unaccounted := !relay.read && sentAfter > earliest+relay.period
	unproven := l.foundOnLease(r, report) && report.Assured == 0 && !report.WatchdogFailed && !l.overstayed(sentAfter, r, report)
	relay.read, relay.proving = true, unproven && (unaccounted || relay.proving)
}
