package search

import "time"

// One grid in 30 has modes and no leases, and all of its relays are quiet. In a third of its seeds people visit them in fast trip,
// while events are lost, modems sleep or die, and leaders change. In one seed in 13 of other grids, the relays of any zone with no leases are quiet.
//
//reference:testbed What a seed draws
func quietGrid(seed uint64) bool { return gridOf(seed)%30 == 14 }

// visitsToQuietRelays has orders, holds and releases come while the zone's readings are old.
func (s *script) visitsToQuietRelays() {
	if s.chance(0.5) {
		s.event(0, s.rough, "slow_answers", "count = 100\ndelay = %q\nsleeps = true", s.span(100*time.Millisecond, 1300*time.Millisecond))
	}
	s.plainOrder(s.moment()/2, oneOf(s.Rand, s.rough, s.length()))
	for range 1 + s.IntN(3) {
		at := s.moment()
		if s.chance(0.7) {
			s.event(at, s.span(time.Second, s.rough), "lost_reports", "count = 100")
		}
		s.event(at+s.blink(), s.span(200*time.Millisecond, 8*time.Second), "local_control", "count = %d\nmode = %q", s.feeders, oneOf(s.Rand, "normal", "fast-trip"))
		s.event(at+s.length(), s.length(), "hold", "target = \"zone\"\ncount = 100")
	}
	switch s.IntN(4) {
	case 0:
		s.leaderAfterLeader(s.moment())
	case 1:
		s.event(0, s.rough, "network", "loss = %.2f", s.spread(0.02, 0.3))
	case 2:
		s.event(s.moment(), s.length(), "drop_connection", "target = \"relay\"\ncount = %d", s.count())
	}
}
