package search

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// This file has the plots in which operators' acts meet each other, and switches.

// hold writes one, for which the operator may be deaf to the answers for a while, and so repeats the orders.
func (s *script) hold(at, length time.Duration, target string) {
	if s.operating {
		return
	}
	by := ""
	if target != "relay" {
		by = oneOf(s.Rand, "", `by = "crew-1"`, `by = "crew-1"`, `by = "crew-2"`)
	}
	unheard := oneOf(s.Rand, 0, s.span(10*time.Millisecond, time.Second))
	s.event(at, length, "hold", "target = %q\ncount = %d\nunheard = %q\n%s", target, oneOf(s.Rand, 1, 3), unheard, by)
}

func (s *script) anyHold(at time.Duration) {
	s.hold(at, s.length(), oneOf(s.Rand, "zone", "relay", "site"))
}

// ordersCross has crews come and go on the same feeders faster than they hear of it, while leaders may fall.
func (s *script) ordersCross(at time.Duration) {
	if s.chance(0.3) {
		s.leaderAfterLeader(at)
	}
	target := oneOf(s.Rand, "zone", "zone", "site")
	for range 2 + s.IntN(5) {
		length := s.span(10*time.Millisecond, time.Second)
		s.hold(at, length, target)
		at += length + s.span(10*time.Millisecond, time.Second)
	}
}

// longHold outlasts any lease, with nothing else wrong.
func (s *script) longHold() {
	s.hold(s.moment()/4, 9*time.Second, oneOf(s.Rand, "zone", "zone", "relay"))
}

// askTies has every tie that is free ask for a restoration, from a moment on.
func (s *script) askTies(at time.Duration) {
	s.event(at, s.span(3*time.Second, 8*time.Second), "restoration", "rate = 50")
}

// holdMeetsASwitch places a hold while a switch waits for its permit, or has it and has yet to close.
func (s *script) holdMeetsASwitch(at time.Duration) {
	if s.chance(0.5) {
		s.event(at, s.span(2*time.Second, 8*time.Second), "island", "planned = true")
	} else {
		s.askTies(at)
	}
	delay := s.span(200*time.Millisecond, 2*time.Second)
	placed := at + time.Duration(s.Float64()*float64(delay))
	switch s.IntN(4) {
	case 0:
		s.event(at, delay, "partition", "target = \"relay\"\ncount = %d", s.count())
	case 1:
		s.event(at, delay, "network", "jitter = %q\nreorder = 0.3", delay/8)
	default: // It cannot close at first, and then cannot hear.
		s.event(at+oneOf(s.Rand, 0, s.blink()), delay, "bad_writes", "target = \"site\"\ncount = 100\nmode = \"refused\"")
		s.event(placed, delay+s.blink(), "partition", "target = \"site\"\ncount = 100")
	}
	s.hold(placed, s.span(time.Second, 8*time.Second), oneOf(s.Rand, "zone", "zone", "relay"))
}

// abnormalMeetsOrders declares feeders abnormal before or amid requests for switches, and over the end of a fast trip.
func (s *script) abnormalMeetsOrders(at time.Duration) {
	if s.operating {
		return
	}
	asked := at + s.span(time.Second, 5*time.Second)
	declared := oneOf(s.Rand, at, asked+s.span(time.Second, 3*time.Second))
	s.event(declared, s.span(2*time.Second, 8*time.Second), "hold", "target = \"zone\"\ncount = %d\nmode = \"abnormal\"", oneOf(s.Rand, 1, 100))
	if declared > asked { // silent relays keep the switch waiting until then
		s.event(asked-s.blink(), declared-asked+time.Second, "partition", "target = \"relay\"\ncount = 100")
	}
	switch s.IntN(4) {
	case 0:
		s.standingOrder(at, s.span(2*time.Second, 6*time.Second))
	case 1, 2:
		s.event(asked, s.span(3*time.Second, 7*time.Second), "island", "planned = true")
	default:
		s.askTies(asked)
	}
}

// tagMeetsAnEnd has relays show hot-line tags as a fast trip ends, while they may be out of reach and leaders may fall.
func (s *script) tagMeetsAnEnd(at time.Duration) {
	length, lasts := s.span(2*time.Second, 6*time.Second), s.span(3*time.Second, 14*time.Second)
	if s.chance(0.6) {
		s.standingOrder(at, length)
	} else {
		s.plainOrder(at, length)
	}
	tagged := at + length + oneOf(s.Rand, -s.span(time.Millisecond, length), -s.span(time.Millisecond, length), s.blink())
	s.event(tagged, lasts, "tag", "count = %d", oneOf(s.Rand, 1, 3, 100))
	switch amid := tagged + s.span(time.Second, lasts); s.IntN(4) {
	case 0:
		s.event(amid, s.length(), "drop_connection", "count = 100")
		s.event(amid+s.blink(), s.blink(), "kill", "target = \"relay\"\ncount = 100")
	case 1:
		s.leaderAfterLeader(amid)
	case 2:
		s.askTies(amid)
	}
}

// islandMeetsATie has an island form by itself while its feeder is being prepared for a tie.
func (s *script) islandMeetsATie(at time.Duration) {
	delay := s.span(100*time.Millisecond, time.Second)
	s.askTies(at)
	s.event(at, delay+s.blink(), oneOf(s.Rand, "partition", "bad_writes"), "target = %q\ncount = 100", oneOf(s.Rand, "relay", "site"))
	s.event(at+delay, s.span(3*time.Second, 9*time.Second), "island", "returns_by_itself = %t", s.chance(0.25))
}

// peopleChangeMode has people set some relays, or all, for the other end of a change of mode. They leave in their
// own time, so the releases come together or in any order.
func (s *script) peopleChangeMode(at time.Duration) {
	other := plan.FastTrip
	if s.chance(0.6) {
		other = plan.Normal
		s.event(at, s.span(3*time.Second, 10*time.Second), "mode", "")
	}
	at += 300 * time.Millisecond
	for i := range 1 + s.IntN(3) {
		count := s.count()
		if i == 0 && s.chance(0.6) {
			count = 100
		}
		s.event(at, s.span(100*time.Millisecond, 4*time.Second), "local_control", "count = %d\nmode = %q", count, other)
	}
}

// lostByHand loses every disk, and the memory of the relays' nodes, when people have set an island's relays for another mode.
func (s *script) lostByHand(at time.Duration) {
	s.event(at, 7*time.Second, "island", "planned = true")
	at += time.Second
	s.event(at, 800*time.Millisecond, "kill", "target = \"relay\"\ncount = 100")
	s.event(at, 500*time.Millisecond, "local_control", "count = %d\nmode = %q", oneOf(s.Rand, 3, 8, 100), oneOf(s.Rand, plan.FastTrip, plan.FastTrip, plan.Normal))
	s.event(at, s.blink(), "wipe", "target = \"agent\"\ncount = 100")
}

// brokenInALostLog has relays break while a new log has yet to find its zone's mode.
func (s *script) brokenInALostLog(at time.Duration) {
	s.request(at, 5*time.Second)
	at += 500 * time.Millisecond
	s.event(at, s.blink(), "wipe", "target = \"agent\"\ncount = 100")
	s.event(at, 2*time.Second, "bypass", "count = %d", s.feeders*(1+s.IntN(2)))
}

// lostInFastTrip loses every disk of zones that are at rest in it.
func (s *script) lostInFastTrip(at time.Duration) {
	s.event(at, 6*time.Second, "mode", "")
	s.event(at+3500*time.Millisecond, s.blink(), "wipe", "target = \"agent\"\ncount = 100")
}

// afterTheStorm makes a solo of a plot that any fault would excuse. It takes the first seconds of the healed phase.
func (s *script) afterTheStorm(plot func(at time.Duration)) func() {
	return func() {
		at := s.rough + time.Second
		s.rough = at + 6*time.Second
		plot(at)
	}
}

// often makes a solo of a plot.
func (s *script) often(plot func(at time.Duration), every time.Duration) func() {
	return func() {
		for at := time.Second; at < s.rough; at += every {
			plot(at)
		}
	}
}
