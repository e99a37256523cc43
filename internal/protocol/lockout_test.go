package protocol_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// These tests are of a line that one switch has cut off, and another could energise.

// sharingALine has an island and a tie that both cut the chain off.
func sharingALine(live bool) *world {
	p := planWithTie()
	p.Zones[0].Modes[1].Isolated, p.Zones[0].Modes[2].Isolated = !live, true
	return worldOf(p)
}

// lockOut is a lockout or a person's opening, and its reset.
func (m *member) lockOut() {
	m.handle(plan.Open, true)
	m.handle(plan.Open, false)
}

// attend takes a switch's switchgear away. Its new node has not been told its position.
func (w *world) attend(id node.ID) {
	w.members[id].gear.attended = true
	w.members[id].start()
}

func (w *world) stays(t *testing.T, id node.ID, at plan.Position, why ...any) {
	t.Helper()
	require.Equal(t, []plan.Position{at}, w.moves(id, 3*time.Second), why...)
}

// A switch that is withdrawn closes at home, unless it is barred because another switch may need its section open.
func TestALockoutBarsOthersWhateverIsAskedOfItsSwitch(t *testing.T) {
	for _, story := range []string{"pickup r0.0; ask s2; run 1s", "order hold; run 500ms; ask s2; run 1s"} {
		w := sharingALine(false)
		w.members[tie].lockOut()
		w.members[boundary].handle(plan.Open, false)
		w.play(t, "ask s1; run 3ms; withdraw s1; run 1s; "+story)
		w.stays(t, boundary, plan.Open, story)
	}
}

func TestASwitchThatIsDeclinedWhileOpenKeepsItsLineOpen(t *testing.T) {
	w := sharingALine(false)
	w.play(t, "pickup r0.0; output 900; run 2s; ask s2; run 12s; order hold; run 1s; dropout r0.0; run 2s")
	require.Equal(t, plan.Open, w.position(tie))
	w.members[boundary].handle(plan.Open, false)
	w.play(t, "ask s1; run 200ms; withdraw s1")
	w.stays(t, boundary, plan.Open)
	w.play(t, "withdraw s2; run 2s")
	require.Equal(t, plan.Home, w.position(boundary))
}

func TestAFeederThatIsCutOffSuppliesNoOther(t *testing.T) {
	w := withTie()
	w.play(t, "order fast-trip; run 500ms")
	w.members[boundary].lockOut()
	w.play(t, "ask s1; run 500ms; order normal; run 1s; ask s2")
	w.stays(t, tie, plan.Home)
}

func TestALockoutUnderAnOrderBarsOthersUntilItIsWithdrawn(t *testing.T) {
	w := sharingALine(true)
	w.play(t, "ask s2; run 1s")
	w.members[tie].handle(plan.Open, true)
	w.play(t, "withdraw s2; run 1s; ask s1")
	w.stays(t, boundary, plan.Home)
	w.members[tie].handle(plan.Open, false)
	for _, shake := range []func(node.ID){func(node.ID) {}, w.shake} {
		shake(tie)
		w.play(t, "withdraw s1; run 200ms; ask s1")
		w.stays(t, boundary, plan.Home)
	}
}

func TestARequestThatMayHaveChangedInALockoutIsNoOrder(t *testing.T) {
	for _, before := range []string{"run 1s", "ask s1; run 1s"} {
		for _, restart := range []bool{false, true} {
			for _, pause := range []time.Duration{0, 5 * time.Second} {
				w := withTie()
				w.play(t, before)
				m := w.members[boundary]
				m.handle(plan.Open, true)
				both := func() { m.gear.Asks, m.gear.Local = !m.gear.Asks, false }
				if pause == 0 {
					both()
				} else {
					m.pauseFor(pause, both)
				}
				if restart {
					m.start()
				}
				w.stays(t, boundary, plan.Open, "%s, %v, %v", before, restart, pause)
			}
		}
	}
}

func TestNoSwitchClosesALineWhoseOtherSwitchIsNotHeard(t *testing.T) {
	for _, gone := range []string{"kill s2", "cut s2"} {
		w := sharingALine(false)
		w.play(t, gone)
		w.members[tie].lockOut()
		w.members[boundary].handle(plan.Open, false)
		w.play(t, "ask s1; run 10ms; withdraw s1")
		w.stays(t, boundary, plan.Open, gone)
		w.play(t, "heal s2; start s2")
		w.stays(t, boundary, plan.Open, "%s, and back", gone)
	}
}

// For a roll call, other switchgear that may share the line is read again, and then every 20 ms for as long as the answer is
// good. Any two switches that may cut load off in one zone are taken to share a line.
func TestAClosingWaitsForAFreshReadingOfTheOtherSwitch(t *testing.T) {
	w := sharingALine(true)
	w.play(t, "ask s1; run 1300ms")
	w.members[tie].gear.Position, w.members[tie].gear.Local = plan.Open, true // its report is lost
	w.play(t, "withdraw s1")
	w.stays(t, boundary, plan.Away)
}

// If a live island's feeder has other switchgear, which may have locked the line out, the island's gateway closes only once the
// agents have heard from that.
func TestALiveIslandDoesNotCloseALineThatMayBeLockedOut(t *testing.T) {
	for _, gone := range []string{"kill s2", "kill leader follower1", "kill leader follower1; start s1; run 1s"} {
		w := sharingALine(true)
		w.play(t, "ask s1; run 1s; "+gone)
		w.members[tie].handle(plan.Open, true)
		w.play(t, "withdraw s1")
		w.stays(t, boundary, plan.Away, gone)
	}
}

// Only a switch that isolates nothing, and shares its line with no switchgear, moves with no roll call.
func TestALiveIslandWithNoOtherSwitchgearReturnsWithNoAgent(t *testing.T) {
	for _, gone := range []string{"kill leader follower1", "start s1; run 1s; kill leader follower1"} {
		p := planWithTie()
		p.Zones[0].Modes[1].Isolated = false
		w := worldOf(p)
		w.play(t, "ask s1; run 1s; "+gone+"; withdraw s1; run 1s")
		require.Equal(t, plan.Home, w.position(boundary), gone)
	}
}

// A live island whose gateway restarts with no agent running returns only on `ctl rejoin`.
func TestALiveIslandWhoseNodeStartsWithNoAgentReturnsOnAnOperatorsOrder(t *testing.T) {
	p := planWithTie()
	p.Zones[0].Modes[1].Isolated = false
	w := worldOf(p)
	w.play(t, "ask s1; run 1s; kill leader follower1 follower2; start s1; run 1s")
	ask(t, w, &wire.Tell{Number: 1, Status: new(plan.Status)}, func(told *wire.Told) bool { return !told.Untaken }, boundary)
	w.run(time.Second)
	require.Equal(t, plan.Home, w.position(boundary))
}

// A node that no leader hears may be on a machine that has been replaced, with a plan and a memory that no longer hold.
func TestSwitchgearIsNotMovedByANodeThatNoLeaderHasSpokenTo(t *testing.T) {
	for _, id := range []node.ID{boundary, tie} {
		for _, isolated := range []bool{false, true} {
			p := planWithTie()
			p.Zones[0].Modes[id.Index()].Isolated = isolated
			w := worldOf(p)
			play := func(story string) { w.play(t, strings.ReplaceAll(story, "$", id.String())) }
			play("ask $; run 1s; cut $; start $; run 1s; withdraw $")
			require.Equal(t, []plan.Position{plan.Away}, w.moves(id, 5*time.Second), "%v, isolated: %v", id, isolated)
			play("heal $; run 5s")
			require.Equal(t, plan.Home, w.position(id), "%v, isolated: %v", id, isolated)
		}
	}
}

func TestASectionThatOpensUnseenVoidsItsOrderThoughItsDiskIsLost(t *testing.T) {
	w := withTie()
	w.play(t, "cut r0.1; ask s1; run 1s; kill s1")
	m := w.members[boundary]
	m.memory, m.gear.Position = nil, plan.Open
	w.play(t, "start s1; heal r0.1")
	w.stays(t, boundary, plan.Open)
}

func TestAnOpeningThatWasRefusedIsNotTakenForTheGatewaysOwn(t *testing.T) {
	w := withTie()
	m := w.members[boundary]
	m.gear.stuck = true
	w.play(t, "ask s1; run 500ms; cut r0.1; run 5s; kill s1")
	m.gear.stuck, m.gear.Position = false, plan.Open
	w.play(t, "start s1; heal r0.1")
	w.stays(t, boundary, plan.Open)
}

// A switch closes neither way, until a new order, if its request was declined, its node restarted, another hand opened it, or
// it stood open and unread. The travel of its own opening does not count as unread. Open switchgear that has an order is read every 250 ms.
func TestAnOrderLapsesIfItsSwitchStandsOpenUnreadForLong(t *testing.T) {
	for before, order := range map[string]string{"output 900; run 2s; pickup r0.0; ask s1": "withdraw s1", "ask s1; run 1s; pickup r0.0; withdraw s1": "ask s1"} {
		for _, fault := range []string{"pause", "restart", "restart with the leader"} {
			w := withTie()
			w.play(t, before+"; run 1s")
			if fault == "pause" {
				w.members[boundary].pauseFor(15*time.Second, func() {})
			} else if w.play(t, "kill s1; run 15s"); fault == "restart" {
				w.play(t, "start s1")
			} else {
				w.shake(boundary)
			}
			w.play(t, "dropout r0.0")
			w.stays(t, boundary, plan.Open, "%s: %s", before, fault)
			w.play(t, order+"; run 2s")
			require.NotEqual(t, plan.Open, w.position(boundary), "%s: %s", before, fault)
		}
	}
}

func TestALockoutOutlastsALostLog(t *testing.T) {
	for _, gateway := range []string{"kill s2", "start s2"} {
		w := sharingALine(false)
		w.members[tie].lockOut()
		w.members[boundary].handle(plan.Open, false)
		w.play(t, "kill leader follower1 follower2; wipe leader follower1 follower2; "+gateway+"; start leader follower1 follower2; run 3s")
		w.begin()
		w.play(t, "run 12s; ask s1; run 2ms; withdraw s1")
		w.stays(t, boundary, plan.Open, gateway)
		w.play(t, "start s2; run 1s; ask s2; run 2ms; withdraw s2; run 2s")
		require.Equal(t, plan.Home, w.position(boundary), gateway)
	}
}

func TestAWithdrawnTieStaysClosedWhileItsSectionMayNot(t *testing.T) {
	w := sharingALine(false)
	w.play(t, "ask s2; run 1s")
	w.members[boundary].handle(plan.Open, true)
	w.play(t, "withdraw s2")
	w.stays(t, tie, plan.Away)
	require.Zero(t, w.view(t).Sites[2].Declines, "the withdrawal may be taken back")
	w.members[boundary].handle(plan.Open, false)
	w.play(t, "ask s1; run 200ms; withdraw s1; run 2s")
	require.Equal(t, plan.Home, w.position(tie))
}

func TestATransferIsNotDeclinedForTheLineThatItHasOpened(t *testing.T) {
	p := planWithTie()
	p.Zones[0].Modes = p.Zones[0].Modes[:2]
	w := worldOf(p)
	for w.play(t, "ask s2"); w.position(tie) != plan.Open; {
		w.run(tick)
	}
	w.members[tie].gear.stuck = true
	w.members[boundary].handle(plan.Open, false)
	w.members[tie].gear.stuck = false
	w.run(2 * time.Second)
	require.Equal(t, plan.Away, w.position(tie))
}

func TestASwitchWaitsForADeadNodeThatHasNoSwitchgearUntilItIsBack(t *testing.T) {
	w := sharingALine(false)
	w.attend(tie)
	w.play(t, "ask s1; run 1s; kill s2")
	w.replaceLeader(t)
	w.play(t, "withdraw s1; run 8s")
	require.Equal(t, plan.Away, w.position(boundary), cutOff)
	require.Equal(t, node.Barred, w.view(t).Sites[boundary.Index()].Course.State)
	w.play(t, "start s2; run 2s")
	require.Equal(t, plan.Home, w.position(boundary))
}

func TestASwitchThatTripsWhileAnotherIsInForceDoesNotFollowIt(t *testing.T) {
	w := sharingALine(false)
	w.play(t, "ask s2; run 8s")
	w.members[boundary].handle(plan.Open, false)
	w.play(t, "withdraw s2")
	w.stays(t, tie, plan.Away)
}

func TestASwitchThatStaysOpenAsAnotherClosesDidNotFollowIt(t *testing.T) {
	w := sharingALine(false)
	w.play(t, "ask s2; run 1s")
	w.members[boundary].handle(plan.Open, false)
	w.play(t, "withdraw s2; run 2s")
	w.members[tie].lockOut()
	w.play(t, "ask s2; run 3ms; withdraw s2")
	w.stays(t, tie, plan.Open)
}

func TestAnAnswerToARollDoesNotLastLongerForAMoveThatIsRefused(t *testing.T) {
	w := sharingALine(true)
	w.play(t, "ask s1; run 1s")
	w.members[boundary].gear.stuck = true
	w.play(t, "withdraw s1; run 18s; kill leader follower1")
	w.members[tie].handle(plan.Open, true)
	w.run(time.Second)
	w.members[boundary].gear.stuck = false
	w.stays(t, boundary, plan.Away)
}

func TestASwitchWaitsForSwitchgearThatIsSlowToRead(t *testing.T) {
	w := sharingALine(false)
	w.members[boundary].gear.lag = 700 * tick
	w.play(t, "run 10s; ask s2; run 10s")
	require.Equal(t, plan.Away, w.position(tie))
	w.play(t, "withdraw s2; run 10s")
	require.Equal(t, plan.Home, w.position(tie))
}

func TestAnOrderLapsesWhileItsNodeWaitsForTheLog(t *testing.T) {
	w := withTie()
	w.play(t, "ask s1; run 1s; pickup r0.0; withdraw s1; run 1s; kill leader follower1; start s1; run 1s")
	w.members[boundary].pauseFor(15*time.Second, func() {})
	w.play(t, "start leader follower1; dropout r0.0; run 3s")
	w.stays(t, boundary, plan.Open)
}

func TestARequestThatLapsesBarsAsALockoutDoes(t *testing.T) {
	for _, restart := range []bool{false, true} {
		w := sharingALine(true)
		w.play(t, "output 900; run 2s; pickup r0.0; ask s2; run 1s")
		if w.members[tie].pauseFor(15*time.Second, func() {}); restart {
			w.play(t, "kill s2; run 15s; start s2")
		}
		w.play(t, "dropout r0.0; run 3s; ask s1")
		w.stays(t, boundary, plan.Home)
	}
}

func TestAWithdrawnTieStaysClosedWhileItsRelaysCannotGoBack(t *testing.T) {
	for trouble, end := range map[string]string{"cut r0.0": "heal r0.0", "panel-4 r0.0": "hand-back r0.0; run 100ms; order r0.0"} {
		w := sharingALine(false)
		w.play(t, "ask s2; run 1s; "+trouble+"; run 8s; withdraw s2")
		w.stays(t, tie, plan.Away, trouble)
		w.play(t, end+"; run 3s")
		require.Equal(t, plan.Home, w.position(tie), trouble)
	}
}

// A closing that the controller fails to drop is noticed only if the gateway saw `local`. If that came and went between two
// readings, nothing shows it.
func TestAClosingThatOutlastsALockoutRaisesAnAlarm(t *testing.T) {
	for order, to := range map[string]plan.Position{"ask s1": plan.Away, "ask s1; run 1s; withdraw s1": plan.Home} {
		w := withTie()
		m := w.members[boundary]
		for w.play(t, order); m.gear.command == nil || !m.gear.command.Move || m.gear.command.To != to; {
			w.run(tick)
		}
		m.gear.ignores = true // its controller accepts the write, and is slow to carry it out
		for m.gear.command != nil && m.gear.command.Move {
			w.run(tick)
		}
		m.gear.Local = true
		for m.gear.command == nil {
			w.run(tick)
		}
		w.run(tick)
		m.handle(to, false) // nor does it drop the write, as it must
		w.play(t, "kill leader; run 2s")
		require.Equal(t, node.ClosedLate, w.view(t).Sites[1].Course.Reason)
	}
}

// Its protection opens it again before any reading, and does not lock it out.
func TestAClosingThatNeverShowsIsGivenUp(t *testing.T) {
	for order, to := range map[string]plan.Position{"ask s1": plan.Away, "ask s1; run 1s; withdraw s1": plan.Home} {
		w, closings := withTie(), 0
		m := w.members[boundary]
		w.play(t, order)
		m.gear.tripsFree, m.gear.moving = true, func(at plan.Position) {
			if at == to {
				closings++
			}
		}
		w.run(5 * time.Second)
		require.Equal(t, 3, closings, "it goes on closing")
		require.Contains(t, w.view(t).Sites[1].Course.Reason.String(), "did not stay closed")
		m.gear.tripsFree = false
		w.shake(boundary)
		require.Equal(t, plan.Open, w.position(boundary))
		w.play(t, "withdraw s1; run 1s; ask s1; run 1s")
		require.Equal(t, plan.Away, w.position(boundary), "it has a new order")
	}
}

func TestASwitchThatIsBarredWithItsLoadCutOffIsStranded(t *testing.T) {
	w := sharingALine(false)
	w.members[boundary].lockOut()
	w.play(t, "kill s2; ask s1; run 3ms; withdraw s1; run 12s")
	require.Equal(t, node.Barred, w.view(t).Sites[1].Course.State)
	require.True(t, w.view(t).Sites[1].Stranded, "it has no alarm")

	w.play(t, "start s2; run 3s; ask s2; run 1s")
	w.members[boundary].handle(plan.Open, false)
	w.play(t, "ask s1; run 3ms; withdraw s1; run 12s")
	require.Equal(t, []any{node.Barred, plan.Away}, []any{w.view(t).Sites[1].Course.State, w.position(tie)})
	require.False(t, w.view(t).Sites[1].Stranded, "the other supplies its line")
}

func TestASwitchWhoseGatewayDiesAsItOpensIsStranded(t *testing.T) {
	for _, order := range []string{"ask s1", "ask s1; run 1s; withdraw s1"} {
		w := withTie()
		m := w.members[boundary]
		w.play(t, order)
		m.gear.moving = func(plan.Position) { m.cut = true }
		w.play(t, "run 1s; kill s1; run 1s")
		require.Equal(t, plan.Open, w.position(boundary))
		require.NotEqual(t, plan.Open, w.view(t).Sites[1].Position, "the zone has not heard")
		require.False(t, w.view(t).Sites[1].Stranded)
		for _, then := range []string{"run 12s", "kill leader; run 2s"} {
			w.play(t, then)
			require.True(t, w.view(t).Sites[1].Stranded, "%s; %s", order, then)
		}
	}
}

func TestALockoutStopsAnOrderWhereverItsSwitchStands(t *testing.T) {
	for _, live := range []bool{false, true} {
		for at, story := range map[plan.Position][2]string{plan.Home: {"run 1s", "ask s1"}, plan.Away: {"ask s1; run 1s", "withdraw s1"}} {
			w := sharingALine(live)
			m := w.members[boundary]
			w.play(t, story[0])
			m.handle(at, true)
			w.play(t, story[1]+"; run 1s")
			m.handle(at, false)
			w.stays(t, boundary, at, story)
			w.play(t, "start s1")
			w.stays(t, boundary, at, "after a restart")
			w.orderAgain(t, boundary, plan.Away-at)
			w.run(3 * time.Second)
			require.Equal(t, plan.Away-at, w.position(boundary), "it has a new order")
		}
	}
}

func TestAnOrderFromBeforeALockoutsEndIsDroppedWhereverItsSwitchStands(t *testing.T) {
	w := sharingALine(true)
	w.play(t, "ask s1; run 1s")
	given := w.now
	w.members[boundary].handle(plan.Away, true)
	w.run(2 * time.Second)
	w.members[boundary].handle(plan.Away, false)
	w.run(time.Second)
	ask(t, w, &wire.Tell{Number: 1, Status: new(plan.Status), Given: given}, func(told *wire.Told) bool { return told.Dropped || !told.Untaken }, boundary)
	w.stays(t, boundary, plan.Away)
}

func TestSlowSwitchgearTakesNoOrderFromWhenItWasReadToBeLockedOut(t *testing.T) {
	w := sharingALine(true)
	m := w.members[boundary]
	w.play(t, "ask s1; run 1s")
	m.gear.lag = 900 * time.Millisecond
	w.run(10 * time.Second)
	m.handle(plan.Away, true)
	w.run(3 * time.Second)
	given := w.now
	w.run(2500 * time.Millisecond)
	m.handle(plan.Away, false)
	w.run(3 * time.Second)
	ask(t, w, &wire.Tell{Number: 1, Status: new(plan.Status), Given: given}, func(told *wire.Told) bool {
		require.True(t, told.Dropped)
		return true
	}, boundary)
}

func TestALiveIslandsClosingThatNeverShowsIsGivenUp(t *testing.T) {
	w, closings := sharingALine(true), 0
	m := w.members[boundary]
	w.play(t, "ask s1; run 1s")
	m.gear.ignores, m.gear.moving = true, func(plan.Position) { closings++ }
	w.play(t, "withdraw s1; run 5s")
	require.Equal(t, 3, closings)
	require.Equal(t, node.Course{State: node.Halted, Reason: node.NeverClosed}, w.view(t).Sites[1].Course)
}

func TestALockoutStopsASwitchThatWasClosedByHandWithNoRequest(t *testing.T) {
	for _, live := range []bool{false, true} {
		w := sharingALine(live)
		m := w.members[boundary]
		w.run(time.Second)
		m.handle(plan.Away, true)
		m.gear.Asks = false
		w.run(3 * time.Second)
		m.gear.Local = false
		w.stays(t, boundary, plan.Away)
	}
}

func TestASwitchThatWasHaltedAwayStaysSoWhateverItsDiskSays(t *testing.T) {
	for _, live := range []bool{false, true} {
		for _, disk := range []string{"lost", "old"} {
			w := sharingALine(live)
			m := w.members[boundary]
			w.play(t, "ask s1; run 1s")
			old := m.memory
			m.memory = nil
			w.play(t, "start s1; run 1s")
			m.handle(plan.Away, true)
			w.play(t, "withdraw s1; run 1s")
			m.handle(plan.Away, false)
			w.play(t, "run 1s; kill s1")
			if m.memory = old; disk == "lost" {
				m.memory = nil
			}
			w.play(t, "start s1")
			w.stays(t, boundary, plan.Away, disk)
			require.Equal(t, node.Halted, w.view(t).Sites[1].Course.State)
		}
	}
}

// Nothing shows whether that was in a lockout.
func TestARequestThatIsFoundOffIsNoOrder(t *testing.T) {
	for _, live := range []bool{false, true} {
		w := sharingALine(live)
		w.play(t, "ask s1; run 1s; kill s1; withdraw s1; start s1")
		w.stays(t, boundary, plan.Away)
		require.Equal(t, node.Halted, w.view(t).Sites[1].Course.State)
		w.orderAgain(t, boundary, plan.Home)
		w.run(3 * time.Second)
		require.Equal(t, plan.Home, w.position(boundary), "it has a new order")
	}
}

func TestAnIslandThatFormsAsItsGatewayStartsIsNotUndone(t *testing.T) {
	w := sharingALine(true)
	m := w.members[boundary]
	w.play(t, "run 1s; kill s1")
	m.stand(plan.Away)
	w.play(t, "start s1")
	require.Equal(t, []plan.Position{plan.Away}, w.moves(boundary, 900*time.Millisecond))
	w.play(t, "ask s1")
	w.stays(t, boundary, plan.Away)
	require.Equal(t, node.InForce, w.view(t).Sites[1].Course.State)
}

func TestALiveIslandThatRestartsWithNoAgentTakesAnOperatorsOrder(t *testing.T) {
	p := chainWithModes(3)
	p.Zones[0].Modes[1].Isolated = false
	w := worldOf(p)
	w.play(t, "ask s1; run 1s; kill leader follower1 follower2 s1; withdraw s1; start s1")
	w.stays(t, boundary, plan.Away)
	w.orderAgain(t, boundary, plan.Home)
	w.run(3 * time.Second)
	require.Equal(t, plan.Home, w.position(boundary))
}
