package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

const energised, cutOff = "it has energised the line", "it has cut its load off"

func TestSwitchgearThatIsNewlyFittedIsInTheRollAtOnce(t *testing.T) {
	w := sharingALine(false)
	w.attend(tie)
	w.play(t, "ask s1; run 2s")
	g := &w.members[tie].gear
	g.attended, g.lag, g.Position, g.Local = false, time.Hour, plan.Open, true
	w.play(t, "start s2; run 1s; withdraw s1")
	require.NotContains(t, w.moves(boundary, 3*time.Second), plan.Home, energised)
}

func TestAnOldMemoryLowersNoLoggedLockout(t *testing.T) {
	w := sharingALine(true)
	m := w.members[tie]
	w.play(t, "ask s2; run 1s")
	m.handle(plan.Open, true)
	w.play(t, "withdraw s2; run 1s")
	m.memory = node.NewMemory(map[node.Fact]uint64{"switch.state": uint64(node.Idle) + 1}, false, func(map[node.Fact]uint64) {})
	w.play(t, "start s2; run 1s")
	m.handle(plan.Open, false)
	w.play(t, "ask s1")
	require.NotContains(t, w.moves(boundary, 3*time.Second), plan.Away, energised)
}

func TestATripDoesNotFollowASwitchThatHasNotMoved(t *testing.T) {
	bugtest.Open(t, energised)
	w := sharingALine(false)
	w.members[tie].gear.stuck = true
	w.play(t, "ask s2; run 8s")
	w.members[boundary].handle(plan.Open, false)
	w.run(8 * time.Second)
	w.members[tie].gear.stuck = false
	w.play(t, "run 2s; withdraw s2")
	require.NotContains(t, w.moves(tie, 3*time.Second), plan.Home, energised)
}

func TestANewLogWaitsForThePositionOfATieWithNoSwitchgear(t *testing.T) {
	bugtest.Open(t, energised)
	p := planWithTie()
	p.Zones[0].Modes = p.Zones[0].Modes[:2]
	p.Zones[0].Modes[1].Isolated = false
	w := worldOf(p)
	w.attend(tie)
	closed := &wire.Tell{Number: 1, Status: &plan.Status{Connected: true, Output: plan.FullOutput}, Formed: true}
	ask(t, w, closed, func(told *wire.Told) bool { return told.Position == plan.Away }, tie)
	w.run(time.Second)
	w.members[boundary].lockOut()
	w.play(t, "ask s1; run 3ms; withdraw s1; run 1s")
	require.Equal(t, plan.Open, w.position(boundary))
	w.play(t, "kill s2; wipe leader follower1 follower2; start leader follower1 follower2; run 3s")
	w.begin()
	w.play(t, "start s2")
	require.NotContains(t, w.moves(boundary, 3*time.Second), plan.Home, energised)
}

func TestAWithdrawnTieDoesNotOpenWhileItsZoneHasNoLeader(t *testing.T) {
	bugtest.Open(t, cutOff)
	w := withTie()
	w.play(t, "ask s1; run 1s; kill leader follower1; run 2s; withdraw s1; run 3s")
	require.Equal(t, plan.Away, w.position(boundary), cutOff)
}

func TestAWithdrawnTieAsksItsRelaysBeforeItOpens(t *testing.T) {
	bugtest.Open(t, cutOff)
	w := withTie()
	w.play(t, "ask s1; run 500ms; cut r0.0; run 200ms; withdraw s1; run 3s")
	require.Equal(t, plan.Away, w.position(boundary), cutOff)
}
