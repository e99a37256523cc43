package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/agent"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
)

var (
	inNormal, inFastTrip = []plan.Group{3, 3, 3}, []plan.Group{4, 4, 4}
	tailsStandby         = firstWave.Twin()
)

// pairs is a world whose relays are quiet, and each have two nodes.
type pairs struct {
	*world
	// onLine is set from a node's command until it hangs up.
	onLine map[node.ID]bool
	// lastRedial is until when each may make a lost connection again.
	lastRedial map[node.ID]node.Time
}

// line is the driver of one of those nodes.
type line struct {
	*member
	onLine     map[node.ID]bool
	lastRedial map[node.ID]node.Time
}

func (l line) HangUp() { l.onLine[l.id] = false }

func (l line) RedialUntil(last node.Time) { l.lastRedial[l.id] = last }

func (l line) Do(command device.Command) {
	l.onLine[l.id] = true
	if l.w.now > command.By {
		command = device.Command{Op: device.Read} // it would send no write
	}
	l.member.Do(command)
}

// boot starts some nodes, and tells them of the standbys.
func (w pairs) boot(t *testing.T, ids ...node.ID) { w.bootAs(t, true, ids...) }

func (w pairs) bootAs(t *testing.T, paired bool, ids ...node.ID) {
	for _, id := range ids {
		m, zone := w.members[id], w.plan.Zones[0]
		config := m.config()
		m.due, m.writing, w.onLine[id] = 0, nil, false
		if id.Role() == node.RoleAgent {
			config.Standbys = []int{0, 1, 2}
			a, err := agent.Open(w.now, config, m.join(), zone, m, m.stored)
			require.NoError(t, err)
			m.machine = a
			continue
		}
		spec := relay.SpecOf(zone, id.Index())
		config.Paired, spec.Watch = paired, quietWatch
		n := relay.Start(w.now, config, spec, relay.NoPass, line{m, w.onLine, w.lastRedial})
		n.Join(m.join())
		m.machine = n
	}
}

// besideStandbys has started a second node for each relay of a running zone. Neither the first nor the agents know of them.
func besideStandbys(t *testing.T, bound time.Duration) pairs {
	p := threeWaves()
	p.Zones[0].Pairs = nil
	for r := range p.Zones[0].Relays {
		planned := &p.Zones[0].Relays[r]
		planned.Timeout, planned.Lease, planned.WriteBound = 0, 0, bound
	}
	w := pairs{worldOf(p), map[node.ID]bool{}, map[node.ID]node.Time{}}
	for r := range 3 {
		first := w.members[node.Relay(0, r)]
		second := &member{w: w.world, id: node.Standby(0, r), device: first.device}
		w.members[second.id] = second
		first.device.Report = func() {
			for _, m := range []*member{first, second} {
				if n, runs := m.machine.(*relay.Node); runs && w.onLine[m.id] {
					n.Changed(w.now)
					m.due = 0
				}
			}
		}
		w.boot(t, second.id)
	}
	return w
}

// withStandbys has given each quiet relay of a running zone a second node. The first ones serve.
func withStandbys(t *testing.T, bound time.Duration) pairs {
	w := besideStandbys(t, bound)
	w.boot(t, headRelay, secondWave, firstWave)
	w.boot(t, w.agents()...)
	w.run(8*time.Second + bound)
	w.play(t, "order normal; run 700ms") // the stamps are then fresh, so a move is granted at once
	require.Equal(t, inNormal, w.groups())
	require.True(t, w.onLine[firstWave])
	require.Zero(t, w.members[tailsStandby].commands, "a standby leaves the relay's one connection alone")
	return w
}

// timeTo returns how long a condition takes.
func (w *world) timeTo(t *testing.T, most time.Duration, done func() bool) time.Duration {
	began := w.now
	for ; !done(); w.run(tick) {
		require.Less(t, w.now-began, most, "it is stuck on %v", w.groups())
	}
	return w.now - began
}

func (w *world) untilOn(t *testing.T, most time.Duration, groups []plan.Group) time.Duration {
	return w.timeTo(t, most, func() bool { return slices.Equal(w.groups(), groups) })
}

func (w pairs) untilTakenOver(t *testing.T) {
	w.timeTo(t, 15*time.Second, func() bool { return w.onLine[tailsStandby] })
}

// A standby takes over once the node that serves has been silent for 2 s, and 5 s after the last right or the last election. It then waits for W.
// Nothing fails back.
func TestAStandbyTakesOverInMidChange(t *testing.T) {
	const bound = 2 * time.Second
	for _, loss := range []string{"kill r0.0 r0.1 r0.2", "cut r0.0 r0.1 r0.2", "kill r0.2"} {
		for _, withLeader := range []bool{false, true} {
			w := withStandbys(t, bound)
			w.play(t, loss+"; order fast-trip")
			if withLeader {
				w.members[w.leader].cut = true
			}
			t.Log(loss, withLeader, w.untilOn(t, 6*time.Second+bound, inFastTrip))
			w.boot(t, headRelay, secondWave, firstWave)
			w.play(t, "heal r0.0 r0.1 r0.2; run 1s")
			before := w.members[firstWave].commands
			w.run(10 * time.Second)
			require.Equal(t, wire.SpareAnswers, w.view(t).Relays[2].Spare, "the leader hears the node that it could fail back to")
			require.True(t, w.view(t).Relays[2].Standby)
			require.Equal(t, before, w.members[firstWave].commands)
		}
	}
}

func TestANodeThatServesAgainInventsNoPerson(t *testing.T) {
	for _, loss := range []string{"cut r0.2", "kill r0.2"} {
		w := withStandbys(t, 50*tick)
		w.play(t, loss+"; order fast-trip")
		w.untilOn(t, 6*time.Second, inFastTrip)
		w.play(t, "kill r0.2b; run 1s; heal r0.2")
		if w.members[firstWave].machine == nil {
			w.boot(t, firstWave)
		}
		w.run(6 * time.Second)
		heard := w.view(t).Relays[2]
		require.False(t, heard.Standby || heard.Local || heard.Silent, loss)
		w.play(t, "order normal")
		w.untilOn(t, time.Second, inNormal)
	}
}

// The node is frozen with a move in its socket, and wakes just as its twin begins.
func TestAFrozenNodeMovesNothingOnceItsTwinServes(t *testing.T) {
	for name, between := range map[string]func(*world){
		"one leader": func(*world) {},
		"two":        func(w *world) { w.members[w.leader].cut = true },
	} {
		w := withStandbys(t, 50*tick)
		since := len(w.tape)
		w.play(t, "cut r0.2; order fast-trip; run 20ms")
		until := len(w.tape)
		between(w.world)
		w.untilTakenOver(t)
		w.deliverLate(firstWave, since, until)
		w.run(20 * tick)
		require.Zero(t, w.members[firstWave].selections, name)
	}
}

func TestANodeThatWakesToOldGrantsLeavesTheLineToItsTwin(t *testing.T) {
	w := withStandbys(t, 50*tick)
	since := len(w.tape)
	w.play(t, "cut r0.2; order fast-trip; run 1s")
	until := len(w.tape)
	w.run(10 * time.Second)
	w.deliverLate(firstWave, since, until)
	w.run(20 * tick)
	require.False(t, w.onLine[firstWave])
}

func TestANodeThatHasLongHeardNoLeaderServesAgain(t *testing.T) {
	w := withStandbys(t, 50*tick)
	w.play(t, "kill r0.2b; cut r0.2; run 400s; heal r0.2; order fast-trip")
	w.untilOn(t, 2*time.Second, inFastTrip)
}

func TestAMoveThatIsOnlyLateIsStillMade(t *testing.T) {
	w := withStandbys(t, 50*tick)
	w.cueAfter(t, firstWave, "order fast-trip", "run 1900ms")
	require.Equal(t, 1, w.members[firstWave].selections)
}

func TestANewStintWaitsForTheLastOnesWrite(t *testing.T) {
	const bound = 3 * time.Second
	w := withStandbys(t, bound)
	w.members[firstWave].device.Fail(model.Failures{Writes: "slow"})
	w.cueAfter(t, firstWave, "order fast-trip", "order normal; run 3s")
	require.Equal(t, 1, w.members[firstWave].selections)
	w.untilOn(t, bound, []plan.Group{3, 3, 4})
	w.untilOn(t, 3*bound, inNormal)
	require.False(t, w.view(t).Relays[2].Local, "the zone still allowed for that move")
}

func TestAPairedRelayThatHasMendedIsFoundOut(t *testing.T) {
	w := withStandbys(t, 50*tick)
	w.play(t, "writes-refused r0.2; order fast-trip; run 4s; order normal; run 20s; writes- r0.2; run 10s")
	require.False(t, w.view(t).Relays[2].Unwritable)
}

// After a takeover, a group that the zone had granted counts as the zone's. Any other is a person's, and so is one that the log has as theirs.
// A release must be given again.
func TestAPersonsChoiceOutlastsATakeover(t *testing.T) {
	for name, story := range map[string]string{
		"logged":            "panel-4 r0.2; run 100ms; hand-back r0.2; run 100ms; order fast-trip; run 100ms; kill r0.2",
		"made with no node": "kill r0.2; panel-4 r0.2; run 100ms; hand-back r0.2",
	} {
		w := withStandbys(t, 50*tick)
		w.play(t, story)
		w.replaceLeader(t) // which allows for any group of an open change
		w.play(t, "run 8s; order normal; run 3s")
		heard := w.view(t).Relays[2]
		require.True(t, heard.Standby && heard.Local, name)
		require.EqualValues(t, 4, w.groups()[2], name)
		w.play(t, "order r0.2")
		w.untilOn(t, time.Second, inNormal)
	}
}

// A stint ends once its relay has been out of reach for 10 s. If neither node can reach it, that wait doubles, up to a minute.
func TestARelayThatNeitherNodeReachesChangesHandsEverMoreSeldom(t *testing.T) {
	w := withStandbys(t, 50*tick)
	w.play(t, "run 4s; power-off r0.2; order hold") // a hold has it read
	var stints []time.Duration
	for _, next := range []node.ID{tailsStandby, firstWave} {
		w.run(100 * tick)
		took := w.timeTo(t, time.Minute, func() bool { return w.onLine[next] })
		stints = append(stints, took.Round(5*time.Second))
		w.run(20 * tick)
		require.False(t, w.onLine[next.Twin()], "it is told to hang up")
	}
	require.Equal(t, []time.Duration{10 * time.Second, 20 * time.Second}, stints)
}

func TestNoStintEndsWhileAllIsWell(t *testing.T) {
	w := withStandbys(t, 50*tick)
	w.play(t, "run 40s; cut a0.0 a0.1 a0.2; run 4s; heal a0.0 a0.1 a0.2; run 8s")
	require.Zero(t, w.members[tailsStandby].commands)
}

func TestTheBeatKeepsAnIdleNodeOnItsLine(t *testing.T) {
	w := withStandbys(t, 50*tick)
	for range 400 {
		w.run(100 * tick)
		require.True(t, w.onLine[firstWave])
	}
}

func TestAnIdleRelayIsTakenOverOnceItsOwnProcessFallsSilent(t *testing.T) {
	for _, idle := range []string{"10s", "15s", "20s"} {
		w := withStandbys(t, 50*tick)
		w.play(t, "run "+idle+"; cut r0.2")
		t.Log(w.timeTo(t, 6*time.Second, func() bool { return w.onLine[tailsStandby] }))
	}
}

// A node hangs up when it is told that it does not serve, or has heard no leader for 7 s.
func TestANodeThatIsCutOffHangsUp(t *testing.T) {
	w := withStandbys(t, 50*tick)
	w.play(t, "cut r0.2 r0.2b; run 7s")
	require.False(t, w.onLine[firstWave])
	w.play(t, "panel-3 r0.2; heal r0.2; run 1s")
	require.True(t, w.view(t).Relays[2].Local, "it reads as soon as it is asked")
}

func TestANodeThatIsCutOffDoesNotTakeTheLineBack(t *testing.T) {
	for _, idle := range []string{"0s", "10s", "15s"} {
		w := withStandbys(t, 50*tick)
		w.play(t, "run "+idle+"; panel-3 r0.2; run 100ms")
		require.Greater(t, w.lastRedial[firstWave], w.now, "one that is in touch dials again")
		w.play(t, "cut r0.2")
		w.untilTakenOver(t)
		require.True(t, w.onLine[firstWave], "it has yet to hang up")
		require.Less(t, w.lastRedial[firstWave], w.now)
	}
}

func TestANewLeaderFindsWhoServesInTheLog(t *testing.T) {
	w := withStandbys(t, 50*tick)
	w.play(t, "kill r0.2")
	w.untilTakenOver(t)
	w.replaceLeader(t)
	w.play(t, "order fast-trip")
	w.untilOn(t, 100*tick, inFastTrip)
}

func TestALostLogWaitsOutTheRightsThatItMayHaveGiven(t *testing.T) {
	w := withStandbys(t, 50*tick)
	w.play(t, "kill a0.0 a0.1 a0.2; wipe a0.0 a0.1 a0.2")
	w.boot(t, w.agents()...)
	w.play(t, "run 100ms; begin zone")
	require.True(t, w.view(t).Relays[2].Unheard)
	w.run(4 * time.Second)
	require.False(t, w.view(t).Modes.Unknown)
}

// Servers are reloaded one by one, so the first node may be told that it is alone while the standby still serves.
func TestAMoveByAStandbyThatIsBeingRemovedIsNoPersons(t *testing.T) {
	w := withStandbys(t, 50*tick)
	w.play(t, "cut r0.2")
	w.untilTakenOver(t)
	w.play(t, "heal r0.2; start r0.2; run 2s; order fast-trip; run 10s")
	require.Equal(t, inFastTrip, w.groups())

	w.play(t, "kill r0.0b r0.1b r0.2b; start r0.0 r0.1 a0.0 a0.1 a0.2; run 15s")
	require.False(t, w.view(t).Relays[2].Local)
	w.play(t, "order normal; run 10s")
	require.Equal(t, inNormal, w.groups())
}

func TestAStandbyThatIsRemovedHandsBack(t *testing.T) {
	w := withStandbys(t, 50*tick)
	w.play(t, "cut r0.2")
	w.untilTakenOver(t)
	w.play(t, "heal r0.2; kill r0.0b r0.1b r0.2b")
	w.play(t, "start r0.0 r0.1 r0.2 a0.0 a0.1 a0.2; run 8s")
	require.Equal(t, wire.NoSpare, w.view(t).Relays[2].Spare)
	w.play(t, "order fast-trip")
	w.untilOn(t, time.Second, inFastTrip)
}

// The node is frozen with a move whose leader knew of no standby, so the log does not say how long its right lasts.
func TestAnAddedStandbyWaitsForTheFirstNode(t *testing.T) {
	w := besideStandbys(t, 50*tick)
	w.play(t, "order normal; run 700ms")
	since := len(w.tape)
	w.play(t, "cut r0.2; order fast-trip; run 40ms")
	until := len(w.tape)
	w.boot(t, w.agents()...)
	w.askAPIs(1) // which vouches for their disks in that node's place
	w.play(t, "run 2s; order normal; run 18s")
	require.False(t, w.view(t).Relays[2].Standby)
	w.untilTakenOver(t)
	w.deliverLate(firstWave, since, until)
	w.run(time.Second)
	require.Equal(t, inNormal, w.groups())
	require.Zero(t, w.members[firstWave].selections)
}

func TestASoleNodeThatIsCutOffStopsProbing(t *testing.T) {
	w := besideStandbys(t, 50*tick)
	w.bootAs(t, false, firstWave)
	w.play(t, "run 2s; writes-refused r0.2; order fast-trip; run 4s; order normal; run 1s; cut r0.2; run 6s")
	before := w.members[firstWave].selections
	w.run(20 * time.Second)
	require.Equal(t, before, w.members[firstWave].selections, "it could undo the move of a standby that has been added since")
}

// stalled is a driver that keeps its first selection, as one does that has to wake a modem.
type stalled struct{ *member }

func (s stalled) Do(command device.Command) {
	if command.Op == device.Read {
		s.member.Do(command)
	}
}

func TestAnAddedStandbyWaitsForTheFirstNodesDriver(t *testing.T) {
	w := besideStandbys(t, 50*tick)
	first := w.members[firstWave]
	spec := relay.SpecOf(w.plan.Zones[0], firstWave.Index())
	first.machine, first.due = relay.Start(w.now, first.config(), spec, relay.NoPass, stalled{first}), 0
	w.play(t, "run 1s; order fast-trip; run 1s")
	w.boot(t, w.agents()...)
	w.play(t, "run 8s; cut r0.2; run 10s")
	require.Zero(t, w.members[tailsStandby].commands)
}

func TestAFirstNodeThatKnowsOfNoStandbyProbesOnlyWithARight(t *testing.T) {
	w := withStandbys(t, 50*tick)
	w.bootAs(t, false, firstWave)
	w.play(t, "run 2s; writes-refused r0.2; order fast-trip; run 4s; order normal; run 1s; cut r0.2")
	w.untilTakenOver(t)
	before := w.members[firstWave].selections
	w.run(20 * time.Second)
	require.Equal(t, before, w.members[firstWave].selections)
}

func TestAFirstNodeThatKnowsOfNoStandbyStoresNoPlaceBesideOne(t *testing.T) {
	w := withStandbys(t, 50*tick)
	w.play(t, "start r0.2; run 2s")
	require.NotEmpty(t, w.members[firstWave].facts)
	require.Zero(t, w.members[firstWave].facts["place"], "its twin may move the relay at any time")
	w.play(t, "kill r0.2; order fast-trip")
	w.untilOn(t, 10*time.Second, inFastTrip)
	w.play(t, "kill r0.0b r0.1b r0.2b; kill a0.0 a0.1 a0.2; wipe a0.0 a0.1 a0.2; start r0.0 r0.1 r0.2 a0.0 a0.1 a0.2; run 100ms; begin zone; run 2s")
	require.False(t, w.view(t).Relays[2].Local)
}

func TestFirstNodesServeUntilTheirAgentsKnowOfTheStandbys(t *testing.T) {
	w := besideStandbys(t, 50*tick)
	w.boot(t, headRelay, secondWave, firstWave)
	w.play(t, "run 2s; order fast-trip")
	w.untilOn(t, time.Second, inFastTrip)
}
