package search

import "time"

// slowLeaderRestarts has followers certify what their leader's disk lacks. The leader, or every agent, then
// loses its memory, at about the time that a disk is lost.
func (s *script) slowLeaderRestarts(at time.Duration) {
	for range 1 + s.IntN(4) {
		length := s.span(500*time.Millisecond, 3*time.Second)
		s.event(at, length, "churn", "rate = 30")
		s.event(at, length, "slow_disk", "target = \"leader\"\ncount = 100\ndelay = %q", s.span(20*time.Millisecond, 500*time.Millisecond))
		a := aim{s, at + length/2, oneOf(s.Rand, "stored", "certified", "active")}
		if s.chance(0.7) {
			a.strike(oneOf(s.Rand, 0, s.blink()), s.blink(), oneOf(s.Rand, "wipe", "stale_disk"), "target = \"agent\"\ncount = %d", s.feeders)
		}
		if s.chance(0.7) {
			a.strike(oneOf(s.Rand, 0, s.blink()), s.blink(), "kill", "target = %q\ncount = 100", oneOf(s.Rand, "leader", "agent"))
		}
		at += length + time.Second
	}
}

// leadersLoseSome gives leader after leader a link that loses about half, to the field or to all.
func (s *script) leadersLoseSome(at time.Duration) {
	for range 1 + s.IntN(3) {
		s.event(at, s.span(time.Second, 18*time.Second), "partition", "target = %q\ncount = 100\nfield_only = %t\none_way = %t\nloss = %.2f",
			oneOf(s.Rand, "leader", "leader", "leader", "agent"), s.chance(0.5), s.chance(0.5), s.spread(0.3, 0.8))
		at += s.length()
	}
}
