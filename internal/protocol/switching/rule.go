package switching

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// The rule for moving a relay. Every table passed here must be for an envelope that the
// sites cannot leave before any lease granted now has ended.

// MayGrant reports whether relay r may be told to be on group g, and the latest that its
// deadline may then be. A limit in the past allows the group but no longer lease.
func (z *Zone) MayGrant(now node.Time, t *plan.Table, r int, g plan.Group) (limit node.Time, ok bool) {
	relay := &z.relays[r]
	if g > relay.on && !z.backupsAllow(now, t, r, g) {
		return 0, false
	}
	limit, ok = z.primariesAllow(t, r, g)
	if ok && relay.latest <= limit {
		return limit, true
	}
	// A slower group is never worse for the primaries, so long as it is kept no longer.
	return 0, relay.on != plan.Inactive && g >= relay.highest()
}

// MayPermit reports whether everything that the relays may be on is safe under a table.
func (z *Zone) MayPermit(now node.Time, t *plan.Table) bool {
	for r := range z.relays {
		limit, ok := z.primariesAllow(t, r, z.relays[r].lowest(now))
		if !ok || z.relays[r].latest > limit {
			return false
		}
	}
	return true
}

// Stranded reports whether some relay beyond r is on a group that the table no longer allows, and so gets no more lease.
func (z *Zone) Stranded(t *plan.Table, r int) bool {
	return slices.ContainsFunc(z.relays[r].primaries, func(p neighbour) bool {
		_, ok := z.primariesAllow(t, p.relay, z.relays[p.relay].highest())
		return !ok || z.Stranded(t, p.relay)
	})
}

// Pinned reports whether r must keep its lease for good: a backup that cannot fall back does not trail its default.
func (z *Zone) Pinned(t *plan.Table, r int) bool {
	return slices.ContainsFunc(z.relays[r].backups, func(b neighbour) bool {
		backup := &z.relays[b.relay]
		return (backup.stuck || backup.pinned) && !backup.out && backup.may.low < t.Least(b.pair, z.relays[r].fallback)
	})
}

// backupsAllow reports whether each backup of r that is in service trails it, with r on g.
func (z *Zone) backupsAllow(now node.Time, t *plan.Table, r int, g plan.Group) bool {
	for _, backup := range z.relays[r].backups {
		if !z.relays[backup.relay].out && z.relays[backup.relay].lowest(now) < t.Least(backup.pair, g) {
			return false
		}
	}
	return true
}

// primariesAllow reports whether r on g is valid and trails each of its primaries. If it
// would not trail a primary's default, it must be gone before that primary can fall back.
func (z *Zone) primariesAllow(t *plan.Table, r int, g plan.Group) (limit node.Time, ok bool) {
	limit = node.Never
	for _, primary := range z.relays[r].primaries {
		p := &z.relays[primary.relay]
		if g < t.Least(primary.pair, p.highest()) {
			return 0, false
		}
		if g < t.Least(primary.pair, p.fallback) {
			limit = min(limit, z.Behind(r, primary.relay))
		}
	}
	return limit, g >= t.Floor[r]
}

// Behind is the latest deadline that has a backup on its default before its primary can be.
func (z *Zone) Behind(backup, primary int) node.Time {
	return z.relays[primary].earliest - z.relays[backup].stagger
}
