package switchgear

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A remote switch has no switchgear. Its operator's words stand for readings, and a move is the leave to make it.

// basis is what a remote switch's position rests on.
type basis uint8

const (
	// told: its operator has opened it, or has had leave to close it.
	told basis = iota
	// byHand: it is closed on its operator's word alone, with no permit yet.
	byHand
	// presumed: nothing but a request, which may be a repeat, says that it was open.
	presumed
)

// tell takes a remote switch's request from its operator, who has opened it first, unless it is already where they want it.
func (s *Switch) tell(now node.Time, asks, already bool) {
	r, c := &s.reading, &s.course
	is := device.SwitchReading{Position: r.Position, Asks: asks}
	// A repeated request changes nothing, unless it had no permit. The section may have been opened since the last
	// withdrawal, as for a request that was refused before it came here, so each needs its own leave to close.
	if repeated := r.known && asks && r.Asks; !repeated || c.basis == byHand {
		is.Position = plan.Open
	}
	if asks && already {
		is.Position = plan.Away
	} else if already {
		is.Position = plan.Home
	}
	mayBeClosed := c.basis == presumed || !r.known || r.Position == plan.Away
	switch {
	case already:
		c.basis = byHand
	case asks && mayBeClosed:
		c.basis = presumed
	default:
		c.basis = told
	}
	r.known, c.needsNoLeave = true, already
	s.stand(now, is)
	s.heedRequest(now)
	s.Operate(now)
}

// standOpen takes the word that a remote switch has been opened with nothing asked for. It bars others until it is withdrawn or asked for.
func (s *Switch) standOpen(now node.Time) {
	if s.reading.Asks {
		return // it may be in force, and otherwise it is open already
	}
	s.reading.known, s.course.needsNoLeave = true, false
	s.course.endByHand()
	s.stand(now, device.SwitchReading{Position: plan.Open})
	s.enter(now, node.Course{State: node.Halted})
}

// moveByHand makes every move that is allowed now, each with its leave.
func (s *Switch) moveByHand(now node.Time) {
	r := &s.reading
	for r.known && s.next(now) != r.Position {
		to := s.next(now)
		s.permits.TakeLeave(now)
		s.stand(now, device.SwitchReading{Position: to, Asks: r.Asks})
		s.course.needsNoLeave = false
	}
	if s.permits.all(func(p permit) bool { return (r.Asks && p.Away) || (!r.Asks && p.Home) }) {
		s.course.endByHand()
	}
}

func (c *course) endByHand() {
	if c.basis == byHand {
		c.basis = told
	}
}

// heedLogs has a remote switch that is only presumed to be open count as closed, if a zone has it so.
func (s *Switch) heedLogs(now node.Time) {
	loggedClosed := s.permits.any(func(p permit) bool { return p.Closed })
	if s.course.basis == presumed && s.reading.Position != plan.Away && loggedClosed {
		s.stand(now, device.SwitchReading{Position: plan.Away, Asks: true})
	}
}
