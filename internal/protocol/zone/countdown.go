package zone

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A feeder recloses until its leases have ended and its change counts as held up. If each leader began those waits afresh,
// elections could put that off for ever. So the log has what is left of them, and a new leader counts on from there.

// A new leader logs its count soon, since its term may be short, and then ever more seldom.
const soonestRecount, latestRecount = 100 * time.Millisecond, time.Second

// countdowns is what a leader has inherited of those waits.
type countdowns struct {
	modes *modes
	// ordered says that the order is from an earlier term.
	ordered bool
	// inherited counts from the election.
	inherited ledger.Countdowns
	loggedAt  node.Time
	// wantedAt is since when this leader has been making for a mode for fire from normal, or 0.
	wantedAt node.Time
}

// watch follows that.
func (c *countdowns) watch(now node.Time) {
	switch {
	case c.awaitsLeases():
		c.wantedAt = cmp.Or(c.wantedAt, now)
	case c.modes.phase != node.Entering:
		c.wantedAt = 0
	}
}

// overdue reports whether the order has waited for as long as it may before side steps are taken, or is bound to.
func (c *countdowns) overdue(now node.Time) bool {
	mo := c.modes
	return mo.replica.RoundTrip() >= slowEpoch || (c.wantedAt != 0 && mo.reached(now, c.wantedAt+c.patience()))
}

func (c *countdowns) meet() {
	mo := c.modes
	c.ordered, c.inherited = c.awaitsLeases(), mo.log.saved.Countdowns
	if c.awaitsHoldUp() && !c.inherited.HoldUp.Set {
		c.inherited.HoldUp = ledger.Countdown{Set: true, Left: heldBySilence} // no term may be long enough to find a silence
	}
}

func (c *countdowns) awaitsLeases() bool {
	mo := c.modes
	return mo.in == 0 && !mo.unknown() && plan.ForFire(mo.zone.ModeName(mo.goal()))
}

func (c *countdowns) awaitsHoldUp() bool {
	mo := c.modes
	return mo.phase == node.Entering && len(mo.zone.Modes[mo.in-1].SideSteps) > 0
}

// end is when an inherited wait is over.
func (c *countdowns) end(wait ledger.Countdown) node.Time {
	if !wait.Set {
		return node.Never
	}
	return c.modes.elected + wait.Left
}

// onDefault is when a relay is sure to have no lease. The log speaks only for one that cannot be read.
func (c *countdowns) onDefault(r int) node.Time {
	le := c.modes.leases
	at := le.known.OnDefault(r)
	if at == node.Never || !le.unseen(r) {
		return at
	}
	return min(at, c.end(c.inherited.Leases))
}

func (c *countdowns) leaseEnded(now node.Time, r int) bool {
	return c.modes.isOut(r) || c.modes.reached(now, c.onDefault(r))
}

// next is what an entry that is proposed now says.
func (c *countdowns) next(now node.Time) (next ledger.Countdowns) {
	mo := c.modes
	silence := slices.ContainsFunc(mo.leases.relays, func(relay relayState) bool { return relay.lost })
	if c.awaitsLeases() && (c.ordered || silence || mo.log.saved.Countdowns.Leases.Set) {
		var last node.Time
		for r := range mo.leases.relays {
			// The primaries of a relay that cannot fall back need their leases.
			if passedBy := (halt{mo}).endless(r) && len(mo.leases.relays[r].pairs) == 0; !mo.isOut(r) && !passedBy {
				last = max(last, c.onDefault(r))
			}
		}
		next.Leases = c.until(now, last, c.inherited.Leases)
	}
	if c.awaitsHoldUp() {
		next.HoldUp = c.until(now, c.end(c.inherited.HoldUp), c.inherited.HoldUp)
	}
	return next
}

// until is the wait for a time. What is inherited has had its allowance for drift, which must not grow with each election.
func (c *countdowns) until(now, at node.Time, inherited ledger.Countdown) ledger.Countdown {
	switch {
	case at == node.Never:
		return ledger.Countdown{}
	case at <= now:
		return ledger.Countdown{Set: true}
	case at == c.end(inherited):
		return ledger.Countdown{Set: true, Left: inherited.Left - node.AtLeast(now-c.modes.elected)}
	}
	return ledger.Countdown{Set: true, Left: node.AtMost(at - now)}
}

// due reports whether a wait has gone on long enough to be logged again, or the wait for a silent relay's lease has yet to be.
func (c *countdowns) due(now node.Time) bool {
	mo := c.modes
	saved := mo.log.saved.Countdowns
	if saved.Leases.Left+saved.HoldUp.Left == 0 {
		return !saved.Leases.Set && c.awaitsLeases() && c.next(now).Leases.Set
	}
	return mo.reached(now, c.loggedAt+min(max(soonestRecount, (c.loggedAt-mo.elected)/2), latestRecount))
}

// proposed follows an entry. A wait that it leaves out is over for good.
func (c *countdowns) proposed(now node.Time, logged ledger.Countdowns) {
	c.loggedAt = now
	if !logged.Leases.Set {
		c.ordered, c.inherited.Leases = false, ledger.Countdown{}
	}
	if !logged.HoldUp.Set {
		c.inherited.HoldUp = ledger.Countdown{}
	}
}
