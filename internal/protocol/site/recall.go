package site

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// What a switch's node remembers can only bar more than a log does, which may be older.
const (
	// lastState is stored plus one.
	lastState, lastPosition, lastCut node.Fact = "switch.state", "switch.position", "switch.cut"
	// lastAlone is 1 if no zone knew of other switchgear on its line, nor barred it.
	lastAlone node.Fact = "switch.alone"
)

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
	memory.Set(lastState, uint64(g.State)+1)
	memory.Set(lastPosition, uint64(g.Position))
	memory.Set(lastCut, uint64(g.cut))
	memory.Set(lastAlone, alone)
}

// rememberedCut is the cut of switchgear that is found open.
func (s *Site) rememberedCut() node.Cut {
	memory := s.cfg.Memory
	if memory.Get(lastPosition) == uint64(plan.Open) || memory.Get(lastState) == uint64(node.Idle)+1 {
		return node.Cut(memory.Get(lastCut))
	}
	return node.LockedOut
}

// recall takes up the cut and any refusal that the zones' logs have, but no order. No reading shows a person or a lockout that came
// and went while the node was down, and its disk may be too old to show one that it saw.
func (s *Site) recall(now node.Time) {
	g, own := s.gear, s.cfg.Memory.Get(lastState)
	refused := slices.IndexFunc(s.zones, func(p promise) bool { return p.permits.Logged.State == node.Void })
	if own == 0 && s.all(func(p permits) bool { return p.LoggedCut != node.Uncut }) {
		g.cut = node.Uncut // the logs know how it came to be open
	}
	for _, p := range s.zones {
		g.cut = max(g.cut, p.permits.LoggedCut)
	}
	switch {
	case !g.Asks && !s.all(func(p permits) bool { return p.Logged.Reason != node.Unwatched }):
		s.enter(now, node.Course{State: node.Halted, Reason: node.Unwatched})
	case !g.Asks:
		s.enter(now, node.Course{State: node.Halted})
	case refused >= 0:
		if s.zones[refused].permits.Logged.Reason == node.Unwatched {
			g.cut = node.LockedOut
		}
		s.enterFor(now, s.zones[refused].permits.Logged, s.site.Zones[refused])
	default:
		if g.cut != node.Follows {
			g.cut = node.LockedOut // it may have closed, and tripped
		}
		s.enter(now, node.Course{State: node.Void, Reason: node.NoOrder})
	}
}
