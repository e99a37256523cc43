package agent

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// grantAhead sends the moves of the epoch in flight that may go now, with only the leader's
// signature. Each relay completes the certificate with the followers', a hop before the leader
// could pass them on. The rule treats these grants as any other.
func (l *leader) grantAhead(now node.Time) {
	c := l.replica.Ahead()
	if c == nil || l.change != nil || l.saved.Modes.In != 0 {
		return
	}
	for r := range l.relays {
		relay, from := &l.relays[r], l.certificate.Groups[r]
		if c.Groups[r] == from || relay.ahead || relay.local || relay.report.Epoch == 0 || !l.only(r, from) {
			continue
		}
		if move := l.move(now, r, c.Groups[r]); move.group != plan.Inactive {
			grant := l.number(now, r, move)
			grant.Certificate, relay.ahead = c, true
			l.link.Send(now, relay.id, grant)
		}
	}
}

// catchUp follows a new certificate. The followers' signatures may not have reached a relay, so
// a move that was sent ahead and is not yet answered is granted again, in full.
func (l *leader) catchUp() {
	for r := range l.relays {
		if relay := &l.relays[r]; relay.ahead {
			relay.ahead, relay.granted = false, plan.Inactive
		}
	}
}
