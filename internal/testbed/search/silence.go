package search

import "time"

// modemsDie has some relays silent from before an order for fast trip, or from its first moves, until after it has ended or changed.
// The leaders may be replaced meanwhile.
func (s *script) modemsDie() {
	const ordered = 4 * time.Second
	silent := oneOf(s.Rand, 0, ordered-s.blink(), ordered+s.span(time.Millisecond, 50*time.Millisecond))
	s.event(silent, s.rough, oneOf(s.Rand, "partition", "pause", "kill"), "target = \"relay\"\ncount = %d", s.feeders*(1+s.IntN(2)))
	length := oneOf(s.Rand, s.rough, s.rough, s.length())
	oneOf(s.Rand, s.plainOrder, func(at, length time.Duration) { s.standingOrder(at, length) })(ordered, length)
	if s.chance(0.5) {
		s.event(ordered+oneOf(s.Rand, -s.blink(), s.span(time.Millisecond, 8*time.Second)), time.Second, "kill", "target = \"leader\"\ncount = 100")
	}
	if s.chance(0.6) {
		s.event(ordered+s.span(100*time.Millisecond, 9*time.Second), s.rough, "mode", "name = \"fast-trip-head\"")
	}
	switch s.IntN(4) {
	case 0:
		s.event(s.span(time.Millisecond, ordered+time.Second), s.rough/2, "local_control", "count = %d", s.feeders)
	case 1, 2:
		term := oneOf(s.Rand, time.Second, 4*time.Second, 5*time.Second)
		for at := ordered + s.blink(); at < s.rough; at += s.span(term/2, term) {
			s.event(at, 300*time.Millisecond, "pause", "target = \"leader\"\ncount = 100")
		}
	}
}

// turnsAtASideStep has silent relays come back, and orders turn round, at about the time that the others step aside.
func (s *script) turnsAtASideStep() {
	s.event(0, s.rough, "network", "jitter = %q\nreorder = 0.3", s.span(time.Millisecond, 200*time.Millisecond))
	for at := time.Second; at < s.rough; at += s.span(2*time.Second, 4*time.Second) {
		held := s.span(500*time.Millisecond, 1500*time.Millisecond)
		s.plainOrder(at, held+s.span(time.Millisecond, time.Second))
		aim{s, at, "active"}.strike(0, held, "partition", "target = \"relay\"\ncount = %d", s.feeders)
		if s.chance(0.3) {
			s.twoLeaders(at + held)
		}
	}
}

// crossesAmidBadRelays orders feeders from one fast trip to the other and back, while some relays cannot be moved and leaders are replaced.
func (s *script) crossesAmidBadRelays() {
	names, turn := [...]string{"fast-trip", "fast-trip-head"}, s.IntN(2)
	var stands time.Duration
	for at := time.Second; at < s.rough; at += stands {
		turn++
		stands = oneOf(s.Rand, s.blink(), s.span(time.Second, 4*time.Second), s.span(11*time.Second, 14*time.Second))
		s.event(at, s.rough, "mode", "name = %q\nfraction = 1", names[turn%2])
		begins, length := at+oneOf(s.Rand, -time.Second, 0, s.span(time.Millisecond, 50*time.Millisecond)), stands+s.span(time.Millisecond, 3*time.Second)
		switch count := s.feeders * (1 + s.IntN(3)); s.IntN(4) {
		case 0:
			s.event(begins, length, oneOf(s.Rand, "partition", "pause", "kill"), "target = \"relay\"\ncount = %d", count)
		case 1, 2:
			s.event(begins, length, "bad_writes", "count = %d\nmode = %q", count, oneOf(s.Rand, "ignored", "ignored", "refused"))
		}
		if s.chance(0.2) {
			s.event(at+s.blink(), time.Second, "kill", "target = \"leader\"\ncount = 100")
		}
	}
}
