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
	if !onLadders {
		le.stepAhead(now, c)
		return
	}
	for r := range le.relays {
		if (shortcut{le}).mayGoAhead(r, c) {
			le.sendAhead(now, r, le.move(now, r, c.Groups[r]), c)
		}
	}
}

// stepAhead sends the steps of a change, armed or not, to the relays that will get the followers' signatures.
func (le *leases) stepAhead(now node.Time, c *node.Certificate) {
	far, process, phase := shortcut{le}.followersAreFar(), shortcut{le}.firstMoversProcess(c), le.log.flight.Modes.Phase
	if !far && process == 0 {
		return
	}
	goes := func(r int) bool { return (far || le.relays[r].process == process) && shortcut{le}.mayGoAhead(r, c) }
	send := func(r int, step offer) {
		le.sendAhead(now, r, step, c)
		if relay := &le.relays[r]; relay.ahead && !far {
			relay.shares = relay.number
		}
	}
	for r := range le.relays {
		relay := &le.relays[r]
		if goes(r) && relay.Usable.Set && le.modes.mayShift(now, r) && !relay.proving && !le.people.releasing(r) {
			send(r, le.modes.stepUnder(r, c, phase))
		}
	}
	le.armer.armAll(now, c, phase, goes, send)
}

// shortcut says which grants may go ahead of their certificate.
type shortcut struct{ leases *leases }

// followersAreFar reports whether they send their signatures to every relay that a change moves. Near ones tell only the first.
func (s shortcut) followersAreFar() bool {
	le := s.leases
	for a := range le.zone.Agents {
		if id := node.Agent(le.zone.Index, a); id != le.cfg.ID && !le.link.Slow(id) {
			return false
		}
	}
	return true
}

// firstMoversProcess is that of the first relay which an epoch moves, if that relay is heard and another mover shares it. Otherwise it is 0.
func (s shortcut) firstMoversProcess(c *node.Certificate) uint64 {
	le := s.leases
	var first *relayState
	for r := range c.Movers(le.log.certificate.Groups) {
		if first == nil {
			first = &le.relays[r]
		} else if le.relays[r].process == first.process && !first.lost {
			return first.process
		}
	}
	return 0
}

// mayGoAhead reports whether the epoch in flight moves a relay that is at rest on the last one's group.
func (s shortcut) mayGoAhead(r int, c *node.Certificate) bool {
	le := s.leases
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

// catchUp follows a new certificate. The followers' signatures may not have reached a relay, so a move that was sent ahead
// and is not yet answered is granted again, in full. Of the relays that share their signatures, one will do.
func (le *leases) catchUp() {
	shared := false
	for r := range le.relays {
		relay := &le.relays[r]
		if !relay.ahead {
			continue
		}
		relay.ahead = false
		stands := relay.shares == relay.number
		if stands && shared {
			relay.told = le.log.certificate.Epoch
			le.armer.leaveAhead(r)
			continue
		}
		relay.granted, shared = plan.Inactive, shared || stands
	}
}
