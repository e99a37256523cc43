package zone

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// grantAhead sends the moves of the epoch in flight that may go now, with only the leader's
// signature. Each relay completes the certificate with the followers', a hop before the leader
// could pass them on. The rule treats these grants as any other.
func (le *leases) grantAhead(now node.Time) {
	c := le.replica.Ahead()
	onLadders := le.modes.change == nil && le.log.saved.Modes.In == 0
	if c == nil || !onLadders && !le.modes.stepsGoAhead() {
		return
	}
	for r := range le.relays {
		relay := &le.relays[r]
		if !le.mayGoAhead(r, c) {
			continue
		}
		if onLadders {
			le.sendAhead(now, r, le.move(now, r, c.Groups[r]), c)
		} else if relay.Usable.Set && le.modes.mayShift(now, r) && !relay.proving && !le.people.releasing(r) {
			le.sendAhead(now, r, le.modes.stepUnder(r, c, le.log.flight.Modes.Phase), c)
		}
	}
	if !onLadders {
		ahead := func(r int) bool { return le.mayGoAhead(r, c) }
		le.armer.armAll(now, c, le.log.flight.Modes.Phase, ahead, func(r int, step offer) { le.sendAhead(now, r, step, c) })
	}
}

// mayGoAhead reports whether the epoch in flight moves a relay that is at rest on the last one's group.
func (le *leases) mayGoAhead(r int, c *node.Certificate) bool {
	relay, from := &le.relays[r], le.log.certificate.Groups[r]
	unready := le.people.have(r) || relay.report.Epoch == 0
	return c.Groups[r] != from && !relay.ahead && !unready && le.only(r, from)
}

func (le *leases) sendAhead(now node.Time, r int, move offer, c *node.Certificate) {
	if move.group == plan.Inactive || le.stints.holdsBack(now, r, move) {
		return
	}
	relay := &le.relays[r]
	relay.ahead = true
	grant := le.number(now, r, move)
	grant.Certificate = c
	grant.Ordered = len(le.log.flight.Notes) > 0 || relay.told < le.log.ordered
	if move.step {
		le.link.Insist(now, relay.ID, grant) // of a feeder's dozens, one is often lost
	} else {
		le.link.Send(now, relay.ID, grant)
	}
	if move.step && !grant.Armed() {
		le.asked(now, &relay.Contact) // no lease is renewed in a change, so nothing else would settle it soon
	}
}

// steppedAhead reports whether a step of a change has gone with the epoch in flight.
func (le *leases) steppedAhead() bool {
	for r := range le.relays {
		if le.relays[r].ahead {
			return le.modes.change != nil
		}
	}
	return false
}

// catchUp follows a new certificate. The followers' signatures may not have reached a relay, so
// a move that was sent ahead and is not yet answered is granted again, in full.
func (le *leases) catchUp() {
	for r := range le.relays {
		if relay := &le.relays[r]; relay.ahead {
			relay.ahead, relay.granted = false, plan.Inactive
		}
	}
}
