package search

import (
	"fmt"
	"time"

	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

// This file has the plots of standing orders. Every other plot of modes meets them too, through request.

func (s *script) modeFields() string {
	return fmt.Sprintf("name = %q\nfraction = %v", oneOf(s.Rand, "fast-trip", "fast-trip", "fast-trip-head"), oneOf(s.Rand, 0.5, 1))
}

func (s *script) plainOrder(at, length time.Duration) {
	s.event(at, length, "mode", "%s", s.modeFields())
}

// standingOrder writes one that starts at a time, and returns when it is given.
func (s *script) standingOrder(at, length time.Duration) (given time.Duration) {
	notice := min(at, oneOf(s.Rand, 0, s.length()))
	ends := oneOf(s.Rand, scenario.Timed, scenario.Timed, scenario.Timed, scenario.UntilCancelled, scenario.UntilCancelled, scenario.Overtaken)
	s.event(at-notice, notice+length, "mode", "%s\nstands = %q\nnotice = %q", s.modeFields(), ends, notice)
	return at - notice
}

// ordersPileUp has a standing order meet switches, other orders and a hold.
func (s *script) ordersPileUp(at time.Duration) {
	length := s.span(time.Second, 14*time.Second)
	s.request(at, s.span(time.Second, 4*time.Second))
	at += s.span(time.Millisecond, time.Second)
	s.standingOrder(at, length)
	for range s.IntN(4) {
		s.request(at+time.Duration(s.Float64()*float64(length)), s.length())
	}
	if s.chance(0.5) {
		s.hold(at+length-s.span(time.Millisecond, time.Second), s.length(), oneOf(s.Rand, "zone", "relay", "site"))
	}
}

// orderAmidFailures strikes the agents as a standing order is given, as it starts and as it ends.
func (s *script) orderAmidFailures(at time.Duration) {
	length := s.length()
	for _, step := range []time.Duration{s.standingOrder(at, length), at, at + length} {
		before := max(0, step-s.blink())
		switch s.IntN(6) {
		case 0:
			s.event(before, s.length(), "kill", "target = \"agent\"\ncount = 100")
		case 1:
			s.event(before+s.blink(), s.blink(), "wipe", "target = \"agent\"\ncount = 100")
		case 2:
			s.wrongClocks(before, s.length())
		case 3, 4:
			a := aim{s, step, oneOf(s.Rand, "stored", "certified", "active")}
			a.strike(oneOf(s.Rand, 0, s.blink()), s.length(), oneOf(s.Rand, "kill", "pause", "partition", "wipe", "stale_disk"), "target = \"leader\"")
		}
	}
}

func (s *script) wrongClocks(at, length time.Duration) {
	s.event(at, length, "clock", "target = \"agent\"\ncount = %d\nstep = %q", oneOf(s.Rand, s.count(), 100), oneOf(s.Rand, -time.Hour, -3*time.Second, 3*time.Second, time.Hour))
}

// orderInDoubt has clocks wrong all through an order.
func (s *script) orderInDoubt() {
	s.wrongClocks(0, s.rough)
	s.standingOrder(2*time.Second, s.rough)
}
