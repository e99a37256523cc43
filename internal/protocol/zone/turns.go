package zone

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A site counts at its old level until it has obeyed a fall. If sites rise and fall faster than they obey,
// one of them is always above its wish, and a relay could wait for ever to move down. So rises then take a turn.

// Permits wait while the longest wait of a relay is between these. After that it is no use to P4's 500 ms.
const turnBegins, turnEnds = 120 * time.Millisecond, 480 * time.Millisecond

// permitsWait reports whether it is the turn of the relays that wait to move down.
func (l *Leader) permitsWait(now node.Time) bool {
	since := now
	for r := range l.relays {
		relay := &l.relays[r]
		if relay.told >= l.certificate.Epoch || !relay.Answered || relay.lost || relay.report.Busy || l.change != nil {
			relay.behind = 0
			continue
		}
		if relay.behind == 0 && relay.report.Group > l.certificate.Groups[r] {
			relay.behind = now
		}
		if relay.behind != 0 {
			since = min(since, relay.behind)
		}
	}
	if now < since+turnBegins || l.reached(now, since+turnEnds) {
		l.relaysTurn = false
		return false
	}
	for i, begun := 0, l.relaysTurn; i < len(l.sites) && !begun; i++ {
		if s := &l.sites[i]; s.plan.Control == plan.Permit && s.report.Cap > s.report.Wish {
			l.relaysTurn, s.replyDue = true, true
		}
	}
	return l.relaysTurn
}
