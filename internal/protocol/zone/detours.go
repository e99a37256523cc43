package zone

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Two kinds of grant are safe, but cost every relay behind them a whole wave. They are left out.

type detours struct {
	*tenure
	sites  *sites
	leases *leases
}

// leaving reports whether a relay is on its way to another group. If its old group were renewed now, it would count
// as possibly on that one until it had answered the renewal too.
func (de *detours) leaving(now node.Time, relay *relayState, move offer) bool {
	if relay.ahead { // the epoch may never be certified, so the lease cannot wait long
		return relay.granted != plan.Inactive && relay.granted != relay.report.Group &&
			!de.reached(now, relay.sent+min(de.link.Patience(relay.ID), relay.period/2))
	}
	return move.group != plan.Inactive && move.group != relay.report.Group
}

// goesLower reports whether the statuses that are not yet saved will take a relay below a group.
func (de *detours) goesLower(r int, group plan.Group) bool {
	if de.sites.unsaved() == 0 {
		return false
	}
	var next ledger.Entry
	de.leases.draft(&next)
	return next.Groups[r] < group
}
