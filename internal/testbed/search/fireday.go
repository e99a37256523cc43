package search

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

func hasFireDayTie(p *plan.Plan) bool {
	return p != nil && slices.ContainsFunc(p.Zones, func(z *plan.Zone) bool {
		return slices.ContainsFunc(z.Modes, func(m plan.Mode) bool { return m.From != "" })
	})
}

// tiesOnAFireDay has ties come and go under a long order for fast trip, so that every other plot meets them.
func (s *script) tiesOnAFireDay() {
	at, length := s.moment()/4, oneOf(s.Rand, s.rough, s.span(3*time.Second, 20*time.Second))
	stands := oneOf(s.Rand, "", "stands = \"timed\"")
	s.event(at, length, "mode", "fraction = %v\n%s", oneOf(s.Rand, 1, 1, 0.5), stands)
	s.event(at, s.rough, "restoration", "rate = %.2f", s.spread(0.3, 4))
}
