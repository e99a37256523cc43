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
func (si *sites) permitsWait(now node.Time) bool {
	since := now
	for r := range si.leases.relays {
		relay := &si.leases.relays[r]
		cannotMove := !relay.Answered || relay.lost || relay.report.Busy
		if relay.told >= si.log.certificate.Epoch || cannotMove || si.modes.change != nil {
			si.behind[r] = 0
			continue
		}
		if si.behind[r] == 0 && relay.report.Group > si.log.certificate.Groups[r] {
			si.behind[r] = now
		}
		if si.behind[r] != 0 {
			since = min(since, si.behind[r])
		}
	}
	if now < since+turnBegins || si.reached(now, since+turnEnds) {
		si.relaysTurn = false
		return false
	}
	for i, begun := 0, si.relaysTurn; i < len(si.all) && !begun; i++ {
		if s := &si.all[i]; s.plan.Control == plan.Permit && s.report.Cap > s.report.Wish {
			si.relaysTurn, s.replyDue = true, true
		}
	}
	return si.relaysTurn
}
