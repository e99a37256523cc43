package zone

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// allowForCopies completes a grant for the sake of other processes that may write to its relay.
func (le *leases) allowForCopies(now node.Time, r int, g *wire.Grant) {
	if g.Unknown && le.hadStandby(r) {
		g.TwinBefore = max(1, le.log.saved.Began)
	}
	until := g.Until
	if until == node.Never {
		until = 0 // such a move keeps the margin however late it lands
	}
	if g.Lease > 0 {
		until = max(until, g.Stamp+g.Lease)
	}
	if until > 0 {
		le.link.NoteWrites(now, le.relays[r].ID, until+node.AtMost(le.zone.Relays[r].WriteBound))
	}
}

// hadStandby reports whether a relay that changes group has lost its standby. The folder keeps that node's count of moves.
//
// A relay whose standby has been removed is not read for the first 20 s of a new log, since the lost one may have let that standby write.
//
//reference:protocol Standbys
func (le *leases) hadStandby(r int) bool {
	isItsStandby := func(p node.Placement) bool { return p.Node == node.Standby(le.zone.Index, r) }
	return !le.stints.paired(r) && len(le.zone.Relays[r].Others) > 0 && slices.ContainsFunc(le.cfg.Moved, isItsStandby)
}
