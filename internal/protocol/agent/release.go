package agent

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// issuer makes a grant and counts it as sent.
type issuer func(now node.Time, r int, o offer) *wire.Grant

// releases returns the moves of an epoch that wait only for relay r to make its own.
func (l *leader) releases(now node.Time, r int, c *node.Certificate, issue issuer) (releases []wire.Release) {
	if !l.relays[r].chained || c.Groups[r] == l.relays[r].report.Group {
		return nil
	}
	waits := make([]bool, len(l.relays))
	for n := range l.relays {
		next := &l.relays[n]
		waits[n] = next.chained && !next.ahead && next.report.Epoch != 0 && next.granted != c.Groups[n] &&
			next.report.Group != c.Groups[n] && l.move(now, n, c.Groups[n]).group == plan.Inactive
	}
	l.known.Releasing(r, c.Groups[r], func(n int) bool {
		move := l.move(now, n, c.Groups[n])
		if !waits[n] || move.group == plan.Inactive {
			return false
		}
		for _, datagram := range l.link.Sealed(now, l.relays[n].id, issue(now, n, move)) {
			releases = append(releases, wire.Release{Relay: n, Datagram: datagram})
		}
		return true
	})
	return releases
}
