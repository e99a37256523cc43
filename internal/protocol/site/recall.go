package site

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// What a switch's node remembers can only void what a log has, which may be older.
const (
	// lastState is stored plus one.
	lastState, lastPosition, lastCut node.Fact = "switch.state", "switch.position", "switch.cut"
	// lastAlone is 1 if no zone knew of other switchgear on its line, nor barred it.
	lastAlone node.Fact = "switch.alone"
)

// remember keeps how switchgear stands for the node's next life.
func (s *Site) remember() {
	g, memory, alone := s.gear, s.cfg.Memory, uint64(0)
	if s.seq == 0 || g.State == node.Unrecalled {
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

// wasHaltedAway reports whether the last life left it away with its request off, and no order to go home.
func (s *Site) wasHaltedAway() bool {
	return s.cfg.Memory.Get(lastState) == uint64(node.Halted)+1 && s.cfg.Memory.Get(lastPosition) == uint64(plan.Away)
}

// rememberedCut is the cut of switchgear that is found open.
func (s *Site) rememberedCut() node.Cut {
	memory := s.cfg.Memory
	if memory.Get(lastPosition) == uint64(plan.Open) || memory.Get(lastState) == uint64(node.Idle)+1 {
		return node.Cut(memory.Get(lastCut))
	}
	return node.LockedOut
}

// recall takes up the course that the zones' logs have. They may lag each other, so an order needs them all. Switchgear that
// is found open has none: no reading shows a person who came and went while the node was down.
func (s *Site) recall(now node.Time) {
	g, own := s.gear, s.cfg.Memory.Get(lastState)
	refused := slices.IndexFunc(s.zones, func(p promise) bool { return p.permits.Logged.State == node.Void })
	if own == 0 && s.all(func(p permits) bool { return p.LoggedCut != node.Uncut }) {
		g.cut = node.Uncut // the logs know how it came to be open
	}
	for _, p := range s.zones {
		g.cut = max(g.cut, p.permits.LoggedCut)
	}
	unused := func(is func(node.SwitchState) bool) bool {
		return (own == 0 || is(node.SwitchState(own-1))) && s.all(func(p permits) bool { return is(p.Logged.State) })
	}
	switch {
	case g.Position == plan.Away && unused(node.SwitchState.Homing):
		s.resume(now, node.Returning)
	case !g.Asks && !s.all(func(p permits) bool { return p.Logged.Reason != node.Unwatched }):
		s.enter(now, node.Course{State: node.Halted, Reason: node.Unwatched})
	case !g.Asks:
		s.enter(now, node.Course{State: node.Halted})
	case g.Position == plan.Home && unused(node.SwitchState.Ordered):
		s.resume(now, node.Requested)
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

// resume goes on with a logged order. An operator's that waits to undo it goes first, since that moves nothing.
func (s *Site) resume(now node.Time, state node.SwitchState) {
	g := s.gear
	s.enter(now, node.Course{State: state})
	if g.ordered && !g.dropped && g.wanted != g.Asks {
		g.order = device.SwitchCommand{Ask: true, To: g.Position}
	}
}
