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
		trip, before := max(quorumTrip, l.link.RoundTrip(relay.id)), relay.reach
		for relay.reach = ordered; relay.reach < none; relay.reach++ {
			needed := 3
			if relay.reach == ordered {
				needed += 2 * relay.depth // the doubt about each deadline below it
			}
			period := (planned.Hold - time.Duration(needed)*trip) / renewalsPerLease
			if period >= 2*leastPeriod || period >= leastPeriod && relay.reach >= before {
				relay.period, l.period = min(relay.period, period), min(l.period, period)
				break
			}
		}
	}
	for r := range l.relays {
		// A relay outside every ordered pair is renewed only as often as its own lease needs.
		relay := &l.relays[r]
		relay.renewDue = relay.renewDue || relay.chained || now+l.period/2 >= relay.renewed+relay.period
	}
	slices.Sort(trips)
	l.relayTrip = trips[len(trips)/2]
	l.swept, l.sweepAt = now, now+l.period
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
