package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
)

var firstWave, secondWave = node.Relay(0, 2), node.Relay(0, 1)

// threeWaves is the chain with a fast trip that goes from the tail to the head, which has a side step.
func threeWaves() *plan.Plan {
	p := withASideStep()
	p.Zones[0].Modes[0].Moves = []plan.Move{{Relay: 2, To: 4}, {Relay: 1, To: 4, After: []int{0}}, {Relay: 0, To: 4, After: []int{1}}}
	return p
}

// onDefaults has a zone's relays on their defaults, so that no lease has to end, and an API in touch with it.
func onDefaults(t *testing.T, board *node.Board, p *plan.Plan) *world {
	w := worldOn(board, p)
	w.play(t, "output 900; order normal; run 1s")
	require.Equal(t, []plan.Group{3, 3, 3}, w.groups())
	return w
}

// armedBehindTheTail has ordered fast trip. The tail has yet to hear of it, and the others are armed.
func armedBehindTheTail(t *testing.T) *world {
	w := onDefaults(t, node.NewBoard(1), threeWaves())
	w.play(t, "cut r0.2; order fast-trip; run 30ms")
	return w
}

// deliverLate hands a node what it has missed since a place on the tape. Its answers are lost.
func (w *world) deliverLate(id node.ID, since, until int) {
	m := w.members[id]
	for _, d := range w.tape[since:until] {
		if d.to == id {
			m.machine.Receive(w.now, d.bytes)
		}
	}
	m.due = 0
}

// cueAfter plays a story while the first relay of a change has yet to get its grant, and then lets it move.
func (w *world) cueAfter(t *testing.T, first node.ID, order, story string) {
	w.members[first].cut = true
	since := len(w.tape)
	w.play(t, order+"; run 40ms")
	until := len(w.tape)
	w.play(t, story)
	w.deliverLate(first, since, until)
	w.run(50 * tick)
}

// Relays whose nodes share a process get all the steps of a change at once, and each moves once those before it have reported.
func TestRelaysOfOneProcessHandTheWavesToEachOther(t *testing.T) {
	w := onDefaults(t, node.NewBoard(1), threeWaves())
	w.cueAfter(t, firstWave, "order fast-trip", "cut r0.0 r0.1")
	require.Equal(t, []plan.Group{4, 4, 4}, w.groups())
	w.play(t, "heal r0.0 r0.1 r0.2; run 2s")
	w.cueAfter(t, headRelay, "order normal", "cut r0.1 r0.2")
	require.Equal(t, []plan.Group{3, 3, 3}, w.groups())
}

func TestAnArmedStepWaitsForTheVeryReportThatItNames(t *testing.T) {
	for name, c := range map[string]struct {
		alter func(*node.Posting)
		want  plan.Group
	}{
		"the cue":          {func(*node.Posting) {}, 4},
		"another group":    {func(p *node.Posting) { p.Group = 3 }, 3},
		"an earlier grant": {func(p *node.Posting) { p.Answered = 1 }, 3},
		"another term":     {func(p *node.Posting) { p.Term-- }, 3},
	} {
		w := armedBehindTheTail(t)
		posting := node.Posting{Term: w.latest.Term, Answered: 1000, Group: 4}
		c.alter(&posting)
		w.members[firstWave].board.Join(node.Digest{}, firstWave, nil).Post(firstWave.Index(), posting)
		w.run(50 * tick)
		require.Equal(t, c.want, w.groups()[1], name)
	}
}

func TestARelayOfAnotherProcessGoesByTheLeaderAtOnce(t *testing.T) {
	took := func(middle *node.Board) time.Duration {
		w := onDefaults(t, node.NewBoard(1), threeWaves())
		w.members[secondWave].board = middle
		w.play(t, "kill r0.1; start r0.1; run 2s")
		return w.timeFastTrip(t, tick)
	}
	apart := onDefaults(t, nil, threeWaves()).timeFastTrip(t, tick)
	const savedAhead = tick // by the first wave, whose relay shares a process with the head's
	require.Equal(t, apart-savedAhead, took(node.NewBoard(2)))
	require.Equal(t, apart-savedAhead, took(nil), "a node of an earlier release names no process")
}

// An armed step is void once the change turns round, or a person is at any relay. It lapses after a second, and is then granted plainly.
// A hold voids only the steps of a change that it turns round.
func TestAnArmedStepIsVoidedByTheWayBack(t *testing.T) {
	w := onDefaults(t, node.NewBoard(1), threeWaves())
	w.cueAfter(t, firstWave, "order fast-trip", "order normal; run 20ms")
	require.Equal(t, []plan.Group{3, 3, 4}, w.groups())
}

func TestTheWayBackWaitsForNoArmedStepToLapse(t *testing.T) {
	for _, c := range []struct {
		plan        *plan.Plan
		first       node.ID
		begin, stop string
	}{{threeWaves(), firstWave, "order fast-trip", "order normal"}, {planWithTie(), headRelay, "ask s2", "order hold"}} {
		w := onDefaults(t, node.NewBoard(1), c.plan)
		w.members[c.first].device.Fail(model.Failures{Writes: "refused"})
		w.play(t, c.begin+"; run 20ms")
		require.Equal(t, node.Entering, w.view(t).Modes.Phase)
		w.play(t, c.stop+"; run 30ms")
		require.Equal(t, node.Closed, w.view(t).Modes.Phase, c.stop)
	}
}

func TestAnArmedStepIsVoidedByAPersonInAnotherProcess(t *testing.T) {
	w := onDefaults(t, node.NewBoard(1), threeWaves())
	w.members[headRelay].board = nil
	w.play(t, "kill r0.0; start r0.0; run 2s")
	w.cueAfter(t, firstWave, "order fast-trip", "panel-3 r0.0; run 20ms")
	require.Equal(t, []plan.Group{3, 3, 4}, w.groups())
}

func TestAnArmedStepIsVoidedByANeighboursPersonWithNoLeader(t *testing.T) {
	w := onDefaults(t, node.NewBoard(1), threeWaves())
	w.cueAfter(t, firstWave, "order fast-trip", "cut r0.0 r0.1; panel-3 r0.0; run 20ms")
	require.Equal(t, []plan.Group{3, 3, 4}, w.groups())
}

func TestAHoldVoidsOnlyTheArmedStepsThatServeASwitch(t *testing.T) {
	for story, want := range map[string][]plan.Group{"cut r0.1": {4, 4, 3}, "order hold; run 40ms; cut r0.1": {4, 3, 3}} {
		w := onDefaults(t, node.NewBoard(1), planWithTie())
		w.cueAfter(t, headRelay, "ask s2", story)
		require.Equal(t, want, w.groups(), story)
	}
	w := onDefaults(t, node.NewBoard(1), threeWaves())
	w.cueAfter(t, firstWave, "order fast-trip", "order hold; run 40ms; cut r0.0 r0.1")
	require.Equal(t, []plan.Group{4, 4, 4}, w.groups())
}

func TestAHoldOnTheWayBackVoidsTheArmedStepsThatRestoreReclosing(t *testing.T) {
	w := onDefaults(t, node.NewBoard(1), threeWaves())
	w.play(t, "order fast-trip; run 1s")
	w.cueAfter(t, headRelay, "order normal", "order hold; run 20ms")
	require.Equal(t, []plan.Group{3, 4, 4}, w.groups())
}

func TestAnArmedStepLapsesAndIsGrantedAgainPlainly(t *testing.T) {
	w := onDefaults(t, node.NewBoard(1), threeWaves())
	w.cueAfter(t, firstWave, "order fast-trip", "cut r0.0 r0.1; run 1100ms")
	require.Equal(t, []plan.Group{3, 3, 4}, w.groups())
	w.play(t, "heal r0.0 r0.1 r0.2; run 2s")
	require.Equal(t, []plan.Group{4, 4, 4}, w.groups())
}

func TestAnArmedStepThatArrivesLateHasLapsed(t *testing.T) {
	for late, want := range map[time.Duration]plan.Group{500 * tick: 4, 1100 * tick: 3} {
		w := onDefaults(t, node.NewBoard(1), threeWaves())
		since := len(w.tape)
		w.play(t, "cut r0.1; order fast-trip; run 15ms")
		until := len(w.tape)
		w.play(t, "cut r0.0 r0.2") // or later epochs push out the signatures that the grant needs, and it is never taken at all
		w.run(late)
		w.deliverLate(secondWave, since, until)
		w.run(50 * tick)
		require.Equal(t, want, w.groups()[1], "after %v", late)
	}
}

// timeUntil plays a story once the relays' links have long had some delay, and returns how long a condition then takes.
func (w *world) timeUntil(t *testing.T, hop time.Duration, story string, done func() bool) (took time.Duration) {
	const patience = 40 * time.Second
	settling := 2*time.Second + 15*hop
	late, start := map[node.Time][]datagram{}, w.now+settling
	for ; w.now < start || !done(); w.run(tick) {
		require.Less(t, w.now, start+patience, "it is stuck on %v", w.groups())
		if w.now == start {
			w.play(t, story)
		}
		for _, d := range w.flying {
			at := w.now
			if d.from.Role() == node.RoleRelay || d.to.Role() == node.RoleRelay {
				at += hop - tick
			}
			late[at] = append(late[at], d)
		}
		w.flying = late[w.now]
		delete(late, w.now)
	}
	return w.now - start
}

func (w *world) timeFastTrip(t *testing.T, hop time.Duration) time.Duration {
	return w.timeUntil(t, hop, "order fast-trip", func() bool { return [3]plan.Group(w.groups()) == [3]plan.Group{4, 4, 4} })
}

func TestArmingMakesNoChangeSlower(t *testing.T) {
	for name, c := range map[string]struct {
		hop, distance, write time.Duration
		metered              bool
		// saves is the least that it must gain.
		saves time.Duration
	}{
		"fibre":                    {hop: 2 * tick, saves: 6 * tick},
		"cellular":                 {hop: 40 * tick, saves: 150 * tick},
		"cellular and metered":     {hop: 40 * tick, metered: true, saves: 150 * tick},
		"2 s of delay":             {hop: 2 * time.Second, saves: 4 * time.Second},
		"2 s of delay and metered": {hop: 2 * time.Second, metered: true, saves: 4 * time.Second},
		"answers in 40 ms":         {hop: 40 * tick, distance: 40 * tick, saves: 100 * tick},
		"answers in 1 s":           {hop: 40 * tick, distance: time.Second},
		"writes in 1 s":            {hop: 40 * tick, write: time.Second},
		"all three":                {hop: 2 * time.Second, write: time.Second, metered: true},
	} {
		took := func(board *node.Board) time.Duration {
			p := threeWaves()
			p.Zones[0].Modes[0].SideSteps = nil
			for r := range 3 {
				p.Zones[0].Relays[r].WriteBound += c.write
			}
			w := onDefaults(t, board, p)
			for r := range 3 {
				m := w.members[node.Relay(0, r)]
				m.metered = c.metered
				failures := model.Failures{Distance: c.distance}
				if c.write > 0 {
					failures.Writes, failures.Delay = "slow", c.write
				}
				m.device.Fail(failures)
				m.start()
			}
			return w.timeFastTrip(t, c.hop)
		}
		apart, served := took(nil), took(node.NewBoard(1))
		t.Logf("%s: %v apart, and %v in one process", name, apart, served)
		require.LessOrEqual(t, served, apart-c.saves, name)
	}
}

func TestArmingDelaysNoSideStep(t *testing.T) {
	for _, hop := range []time.Duration{tick, 40 * tick, 450 * tick, 2 * time.Second} {
		for _, failure := range []string{"cut r0.2", "cut r0.1", "writes-refused r0.2", "panel-3 r0.2"} {
			took := func(board *node.Board) time.Duration {
				w := onDefaults(t, board, threeWaves())
				return w.timeUntil(t, hop, failure+"; order fast-trip", func() bool { return w.groups()[0] == aside })
			}
			apart, served := took(nil), took(node.NewBoard(1))
			t.Logf("%v, %s: %v apart, and %v in one process", hop, failure, apart, served)
			require.LessOrEqual(t, served, apart, "with hops of %v and %s", hop, failure)
		}
	}
}

func TestASideStepThatComesAfterTheArmedOneIsRefused(t *testing.T) {
	w := onDefaults(t, node.NewBoard(1), threeWaves())
	since := len(w.tape)
	w.play(t, "cut r0.2; order fast-trip; run 40ms")
	armed := len(w.tape)
	w.play(t, "cut r0.0 r0.1; run 560ms")
	require.Equal(t, aside, w.latest.Groups[0])
	until := len(w.tape)
	w.deliverLate(firstWave, since, armed)
	w.run(50 * tick)
	require.Equal(t, []plan.Group{4, 4, 4}, w.groups())
	w.deliverLate(headRelay, armed, until)
	w.run(50 * tick)
	require.Equal(t, []plan.Group{4, 4, 4}, w.groups())
}

func TestNoLeaseIsArmed(t *testing.T) {
	story := func(board *node.Board) []string {
		w := worldOn(board, threeWaves())
		w.play(t, "output 900; run 1s; output 0; run 2s")
		require.Equal(t, []plan.Group{1, 1, 1}, w.groups())
		return w.events
	}
	require.Equal(t, story(nil), story(node.NewBoard(1)))
}

// A relay that is armed is asked nothing. Its silence must still be noticed by the renewal that it would have had.
func TestArmingHidesNoSilenceBehindASlowRelay(t *testing.T) {
	for lead := tick; lead < time.Second; lead += 200 * tick {
		took := func(board *node.Board) time.Duration {
			p := threeWaves()
			p.Zones[0].Relays[2].WriteBound = 2 * time.Second
			w := onDefaults(t, board, p)
			w.members[firstWave].device.Fail(model.Failures{Writes: "slow"})
			w.run(lead)
			return w.timeUntil(t, tick, "cut r0.1; order fast-trip", func() bool { return w.groups()[0] == aside })
		}
		apart, served := took(nil), took(node.NewBoard(1))
		require.LessOrEqual(t, served, apart, "ordered %v later", lead)
	}
}

func TestANodeThatNamesNoProcessIsSentNothingBeforeItsTurn(t *testing.T) {
	w := onDefaults(t, nil, threeWaves())
	before := w.members[secondWave].commands
	w.play(t, "cut r0.2; order fast-trip; run 30ms")
	require.Equal(t, node.Entering, w.view(t).Modes.Phase)
	require.Equal(t, before, w.members[secondWave].commands)
}

// orderWithout orders fast trip for relays that share a process, while some datagrams are lost. It returns how long that took.
func orderWithout(t *testing.T, lost func(w *world, d datagram) bool) (took time.Duration) {
	w := onDefaults(t, node.NewBoard(1), threeWaves())
	w.play(t, "order fast-trip")
	for ; !slices.Equal(w.groups(), []plan.Group{4, 4, 4}); took += tick {
		require.Less(t, took, time.Second)
		w.runWithout(tick, func(d datagram) bool { return lost(w, d) })
	}
	return took
}

func TestOneRelayPassesTheSignaturesOnToItsProcess(t *testing.T) {
	fromAFollower := func(w *world, d datagram) bool {
		return d.from.Role() == node.RoleAgent && d.from != w.leader && d.to.Role() == node.RoleRelay
	}
	ahead := orderWithout(t, func(w *world, d datagram) bool {
		require.False(t, fromAFollower(w, d) && d.to != headRelay, "only the first mover is told")
		return false
	})
	require.Equal(t, ahead+tick, orderWithout(t, fromAFollower), "the leader's one full grant serves them all, a hop later")
}

func TestOneSlowAnswerDoesNotKeepARelayFromBeingArmed(t *testing.T) {
	w := onDefaults(t, node.NewBoard(1), threeWaves())
	middle := w.members[secondWave].device
	middle.Fail(model.Failures{Distance: 200 * tick})
	w.play(t, "order normal; run 100ms")
	middle.Fail(model.Failures{})
	w.run(400 * tick)
	w.cueAfter(t, firstWave, "order fast-trip", "cut r0.0 r0.1")
	require.Equal(t, []plan.Group{4, 4, 4}, w.groups())
}
