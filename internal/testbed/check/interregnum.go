package check

import (
	"slices"
	"time"
)

// takesOver is what an election may add to a promised time, besides the time with no leader.
const takesOver = time.Second

// interregna are the times in which a zone has had no leader at work, oldest first.
type interregna struct {
	past    [][2]time.Duration
	present spell
	// certifies is set from a leader's first certificate until it is deposed, or another is elected.
	certifies bool
}

func (z *zone) reviewLeader() {
	g, now := &z.unled, z.part.now
	leader, began := &z.agents[z.leader], g.present.edge
	g.certifies = g.certifies && !leader.down
	if g.present.set(!g.certifies || leader.away.on || z.stalled.on, now) && !g.present.on {
		g.past = append(g.past, [2]time.Duration{began, now + takesOver})
	}
}

// ledSince is the last moment since which leaders have had so long to work.
func (g *interregna) ledSince(now, length time.Duration) time.Duration {
	if g.present.on {
		now = g.present.edge
	}
	for _, gap := range slices.Backward(g.past) {
		if now-length >= gap[1] {
			break
		}
		now, length = gap[0], length-max(0, now-gap[1])
	}
	return now - length
}
