package search

import (
	"fmt"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// This file has the plots against relays themselves, as opposed to their nodes.

var deviceFailures = []string{"restart_device", "local_control", "bad_writes", "lost_reports", "stuck_pickup", "drop_connection"}

// deviceFields draws the details of a kind of failure.
func (s *script) deviceFields(kind string) string {
	switch kind {
	case "bad_writes":
		return fmt.Sprintf("mode = %q", oneOf(s.Rand, "mixed", "mixed", "refused", "slow", "lost", "late", "ignored", "failed", "unsure", "early"))
	case "stuck_pickup":
		return fmt.Sprintf("delay = %q", s.span(10*time.Millisecond, 3*time.Second))
	}
	return ""
}

func (s *script) hitDevices(at, length time.Duration, kind string) {
	fields := s.deviceFields(kind)
	if kind == "drop_connection" {
		fields = fmt.Sprint("doubted = ", s.chance(0.5))
	}
	s.event(at, length, kind, "count = %d\n%s", s.count(), fields)
}

// anyDevices has a few kinds of failure befall devices at once.
func (s *script) anyDevices(at time.Duration) {
	for range 1 + s.IntN(3) {
		s.hitDevices(at+s.blink(), s.length(), oneOf(s.Rand, deviceFailures...))
	}
}

// anyInverters has owners, bad writes or broken connections befall inverters, and sometimes their nodes die too.
func (s *script) anyInverters(at time.Duration) {
	kind := oneOf(s.Rand, "local_control", "bad_writes", "bad_writes", "drop_connection")
	s.event(at, s.length(), kind, "target = \"site\"\ncount = %d\n%s", s.count(), s.deviceFields(kind))
	if s.chance(0.5) {
		s.hit(at+s.length(), s.length(), oneOf(s.Rand, "kill", "pause", "partition"), "site")
	}
}

// inMidWrite takes a node, its device or the connection away while a selection is on its way.
func (s *script) inMidWrite(at time.Duration) {
	s.event(at, longestWait+time.Second, "churn", "rate = 20")
	s.event(at, longestWait+time.Second, "bad_writes", "count = 100\nmode = %q", oneOf(s.Rand, "slow", "late", "mixed", "unsure", "early"))
	for range 3 {
		a, kind := aim{s, at + s.span(time.Millisecond, time.Second), oneOf(s.Rand, "completed", "active")}, oneOf(s.Rand, "kill", "kill", "pause", oneOf(s.Rand, deviceFailures...))
		a.strike(s.blink(), oneOf(s.Rand, s.blink(), s.length()), kind, "target = \"subject\"\n%s", s.deviceFields(kind))
	}
}

// restartApart restarts a node and its device one after the other, and has the device come back to bad writes.
func (s *script) restartApart(at time.Duration) {
	s.hitDevices(at, s.length(), "restart_device")
	a := aim{s, at, "power_off"}
	a.strike(s.span(time.Millisecond, 7*time.Second), oneOf(s.Rand, s.blink(), s.length()), oneOf(s.Rand, "kill", "pause", "partition"), "target = \"subject\"")
	if s.chance(0.5) {
		a.strike(4*time.Second, s.length(), "bad_writes", "target = \"subject\"\n%s", s.deviceFields("bad_writes"))
	}
}

// personUnseen has a person come and go while the node, or its view of the device, is disturbed.
func (s *script) personUnseen(at time.Duration) {
	s.hitDevices(at, s.length(), "local_control")
	kind := oneOf(s.Rand, "kill", "pause", "partition", "lost_reports", "drop_connection", "restart_device")
	aim{s, at, oneOf(s.Rand, "local", "remote")}.strike(oneOf(s.Rand, 0, s.blink()), s.length(), kind, "target = \"subject\"")
}

// personStays leaves a person at a relay that may not report them, for longer than the zone has to end its leases.
func (s *script) personStays() {
	s.event(0, s.rough, "lost_reports", "count = %d", oneOf(s.Rand, 0, 100, 100))
	s.event(s.moment()/8, 15*time.Second, "local_control", "count = 1")
}

// peopleAreOverlooked tries each way in which a zone could lose track of whose choice a group is.
func (s *script) peopleAreOverlooked() {
	for at := time.Second; at+6*time.Second < s.rough; at += 7 * time.Second {
		oneOf(s.Rand, s.releaseIsLate, s.restoreIsLate, s.personIsForgotten, s.personIsForgotten)(at)
	}
}

// visitsTwice has people at every relay twice. It returns when the operator releases the first one's groups.
func (s *script) visitsTwice(at, afterRelease time.Duration) time.Duration {
	const visit = 550 * time.Millisecond // longer than any W, so that no node can miss it
	// If both choose alike, only the count of choices tells the second from the first.
	choice := "count = 100"
	if s.chance(0.7) {
		choice += "\nmode = \"fast-trip\""
	}
	s.event(at, visit, "local_control", "%s", choice)
	release := at + visit + time.Second
	s.event(release+afterRelease, visit, "local_control", "%s", choice)
	return release
}

// releaseIsLate keeps a release from its zone until the next person has left.
func (s *script) releaseIsLate(at time.Duration) {
	release := s.visitsTwice(at, 400*time.Millisecond)
	s.event(release-time.Millisecond, time.Second, "partition", "target = \"agent\"\ncount = 100\nagents_only = true")
}

// restoreIsLate has the next person come, and perhaps go, while the grant that follows a release is on its way.
func (s *script) restoreIsLate(at time.Duration) {
	release := s.visitsTwice(at, 50*time.Millisecond)
	logged := aim{s, release, "certified"}
	logged.strike(oneOf(s.Rand, 0, 0, s.blink()), 700*time.Millisecond, "network", "delay = %q", oneOf(s.Rand, "100ms", "700ms", "700ms"))
}

// personIsForgotten restarts a node and its leader just as a person leaves, who has held a change up. It is then reversed.
// Only a node that loses its memory too depends on the log.
func (s *script) personIsForgotten(at time.Duration) {
	s.event(at, 1500*time.Millisecond, "mode", "name = \"fast-trip\"")
	s.event(at+time.Second, 2*time.Second, "local_control", "count = 1\ngroup = %d", oneOf(s.Rand, 1, 1, 2, 3))
	s.event(at+3700*time.Millisecond, time.Second, "mode", "name = \"fast-trip\"")
	a := aim{s, at + 2*time.Second, "remote"}
	a.strike(0, s.blink(), oneOf(s.Rand, "kill", "wipe", "wipe"), "target = \"subject\"")
	a.strike(s.blink(), s.blink(), "kill", "target = \"leader\"")
}

// pickupsLinger keeps relays picked up, unseen by their nodes, while they are due to move or to fall back.
func (s *script) pickupsLinger(at time.Duration) {
	s.event(at, 8*time.Second, "stuck_pickup", "count = 100\n%s", s.deviceFields("stuck_pickup"))
	s.cutInTurn(at)
}

// nearTheTimeout has writes fail for about as long as a timer runs, so that the first to work, slowly, races it.
func (s *script) nearTheTimeout(at time.Duration) {
	at /= 2
	s.event(at, 12*time.Second, "bad_writes", "count = 100\nmode = %q", oneOf(s.Rand, "slow", "slow", "mixed"))
	s.event(at, 12*time.Second, "short_circuit", "rate = 2")
	for range 6 {
		length := s.span(300*time.Millisecond, 4500*time.Millisecond)
		s.event(at+time.Millisecond, length, "bad_writes", "count = 100\nmode = \"refused\"")
		at += length + 700*time.Millisecond
	}
}

// deadWatchdogs delivers some relays with heartbeat logic that does not work. Commissioning must find them.
func (s *script) deadWatchdogs(at time.Duration) {
	s.forGood(0, "dead_watchdog", "count = %d\nmode = %q", s.feeders, oneOf(s.Rand, "never_falls_back", "ignores_pulses"))
	s.hit(at, s.length(), "kill", "relay")
}

// watchdogsDie has heartbeat logic fail in service. Only the node is then left to take its relay back.
func (s *script) watchdogsDie() {
	at := s.moment()
	s.forGood(at/4+time.Second, "dead_watchdog", "count = %d\nmode = \"never_falls_back\"", s.count())
	s.cut(at/4+2*time.Second, s.span(3*time.Second, 10*time.Second), oneOf(s.Rand, "relay", "zone"))
}

// racesTheFallback keeps each relay from its node for about as long as its timer runs, and then makes its first
// write slow, so that a selection of the default may be overtaken both by the fallback and by the next lease.
func (s *script) racesTheFallback() {
	s.event(0, s.rough, "churn", "rate = 2")
	for at := time.Second; at+5*time.Second < s.rough; at += 2 * time.Second {
		length := oneOf(s.Rand, s.span(time.Second, 4300*time.Millisecond), s.span(3500*time.Millisecond, 4300*time.Millisecond))
		s.event(at, length, "drop_connection", "count = %d", s.count())
		at += length
		s.event(at, s.span(60*time.Millisecond, 200*time.Millisecond), "bad_writes", "count = 100\nmode = \"slow\"")
	}
}

// switchesBlind keeps slow relays switching as often as they may, by nodes whose clocks gain.
func (s *script) switchesBlind() {
	s.event(0, s.rough, "clock", "target = \"relay\"\ncount = 100\ndrift = 0.01")
	s.event(0, s.rough, "churn", "rate = 40")
	for at := time.Second; s.modal && at < s.rough; at += 4 * time.Second {
		s.event(at, s.span(50*time.Millisecond, 500*time.Millisecond), "mode", "name = \"fast-trip\"")
	}
}

// writesLandLate has a converter hold writes for longer than any W. Leased relays can fence them, and in some runs all can.
//
// One seed in 50 holds relays' writes for longer than W, and restarts their nodes meanwhile.
//
//reference:testbed What a seed draws
func (s *script) writesLandLate() {
	s.event(0, s.rough, "churn", "rate = 10")
	for at := time.Second; at+8*time.Second < s.rough; at += 4 * time.Second {
		s.event(at, s.span(50*time.Millisecond, 2*time.Second), "bad_writes", "count = %d\nmode = \"stranded\"\ndelay = %q\nfenced = %t",
			s.count(), s.span(600*time.Millisecond, 5*time.Second), s.chance(0.4))
		if s.modal {
			s.event(at, s.span(100*time.Millisecond, 3*time.Second), "mode", "name = \"fast-trip\"")
		}
		if s.modal && s.chance(0.3) { // the next life must wait too, whatever it remembers
			s.event(at+s.span(20*time.Millisecond, 500*time.Millisecond), s.blink(), oneOf(s.Rand, "kill", "wipe", "stale_disk"), "target = \"relay\"\ncount = 100")
		}
	}
}

// closingsLandLate has a converter hold switchgear's writes, most often from its first move on, so that a closing outlasts its request.
//
// On grids with modes, one seed in 50 holds writes to switchgear for up to 25 s, while requests end, and nodes and leaders restart.
//
//reference:testbed What a seed draws
func (s *script) closingsLandLate() {
	for at := time.Second; at+5*time.Second < s.rough; at += 4 * time.Second {
		s.event(at, s.span(300*time.Millisecond, 3*time.Second), "island", "planned = true")
		s.event(at, time.Second, "restoration", "rate = 5")
		held := fmt.Sprintf("target = \"site\"\ncount = 100\nmode = \"stranded\"\ndelay = %q", s.span(600*time.Millisecond, 25*time.Second))
		if s.chance(0.7) {
			aim{s, at, "moved"}.strike(0, time.Second, "bad_writes", "%s", held)
		} else {
			s.event(at, time.Second, "bad_writes", "%s", held)
		}
		if s.chance(0.5) {
			s.event(at+s.span(300*time.Millisecond, 3*time.Second), s.blink(), s.restart(), "target = %q\ncount = 100", oneOf(s.Rand, "site", "site", "leader"))
		}
	}
}

// invertersRestart has them come back with no limit. One that is back any sooner could pass its cap, which is a known issue.
//
// One seed in 50 has inverters that restart and forget their limits. That takes 3 s or more, or 7 s if there are faults or
// relays that switch slowly.
//
//reference:testbed What a seed draws
func (s *script) invertersRestart(planned *plan.Plan) {
	quickestRestart := 2*time.Second + plan.LongestLease
	if s.faultless && planned != nil && planned.Zones[0].Relays[0].SwitchTime <= slowSwitch {
		quickestRestart = 3 * time.Second
	}
	for at := s.moment() / 4; at+quickestRestart < s.rough; at += s.span(time.Second, 8*time.Second) {
		length := min(quickestRestart+oneOf(s.Rand, 0, s.blink(), s.length()), s.rough-at)
		s.event(at, length, "drop_connection", "target = \"site\"\ncount = %d\nrestarts = true", oneOf(s.Rand, 100, s.count()))
		at += length
	}
}

// againstRelays gives the plot, if any, that has one of each lateEvery seeds to itself. Any other failure would excuse what it looks for.
func (s *script) againstRelays(turn uint64) func() {
	switch {
	case s.modal && (turn == 20 || turn == 44):
		return s.visitsFrozenNodes
	case s.modal && (turn == 4 || turn == 34):
		return s.modemsDie
	case s.modal && turn == 24:
		return s.turnsAtASideStep
	case s.modal && turn == 40:
		return s.crossesAmidBadRelays
	case !s.modal && turn == 34:
		return s.pulsesGoUnheeded
	case turn == 16:
		return s.holdsOtherSettings
	case turn == 28 || turn == 38:
		return s.answersAreSlow
	}
	return nil
}

// visitsFrozenNodes freezes nodes as a change of mode reaches them, some between a reading and its write. People come and go meanwhile.
func (s *script) visitsFrozenNodes() {
	for at := time.Second; at+6*time.Second < s.rough; at += 7 * time.Second {
		s.event(at, 2*time.Second, "mode", "name = \"fast-trip\"")
		a, lag := aim{s, oneOf(s.Rand, at, at+2*time.Second), oneOf(s.Rand, "certified", "active")}, s.span(500*time.Microsecond, 10*time.Millisecond)
		a.strike(lag, s.span(time.Second, 3*time.Second), "pause", "target = \"relay\"\ncount = 100")
		a.strike(lag, time.Second, "lost_reports", "count = %d", oneOf(s.Rand, 0, 100, 100, 100))
		a.strike(lag+100*time.Millisecond, 550*time.Millisecond, "local_control", "count = %d", oneOf(s.Rand, 100, s.count()))
	}
}

// pulsesGoUnheeded has relays begin to ignore pulses in service. A backup that relied on one would lose its margin, which is a known issue.
//
// A watchdog that begins to ignore pulses in service is never an ordered primary's. One that stops falling back has a living
// node.
//
//reference:testbed What a seed draws
func (s *script) pulsesGoUnheeded() {
	s.forGood(s.moment()/4+time.Second, "dead_watchdog", "count = %d\nmode = \"ignores_pulses\"\nleased = true\nunrelied = true", s.count())
}

// answersAreSlow puts relays behind cellular links. A feeder with modes is ordered into fast trip, and people visit it there.
//
// One seed in 25 has relays that take from 25 ms to 1 s to answer, evenly or not. Half of those have leaders replaced, or datagrams lost, as well.
//
//reference:testbed What a seed draws
func (s *script) answersAreSlow() {
	if s.modal && s.chance(0.25) { // the order meets the first leases as they are being taken
		s.event(0, s.rough, "slow_answers", "count = 100\ndelay = \"1s\"")
		s.plainOrder(s.span(100*time.Millisecond, time.Second), s.rough)
		return
	}
	for range 1 + s.IntN(2) {
		between := s.span(25*time.Millisecond, time.Second)
		s.event(0, s.rough, "slow_answers", "count = %d\ndelay = %q\nuneven = %t",
			oneOf(s.Rand, 100, s.count()), oneOf(s.Rand, between, between, time.Second), s.chance(0.4))
	}
	if s.modal {
		ordered := s.moment() / 4
		s.plainOrder(ordered, s.rough)
		s.event(ordered+s.length(), s.span(3*time.Second, 5*time.Second), "local_control", "count = %d\nmode = \"normal\"", s.count())
	}
	switch s.IntN(4) {
	case 0:
		s.leaderAfterLeader(s.moment())
	case 1:
		s.badNetwork(s.moment(), s.length())
	}
}
