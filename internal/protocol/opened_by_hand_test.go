package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// These tests are of a section that an operator has opened by hand, beside an island with switchgear.

var (
	askedByHand  = wire.Tell{Number: 2, Status: &plan.Status{Connected: true, Output: plan.FullOutput}}
	openedByHand = wire.Tell{Number: 2, Status: new(plan.Status), Opened: true}
)

// besideAHandOperatedTie has the island formed, and the tie known to be at home.
func besideAHandOperatedTie(t *testing.T, live bool) *world {
	w := sharingALine(live)
	w.attend(tie)
	w.run(time.Second)
	ask(t, w, &wire.Tell{Number: 1, Status: new(plan.Status)}, func(told *wire.Told) bool { return told.Position == plan.Home }, tie)
	w.play(t, "ask s1; run 2s")
	require.Equal(t, plan.Away, w.position(boundary))
	return w
}

// openUnheard has the tie's node take its operator's word while it reaches no agent, and returns what is lost meanwhile.
func (w *world) openUnheard(word wire.Tell) (lost func(datagram) bool) {
	lost = func(d datagram) bool { return between(d, tie, node.RoleAgent) }
	desk := w.desk(3)
	word.Given = w.now
	desk.Start(&operator.Request{To: []node.ID{tie}, Message: &word, Until: w.now + 500*tick, Reply: func(node.Time, node.ID, codec.Value) bool { return false }})
	w.members[node.Operator(3)].due = 0
	w.runWithout(time.Second, lost)
	return lost
}

func TestNoSwitchClosesWhileAHandOperatedOnesNodeIsSilent(t *testing.T) {
	for _, live := range []bool{false, true} {
		w := besideAHandOperatedTie(t, live)
		lost := w.openUnheard(askedByHand)
		w.members[boundary].request("withdraw")
		w.runWithout(10*time.Second, lost)
		require.NotEqual(t, plan.Home, w.position(boundary), energised)
	}
}

func TestAnOpeningThatNoZoneHasSavedOutlastsItsNode(t *testing.T) {
	for _, word := range []wire.Tell{askedByHand, openedByHand} {
		w := besideAHandOperatedTie(t, false)
		w.openUnheard(word)
		w.play(t, "start s2; run 2s; withdraw s1")
		require.NotContains(t, w.moves(boundary, 10*time.Second), plan.Home, energised)
		ask(t, w, &wire.Tell{Number: 3, Status: new(plan.Status), Given: w.now}, func(told *wire.Told) bool { return told.State.Homing() }, tie)
		w.run(3 * time.Second)
		require.Equal(t, plan.Home, w.position(boundary))
	}
}

func TestALiveIslandThatIsCutOffDoesNotRejoinBesideAHandOperatedTie(t *testing.T) {
	w := besideAHandOperatedTie(t, true)
	w.play(t, "cut s1")
	ask(t, w, new(openedByHand), func(told *wire.Told) bool { return told.State == node.Halted }, tie)
	w.play(t, "run 1s; withdraw s1")
	w.stays(t, boundary, plan.Away, energised)
}

func TestAHandOperatedTiesNodeThatHasBeenToldNothingHoldsUpNoRoll(t *testing.T) {
	w := besideAHandOperatedTie(t, false)
	w.play(t, "start s2; run 20s; withdraw s1; run 500ms")
	require.Equal(t, plan.Home, w.position(boundary))
}

// An API can name only what the leader's view shows.
func TestAViewShowsTheSilentSwitchThatAnotherWaitsFor(t *testing.T) {
	w := besideAHandOperatedTie(t, false)
	heard := w.view(t).Sites[tie.Index()]
	w.play(t, "kill s2; withdraw s1; run 8s")
	silent := w.view(t).Sites[tie.Index()]
	silent.Saved, silent.Promise = heard.Saved, heard.Promise
	require.NotEqual(t, heard, silent, "the view does not show its silence")
}
