package zone

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// stamps says whether the relays hold this plan.
type stamps struct {
	*tenure
	modes  *modes
	leases *leases
}

// anyMisset reports whether a relay in service was last known to hold another plan's settings. No table says what
// the others may be on beside it, so the zone ends its leases, and permits no switch to close Away.
func (st *stamps) anyMisset() bool {
	for r := range st.leases.relays {
		if st.leases.relays[r].settings == device.OtherSettings && !st.modes.isOut(r) {
			return true
		}
	}
	return false
}

// replanned reports whether the zone's relays have shown that this leader's plan may not be theirs any more.
func (st *stamps) replanned() bool {
	return st.anyMisset() || slices.ContainsFunc(st.leases.relays, func(relay relayState) bool { return relay.fenced })
}

// onOwnPlan reports whether the gateways bear the plan out. Those of a later plan are not heard, so one must answer, and each have had its time to.
func (st *stamps) onOwnPlan(now node.Time) bool {
	asked, answers := false, false
	for r := range st.leases.relays {
		switch relay := &st.leases.relays[r]; {
		case st.zone.Relays[r].IsFuse() || st.modes.isOut(r):
		case relay.Silent(now, st.alarm):
			asked = true
		case relay.Answered && !relay.longUnasked(now):
			answers = true
		default:
			return false
		}
	}
	return (answers || !asked) && !st.replanned()
}
