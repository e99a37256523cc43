package search

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// lateOperation is long enough for a procedure that the failures have held up from its start.
const lateOperation = 30 * time.Second

// One grid with modes in keptEvery rolls out a plan for the same load, so that its feeders may keep their modes.
const keptEvery = 4

// Operating returns the scenario file that a seed stands for in a search of one procedure: a
// storm, with kills and partitions from the moment that the procedure starts, and other failures.
//
// With `--operation`, each seed also carries out one procedure, with a storm, a kill and a partition as it starts. The seed
// fails if the procedure does not finish. Before a rollout the operator takes each zone that may not keep its mode to `normal`,
// and nothing asks for a switch until it is over.
//
//reference:testbed What a seed draws
func Operating(procedure scenario.Procedure, seed uint64) string {
	s := &script{Rand: timeline.Dice(seed).For(4).Rand(), modal: modal(seed), operating: true}
	s.rough = s.span(20*time.Second, 40*time.Second)
	end := s.rough + lateOperation
	if s.modal {
		end += healed // a rollout first waits for normal
	}
	s.line("name = \"%s-%d\"\nseed = %d\nduration = %q", procedure, seed, seed, end+healed)
	s.grid(seed)
	s.line("\n[network]\ndelay = %q\njitter = %q", s.span(10*time.Microsecond, 5*time.Millisecond), s.span(10*time.Microsecond, 3*time.Millisecond))
	at, pace := s.span(100*time.Millisecond, 4*time.Second), s.span(50*time.Millisecond, 2*time.Second)
	s.line("\n[operation]\nkind = %q\nat = %q\npace = %q", procedure, at, pace)
	if procedure == scenario.Rollout {
		// Seeds that share a grid share its plans.
		random := timeline.Dice(gridOf(seed)).For(5).Rand()
		growth := oneOf(random, 0.1, 0.3, 0.5)
		if s.modal && gridOf(seed)%keptEvery == 1 {
			growth = 0
		}
		s.line("load_growth = %v\nbackwards = %t", growth, random.IntN(2) == 0)
		s.line("scheme = %q", oneOf(random, "leases", "leases", "independent"))
	}
	if s.workload(); s.modal {
		// Modes are in use when the procedure starts, and again once it is done.
		s.request(at/2, s.length())
		s.late(end-3*time.Second, "island", "planned = true")
		s.late(end-2*time.Second, "restoration", "rate = 5")
		if s.chance(0.5) {
			oneOf(s.Rand, modePlots...)(s, s.moment())
		}
	}
	s.event(at, s.rough, "short_circuit", "rate = 1")
	s.hit(at+s.span(time.Millisecond, 2*pace), s.length(), "kill", s.anyone())
	s.cut(at+s.span(time.Millisecond, 2*pace), s.length(), oneOf(s.Rand, "leader", "agent", "relay", "site", "zone"))
	for range s.IntN(4) {
		s.hit(s.moment(), s.length(), oneOf(s.Rand, "kill", "partition"), s.anyone())
	}
	for range s.IntN(3) {
		plots[s.IntN(len(plots))](s, s.moment())
	}
	if s.modal && s.chance(0.5) {
		s.standingOrder(at/4, end-5*time.Second) // a day of fire risk
	}
	return s.text.String()
}

// late writes a short event in the healed phase.
func (s *script) late(at time.Duration, kind, fields string) {
	s.line("\n[[event]]\nkind = %q\nat = %q\nfor = \"500ms\"\n%s", kind, at, fields)
}
