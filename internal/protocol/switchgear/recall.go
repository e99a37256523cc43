package switchgear

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// lastAlone is 1 if no zone knew of another switch on its line, nor barred it.
const lastAlone node.Fact = "switch.alone"

// unsavedOpening is 1 while a remote switch keeps its line open, and a zone has yet to save that.
const unsavedOpening node.Fact = "switch.opened"

// rememberOpening keeps what only this node knows of a remote switch. A zone that has it away bars the others already.
func (s *Switch) rememberOpening() {
	keepsOpen := s.reading.Position == plan.Open && !s.course.State.Homing()
	unsaved := s.permits.any(func(p permit) bool { return !s.logged(p) && !p.Away })
	if keepsOpen && unsaved {
		s.cfg.Memory.Set(unsavedOpening, 1)
	} else {
		s.cfg.Memory.Set(unsavedOpening, 0)
	}
}

// recallOpening has a new life of a remote switch stand open, with nothing asked for, if the last may have been told so in vain.
// Its memory may be an old one, so a zone that has it closed is believed.
//
// A hand-operated switch's node stores a request until the feeders have saved it. If it restarts before that, or has lost its memory,
// the switch counts as open until it is withdrawn or asked for again.
//
//reference:devices Switchgear
func (s *Switch) recallOpening(now node.Time) {
	if memory := s.cfg.Memory; s.site.Seq() == 0 && (memory.Get(unsavedOpening) != 0 || memory.Lost()) {
		s.standOpen(now)
		s.course.basis = presumed
	}
}

// remember keeps how switchgear stands for the node's next life.
func (s *Switch) remember() {
	memory, alone := s.cfg.Memory, uint64(0)
	if s.site.Seq() == 0 {
		return
	}
	s.write.held.remember(memory)
	if s.course.State == node.Unrecalled {
		return
	}
	if s.permits.all(func(p permit) bool { return !p.Shared && !p.Barred }) {
		alone = 1
	}
	memory.Set(lastAlone, alone)
}

// recall takes up any refusal that the zones' logs have, but no order. No reading shows a person or a lockout that came
// and went while the node was down, and its disk may be too old to show one that it saw.
func (s *Switch) recall(now node.Time) {
	refused := slices.IndexFunc(s.permits.zones, func(p permit) bool { return p.Logged.State == node.Void })
	switch {
	case !s.reading.Asks && s.permits.any(func(p permit) bool { return p.Logged.Reason == node.Unwatched }):
		s.enter(now, node.Course{State: node.Halted, Reason: node.Unwatched})
	case !s.reading.Asks:
		s.enter(now, node.Course{State: node.Halted})
	case refused >= 0:
		s.enterFor(now, s.permits.zones[refused].Logged, s.plan.Zones[refused])
	default:
		s.enter(now, node.Course{State: node.Void, Reason: node.NoOrder})
	}
}
