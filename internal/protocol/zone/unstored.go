package zone

import "github.com/epochrelay/epochrelay/internal/protocol/device"

// keepsOpen reports whether a change waits for a relay, though that may have no move to make. If its node cannot store that a
// converter may hold a move, only the open change would tell its next life under another leader.
func (h halt) keepsOpen(r int) bool {
	relay := &h.modes.leases.relays[r]
	mayForget := relay.holding && relay.report.Doubt == device.Forgetful && !h.modes.isOut(r)
	return h.awaits(r) || mayForget
}
