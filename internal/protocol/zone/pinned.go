package zone

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// A backup that cannot leave a leased group may trail its primary only while that has a lease too. An order that stops reclosing
// must not wait for those. So the primary's lease counts as endless as well, and is renewed in the change that this halts.

// pins has no state of its own.
type pins struct{ leases *leases }

// due reports whether a relay is to be pinned. That is logged, and lasts until it is read on its default, or its lease has run out.
func (p pins) due(r int) bool {
	le := p.leases
	return p.readOnLease(r) && le.modes.countdowns.awaitsLeases() && !le.unseen(r) && le.known.Pinned(le.sites.permittedTable(), r)
}

func (p pins) readOnLease(r int) bool {
	le := p.leases
	group := le.relays[r].report.Group
	return group != plan.Inactive && group < le.zone.Relays[r].Default()
}

// onLadder reports whether a relay goes by the rule for leases, and not by the order of a change.
func (p pins) onLadder(r int) bool {
	le := p.leases
	return le.modes.change == nil || p.readOnLease(r) && halt{le.modes}.lingers(r)
}
