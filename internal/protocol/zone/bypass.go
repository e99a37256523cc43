package zone

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/peer"
	"github.com/epochrelay/epochrelay/internal/protocol/switching"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// One bypassed relay may be declared out. The zone goes on without it once that is in the log, leases
// nothing, and changes curves only for modes that spare it. It is let back in only on the group that it should have, and only
// at an operator's word that finds it there: one who has given up has been told to leave the bypass on.

// isOut reports whether the zone does without a relay.
func (mo *modes) isOut(r int) bool {
	return mo.out == mo.leases.relays[r].ID.Principal() && mo.log.saved.Modes.Out == mo.out
}

// orderBypass carries out an operator's order, and reports whether it could.
func (mo *modes) orderBypass(now node.Time, b *wire.Bypass) bool {
	if b.Relay >= len(mo.leases.relays) {
		return false
	}
	switch id := mo.leases.relays[b.Relay].ID.Principal(); {
	case b.InService:
		if mo.unknown() && mo.out == id {
			mo.out, mo.outAskedBack = 0, false // it was named by mistake, and nothing has moved without it
		}
		return mo.out != id
	case mo.out == id:
		mo.words[b.Relay].letIn = mo.letsIn(b)
		if !b.Out && !mo.words[b.Relay].letIn {
			mo.askBack(b.Relay)
		}
		mo.outAskedBack = !b.Out
		return true
	case !b.Out && mo.unknown():
		return false // a lost log may have had it out, so it stays bypassed
	case !b.Out:
		mo.askBack(b.Relay)
		return mo.phase == node.Closed // after a lost log, it may have yet to be set
	case mo.out != 0 || mo.log.saved.Modes.Out != 0 || !mo.bypasses.doesWithout(b.Relay):
		return false
	case mo.unknown() && !mo.bypasses.declarable(now, id):
		return false
	default:
		if mo.doubted == id {
			mo.doubted = 0
		}
		mo.out = id
		return true
	}
}

// letsIn reports whether an order is the last word on a relay that has been asked back already.
func (mo *modes) letsIn(b *wire.Bypass) bool {
	lastPart := !b.Out && !b.InService && !b.Prepare
	return lastPart && mo.outAskedBack && mo.out == node.Relay(mo.zone.Index, b.Relay)
}

// askBack has a relay read again, since its last report may be from before the work on it.
func (mo *modes) askBack(r int) { mo.words[r].askedBack = mo.leases.readAgain(r) }

// overrule takes an operator's word, given no earlier than a time, to set the relay that is out.
func (mo *modes) overrule(r int, at node.Time) {
	mo.words[r].overruledAt = max(mo.words[r].overruledAt, at)
}

// place is the group that the relay which is out should have, once no change is open, or in one that waits for it.
func (mo *modes) place(r int) plan.Group {
	mode := mo.in
	if mo.phase == node.Leaving || mo.bypasses.lacks() {
		mode = mo.zone.Base(mode)
	}
	if mode != 0 {
		return mo.zone.Ends(mode)[r]
	}
	return mo.zone.Relays[r].Default()
}

// returning reports whether the relay that is out has been asked back, and has a place to come back to.
func (mo *modes) returning() bool {
	hasAPlace := mo.phase == node.Closed || halt{mo}.admitsReturn()
	return mo.outAskedBack && !mo.unknown() && hasAPlace && mo.next() == mo.log.saved.Modes
}

// set returns the grant that puts a returning relay in its place. The operator's word overrules a choice that was known before it.
func (mo *modes) set(now node.Time, r int) offer {
	relay, place := &mo.leases.relays[r], mo.place(r)
	report := &relay.report
	unready := !mo.returning() || !relay.Usable.Set || report.Unsure || report.Busy
	staysPut := report.Group == place && !mo.people.have(r) || mo.people.have(r) && mo.people.at[r].chosenBy > mo.words[r].overruledAt
	if unready || mo.log.certificate.Groups[r] != place || staysPut || !mo.reached(now, relay.moveAfter) {
		return offer{}
	}
	mo.leases.retryAt(r, now+peer.LeastSilence) // it refuses while a person still has control
	return offer{group: place, from: relay.report.Group}
}

// readInPlace reports whether a relay has been read on its proper group since it was last asked back, and no grant on its way can move it off.
// The place of one that is out may be slower than a backup's lease allows for, so those end first.
func (mo *modes) readInPlace(now node.Time, r int) bool {
	relay := &mo.leases.relays[r]
	report := &relay.report
	unread := !relay.Answered || relay.lost || report.Answered < mo.words[r].askedBack
	switch {
	case unread || report.Unsure || report.Local:
		return false
	case mo.out != relay.ID.Principal():
		atRest := !mo.unknown() && mo.phase == node.Closed
		return atRest && !mo.people.have(r) && !mo.people.releasing(r) && mo.zone.Relays[r].Fallback(report.Group) == mo.place(r)
	case !mo.returning() || (mo.in == 0 || mo.bypasses.lacks()) && !mo.leases.ended(now):
		return false
	}
	return report.Group == mo.place(r) && report.Answered >= relay.moved && !report.Busy
}

// readmit lets the relay back in, if an operator has just said so and it is in its place. It reports whether it has.
func (mo *modes) readmit(now node.Time) bool {
	if mo.out == 0 {
		return false
	}
	r := mo.out.Index()
	set := mo.readInPlace(now, r)
	if mo.words[r].letIn && set {
		mo.out, mo.outAskedBack = 0, false
		mo.leases.retryNow(r)
		switch {
		case mo.phase != node.Closed:
			mo.change = mo.newChange(mo.in).Closed(switching.Back).Knowing(mo.change, r)
		case mo.in != 0:
			mo.change = mo.newChange(mo.in).Closed(switching.Forward)
		}
	}
	mo.words[r].letIn = false
	return mo.out == 0
}

// changing is node.Modes.Changing, for the next epoch.
func (mo *modes) changing() []int {
	next, goal := mo.next(), mo.goal()
	return next.Changing(goal, mo.zone.Base(goal), len(mo.zone.Modes))
}
