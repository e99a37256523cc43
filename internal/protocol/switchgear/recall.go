package switchgear

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// lastAlone is 1 if no zone knew of other switchgear on its line, nor barred it.
const lastAlone node.Fact = "switch.alone"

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
