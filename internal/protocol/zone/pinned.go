package zone

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// A backup that cannot leave a leased group may trail its primary only while that has a lease too. An order that stops reclosing
// must not wait for those. So the primary's lease counts as endless as well, and is renewed in the change that this halts.

// pin makes it so. That is logged, and lasts until the relay is read on its default.
func (le *leases) pin(r int) {
	if le.modes.countdowns.awaitsLeases() && le.readOnLease(r) && !le.unseen(r) && le.known.Pinned(le.sites.permittedTable(), r) {
		le.known.Distrust(r)
	}
}

func (le *leases) readOnLease(r int) bool {
	group := le.relays[r].report.Group
	return group != plan.Inactive && group < le.zone.Relays[r].Default()
}

// onLadder reports whether a relay goes by the rule for leases, and not by the order of a change.
func (le *leases) onLadder(r int) bool {
	return le.modes.change == nil || le.readOnLease(r) && halt{le.modes}.lingers(r)
}
