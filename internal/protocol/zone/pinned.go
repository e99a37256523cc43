package zone

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A backup that cannot leave a leased group may trail its primary only while that has a lease too. An order that stops reclosing
// must not wait for those. So the primary's lease counts as endless as well, and is renewed in the change that this halts.
// So does any lease that is too long in ending: the relays that have left theirs can then take their side steps.

// pins has no state of its own.
type pins struct{ leases *leases }

// due reports whether a relay is to be pinned. That is logged, and lasts until it is read on its default, or its lease has run out.
func (p pins) due(now node.Time, r int) bool {
	le := p.leases
	awaited := p.readOnLease(r) && le.modes.countdowns.awaitsLeases() && !le.unseen(r)
	return awaited && (le.known.Pinned(le.sites.permittedTable(), r) || p.outlastsTheWait(now))
}

// outlastsTheWait reports whether the leases are keeping a side step back for too long, as those of slow relays do by ending one after another.
// The change cannot open while a silent relay's runs, and a pin would only keep the log from counting that down.
func (p pins) outlastsTheWait(now node.Time) bool {
	le, mo := p.leases, p.leases.modes
	if !mo.countdowns.overdue(now) {
		return false
	}
	anyStep := false
	for r := range le.relays {
		if le.unseen(r) && !(halt{mo}).endless(r) && !mo.countdowns.leaseEnded(now, r) {
			return false
		}
		anyStep = anyStep || mo.zone.OneShotStep(mo.goal(), r) != plan.Inactive
	}
	return anyStep
}

// recalls reports whether a slow relay's node is at work on a lease that an order for fire wants ended, and may be told so.
func (p pins) recalls(now node.Time, r int) bool {
	le := p.leases
	granted, top := le.relays[r].granted, le.zone.Relays[r].Default()
	leasing := granted != plan.Inactive && granted < top && !le.relays[r].ahead
	return leasing && le.modes.countdowns.awaitsLeases() && le.move(now, r, le.log.certificate.Groups[r]).group == top
}

// callsOff reports whether a slow relay's node is at work on a step back from a mode for fire, which the zone is now entering again.
func (p pins) callsOff(now node.Time, r int) bool {
	mo, relay := p.leases.modes, &p.leases.relays[r]
	if mo.phase != node.Entering || relay.moved != relay.number || !mo.change.GoesBack(r) {
		return false
	}
	return plan.ForFire(mo.zone.ModeName(mo.in)) && relay.Busy(now, mo.alarm)
}

// interrupts reports whether a relay's move may replace a mere question on which its node is at work, as on the way into a mode for fire.
func (p pins) interrupts(r int) bool {
	mo, relay := p.leases.modes, &p.leases.relays[r]
	return mo.phase == node.Entering && relay.moved != relay.number && plan.ForFire(mo.zone.ModeName(mo.in))
}

func (p pins) readOnLease(r int) bool {
	le := p.leases
	group := le.relays[r].report.Group
	return group != plan.Inactive && group < le.zone.Relays[r].Default()
}

// onLadder reports whether a relay goes by the rule for leases, and not by the order of a change.
func (p pins) onLadder(r int) bool {
	le := p.leases
	return le.modes.change == nil || p.readOnLease(r) && halt{le.modes}.lingers(r)
}
