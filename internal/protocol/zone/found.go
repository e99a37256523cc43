package zone

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/peer"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A node that starts may find its device on a leased group, and cannot tell how long it was down. The device's logic may have failed.

func foundOnLease(planned *plan.Relay, report *wire.RelayReport) bool {
	leased := report.Group != plan.Inactive && report.Group < planned.Default()
	return report.Found && leased && !report.Local && !report.Unsure
}

// overstayed reports whether no lease can account for such a group.
func (le *leases) overstayed(sentAfter node.Time, r int, report *wire.RelayReport) bool {
	planned := &le.zone.Relays[r]
	return foundOnLease(planned, report) && sentAfter > max(le.elected, le.relays[r].lastLease)+node.AtMost(planned.Lease+planned.Stagger)+peer.LeastSilence
}

// watchFoundLease takes in a report, before it replaces the last. Unless this leader knows that the timer was
// still running, the relay is neither renewed nor moved until it has fallen back, or its node has seen it fail to.
func (le *leases) watchFoundLease(sentAfter node.Time, r int, report *wire.RelayReport) {
	if report.Unsure {
		return
	}
	relay := &le.relays[r]
	// The last life may have pulsed it for a period after its last report.
	earliest, _ := le.known.Deadline(r)
	unaccounted := !relay.read && sentAfter > earliest+relay.period
	unproven := foundOnLease(&le.zone.Relays[r], report) && report.Assured == 0 && !report.WatchdogFailed && !le.overstayed(sentAfter, r, report)
	relay.read, relay.proving = true, unproven && (unaccounted || relay.proving)
}
