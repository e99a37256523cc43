package search

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
	"github.com/epochrelay/epochrelay/internal/testbed/world"
)

const (
	// Consecutive seeds share a grid, from a pool, so that planning costs next to nothing.
	seedsPerGrid = 25
	poolSize     = 400
	// healed outlasts the longest wait that the protocol can be left with, after the slowest boot of a relay and its release.
	healed = 23 * time.Second
	// One seed in lateEvery breaks the write bound, and does nothing else, since that puts relays out.
	lateEvery = 50
	// So many later, one has only sites with no device, whose nodes keep restarting.
	remoteTurn = 12
	// And so many later, one has inverters that restart.
	restartTurn = 26
	// One with modes only changes between fast trips, since the faults and switches of a workload excuse reclosing.
	crossingTurn = 14
	// Another has a converter hold the writes to switchgear.
	closingTurn = 32
	// Another only has modems die, as has every fifth with slow writes.
	modemsTurn = 8
	// A node waits out W as it starts, after a write that has failed, and for each try that was under way.
	writesToHeal = 4
	// Relays that take longer than slowSwitch to switch are given that time on top of P4's 500 ms.
	slowSwitch = 100 * time.Millisecond
)

// script builds a scenario file at random.
type script struct {
	*rand.Rand
	text strings.Builder
	// rough is how long the failures go on. Their times count from the end of calm.
	calm, rough            time.Duration
	feeders, sites, agents int
	// modal is set if the grid is to have modes, and operating if a procedure is carried out.
	modal, operating bool
	// remote is set if no site is to have a device.
	remote bool
	// faultless is set if no pickup is to hold a move up.
	faultless bool
	// slowWrites replaces W, unless it is 0.
	slowWrites time.Duration
}

// A seed has 1 to 3 feeders of 4 to 10 relays, with 3 or 5 agents, from a pool of 400 grids. W is from 20 to 500 ms, and a boot
// takes from 2 to 8 s.
//
//reference:testbed What a seed draws
func gridOf(seed uint64) int { return int(seed / seedsPerGrid % poolSize) }

// keptOff alternates with each pass through the pool. Relays move more with it, but no deployment has it.
//
// Seeds 0 to 9,999 set `kept_off`. The next 10,000 have inverters that may wake, as a deployment has, and so on by turns.
//
//reference:testbed What a seed draws
func keptOff(seed uint64) bool { return seed/(seedsPerGrid*poolSize)%2 == 0 }

func modal(seed uint64) bool { return gridOf(seed)%3 == 2 }

// One grid in 20 has a W of 2, 5 or 30 s instead, which is the most that a type may have.
//
//reference:testbed What a seed draws
func slowWrites(seed uint64) time.Duration {
	if number := gridOf(seed); number%20 == 17 {
		return [...]time.Duration{5, 30, 5, 2}[number/20%4] * time.Second
	}
	return 0
}

func holdsWrites(seed uint64) bool { return seed%lateEvery == lateEvery-2 }

func holdsClosings(seed uint64) bool { return seed%lateEvery == closingTurn && modal(seed) }

// Scenario returns the scenario file that a seed stands for: a small grid under a random
// workload and a random mix of failures, all within the stated assumptions, and then a
// healed phase. The grid does not depend on its plan, which may be nil until that has been made.
func Scenario(seed uint64, planned *plan.Plan) string {
	s := &script{Rand: timeline.Dice(seed).For(1).Rand(), modal: modal(seed), remote: seed%lateEvery == remoteTurn}
	s.faultless = seed%lateEvery == restartTurn && !s.modal
	s.rough = s.span(10*time.Second, 35*time.Second)
	path, awkward := s.pathOf(seed)
	if awkward {
		s.rough = time.Minute
	}
	duration := s.rough + healed
	if awkward {
		duration += pathWait
	}
	if s.modal {
		duration += lastOrder / 2
	}
	if seed%linkEvery == linkEvery/2 {
		duration += slowSpell
	}
	if holdsWrites(seed) || holdsClosings(seed) {
		duration += world.HeldWait
	}
	if seed%absenceEvery == absenceTurn {
		s.calm = absenceCalm
	}
	if s.hasStandbys(seed) {
		duration += stintWait
	}
	lone := s.lonePlot(seed)
	if lone != noLonePlot {
		duration, s.rough = duration+loneRough-s.rough, loneRough
	}
	s.slowWrites = slowWrites(seed)
	duration += s.calm + writesToHeal*s.slowWrites
	s.line("name = \"search-%d\"\nseed = %d\nduration = %q", seed, seed, duration)
	s.load(seed)
	s.starving(seed)
	s.grid(seed)
	s.line("\n[network]\ndelay = %q\njitter = %q", s.span(10*time.Microsecond, 5*time.Millisecond), s.span(10*time.Microsecond, 3*time.Millisecond))
	s.cellular(seed)
	if lone != noLonePlot {
		s.play(lone)
		return s.text.String()
	}
	if awkward {
		s.awkwardPaths(path)
		return s.text.String()
	}
	if s.reloadsStandbys(seed) {
		s.reloads()
		return s.text.String()
	}
	if s.hasStandbys(seed) && s.calm == 0 && seed%2 == 0 {
		s.takeovers()
		return s.text.String()
	}
	if s.modal && s.calm == 0 && seed%sideStepsEvery == 0 {
		s.lostOnSideSteps(time.Second)
		return s.text.String()
	}
	if s.modal && seed%lateEvery == crossingTurn {
		s.crossesAmidBadRelays()
		return s.text.String()
	}
	if s.modal && s.calm == 0 && (seed%lateEvery == modemsTurn || s.slowWrites > 0 && seed%5 == 0) {
		s.modemsDie()
		return s.text.String()
	}
	s.workload()
	if quietGrid(seed) && s.calm == 0 && seed%3 == 0 {
		s.visitsToQuietRelays()
		return s.text.String()
	}
	if s.calm > 0 {
		s.longAbsence()
		return s.text.String()
	}
	if seed%linkEvery == linkEvery/2 {
		s.badLink(seed / linkEvery)
		return s.text.String()
	}
	if seed%soloEvery == soloEvery-1 {
		s.solo(seed/soloEvery, planned)
		return s.text.String()
	}
	if holdsWrites(seed) {
		s.writesLandLate()
		return s.text.String()
	}
	if holdsClosings(seed) {
		s.closingsLandLate()
		return s.text.String()
	}
	if seed%lateEvery == restartTurn {
		s.invertersRestart(planned)
		return s.text.String()
	}
	if s.remote {
		s.sitesKeepRestarting()
		s.crewsWaver(seed)
		return s.text.String()
	}
	if plot := s.againstRelays(seed % lateEvery); plot != nil {
		plot()
		return s.text.String()
	}
	if hasANeededRelay(planned) && s.chance(0.7) {
		s.fireMeetsABypass()
		if s.chance(0.3) {
			return s.text.String()
		}
	}
	if hasFireDayTie(planned) && s.chance(0.8) {
		s.tiesOnAFireDay()
	}
	// Leaving most kinds out of each run lets the rest go deep.
	for range 1 + s.IntN(4) {
		plot := oneOf(s.Rand, plots...)
		if s.modal && s.chance(0.5) {
			plot = oneOf(s.Rand, modePlots...)
		}
		for range 1 + s.IntN(5) {
			plot(s, s.moment())
		}
	}
	s.crewsWaver(seed)
	s.machinesFail(seed)
	return s.text.String()
}

// In a third of the seeds the agents' processes are busy, so that changes which move no relay wait for a tick, and zones
// at rest are in lulls. In another sixth the load of each process comes and goes, in spells of 30 ms to 10 s.
//
//reference:testbed What a seed draws
func (s *script) load(seed uint64) {
	own := script{Rand: timeline.Dice(seed).For(9).Rand()}
	if own.IntN(3) == 0 {
		s.line("load = %v", oneOf(own.Rand, 0.3, 0.5, 0.6, 1, 1))
	} else if own.IntN(4) == 0 {
		s.line("load = %v\nload_spell = %q", oneOf(own.Rand, 0.3, 0.5, 0.5, 1), own.span(30*time.Millisecond, 10*time.Second))
	}
}

// A third of the grids have modes: fast trip, islands and restoration. Some have 4 groups, slow switching, a dwell time, a
// daily budget, or remote or nameplate sites.
//
//reference:testbed What a seed draws
func (s *script) grid(seed uint64) {
	number := gridOf(seed)
	random := timeline.Dice(number).For(2).Rand()
	s.feeders = oneOf(random, 1, 1, 2, 2, 2, 3)
	s.sites = s.feeders * (2 + random.IntN(4))
	s.line("\n[grid]\nfeeders = %d\nrelays = %d\nsites = %d\nseed = %d", s.feeders, s.feeders*(4+random.IntN(7)), s.sites, number)
	s.agents = oneOf(random, 3, 3, 5)
	s.line("agents = %d", s.agents)
	if s.modal {
		s.line("profile = \"mixed\"\nfire_risk = 1\nislands = %v\nmachines = %v", oneOf(random, 0.5, 1), oneOf(random, 0, 0, 0.5))
		s.line("dead_transfer = %t", random.IntN(3) > 0)
		if random.IntN(10) == 0 {
			s.line("switch_time = %q\naccept_blind = true", oneOf(random, "200ms", "1s"))
		}
	} else {
		s.line("groups = %d", oneOf(random, 6, 6, 4))
		s.line("switch_time = %q", oneOf(random, "4ms", "4ms", "4ms", "4ms", "4ms", "1ms", "20ms", "20ms", "200ms", "1s"))
	}
	bound := oneOf[time.Duration](random, 50, 50, 50, 20, 150, 500) * time.Millisecond
	s.line("write_bound = %q\nboot = %q", max(bound, s.slowWrites), oneOf(random, "5s", "5s", "5s", "2s", "3s", "8s"))
	remote := oneOf(s.Rand, 0, 0, 0.5, 1)
	if s.remote {
		remote = 1
	}
	s.line("remote = %v\nobey = %q\nsole_writer = %t\nkept_off = %t", remote, oneOf(s.Rand, "0s", "0s", "10ms", "100ms"), s.chance(0.9), keptOff(seed))
	if quietGrid(seed) {
		s.line(`gateway = "plain"`)
	}
	s.line("every_group = %t", random.IntN(4) > 0)
	if extra := oneOf(random, "", "", "", "", "", "", "ties = false", "ties = false", `dwell = "2s"`, "daily_switches = 12", `control = "nameplate"`); extra != "" {
		s.line("%s", extra)
	}
}

// For 10 to 35 s there are churn, mass trips, transfers, requests for modes and faults, and up to four kinds of failure, each
// up to five times. Then at least 23 s follow with none, in which every zone must converge.
//
//reference:testbed What a seed draws
func (s *script) workload() {
	if s.modal {
		s.modeWorkload()
	}
	// Whatever the failures leave undone shows only if the workload stops with them.
	s.event(0, s.rough, "churn", "rate = %.3f\nskew = %.2f", s.spread(0.5, 30), 2*s.Float64())
	if !s.faultless {
		s.event(0, s.rough, "short_circuit", "rate = %.3f\nduring_switch = %.2f", s.spread(0.1, 2), s.Float64())
	}
	if s.feeders > 1 && s.chance(0.8) {
		s.event(0, s.rough, "switching", "rate = %.3f", s.spread(0.2, 3))
	}
	for range s.IntN(4) {
		s.event(s.moment(), s.length(), "mass_trip", "fraction = %.2f", oneOf(s.Rand, 0.45, 0.8, 1))
	}
	if s.chance(0.2) {
		s.event(s.moment(), s.length(), "cloud_front", "sites = %d", s.sites)
	}
	if s.chance(0.1) {
		s.event(0, s.rough, "day", "")
	}
	if s.chance(0.1) {
		s.event(0, s.rough, "open_switch", "rate = 0.3")
	}
	if s.chance(0.1) {
		s.event(s.moment(), s.length(), "outage", "fraction = 1")
	}
}

func (s *script) line(format string, args ...any) { fmt.Fprintf(&s.text, format+"\n", args...) }

// event writes one event, cut short so that it ends before the healed phase.
func (s *script) event(at, length time.Duration, kind, fields string, args ...any) {
	if at < s.rough {
		s.line("\n[[event]]\nkind = %q\nat = %q\nfor = %q", kind, s.calm+at, min(length, s.rough-at))
		s.line(fields, args...)
	}
}

// forGood writes an event that the healed phase does not end. One at 0 has always been so.
func (s *script) forGood(at time.Duration, kind, fields string, args ...any) {
	if at > 0 {
		at += s.calm
	}
	s.line("\n[[event]]\nkind = %q\nat = %q\nfor = \"1h\"", kind, at)
	s.line(fields, args...)
}

func (s *script) chance(share float64) bool { return s.Float64() < share }

// spread is a draw that is even in the logarithm, so that every scale is tried.
func (s *script) spread(low, high float64) float64 { return low * math.Pow(high/low, s.Float64()) }

func (s *script) span(low, high time.Duration) time.Duration {
	return time.Duration(s.spread(float64(low), float64(high))).Round(time.Microsecond)
}

func (s *script) moment() time.Duration {
	return time.Duration(s.Int64N(int64(s.rough))).Round(time.Microsecond)
}

// length is as often a blink as it is longer than a lease.
func (s *script) length() time.Duration {
	if s.chance(0.5) {
		return s.span(time.Millisecond, 2*time.Second)
	}
	return s.span(2*time.Second, 18*time.Second)
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }
