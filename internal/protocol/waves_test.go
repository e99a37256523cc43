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

// These tests are of the shortcuts by which a change of mode saves time.

// readyToClose has the tie open, with its closing logged and its roll answered, while a pickup holds its relays up.
func readyToClose(t *testing.T) *world {
	w := sharingALine(false)
	w.play(t, "output 900; run 2s; pickup r0.1; ask s2; run 200ms")
	require.Equal(t, plan.Open, w.position(tie))
	require.Equal(t, node.Closing, w.view(t).Sites[2].Course.State)
	return w
}

// Switchgear that is open already has its order logged as used, and calls its roll, while the relays move.
func TestAClosingAsksNothingMoreOnceItsRelaysHaveMoved(t *testing.T) {
	w := readyToClose(t)
	w.play(t, "cut s1; dropout r0.1; run 100ms")
	require.Equal(t, plan.Away, w.position(tie))
}

func TestAnEarlyAnswerRunsOutWhileTheRelaysMove(t *testing.T) {
	w := readyToClose(t)
	w.play(t, "cut s1")
	w.members[boundary].handle(plan.Open, true)
	w.play(t, "run 700ms; dropout r0.1")
	w.stays(t, tie, plan.Open, energised)
}

func TestAnEarlyAnswerIsNoPermit(t *testing.T) {
	for name, stop := range map[string]func(*world){
		"hold":    func(w *world) { w.play(t, "order hold; run 200ms") },
		"lockout": func(w *world) { w.members[boundary].handle(plan.Open, true) },
		"person":  func(w *world) { w.play(t, "panel-3 r0.2; run 200ms") },
		"restart": func(w *world) { w.play(t, "start s2; run 200ms") },
	} {
		w := readyToClose(t)
		stop(w)
		w.play(t, "dropout r0.1")
		w.stays(t, tie, plan.Open, name)
	}
}

// The roll's own reading is over by then, so only further readings can show the lockout.
func TestALockoutWhoseReportIsLostWhileTheRelaysMoveStopsAClosing(t *testing.T) {
	for after := time.Duration(0); after < 800*time.Millisecond; after += 70 * time.Millisecond {
		w := readyToClose(t)
		w.run(after)
		w.members[boundary].gear.Local = true
		w.members[boundary].stand(plan.Open)
		w.play(t, "run 20ms; dropout r0.1")
		w.stays(t, tie, plan.Open, after)
	}
}

// distant is a world in which all but the relays are a slow link apart.
type distant struct {
	*world
	hop time.Duration
	// between has their datagrams, by when each arrives.
	between map[node.Time][]datagram
	// lossy, if set, is a node on whose links the first datagram of each instant is lost.
	lossy node.ID
}

// agentsApart returns a zone on its defaults. Its agents and its switch have restarted, and so know of no shorter way.
func agentsApart(agents int, hop time.Duration) distant {
	d := distant{world: worldOf(chainWithModes(agents)), hop: hop, between: map[node.Time][]datagram{}}
	d.setOutput(900)
	d.members[boundary].start()
	for a := range agents {
		d.members[node.Agent(0, a)].start()
	}
	d.runUntil(10*time.Second, func() bool { return false })
	return d
}

func (d distant) runUntil(most time.Duration, done func() bool) {
	for end := d.now + most; d.now < end && !done(); d.run(tick) {
		counts := map[[2]node.ID]int{}
		d.flying = slices.DeleteFunc(d.flying, func(sent datagram) bool {
			ends := [2]node.ID{sent.from, sent.to}
			counts[ends]++
			slow := sent.from.Role() != node.RoleRelay && sent.to.Role() != node.RoleRelay
			lost := counts[ends] == 1 && slices.Contains(ends[:], d.lossy)
			if slow && !lost {
				d.between[d.now+d.hop] = append(d.between[d.now+d.hop], sent)
			}
			return slow
		})
		d.flying = append(d.flying, d.between[d.now]...)
		delete(d.between, d.now)
	}
}

// With a process for each relay, a change's first wave goes ahead of the leader's certificate only in a zone of three agents that
// are over 30 ms apart, there and back.
func TestAStepGoesAheadOnlyAmongThreeDistantAgents(t *testing.T) {
	for _, c := range []struct {
		agents int
		hop    time.Duration
		ahead  bool
	}{{3, 20 * tick, true}, {5, 20 * tick, false}, {3, 10 * tick, false}} {
		d := agentsApart(c.agents, c.hop)
		for _, mode := range []struct {
			name  string
			group plan.Group
		}{{"fast-trip", 4}, {"normal", 3}} {
			d.order(t, mode.name)
			d.runUntil(time.Second, func() bool { return d.groups()[2] == 5 })
			require.Equal(t, c.ahead, d.members[lastRelay].epoch > d.latest.Epoch, "%v, %v", c, mode)
			d.runUntil(time.Second, func() bool { return false })
			require.Equal(t, slices.Repeat([]plan.Group{mode.group}, 3), d.groups())
		}
	}
}

// Where agents are over 30 ms apart, an order for a mode, the full grant of a step, and all that a switch waits for are sent
// twice.
func TestOnSlowLinksAllThatASwitchWaitsForGoesTwice(t *testing.T) {
	d := agentsApart(3, 20*tick)
	d.lossy = boundary
	d.play(t, "ask s1")
	d.runUntil(time.Second, func() bool { return d.position(boundary) == plan.Away })
	require.Equal(t, plan.Away, d.position(boundary))
}

func TestOnSlowLinksAnOrderForAModeGoesTwice(t *testing.T) {
	d := agentsApart(3, 20*tick)
	d.order(t, "normal")
	d.runUntil(time.Second, func() bool { return false })
	d.lossy = node.Operator(0)
	d.order(t, "fast-trip")
	d.runUntil(time.Second, func() bool { return false })
	require.Equal(t, []plan.Group{4, 4, 4}, d.groups())
}

// unsignedStep has the tail's first step sent ahead by a leader whose entry reaches no follower, and which then dies.
func unsignedStep(t *testing.T) *world {
	d := agentsApart(3, 20*tick)
	d.order(t, "fast-trip")
	d.runWithout(150*tick, func(sent datagram) bool { return sent.from == d.leader && sent.to.Role() == node.RoleAgent })
	d.members[d.leader].machine = nil
	return d.world
}

func TestAStepThatNoFollowerSignsMovesNothing(t *testing.T) {
	require.Equal(t, [][]plan.Group{{3, 3, 3}}, unsignedStep(t).states(20*tick))
}

// The order is given again to the next leader, which dies too. The third cannot know which steps were granted.
func TestAStepThatOnlyWentAheadHidesNoPerson(t *testing.T) {
	w := unsignedStep(t)
	w.play(t, "kill r0.2; start "+w.leader.String()+"; run 10s")
	require.Equal(t, node.Entering, w.view(t).Modes.Phase)
	w.members[lastRelay].visit(5)
	w.replaceLeader(t)
	w.play(t, "start r0.2; run 3s")
	require.True(t, w.view(t).Relays[2].Local)
	require.Equal(t, []plan.Group{3, 3, 5}, w.groups())
}

func TestAChoiceMadeWhileAMoveIsBeingStoredStays(t *testing.T) {
	w := worldOf(chainWithModes(3))
	tail := w.members[lastRelay]
	w.play(t, "output 900; run 5s; fill-disk r0.2; order fast-trip")
	for w.latest.Groups[2] != 5 {
		w.run(tick)
	}
	w.run(20 * tick)
	require.EqualValues(t, 3, w.groups()[2], "it must be waiting for its disk")
	tail.device.Fail(model.Failures{LosesReports: true})
	tail.device.TakeControl(4)
	tail.device.ReturnControl()
	require.Equal(t, [][]plan.Group{{3, 3, 4}}, w.states(time.Second))
}
