package agent

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	leastPeriod   = 100 * time.Millisecond
	longestPeriod = time.Second
	// idlePeriod is for a relay that has one group and the newest epoch: it only shows that it lives.
	idlePeriod = 3 * time.Second
	// renewalsPerLease leaves room for a stamp one period old, the next renewal, and losses.
	renewalsPerLease = 5
	// tripSmoothing is the number of sweeps over which a relay's round trip is averaged.
	tripSmoothing = 16
)

// reach says which leases a relay can keep at the measured round trip. It is assigned no
// group that needs more, so slow links cost gain instead of a cycle of fallbacks.
type reach uint8

const (
	ordered     reach = iota // any, including those that must end before a primary's
	independent              // only those of groups that trail its primaries' defaults
	none
)

// sweep makes renewals due, and sets the period from the tightest lease.
func (l *leader) sweep(now node.Time) {
	l.period = longestPeriod
	quorumTrip := l.replica.RoundTrip()
	trips := append(make([]time.Duration, 0, 64), quorumTrip)
	for r := range l.relays {
		relay, planned := &l.relays[r], &l.zone.Relays[r]
		relay.period = longestPeriod
		trips = append(trips, min(l.link.RoundTrip(relay.id), l.link.LastTrip(relay.id)))
		if planned.Default() == 1 {
			if relay.report.Epoch == l.certificate.Epoch && !relay.lost {
				relay.period = idlePeriod
			}
			continue
		}
		relay.fitLease(planned.Hold, max(quorumTrip, l.link.RoundTrip(relay.id)))
		l.period = min(l.period, relay.period)
	}
	for r := range l.relays {
		// A relay outside every ordered pair is renewed only as often as its own lease needs.
		relay := &l.relays[r]
		relay.renewDue = relay.renewDue || relay.chained && relay.reach != none || now+l.period/2 >= relay.renewed+relay.period
	}
	slices.Sort(trips)
	l.relayTrip = trips[len(trips)/2]
	l.swept, l.sweepAt = now, now+l.period
}

// fitLease sets a relay's reach, and shortens its period to what that needs.
func (relay *relayState) fitLease(hold, trip time.Duration) {
	// Jitter must not move it between groups, but another network must, and at once.
	if trip > 2*relay.trip || trip < relay.trip/2 {
		relay.trip = trip
	}
	relay.trip += (trip - relay.trip) / tripSmoothing
	before := relay.reach
	for relay.reach = ordered; relay.reach < none; relay.reach++ {
		trips := 2 // a stamp comes, is confirmed, and goes back
		if relay.reach == ordered {
			trips += 2 * relay.depth // each primary below must answer, and its deadline is in doubt
		}
		period := (hold - time.Duration(trips)*relay.trip) / renewalsPerLease
		least := max(leastPeriod, relay.trip/renewalsPerLease) // one more trip is kept for jitter
		if relay.reach < before {
			least += least / 5
		}
		if period >= least {
			relay.period = min(relay.period, period)
			return
		}
	}
}

// withinReach is the lowest group whose lease a relay can keep, or 0 for any.
func (l *leader) withinReach(r int) (floor plan.Group) {
	if l.relays[r].reach == independent {
		for _, pair := range l.relays[r].pairs {
			floor = max(floor, l.wished.get().Least(pair, l.zone.Relays[l.zone.Pairs[pair].Primary].Default()))
		}
	}
	return floor
}
