package agent

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// longestBrisk covers a change of mode on any link but radio. One that has stalled costs no more.
const longestBrisk = 2 * time.Second

// watchChange has the followers look out for this leader's death during a change of mode. No site is
// waiting then to alert them.
func (l *leader) watchChange(now node.Time) {
	changing := l.goal() != l.saved.Modes.In || l.saved.Modes.Phase != node.Closed
	switch {
	case changing && !l.changing:
		l.replica.BeBrisk(now + longestBrisk)
		l.notices.quietUntil = now + 2*longestGiveWay // the grants will bring the epochs
	case l.changing && !changing:
		l.replica.BeBrisk(0)
		l.notices.quietUntil = now + l.notices.giveWay // its neighbours may still be moving
	}
	l.changing = changing
}
