package search

import "time"

// plots are the ways in which things go wrong. The simple ones may happen to combine; the
// others line up failures that chance would seldom bring together.
//
// The failures are every kind that a scenario has, and patterns that line up what chance seldom would. Examples are a power cut
// while the disks lag, a restart while two agents think that they lead, a write that races the relay's timer, the loss of every
// disk in mid-change, and people who come and go while a node is frozen.
//
//reference:testbed What a seed draws
var plots = []func(s *script, at time.Duration){
	func(s *script, at time.Duration) { s.hit(at, s.length(), "kill", s.anyone()) },
	func(s *script, at time.Duration) { s.hit(at, s.length(), "pause", s.anyone()) },
	func(s *script, at time.Duration) { s.loseDisk(at, s.length(), oneOf(s.Rand, "leader", "agent")) },
	func(s *script, at time.Duration) { s.cut(at, s.length(), s.anyone()) },
	func(s *script, at time.Duration) { s.cut(at, s.length(), oneOf(s.Rand, "relay", "zone")) },
	func(s *script, at time.Duration) { s.badNetwork(at, s.length()) },
	func(s *script, at time.Duration) {
		s.hit(at, s.length(), "full_disk", oneOf(s.Rand, "leader", "agent"))
	},
	func(s *script, at time.Duration) { s.slowDisks(at, s.length()) },
	(*script).badClocks,
	(*script).powerCut,
	(*script).forgetfulMajority,
	(*script).slowLeaderRestarts,
	(*script).leaderAfterLeader,
	(*script).lateThenSilent,
	(*script).restartInTheDark,
	(*script).halfConnectedLeader,
	(*script).cutInTurn,
	(*script).overtakingGrants,
	(*script).promiseRunsOut,
	(*script).anyAim,
	(*script).anyAim,
	(*script).slowLinks,
	(*script).twoLeaders,
	(*script).aheadOfTheLeader,
	(*script).tieRestarts,
	(*script).leasesUnderStrain,
	(*script).longestLease,
	(*script).everyDiskLost,
	(*script).anyDevices,
	(*script).anyDevices,
	(*script).anyDevices,
	(*script).anyInverters,
	(*script).anyInverters,
	(*script).inMidWrite,
	(*script).restartApart,
	(*script).personUnseen,
	(*script).pickupsLinger,
	(*script).nearTheTimeout,
	(*script).deadWatchdogs,
	(*script).anyHold,
	(*script).ordersCross,
}

func (s *script) anyone() string { return oneOf(s.Rand, "leader", "agent", "relay", "site") }

// count is a few of a population, or all of it.
func (s *script) count() int { return oneOf(s.Rand, 1, 1, 2, 3, 5, 8, 100) }

func (s *script) hit(at, length time.Duration, kind, target string) {
	s.event(at, length, kind, "target = %q\ncount = %d", target, s.count())
}

// loseDisk takes one disk in each zone. The timeline spares a zone that is still recovering.
func (s *script) loseDisk(at, length time.Duration, target string) {
	s.event(at, length, oneOf(s.Rand, "wipe", "stale_disk"), "target = %q\ncount = %d", target, s.feeders)
}

func (s *script) cut(at, length time.Duration, target string) {
	s.event(at, length, "partition", "target = %q\ncount = %d\none_way = %t", target, s.count(), s.chance(0.4))
}

func (s *script) badNetwork(at, length time.Duration) {
	s.event(at, length, "network", "delay = %q\njitter = %q\nloss = %.2f\nduplicate = %.2f\nreorder = %.2f",
		s.span(time.Millisecond, 300*time.Millisecond), s.span(time.Millisecond, 3*time.Second),
		oneOf(s.Rand, 0, 0.01, 0.1, 0.3, 0.6), oneOf(s.Rand, 0, 0.1, 0.5), oneOf(s.Rand, 0, 0.3))
}

func (s *script) slowDisks(at, length time.Duration) {
	s.event(at, length, "slow_disk", "target = \"agent\"\ncount = %d\ndelay = %q", s.count(), s.span(2*time.Millisecond, 2*time.Second))
}

// badClocks sets clocks against each other, as far as is assumed, and then tries the leases.
//
// All failures stay within the promises' assumptions. Clocks drift by at most 1%, and a relay drops out between faults.
//
//reference:testbed What a seed draws
func (s *script) badClocks(at time.Duration) {
	s.drift()
	s.cut(at, s.length(), s.anyone())
}

func (s *script) drift() {
	for _, target := range []string{"agent", "relay", "relay", "site"} {
		s.event(0, s.rough, "clock", "target = %q\ncount = %d\ndrift = %v\nstep = %q",
			target, s.count(), oneOf(s.Rand, -0.01, 0.01), oneOf(s.Rand, -time.Minute, time.Minute))
	}
	for _, drift := range []float64{-0.01, 0.01} {
		s.event(0, s.rough, "device_clock", "count = %d\ndrift = %v", s.count(), drift)
	}
}

// powerCut takes all agents while their disks are behind, and sometimes everything else.
func (s *script) powerCut(at time.Duration) {
	s.slowDisks(max(0, at-time.Second), time.Second)
	for _, target := range []string{"agent", "relay", "site"}[:1+s.IntN(3)] {
		s.event(at, s.length(), "kill", "target = %q\ncount = 100", target)
	}
}

// forgetfulMajority lets some agents fall behind, and has them meet one that lost its disk
// while the leader is away.
func (s *script) forgetfulMajority(at time.Duration) {
	behind := s.span(200*time.Millisecond, 4*time.Second)
	s.event(at, behind, oneOf(s.Rand, "partition", "full_disk"), "target = \"agent\"\ncount = %d", s.feeders*(1+s.IntN(2)))
	s.loseDisk(at+behind, s.span(time.Millisecond, 100*time.Millisecond), oneOf(s.Rand, "agent", "agent", "leader"))
	s.event(at+behind, s.length(), oneOf(s.Rand, "partition", "pause", "kill"), "target = \"leader\"\ncount = 100")
}

// everyDiskLost empties a whole zone, which an operator then begins again.
func (s *script) everyDiskLost(at time.Duration) {
	s.event(at, s.length(), "wipe", "target = \"agent\"\ncount = 100\nsame_feeder = true")
}

// leaderAfterLeader removes each leader soon after its election.
func (s *script) leaderAfterLeader(at time.Duration) {
	if s.chance(0.5) {
		s.badNetwork(at, s.length())
	}
	for range 2 + s.IntN(5) {
		gap := s.span(100*time.Millisecond, 2*time.Second)
		s.event(at, time.Duration(float64(gap)*s.spread(0.1, 3)), oneOf(s.Rand, "partition", "pause", "kill"), "target = \"leader\"\ncount = 100")
		at += gap
	}
}

// lateThenSilent makes the last grants before a silence arrive long after they were sent.
func (s *script) lateThenSilent(at time.Duration) {
	late := s.span(300*time.Millisecond, 4*time.Second)
	if s.chance(0.5) {
		s.event(at, late/4, "network", "jitter = %q", late)
	} else {
		s.hit(at, late, "pause", oneOf(s.Rand, "relay", "site"))
	}
	s.event(at+late/4, s.span(5*time.Second, 18*time.Second), oneOf(s.Rand, "partition", "kill"), "target = \"agent\"\ncount = 100")
}

// restartInTheDark restarts relays or sites while they can reach no leader.
func (s *script) restartInTheDark(at time.Duration) {
	s.cut(at, s.span(2*time.Second, 18*time.Second), oneOf(s.Rand, "zone", "relay", "site"))
	s.hit(at+s.span(time.Millisecond, time.Second), s.span(time.Millisecond, time.Second), "kill", oneOf(s.Rand, "relay", "site"))
}

// sitesKeepRestarting starts nodes again on one clock, within their abstention or long after it, and some on old copies of their memory.
// At last they start in the dark, with relays that count on them to stay low, and want to rise.
//
// One seed in 50 has only sites with no device, whose nodes keep restarting on one clock, some from old copies of their memory.
//
//reference:testbed What a seed draws
func (s *script) sitesKeepRestarting() {
	restart := func(at time.Duration) {
		s.event(at, s.span(time.Millisecond, 300*time.Millisecond), oneOf(s.Rand, "kill", "kill", "stale_disk"), "target = \"site\"\ncount = 100\nprocess_only = %t", s.chance(0.97))
	}
	longest, last := oneOf(s.Rand, 2900*time.Millisecond, 2900*time.Millisecond, 8*time.Second, 30*time.Second), s.rough-s.span(time.Second, 6*time.Second)
	for at := s.blink(); at < last; at += s.span(longest/2, longest) {
		restart(at)
	}
	s.event(max(0, last-5*time.Second), 5*time.Second, "mass_trip", "fraction = 1")
	s.event(last, s.rough, "partition", "target = \"site\"\ncount = 100")
	restart(last)
	for range s.IntN(2) * s.IntN(4) {
		s.cut(s.moment(), s.length(), oneOf(s.Rand, "site", "site", "relay", "zone"))
	}
	if s.chance(0.3) {
		s.drift()
	}
}

// halfConnectedLeader leaves a leader its relays and sites while the others replace it, or cannot.
func (s *script) halfConnectedLeader(at time.Duration) {
	if s.chance(0.3) {
		s.slowLinks(2 * max(0, at-3*time.Second)) // on which it is slow to give up
	}
	s.event(at, s.length(), "partition", "target = %q\ncount = 100\nagents_only = true\none_way = %t", oneOf(s.Rand, "leader", "agent"), s.chance(0.3))
	if s.chance(0.5) {
		s.cut(at+s.span(20*time.Millisecond, time.Second), s.length(), oneOf(s.Rand, "relay", "agent", "zone"))
	}
}

// cutInTurn cuts some relays off a moment before the rest, so that their leases are out of
// step, and has faults hold up the fallbacks.
func (s *script) cutInTurn(at time.Duration) {
	s.event(at, 8*time.Second, "partition", "target = \"relay\"\ncount = %d\none_way = %t", s.feeders*(1+s.IntN(3)), s.chance(0.3))
	s.event(at+s.span(50*time.Millisecond, 2*time.Second), 8*time.Second, "partition", "target = \"relay\"\ncount = 100")
	s.event(at+time.Second, 5*time.Second, "short_circuit", "rate = 2")
}

// promiseRunsOut keeps the zone from moving its relays while sites that wait for a permit are
// released: by cutting them off, or by stalling every disk, which leaves it able to renew.
func (s *script) promiseRunsOut(at time.Duration) {
	at /= 3
	s.event(max(0, at-time.Second), 3*time.Second, "mass_trip", "fraction = 1")
	s.event(at, 18*time.Second, "partition", "target = \"site\"\ncount = %d", s.count())
	if s.chance(0.5) {
		s.cut(at+s.span(5*time.Second, 13*time.Second), 8*time.Second, oneOf(s.Rand, "relay", "zone"))
	} else {
		s.event(at+s.span(time.Second, 6*time.Second), 12*time.Second, "slow_disk", "target = \"agent\"\ncount = 100\ndelay = \"12s\"")
	}
}

// overtakingGrants retargets relays faster than a jittery network delivers their grants.
func (s *script) overtakingGrants(at time.Duration) {
	s.event(at, 3*time.Second, "network", "jitter = %q\nreorder = 0.3", s.span(5*time.Millisecond, 80*time.Millisecond))
	s.event(at, 3*time.Second, "churn", "rate = 60")
}

// slowLinks is a radio network on which some leases cannot be kept in order, under wishes that swing.
func (s *script) slowLinks(at time.Duration) {
	length := s.span(5*time.Second, 18*time.Second)
	s.event(at/2, length, "network", "delay = %q\njitter = %q", s.span(60*time.Millisecond, 400*time.Millisecond), s.blink())
	s.event(at/2, length, "churn", "rate = %.3f", s.spread(2, 20))
}

// leaderForgets rolls back the disk of a leader, one of whose followers is behind, and takes another
// agent away as soon as it has recovered.
func (s *script) leaderForgets() {
	for at := time.Second; at < 4*time.Second; at += 2 * time.Second {
		s.event(at, 500*time.Millisecond, "churn", "rate = 20")
		s.event(at, 500*time.Millisecond, "partition", "target = \"agent\"\ncount = %d", s.feeders*(s.agents/2))
		s.event(at+500*time.Millisecond, time.Millisecond, "stale_disk", "target = \"leader\"\ncount = 100")
		aim{s, at + 500*time.Millisecond, "recovered"}.strike(0, time.Second, "pause", "target = \"agent\"\ncount = %d", s.agents/2)
	}
}

// fullThenCut fills every disk for a moment, and then cuts the agents' power.
func (s *script) fullThenCut() {
	for at := time.Second; at+2*time.Second < s.rough; at += 2 * time.Second {
		full := s.span(5*time.Millisecond, 300*time.Millisecond)
		s.event(at, full, "churn", "rate = 50")
		s.event(at, full, "full_disk", "target = \"agent\"\ncount = %d", oneOf(s.Rand, s.feeders*(s.agents-1), 100))
		s.event(at+full, s.blink(), "kill", "target = \"agent\"\ncount = 100")
	}
}
