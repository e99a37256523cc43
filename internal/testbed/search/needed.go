package search

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

func hasANeededRelay(p *plan.Plan) bool {
	return p != nil && slices.ContainsFunc(p.Zones, func(z *plan.Zone) bool {
		for r := range z.Relays {
			if z.Sparable(r) && z.NeededForFire(r) {
				return true
			}
		}
		return false
	})
}

// fireMeetsABypass has a relay that the fast trip needs bypassed for an island or a tie, and then orders that fast trip.
func (s *script) fireMeetsABypass() {
	const ordered = 3 * time.Second
	broken := s.span(6*time.Second, 20*time.Second)
	s.event(0, broken, "bypass", "count = 100\nneeded = true")
	s.event(s.blink(), 2*time.Second, "island", "planned = true")
	s.event(s.blink(), time.Second, "restoration", "rate = 5")
	length := oneOf(s.Rand, s.rough, s.rough, s.span(time.Second, broken))
	s.event(ordered, length, "mode", "%s", oneOf(s.Rand, "", `name = "fast-trip-head"`, `stands = "timed"`))
	switch at := ordered + s.span(time.Second, broken-ordered); s.IntN(6) {
	case 0:
		s.peopleChangeMode(at)
	case 1:
		s.event(at, s.blink(), "wipe", "target = \"agent\"\ncount = 100")
	case 2:
		s.twoLeaders(broken - s.span(time.Millisecond, time.Second))
	case 3:
		s.reversals(oneOf(s.Rand, at, broken))
	case 4:
		s.request(at, s.length())
	}
}
