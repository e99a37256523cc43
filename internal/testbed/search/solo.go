package search

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// One seed in soloEvery has a solo: a plot that any other failure would excuse or undo.
//
// Every fourth seed has one pattern alone, of those that any other failure would undo.
//
//reference:testbed What a seed draws
const soloEvery = 4

// solo takes the solos that suit the grid in turn, so that each has its share of any range of seeds.
func (s *script) solo(turn uint64, planned *plan.Plan) {
	solos := []func(){
		s.racesTheFallback, s.racesTheFallback, s.racesTheFallback, s.risesUnderStrain, s.risesUnderStrain,
		s.watchdogsDie, s.personStays, s.reportOutlivesItsTerm, s.leaderForgets,
		s.oftenAhead, s.readingOutlivesItsTerm, s.fullThenCut, func() { s.longestLease(s.moment()) }, s.longHold,
		s.movesAreIgnored, s.restartsOnSlowTimers,
	}
	if s.modal {
		solos = []func(){s.lostAtThePermit, s.lostUnderAnIsland, s.lostUnderATransfer, s.foundAndLost, s.lostWithABypass, s.lostAmongPeople, s.often(s.reversals, 3*time.Second), s.personStays, s.watchdogsDie, s.peopleAreOverlooked, s.afterTheStorm(s.restoreIsLate), s.lostWithABypass,
			s.often(s.holdMeetsASwitch, 8*time.Second), s.afterTheStorm(s.lostInFastTrip), s.often(s.peopleChangeMode, 11*time.Second),
			s.often(s.lostByHand, 9*time.Second), s.often(s.brokenInALostLog, 6*time.Second), s.afterTheStorm(s.oldMemories),
			s.often(s.ordersPileUp, 9*time.Second), s.orderInDoubt, s.often(s.abnormalMeetsOrders, 14*time.Second),
			s.often(s.tagMeetsAnEnd, 20*time.Second)}
	}
	// Few plans have these, so each such grid tries them.
	switch {
	case planned == nil || turn%2 == 0:
	case movesSlowRelays(planned):
		solos = []func(){s.switchesBlind}
	case hasCoveredSwitch(planned):
		solos, turn = []func(){s.lostUnderATransfer, s.askedAgainInFlight}, turn/2
	case turn%4 == 1 && hasTieBesideIsland(planned):
		solos = []func(){s.afterTheStorm(s.islandMeetsATie)}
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

func hasTieBesideIsland(p *plan.Plan) bool {
	return slices.ContainsFunc(p.Zones, func(z *plan.Zone) bool {
		has := func(kind plan.Kind) bool {
			return slices.ContainsFunc(z.Modes, func(m plan.Mode) bool { return m.Kind == kind })
		}
		return has(plan.Island) && has(plan.Restoration)
	})
}
