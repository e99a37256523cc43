package search

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/world"
)

// pathWait is what a front end's waits, and an operator who is slow to release a relay, add to the healed phase.
const pathWait = 2*world.HeldWait + 4*scenario.FrontEndLag

// Another third of the seeds on those grids give the relays tags, and by turns a front end, events, readings in parts, or leave them quiet.
// Holds, tags, people and failed writes then meet the start and the end of a fast trip.
//
//reference:testbed What a seed draws
func (s *script) pathOf(seed uint64) (_ scenario.Path, drawn bool) {
	drawn = quietGrid(seed) && seed%3 == 2 && seed%absenceEvery != absenceTurn && !s.operating && !s.hasStandbys(seed) && slowWrites(seed) == 0
	return [...]scenario.Path{scenario.FrontEnd, "", scenario.FrontEnd, scenario.InParts, scenario.FrontEnd, scenario.Events, ""}[seed/3%7], drawn
}

// awkwardPaths orders a fast trip and ends it, beside relays whose readings are late or whose events say more.
func (s *script) awkwardPaths(path scenario.Path) {
	var lag time.Duration
	switch path {
	case scenario.FrontEnd:
		lag = s.span(300*time.Millisecond, scenario.FrontEndLag-100*time.Millisecond)
		s.slowPath(oneOf(s.Rand, scenario.Stale, scenario.Stale, scenario.Scanned), lag)
	case scenario.InParts:
		s.slowPath(scenario.Apart, s.span(400*time.Millisecond, 900*time.Millisecond))
	case scenario.Events:
		s.slowPath(scenario.HeldEvents, s.span(time.Second, 5*time.Second))
	}
	begins := s.span(3*time.Second, 8*time.Second)
	ends := begins + s.span(15*time.Second, 25*time.Second)
	s.event(begins, ends-begins, "mode", "name = \"fast-trip\"\nfraction = 1")
	leaves := ends
	if path == scenario.FrontEnd {
		leaves += scenario.FrontEndLag + 50*time.Millisecond // for the tags
	}
	plot := s.IntN(5)
	if path == scenario.InParts && s.chance(0.6) {
		plot = 3 // only that one meets a reading in its middle
	}
	switch plot {
	case 0:
		s.holdMeetsFailedWrites(leaves)
	case 1:
		s.tagMeetsTheWayBack(ends, leaves)
	case 2:
		s.choiceFollowsAMove(leaves, path)
	case 3:
		s.visitsMeetAnOrder(begins, lag, path)
	default:
		s.visit(ends-8*time.Second, s.span(100*time.Millisecond, time.Second), "normal", s.feeders)
		s.event(ends-8*time.Second+s.span(10*time.Millisecond, 2*time.Second), 4*time.Second, "hold", "target = \"zone\"\ncount = 100")
	}
}

func (s *script) slowPath(mode string, delay time.Duration) {
	s.event(0, s.rough, "slow_answers", "count = 100\nmode = %q\ndelay = %q", mode, delay)
}

// visit is to the same relays each time.
func (s *script) visit(at, length time.Duration, mode string, count int) {
	s.event(at, length, "local_control", "count = %d\nmode = %q\ndraw = 91", count, mode)
}

func (s *script) holdMeetsFailedWrites(leaves time.Duration) {
	mends := leaves + s.span(2500*time.Millisecond, 5*time.Second)
	s.event(leaves-time.Second, mends-leaves+time.Second, "bad_writes", "count = 100\nmode = %q", oneOf(s.Rand, "failed", "refused"))
	s.event(leaves+s.span(100*time.Millisecond, 2*time.Second), s.rough, "hold", "target = \"zone\"\ncount = 100")
}

func (s *script) tagMeetsTheWayBack(ends, leaves time.Duration) {
	const sameRelays = "count = %d\ndraw = 92"
	count, tagged := oneOf(s.Rand, s.feeders, 2*s.feeders, 100), ends-s.span(1100*time.Millisecond, 6*time.Second)
	switch s.IntN(3) {
	case 0:
		s.event(tagged-time.Second, s.rough, "lost_reports", sameRelays, count)
	case 1:
		s.event(tagged-time.Second, s.span(10*time.Second, 25*time.Second), "drop_connection", "target = \"relay\"\n"+sameRelays, count)
	default:
		s.event(leaves-time.Second, s.rough, "bad_writes", "mode = \"refused\"\n"+sameRelays, count)
		tagged = leaves + s.span(time.Second, 5*time.Second)
	}
	s.event(tagged, s.rough, "tag", sameRelays, count)
}

// choiceFollowsAMove has people put relays back in fast trip while their moves to normal have yet to be read.
func (s *script) choiceFollowsAMove(leaves time.Duration, path scenario.Path) {
	if path != scenario.FrontEnd {
		s.event(leaves-time.Second, 2*time.Second, "bad_writes", "count = 100\nmode = \"late\"")
		s.event(leaves+s.span(5*time.Millisecond, 50*time.Millisecond), s.span(3*time.Second, 6*time.Second), "drop_connection", "target = \"relay\"\ncount = 100")
	}
	s.visit(leaves+s.span(600*time.Millisecond, 1500*time.Millisecond), s.span(200*time.Millisecond, time.Second), "fast-trip", 100)
}

// visitsMeetAnOrder has people leave just before it with nothing changed, or choose a group just as they leave under it.
func (s *script) visitsMeetAnOrder(begins, lag time.Duration, path scenario.Path) {
	if path == scenario.FrontEnd {
		stays := lag / 3
		s.visit(begins-stays-s.span(10*time.Millisecond, lag/2), stays, "normal", 100)
		return
	}
	leave, last := begins+s.span(3*time.Second, 6*time.Second), s.span(60*time.Millisecond, 200*time.Millisecond)
	s.visit(begins-2*time.Second, leave-begins+2*time.Second, "normal", 2*s.feeders)
	s.event(leave-last, last, "local_control", "count = %d\ndraw = 91", 2*s.feeders) // any group
}
