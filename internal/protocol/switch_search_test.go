package protocol_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/site"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

var (
	firstSwitchSeed = flag.Int("switch.seed", 0, "the first `seed` of TestSwitchesInAnyOrder")
	switchSeeds     = flag.Int("switch.seeds", 300, "how many `seeds` it plays")
)

// Two switches of one feeder meet requests, orders, lockouts, holds, modes, a bypass and failures, in any order. Nobody tidies up after them.
//
// The seeded search has no lockouts, so two switches of one feeder have a search of their own. No switch may close without an
// order since its lockout, nor onto another's. At a quiet instant, no restart, pause or election may close a switch, clear an
// alarm or lift a refusal. Run it with `go test ./internal/protocol -run SwitchesIn -switch.seed 1000 -switch.seeds 10000`.
func TestSwitchesInAnyOrder(t *testing.T) {
	playYards(t, sweeptest.Size(*switchSeeds, 30), (*yard).act)
}

// A third as many seeds add people who come and go unseen, and the loss of a relay or of the agents' majority. No switch may
// cut off load whose relays cannot move.
func TestSwitchesInRoughWeather(t *testing.T) {
	playYards(t, sweeptest.Size(*switchSeeds/3, 10), (*yard).actRoughly)
}

func playYards(t *testing.T, seeds int, act func(*yard)) {
	for seed := *firstSwitchSeed; seed < *firstSwitchSeed+seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			y := newYard(t, seed)
			for range 2 {
				for range 4 + y.IntN(16) {
					act(y)
					y.run([]time.Duration{3 * tick, 30 * tick, 300 * tick, 1500 * tick}[y.IntN(4)])
				}
				y.restartsChangeNothing()
			}
			y.allGoHome()
		})
	}
}

// sightTime is how long a lockout may stand before no other switch closes past it: a call of the roll lasts about that.
const sightTime = 1100 * tick

// yard is a world whose closings are judged by what was done to its switchgear, and never by what its nodes say.
type yard struct {
	*world
	*rand.Rand
	t        *testing.T
	switches [2]*yardSwitch
	operator *operator.Operator
	// paused has the nodes that are frozen. What is sent to them is lost.
	paused   map[*member]node.Machine
	closings int
	wiped    bool
	// strandedAt is from when a switch must know that the relays cannot be moved, or 0.
	strandedAt node.Time
}

type yardSwitch struct {
	*member
	// cutsOff says that its section is on the feeder. ordered has the positions that it has been ordered to since its last lockout.
	cutsOff bool
	ordered [3]bool
	// lockedAt is when its line was first to stay open, until it closes or is ordered home. localAt is when local came on.
	lockedAt, localAt, closedAt node.Time
	order                       *operator.Request
}

func newYard(t *testing.T, seed int) *yard {
	y, p := &yard{Rand: rand.New(rand.NewPCG(uint64(seed), 42)), t: t, paused: map[*member]node.Machine{}}, planWithTie()
	modes, kind := p.Zones[0].Modes, y.IntN(4)
	modes[1].Isolated, modes[2].Isolated = y.IntN(2) == 0, kind > 1
	for i := range modes {
		modes[i].Spares = []int{0}
	}
	if kind == 0 {
		p.Zones[0].Modes = modes[:2] // normal covers the tie
	}
	y.world = worldOf(p)
	m := &member{w: y.world, id: node.Operator(2)}
	y.operator = operator.New(m.config(), func(node.ID, time.Duration, codec.Value) {})
	m.machine, y.members[m.id] = y.operator, m
	for i, id := range []node.ID{boundary, tie} {
		s := &yardSwitch{member: y.members[id], cutsOff: id == boundary || kind != 1}
		y.switches[i], s.gear.moving = s, func(to plan.Position) { y.judge(s, y.switches[1-i], to) }
	}
	if y.IntN(3) == 0 {
		y.attend(y.switches[y.IntN(2)].id)
	}
	y.run(time.Second)
	return y
}

func (y *yard) check(holds bool, format string, args ...any) {
	if !holds {
		story := slices.DeleteFunc(y.events, func(line string) bool { return strings.Contains(line, "epoch") && !testing.Verbose() })
		require.Fail(y.t, fmt.Sprintf(format, args...), "%+v\n%s", y.plan.Zones[0].Modes[1:], strings.Join(story, ""))
	}
}

func (y *yard) judge(s, other *yardSwitch, to plan.Position) {
	if to == plan.Open {
		y.judgeOpening(s)
		return
	}
	stood := func(since node.Time) bool { return other.cutsOff && since != 0 && y.now > since+sightTime }
	y.check(s.ordered[to], "Unordered: %s closes with no order since its lockout", s.id)
	if to == plan.Home && s.cutsOff {
		y.check(!stood(other.lockedAt), "Energised: %s closes the section that %s has locked out", s.id, other.id)
		// An operator reads their leave some time after it was given.
		y.check(!other.cutsOff || other.gear.Position != plan.Away || s.gear.attended && !stood(other.closedAt), "Energised: %s closes its section while %s is away", s.id, other.id)
	} else if to == plan.Away {
		y.check(!stood(other.localAt), "Energised: %s closes away while a person has %s", s.id, other.id)
		y.check(s.cutsOff || !stood(other.lockedAt), "Unsupplied: %s closes onto a feeder that %s has cut off", s.id, other.id)
	}
	s.lockedAt, s.closedAt, y.closings = 0, y.now, y.closings+1
}

func (y *yard) judgeOpening(s *yardSwitch) {
	zone := y.plan.Zones[0]
	mode := zone.ModeOf(s.id.Index())
	y.check(mode == 0 || !zone.Modes[mode-1].Isolated || y.strandedAt == 0 || y.now <= y.strandedAt, "Stranded: %s cuts off load whose relays cannot move", s.id)
}

func (y *yard) actRoughly() {
	switch s, lot := y.switches[y.IntN(2)], y.IntN(12); {
	case lot < 2:
		lost := [][]node.ID{{node.Relay(0, 1)}, {node.Agent(0, 0), node.Agent(0, 1)}, {node.Agent(0, 1), node.Agent(0, 2)}}[y.IntN(3)]
		away, grace := y.IntN(2) == 0, sightTime
		if y.IntN(3) > 0 {
			y.calm(s, !away)
			grace = 10 * tick // no node has an answer that it has yet to use
		}
		for _, id := range lost {
			y.members[id].tell("is cut off")
			y.members[id].cut = true
		}
		y.strandedAt = y.now + grace
		y.run(time.Duration(y.IntN(3)) * 700 * tick)
		y.command(s, away)
		y.run(time.Duration(1+y.IntN(4)) * time.Second)
		y.strandedAt = 0
		for _, id := range lost {
			y.revive(y.members[id])
		}
	case lot < 4 && !s.gear.attended && !s.gear.Local:
		if s.gear.Position != plan.Open { // a pickup holds it halfway
			away := y.IntN(2) == 0
			y.calm(s, !away)
			y.members[headRelay].device.SetPickup(true)
			y.command(s, away)
			y.run(300 * tick)
		}
		if s.machine != nil && y.IntN(2) == 0 {
			y.pause(s.member)
		} else {
			s.machine = nil
		}
		y.run(time.Second)
		if s.gear.Position == plan.Open {
			s.tell("is visited unseen")
			s.ordered = [3]bool{}
		}
		y.run(time.Second)
		y.revive(s.member)
		y.members[headRelay].device.SetPickup(false)
	case lot < 6:
		y.command(s, y.IntN(3) > 0)
		y.run(300 * tick)
	default:
		y.act()
	}
}

// calm mends and withdraws all, and gives a switch time to carry out an order, so that the next trouble finds it able to move.
func (y *yard) calm(s *yardSwitch, away bool) {
	y.mend()
	y.ask(wire.Ask{Release: []wire.Hold{{Subject: wire.WholeZone}}})
	y.ask(wire.Ask{Mode: new(0)})
	for _, each := range y.switches {
		y.reset(each)
		y.command(each, false)
	}
	y.run(500 * tick)
	y.command(s, away)
	y.run(500 * tick)
}

func (y *yard) act() {
	s, relay := y.switches[y.IntN(2)], y.members[headRelay]
	switch lot := y.IntN(20); {
	case lot < 4 || lot < 11 && s.gear.attended:
		y.command(s, y.IntN(2) == 0)
	case lot < 7:
		s.tell(fmt.Sprint("has its request set to ", !s.gear.Asks))
		s.given(!s.gear.Asks)
		s.request(map[bool]string{true: "withdraw", false: "ask"}[s.gear.Asks])
	case lot < 11 && s.gear.Local:
		y.reset(s)
	case lot < 11:
		s.tell("locks out")
		opens := s.gear.Position != plan.Open && s.gear.command == nil
		s.ordered, s.localAt = [3]bool{}, y.now
		if s.lockedAt == 0 {
			s.lockedAt = y.now
		}
		s.handle(plan.Open, true)
		y.awaitSight(s, opens)
	case lot < 14:
		y.fail(s.member)
	case lot < 15:
		y.fail(y.members[node.Agent(0, y.IntN(3))])
	case lot < 16 && !y.wiped && y.IntN(3) == 0:
		y.loseLog()
	case lot < 16:
		y.mend()
	case lot < 17:
		relay.device.SetPickup(y.IntN(2) == 0)
	default:
		hold, mode := []wire.Hold{{Subject: wire.WholeZone}}, y.IntN(2)
		y.ask([]wire.Ask{{Place: hold}, {Release: hold}, {Release: hold}, {Mode: &mode}, {Mode: new(0)}, {Bypass: &wire.Bypass{Out: true}}}[y.IntN(6)])
	}
}

// given notes an order, which is none while a person has the switch.
func (s *yardSwitch) given(away bool) {
	if to := map[bool]plan.Position{true: plan.Away, false: plan.Home}[away]; !s.gear.Local {
		s.ordered[to] = true
	}
	if !away && !s.gear.Local {
		s.lockedAt = 0
	}
}

// awaitSight lets a lockout last until its node has read it, since nothing can answer for one that it never does, unless it opens.
func (y *yard) awaitSight(s *yardSwitch, opens bool) {
	if s.machine == nil {
		if y.run(time.Duration(y.IntN(3)) * time.Second); opens && y.IntN(2) == 0 {
			y.reset(s)
			y.run(1500 * tick)
		}
		y.revive(s.member)
	}
	y.run(100 * tick)
}

func (y *yard) reset(s *yardSwitch) {
	y.run(400 * tick) // an order's age is known only to within a reading
	s.tell("is reset")
	s.localAt = 0
	s.handle(s.gear.Position, false)
}

// command gives an operator's order as the API does. At a switch with no switchgear, they open it first, and close it on the answer.
func (y *yard) command(s *yardSwitch, away bool) {
	// The API refuses some requests itself, and then only tells the node that its switch has been opened.
	refused := away && s.gear.attended && s.gear.Position != plan.Away && y.IntN(4) == 0
	s.tell(fmt.Sprint("is ordered away: ", away, ", and refused: ", refused))
	s.given(away)
	if s.order != nil {
		s.order.Until = 0
	}
	if s.gear.attended && (!away || s.gear.Position != plan.Away) {
		s.stand(plan.Open)
	}
	tell := &wire.Tell{Number: y.operator.Next(), Status: &plan.Status{}, Given: y.now, Formed: s.gear.attended && s.gear.Position == plan.Away}
	tell.Opened = refused
	if away && !refused {
		tell.Status = &plan.Status{Connected: true, Output: plan.FullOutput}
	}
	s.order = &operator.Request{To: []node.ID{s.id}, Message: tell, Until: y.now + 4*time.Second, Reply: func(_ node.Time, _ node.ID, body codec.Value) bool {
		told, ok := body.(*wire.Told)
		if !ok || told.Number != tell.Number || told.Driven {
			return ok && told.Number == tell.Number && (!told.Untaken || told.Dropped)
		}
		if told.Position == plan.Away && tell.Status != nil {
			s.stand(plan.Away) // it was in force already, which the API judges
		} else if told.Seq > 0 && told.Position != plan.Open {
			s.move(told.Position)
		}
		tell.Status = nil
		return s.gear.Position != plan.Open
	}}
	y.operator.Start(s.order)
	y.members[node.Operator(2)].due = 0
}

func (y *yard) ask(order wire.Ask) {
	order.Anyones = true
	y.members[node.Operator(2)].tell(fmt.Sprint("orders ", order.Place, order.Release, order.Mode != nil && *order.Mode != 0, order.Bypass))
	request := y.operator.Order([]node.ID{node.Agent(0, 0), node.Agent(0, 1), node.Agent(0, 2)}, order, func(*wire.View) {})
	request.Until = y.now + time.Second
	y.operator.Start(request)
	y.members[node.Operator(2)].due = 0
}

func (y *yard) fail(m *member) {
	switch lot := y.IntN(3); {
	case m.machine == nil || m.cut:
		y.revive(m)
	case lot == 0:
		m.tell("is cut off")
		m.cut = true
	case lot == 1:
		y.pause(m)
	default:
		m.tell("is killed")
		m.machine = nil
	}
}

// pause freezes a node once its switchgear has answered. A write that lands late has tests of its own.
func (y *yard) pause(m *member) {
	for m.gear.command != nil {
		y.run(tick)
	}
	m.tell("is paused")
	y.paused[m], m.machine = m.machine, nil
}

func (y *yard) revive(m *member) {
	if m.cut || m.machine == nil {
		m.tell("is back")
	}
	if m.cut, m.due = false, 0; y.paused[m] != nil {
		m.machine = y.paused[m]
		delete(y.paused, m)
		if s, ok := m.machine.(site.Switch); ok {
			s.Changed(y.now)
		}
	} else if m.machine == nil {
		m.start()
	}
}

func (y *yard) loseLog() {
	y.wiped = true
	for i := range 3 {
		m := y.members[node.Agent(0, i)]
		m.tell("loses its disk")
		delete(y.paused, m)
		m.stored, m.cut = nil, false
		m.start()
	}
	y.run(time.Second)
	y.begin()
}

func (y *yard) mend() {
	for _, id := range []node.ID{boundary, tie, node.Agent(0, 0), node.Agent(0, 1), node.Agent(0, 2)} {
		y.revive(y.members[id])
	}
	y.members[headRelay].device.SetPickup(false)
}

// restartsChangeNothing waits for a quiet instant. A failure then must close no switch, clear no alarm, and lift no refusal.
func (y *yard) restartsChangeNothing() {
	y.mend()
	y.run(6 * time.Second)
	before, closings := y.view(y.t), y.closings
	for range 3 {
		m := y.members[[]node.ID{boundary, tie, boundary, tie, y.leader, y.leader, headRelay}[y.IntN(7)]]
		if m.tell("is disturbed"); y.IntN(3) == 0 && m.id != headRelay { // whose device would answer nobody
			y.pause(m)
		} else if m.machine = nil; y.IntN(2) == 0 && m.id != headRelay {
			m.memory = nil
		}
		y.run(time.Duration(y.IntN(3)) * time.Second)
		y.revive(m)
		y.run(2 * time.Second)
		after := y.view(y.t)
		y.check(y.closings == closings, "Disturbed: a switch has closed")
		y.check(after.Modes.Out == before.Modes.Out && slices.Equal(after.Holds, before.Holds), "Disturbed: a bypass or a hold has gone")
		for _, s := range y.switches {
			was, is := before.Sites[s.id.Index()], after.Sites[s.id.Index()]
			alarms := func(v wire.SiteView) bool {
				return slices.Contains([]node.SwitchState{node.Void, node.Halted, node.Barred}, v.Course.State)
			}
			y.check(!alarms(was) || alarms(is), "Disturbed: the alarm of %s has gone: %+v", s.id, is)
			y.check(was.Declines == 0 || is.Declines != 0, "Disturbed: %s is no longer declined, though %v", s.id, was.Declines)
		}
	}
}

// allGoHome shows that no bar is for ever.
func (y *yard) allGoHome() {
	if y.view(y.t).Modes.Doubted != 0 { // a new log waits for an operator's word
		y.ask(wire.Ask{Bypass: &wire.Bypass{Out: true}})
		y.run(time.Second)
	}
	for _, s := range y.switches {
		y.reset(s)
	}
	for range 2 {
		for _, s := range y.switches {
			y.command(s, false)
			y.run(time.Second)
		}
		y.ask(wire.Ask{Mode: new(0)})
	}
	for _, s := range y.switches {
		y.check(s.gear.Position == plan.Home, "Stuck: %s is not home: %+v", s.id, y.view(y.t).Modes)
	}
}
