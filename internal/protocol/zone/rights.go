package zone

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Every granted move expires: it gives its node a right to write until a time on the node's own clock. A right counts from no later
// than a moment at which a majority followed the leader. So it ends at most its length after the next election.
//
// The rights of a relay with two nodes are no longer than the log says, and a takeover waits them out. Those of any other relay
// are bound only by node.LongestRight, since only a standby that is being added, or a new log, ever waits for them.

const (
	// shortestRight is the length on a fast network.
	shortestRight = 5 * time.Second
	// timeToMove is what a right must have left as it arrives, to wake a modem and to read the relay.
	timeToMove = 3 * time.Second
	// A right spends a round trip on being confirmed, and one on its stamp's way and its grant's. The third is to spare.
	tripsPerRight = 3
	// readingsPerMove allows for a slow device.
	readingsPerMove = 4
	// From slowStampTrip on, a move does not wait for a fresh stamp, which would cost two round trips.
	slowStampTrip = 250 * time.Millisecond
)

// rights says until when each relay's node may write.
type rights struct {
	*tenure
	log    *log
	leases *leases

	// ends has when every right is over that any leader has given in a relay's stints.
	ends []node.Time
	// clocks has what is known of the clock of the node that serves each relay.
	clocks []clock
}

// clock is a stamp of one boot's, and when it arrived.
type clock struct {
	boot           uint64
	stamp, arrived node.Time
}

// at is the least that the node's clock can read at a time on the leader's.
func (c clock) at(t node.Time) node.Time {
	if t < c.arrived {
		return c.stamp - node.AtMost(c.arrived-t)
	}
	return c.stamp + node.AtLeast(t-c.arrived)
}

func newRights(t *tenure, g *log, le *leases) *rights {
	ends := make([]node.Time, len(t.zone.Relays))
	for r := range ends {
		ends[r] = inheritedEnd(t, g, r)
	}
	return &rights{tenure: t, log: g, leases: le, ends: ends, clocks: make([]clock, len(ends))}
}

// hear keeps the stamp that was least delayed. One that was long on its way would cut a right short.
func (ri *rights) hear(r int, m *link.Message) {
	if c := &ri.clocks[r]; m.Boot != c.boot || m.Stamp > c.at(m.Arrived) {
		*c = clock{m.Boot, m.Stamp, m.Arrived}
	}
}

// loggedRight is the longest that every later leader will wait out.
func loggedRight(g *log) time.Duration {
	length := g.saved.Right
	if g.flight != nil {
		length = min(length, g.flight.Right)
	}
	return max(shortestRight, length)
}

// trip is the round trip to a relay's node, or to a majority if that is longer. One long trip may have been a pause.
func (ri *rights) trip(r int) time.Duration {
	id := ri.leases.relays[r].ID
	return max(ri.replica.RoundTrip(), min(ri.link.RoundTrip(id), ri.link.LastTrip(id)))
}

// rightFor is the length that a round trip calls for.
func rightFor(trip time.Duration) time.Duration {
	needed := timeToMove + tripsPerRight*trip
	return min(max(shortestRight, needed), node.LongestRight)
}

// roundedUp keeps the log from changing with each round trip.
func roundedUp(length time.Duration) time.Duration {
	return (length + time.Second - 1).Truncate(time.Second)
}

// next is the length for an entry that is proposed now. It falls only once the longer rights have no more than that left.
func (ri *rights) next(now node.Time, paired func(r int) bool) time.Duration {
	var trip, presentTrip time.Duration
	var lastEnd node.Time
	for r, end := range ri.ends {
		if paired(r) {
			trip = max(trip, ri.trip(r))
		}
		// A trip from before the term may have measured a pause, and a node that has yet to answer gets no right.
		if paired(r) && ri.leases.relays[r].Answered {
			presentTrip = max(presentTrip, ri.trip(r))
		}
		lastEnd = max(lastEnd, end)
	}
	length := max(ri.log.saved.Right, roundedUp(rightFor(max(presentTrip, ri.replica.RoundTrip()))))
	if ample := roundedUp(rightFor(2 * trip)); ample < length && ri.reached(now, lastEnd-node.AtMost(ample)) {
		length = ample
	}
	if length == shortestRight {
		return 0
	}
	return length
}

// inStint returns what a right of a paired node would count from, and its length.
//
// On a fast network that is the node's last usable stamp, so a node that has died gets no right for its twin to wait out.
// On a slow one it gets only one, since a repeat counts from the first grant that it has left unanswered.
func (ri *rights) inStint(r int) (from node.Time, length time.Duration) {
	relay, trip := &ri.leases.relays[r], ri.trip(r)
	// A stamp that was long on its way is as old.
	from = min(relay.Usable.Arrived, relay.Usable.SentAfter+2*ri.link.RoundTrip(relay.ID))
	if trip >= slowStampTrip && !relay.lost {
		from = ri.replica.Confirmed()
		if relay.Awaited {
			from = min(from, relay.AskedAt)
		}
	}
	return from, min(rightFor(trip), loggedRight(ri.log))
}

// suffices reports whether such a right would leave the time for a move. One that is too short only for want of an entry is still worth a try.
func (ri *rights) suffices(now node.Time, r int) bool {
	from, length := ri.inStint(r)
	freshest := 2*ri.replica.RoundTrip() + slowStampTrip
	return now-from <= max(length-timeToMove-ri.leases.relays[r].Reading(), freshest)
}

// giveInStint returns the end of a new right, on the node's clock.
func (ri *rights) giveInStint(r int) node.Time {
	from, length := ri.inStint(r)
	ri.ends[r] = max(ri.ends[r], from+node.AtMost(length))
	return ri.clocks[r].at(from) + length
}

// forSoleNode is the same for a relay with one node. It needs no fresh stamp and no entry, so it delays no move.
// If the network is too slow for the longest right, a side step gets one that never ends.
func (ri *rights) forSoleNode(now node.Time, r int, g *wire.Grant) node.Time {
	c := ri.clocks[r]
	wanted := c.at(now) + shortestRight + tripsPerRight*ri.trip(r) + readingsPerMove*ri.leases.relays[r].Reading()
	latest := c.at(ri.replica.Confirmed()) + node.LongestRight
	if tooSlow := tripsPerRight*ri.trip(r) > node.LongestRight-timeToMove; tooSlow && ri.onlyStopsReclosing(r, g) {
		return node.Never
	}
	return max(1, min(wanted, latest))
}

// onlyStopsReclosing reports whether a move keeps normal's curves, and so the margin, however late it lands.
func (ri *rights) onlyStopsReclosing(r int, g *wire.Grant) bool {
	mode := ri.leases.modes.in
	leavesNormal := mode != 0 && g.From == ri.zone.Relays[r].Default()
	return leavesNormal && g.Group != plan.Inactive && g.Group == ri.zone.OneShotStep(mode, r)
}
