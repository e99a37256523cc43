package search

import "time"

// On a grid with modes, one seed in standbyEvery has standbys.
const standbyEvery = 3

// stintWait is what a lost log adds to the healed phase, since it has no stint at first.
const stintWait = 8 * time.Second

func (s *script) hasStandbys(seed uint64) bool {
	return s.modal && !s.operating && seed%standbyEvery == 1
}

func (s *script) reloadsStandbys(seed uint64) bool {
	if plot := s.lonePlot(seed); plot != noLonePlot {
		return plot == logLostInAReload
	}
	return s.hasStandbys(seed) && s.calm == 0 && seed%8 == 7
}

// A few seeds with standbys have one plot, and nothing else.
type lonePlot int

const (
	noLonePlot lonePlot = iota
	badPaths
	oldDisks
	longDelays
	logLostInAReload
)

// loneRough is how long such a plot goes on.
const loneRough = 50 * time.Second

// A sixth of the seeds with standbys have one plot. The servers' paths to their relays die or slow down, the agents' disks are all
// put back while only the standbys know of a hold, every message takes up to 2 s, or a log is lost under long rights or as standbys are added or removed.
//
//reference:testbed What a seed draws
func (s *script) lonePlot(seed uint64) lonePlot {
	turn := seed / standbyEvery
	if !s.hasStandbys(seed) || s.calm != 0 || turn%6 != 4 {
		return noLonePlot
	}
	return badPaths + lonePlot(turn/6%4)
}

func (s *script) play(plot lonePlot) {
	at := s.span(6*time.Second, 9*time.Second)
	switch plot {
	case badPaths:
		s.event(at, s.rough, "bad_path", "%s\nmode = %q", everyRelay, oneOf(s.Rand, "dead", "slow"))
		s.event(at+s.span(time.Millisecond, 3*time.Second), s.rough, "mode", everyFastTrip)
	case oldDisks:
		s.event(at, s.rough, "hold", "target = \"zone\"\ncount = 100")
		at += s.span(time.Second, 3*time.Second)
		late := s.span(8*time.Second, 15*time.Second)
		s.event(at, late, "kill", everyRelay)
		s.event(at, late, "kill", "target = \"site\"\ncount = 100")
		s.event(at+s.blink(), s.blink(), "stale_disk", everyAgent)
	case longDelays:
		if s.chance(1.0 / 3) {
			s.logLostUnderLongRights(at + 20*time.Second)
			return
		}
		s.event(0, s.rough, "network", "delay = %q", oneOf(s.Rand, 2*time.Second, s.span(500*time.Millisecond, 2*time.Second)))
		s.event(at+30*time.Second, s.rough, "mode", everyFastTrip)
	case logLostInAReload:
		s.event(at, 6*time.Second, "partition", everyRelay)
		at += 8 * time.Second
		s.event(at, s.span(2*time.Second, 12*time.Second), "pause", everyRelay)
		s.event(at+s.blink(), s.span(time.Second, 3*time.Second), "mode", everyFastTrip)
		s.event(at+s.span(50*time.Millisecond, 500*time.Millisecond), s.blink(), "wipe", everyAgent)
	case noLonePlot:
	}
}

// logLostUnderLongRights empties every disk once a slow network has had its nodes given long rights. Those nodes then stay silent.
func (s *script) logLostUnderLongRights(at time.Duration) {
	lost := at + s.span(8100*time.Millisecond, 8500*time.Millisecond)
	s.event(0, lost, "network", "delay = %q", 2*time.Second)
	s.event(at, s.rough, "mode", everyFastTrip)
	s.event(lost, s.rough, "partition", everyRelay)
	s.event(lost+s.blink(), s.blink(), "wipe", everyAgent)
}

const everyFastTrip = "name = \"fast-trip\"\nfraction = 1"

// reloads restarts the agents while the nodes that serve are lost in mid-change.
//
// In an eighth of the seeds with standbys, any restart of an agent or of a first node may add or remove them.
//
//reference:testbed What a seed draws
func (s *script) reloads() {
	for at := s.span(time.Millisecond, 2*time.Second); at < s.rough; at += s.span(6*time.Second, 16*time.Second) {
		if s.chance(0.6) {
			oneOf(s.Rand, s.frozenAcrossAReload, s.frozenAcrossAReload, s.probesUnheard, s.servesAgain)(at)
			continue
		}
		length := s.span(5*time.Second, 16*time.Second)
		s.ordersAround(at, length)
		s.loseServers(at+oneOf(s.Rand, -s.span(time.Millisecond, 3*time.Second), 0, s.blink(), 5*s.blink()), length)
		for range 1 + s.IntN(2) {
			after := oneOf(s.Rand, s.span(100*time.Millisecond, time.Second), s.span(time.Second, length))
			s.event(at+after, s.blink(), "kill", "target = %q\ncount = 100", oneOf(s.Rand, "agent", "agent", "leader"))
		}
	}
	s.event(s.rough-50*time.Millisecond, 50*time.Millisecond, "kill", everyAgent)
}

// servesAgain hands the relays back to nodes that have watched their twins change the mode.
func (s *script) servesAgain(at time.Duration) {
	s.event(at, 6*time.Second, "partition", everyRelay)
	s.plainOrder(at+time.Second, s.span(7*time.Second, 16*time.Second))
	s.event(at+7*time.Second, s.span(6*time.Second, 10*time.Second), "kill", everyRelay)
}

// frozenAcrossAReload has nodes wake to nothing but a move that was called off, and that the agents' last lives gave them.
func (s *script) frozenAcrossAReload(at time.Duration) {
	length := s.span(9*time.Second, 14*time.Second)
	if s.chance(0.5) { // a slow relay's right outlasts a new leader's first wait
		s.event(max(0, at-4*time.Second), 5*time.Second, "slow_answers", "count = 100\ndelay = %q", s.span(500*time.Millisecond, 900*time.Millisecond))
	}
	s.event(at, length, "pause", everyRelay)
	s.plainOrder(at+s.blink(), s.span(time.Second, 3*time.Second))
	s.event(at+s.span(50*time.Millisecond, 200*time.Millisecond), length+time.Second, "partition", everyRelay)
	s.event(at+s.span(200*time.Millisecond, time.Second), s.blink(), "kill", everyAgent)
}

// takeovers loses the nodes that serve, as changes go by, for long enough that their twins take over and later hand back.
//
// On a grid with modes, a third of the seeds give the unleased relays standbys. Half of those have only takeovers: nodes are killed,
// frozen or cut off in mid-change, some with their leader, and come back late or on old folders, among people and lost logs.
//
//reference:testbed What a seed draws
func (s *script) takeovers() {
	for at := s.span(time.Millisecond, 2*time.Second); at < s.rough; at += s.span(6*time.Second, 14*time.Second) {
		if s.chance(0.5) {
			oneOf(s.Rand, s.backAsItEnds, s.leaderFollowsItsNodes, s.electionsAmidAWait, s.lostUnderAStandby, s.choiceThenTakeover, s.probesUnheard)(at)
			continue
		}
		length := s.span(5*time.Second, 12*time.Second)
		s.ordersAround(at, length)
		s.loseServers(at+oneOf(s.Rand, -s.span(time.Millisecond, 3*time.Second), 0, s.blink(), 5*s.blink()), length)
		for range s.IntN(3) {
			oneOf(s.Rand, amidTakeovers...)(s, at+oneOf(s.Rand, 0, s.blink(), s.span(100*time.Millisecond, length)))
		}
	}
}

// ordersAround gives an order that ends before the nodes are back, as they return, or later.
func (s *script) ordersAround(at, length time.Duration) {
	if s.chance(0.2) {
		s.request(at, s.length())
		return
	}
	s.plainOrder(at, oneOf(s.Rand, s.blink(), length-s.span(time.Millisecond, 3*time.Second), length+s.length()))
}

// loseServers strikes the nodes that serve. A frozen one is often cut off too, so that it wakes to nothing but its old grants.
func (s *script) loseServers(at, length time.Duration) {
	at, count := max(0, at), oneOf(s.Rand, 1, 3, 100, 100)
	switch kind := oneOf(s.Rand, "kill", "wipe", "stale_disk", "pause", "pause", "pause", "partition", "partition"); kind {
	case "partition":
		s.event(at, length, kind, "target = \"relay\"\ncount = %d\none_way = %t", count, s.chance(0.6))
	case "pause":
		s.event(at, oneOf(s.Rand, length, s.span(2*time.Second, 6*time.Second)), kind, "target = \"relay\"\ncount = %d", count)
		if s.chance(0.7) {
			s.event(at+s.span(5*time.Millisecond, 100*time.Millisecond), length+time.Second, "partition", "target = \"relay\"\ncount = 100")
		}
	default:
		s.event(at, length, kind, "target = \"relay\"\ncount = %d", count)
	}
}

const everyRelay, everyLeader = "target = \"relay\"\ncount = 100", "target = \"leader\"\ncount = 100"

const everyAgent = "target = \"agent\"\ncount = 100"

// backAsItEnds has nodes that owe a move come back at about the time that slow disks are logging the end of their stints.
func (s *script) backAsItEnds(at time.Duration) {
	s.event(at, s.span(2*time.Second, 4*time.Second), "partition", everyRelay)
	s.plainOrder(at+time.Second, s.length())
	s.event(at+1500*time.Millisecond, 4*time.Second, "slow_disk", "target = \"agent\"\ncount = 100\ndelay = %q", s.span(200*time.Millisecond, time.Second))
}

// leaderFollowsItsNodes loses a whole centre just after its nodes have been given rights.
func (s *script) leaderFollowsItsNodes(at time.Duration) {
	s.plainOrder(at, s.length())
	at += s.span(10*time.Millisecond, 500*time.Millisecond)
	s.event(at, s.span(3*time.Second, 10*time.Second), oneOf(s.Rand, "partition", "pause"), everyRelay)
	s.event(at, s.length(), oneOf(s.Rand, "partition", "kill"), everyLeader)
}

// electionsAmidAWait replaces leaders while the rights of lost nodes run out. None restarts, since that would void a logged wait.
//
// Some takeovers lose one leader after another while they wait, and some of their nodes return meanwhile.
//
//reference:testbed What a seed draws
func (s *script) electionsAmidAWait(at time.Duration) {
	at += 6 * time.Second // until then, the last start voids it too
	s.plainOrder(at, s.length())
	at += s.span(10*time.Millisecond, 500*time.Millisecond)
	lost := oneOf(s.Rand, s.span(6*time.Second, 10*time.Second), s.span(time.Second, 4*time.Second))
	s.event(at, lost, oneOf(s.Rand, "partition", "pause"), everyRelay)
	s.event(at+lost+s.span(20*time.Millisecond, time.Second), 6*time.Second, "partition", everyRelay)
	for end := at + lost + time.Second; at < end; at += s.span(time.Second, 3*time.Second) {
		s.event(at, s.span(400*time.Millisecond, 900*time.Millisecond), oneOf(s.Rand, "partition", "pause"), everyLeader)
	}
}

// lostUnderAStandby empties every disk just after the nodes that have taken over have been given rights.
func (s *script) lostUnderAStandby(at time.Duration) {
	s.event(at, 4*time.Second, "kill", everyRelay)
	s.plainOrder(at+5*time.Second, s.length())
	s.event(at+5*time.Second+s.span(10*time.Millisecond, time.Second), s.blink(), "wipe", "target = \"agent\"\ncount = 100")
}

// choiceThenTakeover has people choose the groups of a change that is then turned round. Their nodes are lost before any release.
func (s *script) choiceThenTakeover(at time.Duration) {
	visit := s.span(1500*time.Millisecond, 3*time.Second)
	s.event(at, visit, "local_control", "count = %d\nmode = \"fast-trip\"", s.count())
	s.event(at+visit-100*time.Millisecond, time.Second, "mode", "fraction = 1")
	s.event(at+visit+s.span(10*time.Millisecond, 500*time.Millisecond), 8*time.Second, "kill", everyRelay)
	s.event(at+visit+s.span(10*time.Millisecond, 500*time.Millisecond), time.Second, "kill", everyLeader)
}

// probesUnheard cuts nodes off while they are probing relays that refuse their writes.
func (s *script) probesUnheard(at time.Duration) {
	s.event(at, 14*time.Second, "bad_writes", "count = 100\nmode = \"refused\"")
	s.plainOrder(at, s.span(3*time.Second, 6*time.Second))
	s.event(at+s.span(3*time.Second, 5*time.Second), 9*time.Second, "partition", everyRelay)
}

var amidTakeovers = []func(s *script, at time.Duration){
	func(s *script, at time.Duration) {
		s.hit(at, s.length(), oneOf(s.Rand, "kill", "pause", "partition"), "leader")
	},
	(*script).twoLeaders,
	func(s *script, at time.Duration) { s.event(at, s.blink(), "wipe", "target = \"agent\"\ncount = 100") },
	func(s *script, at time.Duration) {
		s.event(at, s.span(100*time.Millisecond, 3*time.Second), "local_control", "count = %d", s.feeders*(1+s.IntN(2)))
	},
	func(s *script, at time.Duration) {
		s.event(at, s.length(), "bad_writes", "count = %d\nmode = %q", s.count(), oneOf(s.Rand, "slow", "late", "refused", "ignored"))
	},
	func(s *script, at time.Duration) {
		s.event(at, s.span(8*time.Second, 25*time.Second), "drop_connection", "count = %d", s.count())
	},
	func(s *script, at time.Duration) { s.slowDisks(at, s.length()) },
	func(s *script, at time.Duration) { s.badNetwork(at, s.length()) },
	func(s *script, _ time.Duration) { s.drift() },
}

func (s *script) standbyShare(seed uint64) float64 {
	if s.lonePlot(seed) != noLonePlot {
		return 1
	}
	return [...]float64{1, 1, 0.5, 1}[seed/standbyEvery%4]
}
