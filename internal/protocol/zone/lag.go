package zone

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Behind a front end, the answer to a grant may show the relay as it was long before. So an order or a hold is confirmed only by a
// reading that was asked for that much later, or by one that shows a move which was granted since. No move waits for that.

// lagging is how new one relay's readings are.
type lagging struct {
	// lag is as in the last full report.
	lag time.Duration
	// showsFrom is a time that its last reading is no older than.
	showsFrom node.Time
	// moveTo is the group that it was last told to go to, first at moveAt.
	moveTo plan.Group
	moveAt node.Time
}

// deedTime is when the leader learnt of the last deed of one kind.
type deedTime struct {
	number uint64
	at     node.Time
}

func (d *deedTime) follow(now node.Time, number uint64) {
	if number != d.number {
		*d = deedTime{number, now}
	}
}

// noteMove takes in the grant of a move.
func (l *lagging) noteMove(now node.Time, to plan.Group) {
	if to != l.moveTo {
		l.moveTo, l.moveAt = to, now
	}
}

// dateReading takes in a report, before it replaces the last.
func (relay *relayState) dateReading(report *wire.RelayReport) {
	if report.Unsure {
		return
	}
	if report.Answered >= relay.wanted {
		relay.showsFrom = max(relay.showsFrom, relay.wantedAt-node.AtMost(relay.lag))
	}
	if report.Group == relay.moveTo {
		relay.showsFrom, relay.moveTo = max(relay.showsFrom, relay.moveAt), plan.Inactive
	}
}

// isReadSince reports whether a relay has answered a grant, with a reading that is no older than a deed.
func (relay *relayState) isReadSince(grant uint64, deed deedTime) bool {
	return relay.report.Answered >= grant && (relay.lag == 0 || relay.showsFrom >= deed.at)
}

// confirmations says whose readings are new enough to confirm the last order for a mode, and the last hold.
type confirmations struct {
	*tenure
	modes  *modes
	leases *leases
	desk   *desk

	order, hold deedTime
}

// confirmationsOf takes the deeds of earlier terms to be as old as this agent knows them to be.
func confirmationsOf(le *leases) *confirmations {
	return &confirmations{
		tenure: le.tenure, modes: le.modes, leases: le, desk: le.desk,
		order: deedTime{at: le.ages.fire.at}, hold: deedTime{le.desk.stops.Hold, le.ages.hold.at},
	}
}

// watch lists the relays to read, now that their front ends must show how they stood at those deeds.
func (c *confirmations) watch(now node.Time) (toRead []int) {
	c.order.follow(now, c.modes.lastOrder)
	c.hold.follow(now, c.desk.stops.Hold)
	for r := range c.leases.relays {
		relay := &c.leases.relays[r]
		for _, deed := range [...]node.Time{c.order.at, c.hold.at} {
			due := deed + node.AtMost(relay.lag)
			unasked := relay.lag > 0 && relay.showsFrom < deed && relay.wantedAt < due
			if unasked && c.reached(now, due) {
				toRead = append(toRead, r)
			}
		}
	}
	return toRead
}

func (c *confirmations) readSinceOrder(r int) bool {
	return c.leases.relays[r].isReadSince(c.modes.words[r].sinceOrder, c.order)
}

// vouchesFrom is the latest time that the leader takes a lagging relay's reading to be no older than.
func (c *confirmations) vouchesFrom(r int) node.Time {
	from := c.leases.relays[r].showsFrom
	if c.readSinceOrder(r) {
		from = max(from, c.order.at)
	}
	if c.readSinceHold(r) {
		from = max(from, c.hold.at)
	}
	return from
}

func (c *confirmations) readSinceHold(r int) bool {
	return c.leases.relays[r].isReadSince(c.leases.relays[r].roused, c.hold)
}
