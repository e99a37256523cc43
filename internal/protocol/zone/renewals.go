package zone

import "github.com/epochrelay/epochrelay/internal/protocol/node"

// renewals says when one is worth sending. It has no state of its own.
type renewals struct{ leases *leases }

// pollIsDue reports whether a relay that was last asked at some time is to be asked in this sweep, even if that renews nothing.
func (rn renewals) pollIsDue(now node.Time, relay *relayState, asked node.Time) bool {
	le := rn.leases
	return relay.renewDue && asked < le.swept && le.reached(now, le.swept+le.period/2)
}

// follows reports whether the leases of a primary's backups are kept behind its own.
func (rn renewals) follows(primary int) bool {
	le := rn.leases
	p := &le.relays[primary]
	return !p.slow && !p.lost && p.report.Assured > 0
}

// timely reports whether a renewal is worth sending now: it extends the lease, and the
// primaries, whose deadlines bound it, have had theirs.
func (rn renewals) timely(r int, renewal offer) bool {
	le := rn.leases
	relay := &le.relays[r]
	for _, pair := range relay.pairs {
		p := le.zone.Pairs[pair].Primary
		if primary := &le.relays[p]; rn.follows(p) && (primary.sent < le.swept || primary.Awaited) {
			return false
		}
	}
	return renewal.lease > 0 && relay.Usable.SentAfter+renewal.lease > relay.leased
}
