package search

import (
	"fmt"
	"time"
)

// This file has the plots whose failures wait for a step of the protocol, and strike just after it.

// aim is a record that failures wait for, from a moment on. Those with the same aim meet the same record.
type aim struct {
	*script
	at time.Duration
	on string
}

// longestWait is how long a failure waits for its record.
const longestWait = 3 * time.Second

// strike writes a failure that begins lag after the record, cut short to end before the healed phase.
func (a aim) strike(lag, length time.Duration, kind, fields string, args ...any) {
	if room := a.rough - a.at - longestWait - lag; room > 0 {
		a.event(a.at, min(length, room), kind, "on = %q\nwait = %q\nlag = %q\n%s", a.on, longestWait, lag, fmt.Sprintf(fields, args...))
	}
}

func (s *script) blink() time.Duration { return s.span(100*time.Microsecond, 20*time.Millisecond) }

// restart is mostly one that loses a field node's memory, since only then does it follow a deposed leader.
func (s *script) restart() string { return oneOf(s.Rand, "kill", "wipe", "wipe") }

// anyAim strikes a few blows of any kind after any step.
func (s *script) anyAim(at time.Duration) {
	a := aim{s, at, oneOf(s.Rand, "stored", "certified", "completed", "active", "reported", "limited", "moved", "pickup", "elected", "recovered", "start")}
	if a.on == "elected" || a.on == "recovered" || a.on == "start" {
		s.hit(at, s.length(), "kill", oneOf(s.Rand, "leader", s.anyone()))
	}
	for range 1 + s.IntN(3) {
		kind, target := oneOf(s.Rand, "kill", "pause", "partition"), oneOf(s.Rand, "subject", s.anyone())
		a.strike(oneOf(s.Rand, 0, s.blink()), oneOf(s.Rand, s.blink(), s.length()), kind, "target = %q\ncount = %d", target, s.count())
	}
}

// twoLeaders restarts relays or sites in the moment when a leader has been replaced and does not know it.
// They then hear only the old one, while the wishes of the sites swing.
func (s *script) twoLeaders(at time.Duration) {
	s.event(at, 2*time.Second, "partition", "target = \"leader\"\ncount = 100\nagents_only = true")
	s.event(at, s.span(100*time.Millisecond, 400*time.Millisecond), "mass_trip", "fraction = 1")
	a, lag := aim{s, at, "elected"}, s.span(10*time.Millisecond, 200*time.Millisecond)
	a.strike(lag, s.blink(), s.restart(), "target = %q\ncount = 100", oneOf(s.Rand, "site", "site", "relay"))
	a.strike(lag, s.length(), oneOf(s.Rand, "partition", "pause"), "target = \"leader\"")
}

// aheadOfTheLeader restarts relays that hold an epoch which their leader has yet to see certified:
// the followers that can sign are mute to it, and those that answer it cannot write.
func (s *script) aheadOfTheLeader(at time.Duration) {
	for range 5 {
		at += s.ahead(at, s.span(300*time.Millisecond, time.Second), s.count())
	}
}

func (s *script) oftenAhead() {
	for at := time.Duration(0); at < s.rough; at += 200 * time.Millisecond {
		at += s.ahead(at, 800*time.Millisecond, 100)
	}
}

// ahead does that once, with some relays ignoring their moves, and returns its length.
func (s *script) ahead(at, length time.Duration, ignoring int) time.Duration {
	s.event(at, length, "churn", "rate = 30")
	s.event(at, length, "partition", "target = \"agent\"\ncount = %d\nagents_only = true\ndirection = \"out\"", s.feeders*s.agents/2)
	s.event(at, length, "slow_disk", "target = \"agent\"\ncount = %d\ndelay = \"1s\"", s.feeders*s.agents/2)
	s.event(at, length, "bad_writes", "count = %d\nmode = \"ignored\"", ignoring)
	aim{s, at, "completed"}.strike(s.blink(), s.blink(), "kill", "target = \"relay\"\ncount = 100")
	return length
}

// tieRestarts restarts the node of a tie that has just moved, and keeps it from its zones.
func (s *script) tieRestarts(at time.Duration) {
	s.event(at, longestWait, "switching", "rate = 3")
	a, lag := aim{s, at, "moved"}, s.blink()
	a.strike(lag, s.blink(), "kill", "target = \"subject\"")
	a.strike(lag+20*time.Millisecond+s.blink(), 5*time.Second, oneOf(s.Rand, "partition", "pause"), "target = \"subject\"")
	s.event(at, 2*longestWait, "churn", "rate = 20")
}

// leasesUnderStrain silences some relays while the others cannot be moved, for want of an epoch or because
// they ignore it. Those are then renewed up to the very limit that the silent ones set.
func (s *script) leasesUnderStrain(at time.Duration) {
	if s.chance(0.5) {
		s.drift()
	} else {
		s.event(at, s.length(), "pause", "target = \"relay\"\ncount = %d", s.count())
		s.event(max(0, at-time.Second), 2*time.Second, "network", "jitter = %q", s.span(20*time.Millisecond, 400*time.Millisecond))
	}
	if s.chance(0.5) {
		s.event(at, 6*time.Second, "slow_disk", "target = \"agent\"\ncount = 100\ndelay = \"6s\"")
	} else {
		s.event(at, 6*time.Second, "bad_writes", "count = 100\nmode = \"ignored\"")
	}
	s.event(at, 6*time.Second, "partition", "target = \"relay\"\ncount = %d", s.feeders*(1+s.IntN(3)))
}

// risesUnderStrain has every site fall and ask to rise again, time after time, while a leased relay is
// silent and no epoch can move the others.
func (s *script) risesUnderStrain() {
	for at := time.Second; at < s.rough; at += 4 * time.Second {
		s.event(at, 3*time.Second, "slow_disk", "target = \"agent\"\ncount = 100\ndelay = \"3s\"")
		s.event(at, 3*time.Second, "partition", "target = \"relay\"\nleased = true\ncount = %d", s.feeders)
		s.event(at+s.blink(), 3*time.Second, "mass_trip", "fraction = 1")
		s.event(at+3*time.Second, 800*time.Millisecond, "churn", "rate = 10")
	}
}

// movesAreIgnored silences some leased relays, time after time, while their backups ignore the moves to slower groups.
// Those come with long leases, which the fast groups must not get.
func (s *script) movesAreIgnored() {
	for at := 2 * time.Second; at < s.rough; at += 6 * time.Second {
		s.event(at, 3*time.Second, "bad_writes", "count = 100\nmode = \"ignored\"")
		s.event(at, 3*time.Second, "partition", "target = \"relay\"\nleased = true\ncount = %d", s.feeders*(1+s.IntN(2)))
	}
}

// restartsOnSlowTimers restarts every node while writes are on their way to relays whose timers lose on the agents' clocks.
// A leader then has only the nodes' word for when each lease ends.
func (s *script) restartsOnSlowTimers() {
	s.event(0, s.rough, "device_clock", "count = 100\ndrift = -0.01")
	s.event(0, s.rough, "clock", "target = \"agent\"\ncount = 100\ndrift = 0.01")
	s.event(0, s.rough, "bad_writes", "count = 100\nmode = \"slow\"")
	for at := time.Second; at < s.rough; at += 4 * time.Second {
		aim{s, at, "completed"}.strike(oneOf(s.Rand, 0, s.blink()), s.blink(), "kill", "target = \"relay\"\ncount = 100")
	}
}

// longestLease has everything conspire to keep a relay on its group: slow clocks, the slowest
// writes, and a silence that begins just after its newest stamp has left.
func (s *script) longestLease(at time.Duration) {
	s.event(0, s.rough, "clock", "target = \"relay\"\ncount = 100\ndrift = -0.01")
	s.event(0, s.rough, "device_clock", "count = 100\ndrift = -0.01")
	a := aim{s, at / 2, oneOf(s.Rand, "active", "adopted")}
	a.strike(s.blink(), 7*time.Second, "partition", "target = \"relay\"\ncount = 100\ndirection = \"out\"")
	a.strike(0, 7*time.Second, "bad_writes", "count = 100\nmode = \"slow\"")
}

// reportOutlivesItsTerm holds up the relays' first answers to a leader until it may have been elected
// again. Its successor has moved them meanwhile, and nothing newer gets through.
func (s *script) reportOutlivesItsTerm() {
	for at := time.Second; at+5*time.Second < s.rough; at += 5 * time.Second {
		s.event(at, 300*time.Millisecond, "pause", "target = \"leader\"\ncount = 100")
		s.event(at+400*time.Millisecond, 3*time.Second, "mass_trip", "fraction = 1")
		a := aim{s, at + 20*time.Millisecond, "adopted"}
		a.strike(0, 3*time.Millisecond, "network", "delay = %q", s.span(1600*time.Millisecond, 2200*time.Millisecond))
		a.strike(0, 500*time.Millisecond, "partition", "target = \"leader\"")
		a.strike(time.Second, 1500*time.Millisecond, "partition", "target = \"relay\"\ncount = 100\ndirection = \"out\"")
		a.strike(time.Second, 1500*time.Millisecond, "pause", "target = \"leader\"")
	}
}

// readingOutlivesItsTerm freezes a node as it reads its relay for a new leader. The relay falls back, and
// the node wakes to that reading and to the next leader.
func (s *script) readingOutlivesItsTerm() {
	for at := time.Second; at+10*time.Second < s.rough; at += 8 * time.Second {
		s.event(at, 300*time.Millisecond, "pause", "target = \"leader\"\ncount = 100")
		a := aim{s, at + 20*time.Millisecond, "adopted"}
		a.strike(300*time.Microsecond, 6500*time.Millisecond, "pause", "target = \"relay\"\ncount = 100")
		a.strike(5500*time.Millisecond, 300*time.Millisecond, "pause", "target = \"leader\"")
	}
}
