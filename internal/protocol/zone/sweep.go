package zone

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/pace"
)

const (
	leastPeriod   = 100 * time.Millisecond
	longestPeriod = time.Second
	// idlePeriod is for a relay that has one group and the newest epoch: it only shows that it lives.
	idlePeriod = 3 * time.Second
	// renewalsPerLease leaves room for a stamp one period old, the next renewal, and losses.
	renewalsPerLease = 5
	// tripsToSpare is what a lease must have left when its renewal is due: one to arrive, and two for each of two losses.
	tripsToSpare = 5
	// tripSmoothing is the number of sweeps over which a relay's round trip is averaged.
	tripSmoothing = 16
)

// sweep makes renewals due, and sets the period from the tightest lease.
func (le *leases) sweep(now node.Time) {
	le.period = longestPeriod
	renews, quorumTrip := false, le.replica.RoundTrip()
	trips := append(make([]time.Duration, 0, 64), quorumTrip)
	for r := range le.relays {
		relay, planned := &le.relays[r], &le.zone.Relays[r]
		relay.period = longestPeriod
		trips = append(trips, min(le.link.RoundTrip(relay.ID), le.link.LastTrip(relay.ID)))
		if !planned.Leased() || !(pins{le}).onLadder(r) || le.rests.suits(r) {
			if relay.told >= le.notices.epoch && relay.misses == 0 && !relay.lost {
				relay.period = idlePeriod
			}
			continue
		}
		relay.fitLease(planned, max(quorumTrip, le.link.RoundTrip(relay.ID)))
		le.period, renews = min(le.period, relay.period), true
	}
	for r := range le.relays {
		// A relay outside every ordered pair is renewed only as often as its own lease needs.
		relay := &le.relays[r]
		if suits, due := le.rests.sweep(now, r); suits {
			relay.renewDue = relay.renewDue || due
			continue
		}
		if le.mayBeLeft(r) {
			relay.renewDue = relay.renewDue || now >= relay.sent+meteredPeriod
			continue
		}
		relay.renewDue = relay.renewDue || relay.chained && !relay.slow || now+le.period/2 >= relay.renewed+relay.period
	}
	slices.Sort(trips)
	le.relayTrip = trips[len(trips)/2]
	le.swept, le.sweepAt = now, now+le.period
	if !renews {
		le.sweepAt = pace.Round(le.sweepAt, le.zone.Index)
	}
}

// fitLease shortens a relay's period to what its lease needs at a round trip, or finds that none will do.
// It is then kept on its default, so slow links cost gain instead of a cycle of fallbacks.
func (relay *relayState) fitLease(planned *plan.Relay, trip time.Duration) {
	// Jitter must not move it between groups, but another network must, and at once.
	if trip > 2*relay.trip || trip < relay.trip/2 {
		relay.trip = trip
	}
	relay.trip += (trip - relay.trip) / tripSmoothing
	// A node can write to its device only in the first part of a lease, so the stamp must be younger than that.
	window := planned.Lease - planned.Timeout - planned.WriteBound
	period := min(planned.Lease/renewalsPerLease, (planned.Lease-planned.WriteBound-tripsToSpare*relay.trip)/2, (window-2*relay.trip)*2/3)
	least := max(leastPeriod, relay.trip/renewalsPerLease)
	if relay.slow {
		least += least / 5
	}
	relay.slow = period < least
	if !relay.slow {
		relay.period = min(relay.period, period)
	}
}

// onlySeemedSlow reports whether the trip of its first answer overturns that verdict. A follower times a relay only
// when either of them starts, which may have been long ago, and on a crowded machine.
func (relay *relayState) onlySeemedSlow(trip time.Duration) bool {
	return relay.slow && !relay.Answered && trip < relay.trip/2
}

func (le *leases) sweepNow(now node.Time) { le.sweepAt = now }

func (le *leases) sweepLength() time.Duration { return le.sweepAt - le.swept }
