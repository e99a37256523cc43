package search

import "time"

// This file has the workload and the plots of a grid with modes.

// lastOrder is when, in the healed phase, the last restoration is over and the last relay has booted.
const lastOrder = 11 * time.Second

var modePlots = []func(s *script, at time.Duration){
	(*script).inMidChange,
	(*script).inMidChange,
	(*script).leftBehind,
	(*script).bypasses,
	(*script).setUnheard,
	(*script).reversals,
	(*script).twoLeadersInAChange,
	(*script).twoLeadersAtASwitch,
	(*script).lostInAMode,
	(*script).secondThoughts,
	(*script).holdMeetsASwitch,
	(*script).peopleChangeMode,
	(*script).islandMeetsATie,
	(*script).stepsGoAhead,
	(*script).ordersPileUp,
	(*script).orderAmidFailures,
	(*script).orderMeetsAWaitingSwitch,
	(*script).abnormalMeetsOrders,
	(*script).tagMeetsAnEnd,
}

// request asks for a mode of any kind, and for normal again after a while.
func (s *script) request(at, length time.Duration) {
	switch s.IntN(5) {
	case 0:
		s.standingOrder(at, length)
	case 1:
		s.plainOrder(at, length)
	case 2:
		s.event(at, length, "island", "planned = %t\nreturns_by_itself = %t", s.chance(0.5), s.chance(0.25))
	default:
		s.event(at, min(length, time.Second), "restoration", "rate = 5")
	}
}

func (s *script) modeWorkload() {
	for range 1 + s.IntN(4) {
		s.request(s.moment(), s.length())
	}
	if s.chance(0.3) {
		s.event(0, s.rough, "machines", "rate = 0.5")
	}
	// A relay that a person has left on another default, unseen, waits for an operator's order.
	s.line("\n[[event]]\nkind = \"mode\"\nat = %q\nfor = %q", s.rough+lastOrder, oneOf(s.Rand, "1s", "1h"))
}

// inMidChange strikes as a change goes by, on its way there or back.
func (s *script) inMidChange(at time.Duration) {
	length := s.length()
	s.request(at, length)
	a := aim{s, at + oneOf(s.Rand, 0, length), oneOf(s.Rand, "active", "active", "certified", "moved")}
	for range 1 + s.IntN(3) {
		lag, lasts := oneOf(s.Rand, s.blink(), 5*s.blink()), oneOf(s.Rand, s.blink(), s.length())
		switch kind := oneOf(s.Rand, "kill", "pause", "partition", "wipe", "stale_disk", oneOf(s.Rand, deviceFailures...)); kind {
		case "kill", "pause", "partition":
			a.strike(lag, lasts, kind, "target = %q\ncount = %d", oneOf(s.Rand, "leader", s.anyone()), s.count())
		case "wipe", "stale_disk":
			a.strike(lag, lasts, kind, "target = \"leader\"")
		default:
			a.strike(lag, lasts, kind, "count = %d\n%s", s.count(), s.deviceFields(kind))
		}
	}
}

// leftBehind cuts some relays off from a change, which is then turned round or finished without them.
func (s *script) leftBehind(at time.Duration) {
	s.cut(at, s.length(), oneOf(s.Rand, "relay", "relay", "site"))
	s.request(at+s.blink(), s.length())
}

// bypasses breaks some relays as a change begins or ends. They are mended amid other changes, late writes, and the loss of leaders or logs.
func (s *script) bypasses(at time.Duration) {
	length, broken := s.span(time.Second, 6*time.Second), s.span(time.Second, 14*time.Second)
	s.request(at+s.blink(), length)
	at += oneOf(s.Rand, 0, 0, length)
	s.event(at, broken, "bypass", "count = %d\nplanned = %t", oneOf(s.Rand, 1, 2, 3), s.chance(0.3))
	for range s.IntN(4) {
		s.request(at+oneOf(s.Rand, s.span(time.Millisecond, broken), broken+s.span(time.Millisecond, 300*time.Millisecond)), oneOf(s.Rand, 5*s.blink(), s.length()))
	}
	switch mended := at + broken; s.IntN(5) {
	case 0:
		s.event(mended, 2*time.Second, "bad_writes", "count = 100\nmode = \"slow\"")
	case 1:
		s.event(mended-s.span(time.Millisecond, time.Second), s.blink(), "wipe", "target = \"agent\"\ncount = 100")
	case 2:
		s.twoLeaders(mended - s.span(time.Millisecond, time.Second))
	case 3:
		s.reversals(mended)
	}
}

// setUnheard loses the word that a bypassed relay has been set for a mode, which then ends.
func (s *script) setUnheard(at time.Duration) {
	broken := s.span(time.Second, 7*time.Second)
	s.event(at, broken, "bypass", "count = 2")
	s.event(at+s.blink(), broken+s.span(500*time.Millisecond, time.Second), "mode", "")
	aim{s, at + broken, "active"}.strike(0, 3*time.Second, "partition", "target = \"subject\"\ndirection = \"out\"")
}

// reversals turns changes round faster than a jittery network and slow devices can follow.
func (s *script) reversals(at time.Duration) {
	s.event(at, 3*time.Second, "network", "jitter = %q\nreorder = 0.3", s.span(time.Millisecond, 200*time.Millisecond))
	s.event(at, 3*time.Second, "bad_writes", "count = %d\nmode = %q", s.count(), oneOf(s.Rand, "slow", "late", "mixed"))
	for range 2 + s.IntN(6) {
		length := s.span(10*time.Millisecond, 600*time.Millisecond)
		s.request(at, length)
		at += length + s.span(10*time.Millisecond, 600*time.Millisecond)
	}
}

// stepsGoAhead turns changes round on links so slow that steps go ahead of their certificates, and strikes as a relay
// completes one. The agents restart first, since they would otherwise be long in finding the links slow.
func (s *script) stepsGoAhead(at time.Duration) {
	hop := s.span(20*time.Millisecond, 60*time.Millisecond)
	s.event(at, 8*time.Second, "network", "delay = %q\njitter = %q\nloss = %v", hop, s.span(time.Millisecond, 2*hop), oneOf(s.Rand, 0, 0.05))
	s.event(at, s.blink(), "kill", "target = \"agent\"\ncount = 100")
	at += 3 * time.Second
	for range 1 + s.IntN(4) {
		length := s.span(hop, 20*hop)
		s.request(at, length)
		if s.chance(0.4) {
			kind, target := oneOf(s.Rand, "wipe", "kill", "pause", "partition"), oneOf(s.Rand, "leader", "leader", "subject")
			aim{s, at + oneOf(s.Rand, 0, length), "completed"}.strike(oneOf(s.Rand, 0, s.blink()), oneOf(s.Rand, s.blink(), s.length()), kind, "target = %q", target)
		}
		at += length + s.span(hop, 20*hop)
	}
}

// twoLeadersInAChange deposes a leader, unknown to it, whose successor then turns the change round.
func (s *script) twoLeadersInAChange(at time.Duration) {
	s.request(at, s.span(30*time.Millisecond, 300*time.Millisecond))
	s.twoLeaders(at + s.span(time.Millisecond, 100*time.Millisecond))
}

// twoLeadersAtASwitch has an island return and ask again, unheard by a leader that is deposed and does not know
// it. The switch restarts in between, perhaps with no memory of terms, and then hears only that leader.
func (s *script) twoLeadersAtASwitch(at time.Duration) {
	const leaders = "target = \"leader\"\ncount = 100"
	deposed, deaf := at+time.Second, s.span(100*time.Millisecond, 250*time.Millisecond)
	s.event(at, time.Second+s.blink(), "island", "planned = true")
	s.event(deposed, 2*time.Second, "partition", leaders+"\nagents_only = true")
	s.event(deposed, deaf, "partition", leaders)
	s.event(deposed+deaf, s.blink(), s.restart(), "target = \"site\"\ncount = 100")
	s.event(deposed+deaf, time.Second, "pause", leaders)
	s.event(deposed+deaf+s.span(50*time.Millisecond, 200*time.Millisecond), time.Second, "island", "planned = true")
}

// lostInAMode empties every disk while feeders are in a mode or on their way, and some nodes are out of reach.
func (s *script) lostInAMode(at time.Duration) {
	s.request(at, s.length())
	at += oneOf(s.Rand, 5*s.blink(), s.span(100*time.Millisecond, 3*time.Second))
	s.event(at, s.span(time.Millisecond, 2*time.Second), "wipe", "target = \"agent\"\ncount = 100")
	if s.chance(0.7) {
		s.hit(at, s.length(), oneOf(s.Rand, "partition", "pause", "kill"), oneOf(s.Rand, "site", "site", "relay"))
	}
}

// On a grid with modes, one seed in sideStepsEvery has nothing but lostOnSideSteps.
const sideStepsEvery = 47

// lostOnSideSteps cuts off a relay that has stepped aside, and loses the log once the fast trip is called off and the others are back.
func (s *script) lostOnSideSteps(at time.Duration) {
	s.event(at, 5*time.Second, "partition", "target = \"relay\"\ncount = %d", s.feeders*(1+s.IntN(3)))
	s.event(at+2*time.Second, 2*time.Second, "mode", "name = \"fast-trip\"\nfraction = 1")
	aim{s, at + 2200*time.Millisecond, "active"}.strike(5*s.blink(), 3*time.Second, "partition", "target = \"subject\"")
	s.event(at+s.span(4200*time.Millisecond, 5*time.Second), s.blink(), "wipe", everyAgent)
}

// secondThoughts withdraws a switch's requests at about the moment that they are permitted, while its
// commands are late, messages overtake each other, and leaders fall.
func (s *script) secondThoughts(at time.Duration) {
	s.event(at, 4*time.Second, "bad_writes", "target = \"site\"\ncount = 100\nmode = \"late\"")
	s.event(at, 4*time.Second, "network", "jitter = %q\nreorder = 0.3", s.span(100*time.Microsecond, 30*time.Millisecond))
	if s.chance(0.5) {
		aim{s, at, "moved"}.strike(s.span(10*time.Millisecond, 200*time.Millisecond), s.length(), "kill", "target = \"leader\"")
	}
	for range 8 {
		length := s.span(50*time.Millisecond, 400*time.Millisecond)
		s.event(at, length, "island", "planned = true")
		at += length + s.span(10*time.Millisecond, 400*time.Millisecond)
	}
}

// lostAtThePermit cuts the agents' power, while their disks lag, at about the time that an island is
// permitted. The next leader cannot reach the switch.
func (s *script) lostAtThePermit() {
	for at := time.Second; at+5*time.Second < s.rough; at += 6 * time.Second {
		sync := s.span(50*time.Millisecond, 150*time.Millisecond)
		cut := time.Duration(float64(sync) * (2 + 4*s.Float64()))
		s.event(at, cut, "slow_disk", "target = \"agent\"\ncount = 100\ndelay = %q", sync)
		s.event(at, cut+3*time.Second, "island", "planned = true")
		s.event(at+cut, s.blink(), "kill", "target = \"agent\"\ncount = 100")
		s.event(at+cut, 3*time.Second, "partition", "target = \"site\"\ncount = 100")
	}
}

// lostUnderAnIsland and lostUnderATransfer empty every disk while a switch is Away and its node is frozen.
func (s *script) lostUnderAnIsland() {
	s.event(time.Second, 8*time.Second, "island", "planned = true")
	s.lostUnderASwitch()
}

func (s *script) lostUnderATransfer() {
	s.event(time.Second, time.Second, "switching", "rate = 10")
	s.lostUnderASwitch()
}

func (s *script) lostUnderASwitch() {
	aim{s, time.Second, "moved"}.strike(s.span(60*time.Millisecond, 200*time.Millisecond), 6*time.Second, "pause", "target = \"subject\"")
	s.event(2200*time.Millisecond, s.blink(), "wipe", "target = \"agent\"\ncount = 100")
}

// foundAndLost empties every disk under an island, and cuts the agents' power at about the time that the new
// log has found its mode. The next leader cannot reach the switch.
func (s *script) foundAndLost() {
	s.event(time.Second, s.rough, "island", "planned = true")
	for at := 2 * time.Second; at+6*time.Second < s.rough; at += 6 * time.Second {
		sync := s.span(50*time.Millisecond, 100*time.Millisecond)
		s.event(at, s.blink(), "wipe", "target = \"agent\"\ncount = 100")
		a, cut := aim{s, at, "certified"}, time.Duration(float64(sync)*(0.5+3*s.Float64()))
		a.strike(0, cut, "slow_disk", "target = \"agent\"\ncount = 100\ndelay = %q", sync)
		a.strike(cut, s.blink(), "kill", "target = \"agent\"\ncount = 100")
		a.strike(cut, 3*time.Second, "partition", "target = \"site\"\ncount = 100")
	}
}

// lostWithABypass empties every disk while relays are bypassed. Either the operator forgets that, or the relays' nodes do.
// Some of those are out of reach then, and some when the relay returns, after which the disks are lost again.
func (s *script) lostWithABypass() {
	lost := s.span(4*time.Second, 7*time.Second)
	mended := lost + s.span(time.Second, 8*time.Second)
	forgotten := s.chance(0.7)
	if s.event(time.Second, mended-time.Second, "bypass", "count = 3\nforgotten = %t", forgotten); !forgotten {
		s.event(lost, s.blink(), "wipe", "target = \"relay\"\ncount = 100")
	}
	s.event(time.Second+s.blink(), s.span(time.Second, 8*time.Second), "mode", "")
	s.event(lost, s.blink(), "wipe", "target = \"agent\"\ncount = 100")
	s.cut(lost, s.span(time.Millisecond, 3*time.Second), "relay")
	s.request(lost+s.span(time.Millisecond, 4*time.Second), s.length())
	s.event(mended-s.blink(), 3*time.Second, "partition", "target = \"relay\"\ncount = 2")
	s.event(mended+2*time.Second, s.blink(), "wipe", "target = \"agent\"\ncount = 100")
}

// lostAmongPeople empties every disk under an island, again and again, while people have chosen groups or
// relays are broken, and the switch is slow to answer.
func (s *script) lostAmongPeople() {
	s.event(time.Second, s.rough, "island", "planned = true")
	for at := 2 * time.Second; at+3*time.Second < s.rough; at += 3 * time.Second {
		if s.chance(0.7) {
			s.event(at, s.span(100*time.Millisecond, time.Second), "local_control", "count = %d", s.feeders*(1+s.IntN(2)))
		} else {
			s.event(at, 2*time.Second, "bypass", "count = %d", s.feeders)
		}
		s.event(at, s.blink(), "wipe", "target = \"agent\"\ncount = 100")
		s.event(at, s.span(time.Millisecond, 2*time.Second), "pause", "target = \"site\"\ncount = 100")
	}
}

// askedAgainInFlight has ties come and go faster than slow disks can log it.
func (s *script) askedAgainInFlight() {
	s.event(0, s.rough, "switching", "rate = 6")
	s.event(0, s.rough, "slow_disk", "target = \"agent\"\ncount = 100\ndelay = \"400ms\"")
}
