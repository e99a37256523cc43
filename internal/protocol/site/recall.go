package site

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// lastAlone is 1 if no zone knew of other switchgear on its line, nor barred it.
const lastAlone node.Fact = "switch.alone"

// remember keeps how switchgear stands for the node's next life.
func (s *Site) remember() {
	g, memory, alone := s.gear, s.cfg.Memory, uint64(0)
	if s.seq == 0 {
		return
	}
	g.held.remember(memory)
	if g.State == node.Unrecalled {
		return
	}
	if s.all(func(p permits) bool { return !p.Shared && !p.Barred }) {
		alone = 1
	}
	memory.Set(lastAlone, alone)
}

// recall takes up any refusal that the zones' logs have, but no order. No reading shows a person or a lockout that came
// and went while the node was down, and its disk may be too old to show one that it saw.
func (s *Site) recall(now node.Time) {
	g := s.gear
	refused := slices.IndexFunc(s.zones, func(p promise) bool { return p.permits.Logged.State == node.Void })
	switch {
	case !g.Asks && !s.all(func(p permits) bool { return p.Logged.Reason != node.Unwatched }):
		s.enter(now, node.Course{State: node.Halted, Reason: node.Unwatched})
	case !g.Asks:
		s.enter(now, node.Course{State: node.Halted})
	case refused >= 0:
		s.enterFor(now, s.zones[refused].permits.Logged, s.site.Zones[refused])
	default:
		s.enter(now, node.Course{State: node.Void, Reason: node.NoOrder})
	}
}
