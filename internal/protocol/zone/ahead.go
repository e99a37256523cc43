package zone

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// grantAhead sends the moves of the epoch in flight that may go now, with only the leader's
// signature. Each relay completes the certificate with the followers', a hop before the leader
// could pass them on. The rule treats these grants as any other.
func (l *Leader) grantAhead(now node.Time) {
	c := l.replica.Ahead()
	onLadders := l.change == nil && l.saved.Modes.In == 0
	if c == nil || !onLadders && !l.stepsGoAhead() {
		return
	}
	for r := range l.relays {
		relay, from := &l.relays[r], l.certificate.Groups[r]
		if c.Groups[r] == from || relay.ahead || relay.local || relay.report.Epoch == 0 || !l.only(r, from) {
			continue
		}
		if onLadders {
			l.sendAhead(now, r, l.move(now, r, c.Groups[r]), c)
		} else if relay.Usable.Set && l.mayShift(now, r) && !relay.proving && relay.release == nil {
			l.sendAhead(now, r, l.stepUnder(r, c, l.flight.Modes.Phase), c)
		}
	}
}

// stepsGoAhead reports whether a change of mode may go by the epoch in flight. One that takes a relay out, or lets it back in, changes the order.
func (l *Leader) stepsGoAhead() bool {
	out := l.saved.Modes.Out
	return l.change != nil && l.flight.Modes.Out == out && l.modes.Out == out && l.replica.StepsGoAhead()
}

func (l *Leader) sendAhead(now node.Time, r int, move offer, c *node.Certificate) {
	if move.group == plan.Inactive {
		return
	}
	relay, grant := &l.relays[r], l.number(now, r, move)
	grant.Certificate, relay.ahead = c, true
	l.link.Send(now, relay.ID, grant)
	if move.step {
		l.asked(now, &relay.Contact) // no lease is renewed in a change, so nothing else would settle it soon
	}
}

// catchUp follows a new certificate. The followers' signatures may not have reached a relay, so
// a move that was sent ahead and is not yet answered is granted again, in full.
func (l *Leader) catchUp() {
	for r := range l.relays {
		if relay := &l.relays[r]; relay.ahead {
			relay.ahead, relay.granted = false, plan.Inactive
		}
	}
}
