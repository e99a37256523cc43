package search

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// machinesFail has dice of its own, so the rest of the seed is as it would be without it.
//
// In a third of the seeds that mix failures, whole servers and substations fail too, whether their nodes share a process or not.
// They are killed, paused or cut off, die silently, lose power in mid-write, or have a disk that is slow, full, old or empty.
// Single agents fail inside a process that runs on, or while it is paused.
//
//reference:testbed What a seed draws
func (s *script) machinesFail(seed uint64) {
	s.Rand = timeline.Dice(seed).For(41).Rand()
	if !s.chance(1.0 / 3) {
		return
	}
	for range 1 + s.IntN(3) {
		plot := oneOf(s.Rand, machinePlots...)
		for range 1 + s.IntN(3) {
			plot(s, s.moment())
		}
	}
}

var machinePlots = []func(s *script, at time.Duration){
	func(s *script, at time.Duration) {
		s.event(at, s.length(), oneOf(s.Rand, "kill", "pause"), "target = %q\ncount = %d", s.anyMachine(), oneOf(s.Rand, 1, 1, 1, 2, 5))
	},
	func(s *script, at time.Duration) {
		s.event(at, s.length(), "partition", "target = %q\none_way = %t", s.anyMachine(), s.chance(0.4))
	},
	func(s *script, at time.Duration) {
		s.onServer(s.anyServer(), at, s.length(), oneOf(s.Rand, "wipe", "stale_disk", "full_disk"))
	},
	(*script).serverDiesSilently,
	(*script).serversLosePowerInMidWrite,
	(*script).serverFailsAtAStep,
	(*script).agentFailsInsideAServer,
	(*script).serversRestartInTurn,
}

func (s *script) anyMachine() string { return oneOf(s.Rand, "server", "server", "substation") }

func (s *script) anyServer() int { return 1 + s.IntN(s.agents) }

func (s *script) onServer(server int, at, length time.Duration, kind string) {
	s.event(at, length, kind, "target = \"server\"\nonly = %d", server)
}

// serverDiesSilently leaves no kernel to refuse its datagrams.
func (s *script) serverDiesSilently(at time.Duration) {
	server, length := s.anyServer(), s.length()
	s.onServer(server, at, length, "partition")
	s.onServer(server, at, length, "kill")
}

// serversLosePowerInMidWrite has slow flushes carry several zones' states as the power goes.
func (s *script) serversLosePowerInMidWrite(at time.Duration) {
	slow := s.span(200*time.Millisecond, 2*time.Second)
	s.event(at, slow, "churn", "rate = 30")
	s.event(at, slow, "slow_disk", "target = \"server\"\ncount = %d\ndelay = %q", oneOf(s.Rand, 1, 2, 5), s.span(5*time.Millisecond, 500*time.Millisecond))
	s.event(at+slow-time.Millisecond, s.blink(), "kill", "target = \"server\"\ncount = %d", oneOf(s.Rand, 1, 2, 5, 5))
	if s.chance(0.3) {
		s.event(at+slow-time.Millisecond, s.length(), "kill", "target = \"substation\"")
	}
}

func (s *script) serverFailsAtAStep(at time.Duration) {
	step := aim{s, at, oneOf(s.Rand, "stored", "certified", "elected", "recovered", "active")}
	step.strike(oneOf(s.Rand, 0, s.blink()), s.length(), oneOf(s.Rand, "kill", "pause", "partition"), "target = %q", s.anyMachine())
}

// agentFailsInsideAServer has its neighbours' process speak, or wake, while it cannot.
func (s *script) agentFailsInsideAServer(at time.Duration) {
	length := s.length()
	s.event(at, length, oneOf(s.Rand, "kill", "pause", "partition"), "target = %q", oneOf(s.Rand, "leader", "follower"))
	s.onServer(s.anyServer(), at+oneOf(s.Rand, 0, length/2), s.length(), oneOf(s.Rand, "pause", "partition"))
}

func (s *script) serversRestartInTurn(at time.Duration) {
	for server := 1; server <= s.agents; server++ {
		down := s.blink()
		s.onServer(server, at, down, "kill")
		at += down + s.span(10*time.Millisecond, 3*time.Second)
	}
}
