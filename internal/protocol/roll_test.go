package protocol_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/site"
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
	w := withTie()
	w.play(t, "ask s1; run 1s; kill leader follower1; run 2s; withdraw s1; run 3s")
	require.Equal(t, plan.Away, w.position(boundary), cutOff)
}

func TestAWithdrawnTieAsksItsRelaysBeforeItOpens(t *testing.T) {
	w := withTie()
	w.play(t, "ask s1; run 500ms; cut r0.0; run 200ms; withdraw s1; run 3s")
	require.Equal(t, plan.Away, w.position(boundary), cutOff)
}

func TestAWithdrawnTieStaysClosedWhateverKeepsItsRelaysFromGoingBack(t *testing.T) {
	for trouble, end := range map[string]string{
		"kill follower1 follower2":                "start follower1 follower2",
		"fill-disk follower1 follower2":           "free-disk follower1 follower2",
		"cut r0.0; kill leader":                   "heal r0.0",
		"cut r0.0; withdraw s1; run 1s; start s1": "heal r0.0",
		"cut r0.0; withdraw s1; run 1s; kill leader follower1; start s1; heal r0.0":                       "start leader follower1",
		"cut r0.0; wipe leader follower1 follower2; start leader follower1 follower2; run 3s; begin zone": "heal r0.0",
	} {
		w := withTie()
		w.play(t, "ask s1; run 1s; "+trouble+"; withdraw s1")
		w.stays(t, boundary, plan.Away, trouble)
		w.play(t, end+"; run 5s")
		if strings.Contains(trouble, "start s1") { // which ends its order
			w.orderAgain(t, boundary, plan.Home)
			w.run(5 * time.Second)
		}
		require.Equal(t, plan.Home, w.position(boundary), trouble)
	}
}

func TestATripDoesNotFollowASwitchThatOpensLongAfterIt(t *testing.T) {
	w := sharingALine(false)
	w.members[tie].gear.stuck = true
	w.play(t, "ask s2; run 1s")
	w.members[boundary].handle(plan.Open, false)
	w.play(t, "cut s1; run 4s")
	w.members[tie].handle(plan.Open, false)
	w.members[tie].gear.stuck = false
	w.play(t, "heal s1; run 2s; withdraw s2")
	require.NotContains(t, w.moves(tie, 3*time.Second), plan.Home, energised)
}

func TestATripThatIsHeardLateDoesNotFollowASwitchThatWaitedForIt(t *testing.T) {
	for _, meanwhile := range []string{"run 1ms", "start s1", "kill leader"} {
		w := sharingALine(false)
		w.run(time.Second)
		w.members[boundary].mute = true
		w.members[tie].gear.moving = func(to plan.Position) { require.NotEqual(t, plan.Home, to, "%s: %s", meanwhile, energised) }
		w.play(t, "ask s2; run 2s")
		w.members[boundary].handle(plan.Open, false)
		w.play(t, "run 10s; "+meanwhile)
		w.members[boundary].mute = false
		w.play(t, "run 5s; withdraw s2; run 3s")
	}
}

func TestASwitchFollowsAnotherThoughItsZoneHearsOfThatLate(t *testing.T) {
	for _, story := range [][2]string{
		{"kill leader", "run 5s"},
		{"kill leader; run 400ms", "run 5s"},
		{"cut s1", "run 5s; heal s1"},
		{"cut s2", "run 5s; heal s2"},
		{"cut s1; kill leader", "run 5s; heal s1"},
		{"cut s2; kill leader", "run 5s; heal s2"},
		{"run 1ms", "run 5s; start s2; run 1s; kill leader"},
	} {
		w := sharingALine(false)
		for w.play(t, "run 1s; ask s2"); w.position(tie) == plan.Home; {
			w.run(tick)
		}
		w.play(t, "run 500ms; "+story[0])
		w.members[boundary].handle(plan.Open, false)
		w.play(t, story[1]+"; run 4s; withdraw s2; run 3s")
		require.Equal(t, plan.Home, w.position(tie), "%s: it cannot be withdrawn", story)
	}
}

// At a switch with no device, telling an operator to close counts as a move. So every answer to an order needs the present
// permits and a fresh roll call. So does a reading, until an order has been answered.
func TestALateRepeatOfAnOrderGetsNoLeaveToCloseOntoALockout(t *testing.T) {
	for to, status := range map[plan.Position]plan.Status{plan.Home: {}, plan.Away: {Connected: true, Output: plan.FullOutput}} {
		w := sharingALine(false)
		w.attend(tie)
		w.run(time.Second)
		order := &wire.Tell{Number: 1, Status: &status}
		leave := func(told *wire.Told) bool { return told.Position == to }
		ask(t, w, order, leave, tie) // this answer is lost
		w.members[boundary].handle(plan.Open, true)
		w.run(3 * time.Second)
		since := w.now
		ask(t, w, order, func(told *wire.Told) bool {
			require.Equal(t, plan.Open, told.Position, energised)
			return w.now > since+100*tick
		}, tie)
	}
}

// besideSwitchgear makes s0 a transfer with no logged permits, whose operator has said that it is at home.
func besideSwitchgear(t *testing.T) (w *world, restart func()) {
	p := planWithTie()
	p.Sites[0].Transfer = true
	w = worldOf(p)
	m, spec := w.members[node.Site(0)], site.SpecOf(p, 0)
	spec.Remote = true
	restart = func() {
		m.machine, m.due = site.New(w.now, m.config(), spec), 0
		ask(t, w, &wire.Tell{Number: 1, Status: new(plan.Status)}, func(*wire.Told) bool { return true }, m.id)
		w.run(5 * time.Second)
	}
	restart()
	return w, restart
}

// leaveOf asks for that transfer, and reports whether it may close once its promise has ended.
func leaveOf(t *testing.T, w *world) bool {
	ask(t, w, &wire.Tell{Number: 1, Status: &plan.Status{Connected: true, Output: plan.FullOutput}}, func(*wire.Told) bool { return true }, node.Site(0))
	w.run(plan.Promise + time.Second)
	return site.LimitOf(w.members[node.Site(0)].machine.(*site.Site)) > 0
}

func TestATransferWithoutLoggedPermitsCallsTheRoll(t *testing.T) {
	for gone, back := range map[string]string{"cut s1": "heal s1", "kill leader follower1": "start leader follower1"} {
		for _, lockout := range []bool{false, true} {
			w, restart := besideSwitchgear(t)
			if w.play(t, gone); lockout {
				w.members[boundary].handle(plan.Open, true)
				restart()
			}
			require.False(t, leaveOf(t, w), "%s: %s", gone, energised)
			w.play(t, back+"; run 5s")
			require.Equal(t, !lockout, site.LimitOf(w.members[node.Site(0)].machine.(*site.Site)) > 0, back)
		}
	}
}

func TestATransferWithoutLoggedPermitsGetsNoLateLeave(t *testing.T) {
	w, _ := besideSwitchgear(t)
	require.True(t, leaveOf(t, w))
	w.members[boundary].handle(plan.Open, true)
	since := w.now
	ask(t, w, &wire.Tell{Number: 1, Status: &plan.Status{Connected: true, Output: plan.FullOutput}}, func(told *wire.Told) bool {
		require.Zero(t, told.Limit, energised)
		return w.now > since+100*tick
	}, node.Site(0))
}

func TestATransferThatLosesItsDiskInAnOutageCallsTheRoll(t *testing.T) {
	w, restart := besideSwitchgear(t)
	w.play(t, "kill leader follower1")
	w.members[boundary].handle(plan.Open, true)
	w.members[node.Site(0)].memory = nil
	restart()
	require.False(t, leaveOf(t, w), energised)
}
