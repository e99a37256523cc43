package search

import "time"

// orderMeetsAWaitingSwitch has silent relays keep switchgear waiting, on its way out or back, until a fast trip or a hold has come.
func (s *script) orderMeetsAWaitingSwitch(at time.Duration) {
	silence := s.span(6*time.Second, 10*time.Second)
	if s.chance(0.5) {
		s.event(at, silence, "partition", "target = \"relay\"\ncount = 100")
		s.event(at+s.blink(), silence+s.length(), "island", "planned = true")
		s.askTies(at + s.blink())
		s.event(at+time.Second, silence+s.length(), "mode", "fraction = 1\n%s", oneOf(s.Rand, "", "stands = \"timed\""))
		return
	}
	s.event(at, 2*time.Second, "island", "planned = true")
	s.askTies(at + s.blink())
	s.event(at+time.Second, silence, oneOf(s.Rand, "partition", "bad_writes"), "target = \"relay\"\ncount = 100")
	s.hold(at+silence/2+time.Second, silence, "zone")
}
