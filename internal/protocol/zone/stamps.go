package zone

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// anyMisset reports whether a relay in service was last known to hold another plan's settings. No table says what
// the others may be on beside it, so the zone ends its leases, and permits no switch to close Away.
func (l *Leader) anyMisset() bool {
	for r := range l.relays {
		if l.relays[r].settings == device.OtherSettings && !l.isOut(r) {
			return true
		}
	}
	return false
}

// replanned reports whether the zone's relays have shown that this leader's plan may not be theirs any more.
func (l *Leader) replanned() bool {
	return l.anyMisset() || slices.ContainsFunc(l.relays, func(relay relayState) bool { return relay.fenced })
}

// onOwnPlan reports whether the gateways bear the plan out. Those of a later plan are not heard, so one must answer, and each have had its time to.
func (l *Leader) onOwnPlan(now node.Time) bool {
	asked, answers := false, false
	for r := range l.relays {
		switch relay := &l.relays[r]; {
		case l.zone.Relays[r].IsFuse() || l.isOut(r):
		case relay.Silent(now, l.alarm):
			asked = true
		case relay.Answered:
			answers = true
		default:
			return false
		}
	}
	return (answers || !asked) && !l.replanned()
}
