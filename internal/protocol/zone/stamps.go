package zone

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// anyMisset reports whether a relay in service was last known to hold another plan's settings. No table says what
// the others may be on beside it, so the zone ends its leases, and permits no switch to close Away.
func (le *leases) anyMisset() bool {
	for r := range le.relays {
		if le.relays[r].settings == device.OtherSettings && !le.modes.isOut(r) {
			return true
		}
	}
	return false
}

// replanned reports whether the zone's relays have shown that this leader's plan may not be theirs any more.
func (le *leases) replanned() bool {
	return le.anyMisset() || slices.ContainsFunc(le.relays, func(relay relayState) bool { return relay.fenced })
}

// onOwnPlan reports whether the gateways bear the plan out. Those of a later plan are not heard, so one must answer, and each have had its time to.
func (le *leases) onOwnPlan(now node.Time) bool {
	asked, answers := false, false
	for r := range le.relays {
		switch relay := &le.relays[r]; {
		case le.zone.Relays[r].IsFuse() || le.modes.isOut(r):
		case relay.Silent(now, le.alarm):
			asked = true
		case relay.Answered && !relay.longUnasked(now):
			answers = true
		default:
			return false
		}
	}
	return (answers || !asked) && !le.replanned()
}
