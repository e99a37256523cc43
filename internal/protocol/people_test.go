package protocol_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// These tests are of where people, holds and switches meet.

var tie = node.Site(2)

// withTie adds a tie to the chain. Its mode moves the head, and then the middle.
func withTie() *world { return worldOf(planWithTie()) }

func planWithTie() *plan.Plan {
	p := chainWithModes(3)
	z := p.Zones[0]
	p.Sites = append(p.Sites, plan.Site{Index: 2, Name: "tie", Transfer: true, Control: plan.Switched, Bands: []uint16{plan.FullOutput}, Zones: []int{0}})
	z.Sites = p.Sites
	z.Modes = append(z.Modes, plan.Mode{Name: "tie", Kind: plan.Restoration, Switch: 2, Moves: []plan.Move{{Relay: 0, To: 4}, {Relay: 1, To: 4, After: []int{0}}}})
	return p
}

// play takes lines of a story, with semicolons between them.
func (w *world) play(t *testing.T, story string) {
	for line := range strings.SplitSeq(story, ";") {
		words := strings.Fields(line)
		w.do(t, words[0], words[1:])
	}
}

// states runs for a time, and lists the groups that the relays pass through.
func (w *world) states(d time.Duration) [][]plan.Group {
	var states [][]plan.Group
	for end := w.now + d; w.now < end; w.run(tick) {
		states = append(states, w.groups())
	}
	return slices.CompactFunc(states, slices.Equal)
}

func (w *world) view(t *testing.T) (view *wire.View) {
	ask(t, w, &wire.Ask{}, func(v *wire.View) bool { view = v; return v.Certificate != nil }, w.leader)
	delete(w.members, node.Operator(0))
	return view
}

func (w *world) position(id node.ID) plan.Position { return w.members[id].gear.Position }

func TestHoldThenTieCloses(t *testing.T) {
	w := withTie()
	w.play(t, "cut r0.2; ask s2; run 200ms; order hold; run 500ms; heal r0.2")
	require.NotContains(t, w.states(10*time.Second), []plan.Group{4, 4, 3})
	require.Equal(t, plan.Home, w.position(tie))
	require.Contains(t, strings.Join(w.events, ""), "is refused: "+node.Held.String())
}

// permittedAndStuck has the tie hold a permit that its switchgear has yet to act on.
func permittedAndStuck(t *testing.T) *world {
	w := withTie()
	w.members[tie].gear.stuck = true
	w.play(t, "ask s2; run 500ms")
	require.True(t, w.view(t).MayClose())
	return w
}

// A hold also declines the request of a switch that has not closed, so the change of mode is reversed.
func TestAHoldRevokesAPermitAndReversesItsChange(t *testing.T) {
	w := permittedAndStuck(t)
	w.play(t, "order hold; run 500ms")
	require.False(t, w.view(t).MayClose())
	w.members[tie].gear.stuck = false
	w.run(time.Second)
	require.Equal(t, plan.Home, w.position(tie))
	require.Equal(t, []plan.Group{3, 3, 3}, w.groups())
}

func TestAHoldIsNotInForceUntilItsSwitchHasAnswered(t *testing.T) {
	p := planWithTie()
	p.Zones[0].Sites = slices.Clone(p.Sites)
	p.Zones[0].Sites[boundary.Index()].Control = plan.Report // or the tie could not close without calling the roll
	w := worldOf(p)
	w.members[tie].gear.stuck = true
	w.play(t, "ask s2; run 500ms")
	w.play(t, "run 1s; cut s2; order hold; run 500ms")
	w.replaceLeader(t)
	require.True(t, w.view(t).MayClose())
	w.members[tie].gear.stuck = false
	w.play(t, "run 500ms; heal s2; run 2s")
	view := w.view(t)
	require.False(t, view.MayClose())
	require.Equal(t, plan.Away, view.Sites[2].Position, "it had closed")
	require.Equal(t, []plan.Group{4, 4, 3}, w.groups())
}

func TestATieThatTripsOnAHeldFeederDoesNotCloseAgain(t *testing.T) {
	w := withTie()
	w.play(t, "ask s2; run 500ms; order hold; run 500ms")
	require.Equal(t, plan.Away, w.position(tie))
	w.members[tie].stand(plan.Open)
	w.play(t, "ask s2; run 2s")
	require.Equal(t, plan.Open, w.position(tie))
}

func TestATieDoesNotCloseOverARelayInLocalControl(t *testing.T) {
	w := permittedAndStuck(t)
	w.play(t, "panel-4 r0.1; run 200ms")
	w.members[tie].gear.stuck = false
	w.run(2 * time.Second)
	require.Equal(t, plan.Home, w.position(tie))
	w.play(t, "hand-back r0.1; run 1s")
	require.Equal(t, plan.Away, w.position(tie))
}

func TestATransferThatNormalCoversGetsNoPermitOverARelayInLocalControl(t *testing.T) {
	p := chain(3)
	p.Sites[0].Transfer = true
	w := worldOf(p)
	w.play(t, "panel-3 r0.0; run 200ms; output 900; run 3s")
	require.Zero(t, w.members[node.Site(0)].limit)
	w.play(t, "hand-back r0.0; run 200ms; order r0.0; run 800ms")
	require.EqualValues(t, 2, w.members[node.Site(0)].limit)
}

func TestIslandWhileServingATie(t *testing.T) {
	w := withTie()
	w.play(t, "ask s2; run 1s; form s1")
	for end := w.now + time.Second; w.now < end; w.run(tick) {
		require.True(t, w.position(tie) != plan.Away || slices.Equal(w.groups(), []plan.Group{4, 4, 3}), "the tie opens first")
	}
	require.Equal(t, []plan.Group{5, 5, 3}, w.groups())
	require.Equal(t, plan.Open, w.position(tie))
}

func TestAnIslandOvertakesATieThatHasNotClosed(t *testing.T) {
	w := permittedAndStuck(t)
	w.play(t, "form s1; run 1s")
	require.Equal(t, []plan.Group{5, 5, 3}, w.groups())
}

// leftBehind has people put the relays back on the first state of fast trip's order, and leave.
func leftBehind(t *testing.T) *world {
	w := worldOf(chainWithModes(3))
	w.play(t, "order fast-trip; run 200ms; panel-3 r0.0 r0.1; panel-5 r0.2; run 100ms; hand-back r0.0 r0.1 r0.2; run 100ms")
	return w
}

func TestReleasedRelaysMoveInTheProvenOrder(t *testing.T) {
	for _, releases := range []string{"012", "021", "102", "120", "201", "210"} {
		w := leftBehind(t)
		var states [][]plan.Group
		for _, r := range releases {
			w.order(t, fmt.Sprintf("r0.%c", r))
			states = append(states, w.states(time.Second)...)
		}
		require.Equal(t, [][]plan.Group{{3, 3, 5}, {3, 4, 5}, {4, 4, 5}, {4, 4, 4}}, slices.CompactFunc(states, slices.Equal), releases)
	}
}

func TestAReleaseWaitsForTheRelayAheadUnderAnyLeader(t *testing.T) {
	w := leftBehind(t)
	w.play(t, "order r0.0; run 10s")
	w.replaceLeader(t)
	head := w.view(t).Relays[0]
	require.True(t, head.Released)
	require.Equal(t, node.Relay(0, 1), head.WaitsFor)
	w.play(t, "writes-refused r0.1; order r0.1; run 3s")
	require.Equal(t, []plan.Group{3, 3, 5}, w.groups())
	w.play(t, "writes- r0.1; run 3s")
	require.Equal(t, []plan.Group{4, 4, 5}, w.groups(), "though the tail is still a person's")
}

func TestInNormalReleasedRelaysGoBackByTheOrderThatTheyLieOn(t *testing.T) {
	w := worldOf(chainWithModes(3))
	w.play(t, "panel-4 r0.0 r0.1 r0.2; run 100ms; hand-back r0.0 r0.1 r0.2; run 100ms; order r0.0; run 100ms; order r0.1; run 100ms; order r0.2")
	require.Equal(t, [][]plan.Group{{4, 4, 4}, {4, 4, 5}, {3, 4, 5}, {3, 3, 5}, {3, 3, 3}}, w.states(2 * time.Second)[:5])
}

func TestAReleaseInLocalControlNeverActs(t *testing.T) {
	w := worldOf(chainWithModes(3))
	w.play(t, "panel-5 r0.2; run 100ms; order r0.2; run 100ms")
	require.False(t, w.view(t).Relays[2].Released)
	w.play(t, "hand-back r0.2; run 10s")
	require.EqualValues(t, 5, w.groups()[2])
}

func TestAReleaseWithNoWriteIsAboutOneVisit(t *testing.T) {
	w := worldOf(chainWithModes(3))
	w.play(t, "cut r0.1; order fast-trip; run 8s; panel-4 r0.1; hand-back r0.1; cut r0.0; heal r0.1; run 1s; order r0.1; run 1s")
	require.False(t, w.view(t).Relays[1].Local)
	w.play(t, "panel-4 r0.1; run 100ms; hand-back r0.1; heal r0.0; order normal; run 5s")
	require.EqualValues(t, 4, w.groups()[1])
}

const loseTheLog = "kill a0.0 a0.1 a0.2; wipe a0.0 a0.1 a0.2; start a0.0 a0.1 a0.2; run 100ms"

func TestBeginningWithNoModeKeepsFastTrip(t *testing.T) {
	w := worldOf(chainWithModes(3))
	w.play(t, "order fast-trip; run 200ms; "+loseTheLog+"; begin zone")
	require.Equal(t, [][]plan.Group{{4, 4, 4}}, w.states(5*time.Second))
	require.Equal(t, node.Modes{Ordered: 1, In: 1}, w.view(t).Modes)
}

func TestInMidChangeNothingMovesUntilAModeIsStated(t *testing.T) {
	w := worldOf(chainWithModes(3))
	w.play(t, "cut r0.0; order fast-trip; run 8s; "+loseTheLog+"; heal r0.0; begin zone; run 5s")
	require.Equal(t, []plan.Group{3, 4, 5}, w.groups())
	require.True(t, w.view(t).AllRead)
	w.order(t, plan.FastTrip)
	require.Equal(t, [][]plan.Group{{3, 4, 5}, {4, 4, 5}, {4, 4, 4}}, w.states(time.Second))
}

func TestForgottenChoicesUnderAClosedTieAreNotGuessedAt(t *testing.T) {
	for _, choices := range []string{"panel-5 r0.0 r0.1", "panel-3 r0.0 r0.1", "panel-3 r0.0; panel-5 r0.2", "panel-4 r0.0 r0.2"} {
		w := withTie()
		w.play(t, "ask s2; run 1s; "+loseTheLog+"; kill r0.0 r0.1 r0.2; "+choices+"; hand-back r0.0 r0.1 r0.2; start r0.0 r0.1 r0.2")
		chosen := w.groups()
		w.play(t, "begin zone; order normal")
		require.Equal(t, [][]plan.Group{chosen}, w.states(8*time.Second), choices)
		require.Equal(t, node.Modes{Unknown: true}, w.view(t).Modes, "an order that is refused does not stand")
	}
}

// The head's timer is the shortest, so its leased group ends first.
//
// A relay that a person has left on a leased group counts as taken back once that ends. One that is left on the group where the
// zone had put it needs no order.
func TestRelaysWhosePeoplesLeasesHaveEndedMoveInTheProvenOrder(t *testing.T) {
	w := worldOf(chainWithModes(3))
	w.play(t, "order fast-trip; run 200ms; panel-1 r0.0 r0.1 r0.2; run 100ms; hand-back r0.0 r0.1 r0.2")
	states := w.states(10 * time.Second)
	require.Equal(t, [][]plan.Group{{3, 3, 3}, {3, 3, 5}, {3, 4, 5}, {4, 4, 5}, {4, 4, 4}}, states[max(0, len(states)-5):])
}

// Another mode starts with the head's group for fast trip, so people can leave the zone on that mode's order.
func TestTheZonesOwnRelayMakesWayForOneThatIsReleased(t *testing.T) {
	p := chainWithModes(3)
	p.Zones[0].Modes[1] = plan.Mode{Name: "other", Kind: plan.Ordered, Moves: []plan.Move{{Relay: 0, To: 4}, {Relay: 2, To: 4, After: []int{0}}}}
	w := worldOf(p)
	w.play(t, "order fast-trip; run 200ms; panel-3 r0.1 r0.2; run 100ms; hand-back r0.1 r0.2; run 100ms; order r0.2")
	require.Equal(t, [][]plan.Group{{4, 3, 3}, {3, 3, 3}, {3, 3, 5}}, w.states(2*time.Second))
	w.order(t, "r0.1")
	require.Equal(t, [][]plan.Group{{3, 3, 5}, {3, 4, 5}, {4, 4, 5}, {4, 4, 4}}, w.states(2*time.Second))
}

func TestAReleasedRelayWaitsForAPersonsThatCannotBeSeen(t *testing.T) {
	w := worldOf(chainWithModes(3))
	w.play(t, "order fast-trip; run 200ms; panel-3 r0.0; panel-4 r0.1; panel-5 r0.2; run 100ms; cut r0.1; panel-3 r0.1")
	w.play(t, "hand-back r0.0 r0.1 r0.2; run 5s; order r0.0; run 1s")
	require.Equal(t, []plan.Group{3, 3, 5}, w.groups())
	require.Equal(t, node.Relay(0, 1), w.view(t).Relays[0].WaitsFor)
}

func TestABoundaryDoesNotCloseHomeOntoAPersonsGroups(t *testing.T) {
	w := worldOf(chainWithModes(3))
	w.play(t, "panel-5 r0.0 r0.1; run 100ms; hand-back r0.0 r0.1; form s1; run 1s; withdraw s1; run 1s")
	require.Equal(t, plan.Open, w.position(boundary))
	w.play(t, "order r0.0; run 100ms; order r0.1; run 1s")
	require.Equal(t, plan.Home, w.position(boundary))
}
