package search

import "time"

// One seed in waverEvery has crews that go from one operator to the other, whatever else happens in it.
const waverEvery, waverTurn = 7, 3

func (s *script) crewsWaver(seed uint64) {
	if s.operating || seed%waverEvery != waverTurn {
		return
	}
	for range 1 + s.IntN(4) {
		s.event(s.moment(), time.Second, "hold", "target = \"site\"\ncount = %d\nwavers = true\nunheard = %q", oneOf(s.Rand, 1, 3), s.span(time.Millisecond, 5*time.Second))
	}
}
