package search

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// One seed in soloEvery has a solo: a plot that any other failure would excuse or undo.
const soloEvery = 4

// solo takes the solos that suit the grid in turn, so that each has its share of any range of seeds.
func (s *script) solo(turn uint64, planned *plan.Plan) {
	solos := []func(){
		s.racesTheFallback, s.racesTheFallback, s.racesTheFallback, s.risesUnderStrain, s.risesUnderStrain,
		s.watchdogsDie, s.personStays, s.reportOutlivesItsTerm, s.leaderForgets,
		s.oftenAhead, s.readingOutlivesItsTerm, s.fullThenCut, func() { s.longestLease(s.moment()) },
	}
	if s.modal {
		solos = []func(){s.lostAtThePermit, s.lostUnderAnIsland, s.lostUnderATransfer, s.foundAndLost, s.lostWithABypass, s.lostAmongPeople, s.oftenReversed, s.personStays, s.watchdogsDie, s.peopleAreOverlooked}
	}
	// Few plans have these, so each such grid tries them.
	switch {
	case planned == nil || turn%2 == 0:
	case movesSlowRelays(planned):
		solos = []func(){s.switchesBlind}
	case hasCoveredSwitch(planned):
		solos, turn = []func(){s.lostUnderATransfer, s.askedAgainInFlight}, turn/2
	}
	solos[turn%uint64(len(solos))]()
}

func movesSlowRelays(p *plan.Plan) bool {
	return slices.ContainsFunc(p.Zones, func(z *plan.Zone) bool {
		return slices.ContainsFunc(z.Relays, func(r plan.Relay) bool { return r.SwitchTime > slowSwitch && r.Groups() > 1 })
	})
}

// hasCoveredSwitch reports whether a switch can be permitted with no move.
func hasCoveredSwitch(p *plan.Plan) bool {
	return slices.ContainsFunc(p.Sites, func(s plan.Site) bool { return s.Control == plan.Switched && p.NormalCovers(s.Index) })
}
