package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/agent"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// slowly runs with every message delayed by a hop, until a step at each tick says that it is done. It gives that the time so far.
func (w *world) slowly(t *testing.T, hop, most time.Duration, step func(elapsed time.Duration) (done bool)) {
	late, began := map[node.Time][]datagram{}, w.now
	for ; !step(w.now - began); w.run(tick) {
		require.Less(t, w.now-began, most, "it is stuck on %v", w.groups())
		require.Less(t, len(w.flying), 1000, "datagrams multiply")
		late[w.now+hop] = w.flying
		w.flying = late[w.now]
		delete(late, w.now)
	}
}

func (w *world) rightOf(id node.ID) node.Time {
	return relay.Right(w.members[id].machine.(*relay.Node))
}

// settling is how long a zone is given to measure a slower network, and to have a steady leader on it.
const settling = 90 * time.Second

func TestAFeederWithStandbysStopsReclosingInFourHops(t *testing.T) {
	for hop, within := range map[time.Duration]time.Duration{490 * tick: 5 * time.Second, 1200 * tick: 5 * time.Second, 2 * time.Second: 8200 * tick} {
		w := withStandbys(t, 50*tick)
		w.slowly(t, hop, settling+20*time.Second+10*hop, func(elapsed time.Duration) bool {
			switch elapsed {
			case settling:
				w.play(t, "order fast-trip")
			case settling + within:
				require.NotEqual(t, inNormal[0], w.groups()[0], "the head still recloses, with hops of %v", hop)
			}
			return slices.Equal(w.groups(), inFastTrip)
		})
	}
}

func TestAStandbyTakesOverWhileEveryMessageTakesTwoSeconds(t *testing.T) {
	w := withStandbys(t, 50*tick)
	w.slowly(t, 2*time.Second, settling+80*time.Second, func(elapsed time.Duration) bool {
		if elapsed == settling {
			w.play(t, "kill r0.0 r0.1 r0.2; order fast-trip")
		}
		return slices.Equal(w.groups(), inFastTrip)
	})
	t.Log(w.now)
}

// The node is frozen with a long right. The network then recovers, and its leader is lost.
func TestANewLeaderWaitsOutALongRight(t *testing.T) {
	for _, leaderLastsFor := range []time.Duration{0, 3 * time.Second} {
		w, since := withStandbys(t, 50*tick), 0
		w.slowly(t, 2*time.Second, time.Hour, func(elapsed time.Duration) bool {
			if elapsed == settling {
				since = len(w.tape)
				w.play(t, "cut r0.2; order fast-trip")
			}
			return elapsed == settling+6500*tick
		})
		until := len(w.tape)
		w.run(leaderLastsFor)
		w.members[w.leader].cut = true
		w.timeTo(t, time.Minute, func() bool { return w.onLine[tailsStandby] })
		require.Greater(t, until, since)
		w.deliverLate(firstWave, since, until)
		require.Less(t, w.rightOf(firstWave), w.now)
		require.Positive(t, w.rightOf(firstWave), "it was given one")
	}
}

func TestRightsShortenAgainWithTheNetwork(t *testing.T) {
	w := withStandbys(t, 50*tick)
	w.slowly(t, 2*time.Second, time.Hour, func(elapsed time.Duration) bool { return elapsed == settling })
	w.play(t, "run 60s; kill r0.2; order fast-trip")
	w.members[w.leader].cut = true
	w.untilOn(t, 7*time.Second, inFastTrip)
}

func TestANewLogWaitsOutTheLongestRightOfASilentNode(t *testing.T) {
	for _, silent := range []node.ID{firstWave, tailsStandby} {
		w := withStandbys(t, 50*tick)
		w.members[silent].cut = true
		w.play(t, "kill a0.0 a0.1 a0.2; wipe a0.0 a0.1 a0.2")
		w.boot(t, w.agents()...)
		w.play(t, "run 100ms; begin zone; run 18s")
		require.True(t, w.view(t).Relays[2].Unheard)
		w.run(4 * time.Second)
		require.False(t, w.view(t).Modes.Unknown)
	}
}

// The node is frozen with a move in its socket. Another copy of it may meanwhile have carried out the order, and its end.
func TestAFrozenCopyOfASoleNodeMovesNothing(t *testing.T) {
	w := onDefaults(t, nil, threeWaves())
	before := w.members[firstWave].selections
	w.cueAfter(t, firstWave, "order fast-trip", "order normal; run 6s")
	require.Equal(t, before, w.members[firstWave].selections, "its grant has expired")
}

// reload gives some agents new standbys, and the tail's node some moves.
func (w *world) reload(standbys []int, moves uint64, agents ...node.ID) {
	var moved []node.Placement
	if moves > 0 {
		moved = []node.Placement{{Node: firstWave, Moves: moves}}
	}
	for _, id := range agents {
		w.members[id].machine.(*agent.Agent).Reconfigure(standbys, moved)
		w.members[id].due = 0
	}
}

func TestAgentsTakeUpStandbysWithNoElection(t *testing.T) {
	w := besideStandbys(t, 50*tick)
	term := w.latest.Term
	w.play(t, "order normal; run 6s")
	w.boot(t, firstNodes...)
	w.reload([]int{0, 1, 2}, 0, w.agents()...)
	w.play(t, "run 2s; order fast-trip")
	w.untilOn(t, time.Second, inFastTrip)
	w.play(t, "kill r0.2")
	w.untilTakenOver(t)

	w.play(t, "kill r0.0b r0.1b r0.2b; start r0.0 r0.1 r0.2")
	w.reload(nil, 0, w.agents()...)
	w.play(t, "run 8s; order normal")
	w.untilOn(t, time.Second, inNormal)
	require.Equal(t, wire.NoSpare, w.view(t).Relays[2].Spare)
	require.Equal(t, term, w.latest.Term)
}

// The tail's node is the old copy, which only the agent with the old folder sends to.
func TestAnAgentWithAnOldFolderGrantsNothingToANodeThatWasMoved(t *testing.T) {
	for _, returns := range []string{"heal leader", "heal leader; run 1s; start leader"} {
		w := onDefaults(t, nil, threeWaves())
		stale, before := w.leader, w.members[firstWave].selections
		fresh := slices.DeleteFunc(w.agents(), func(id node.ID) bool { return id == stale })
		w.succession = node.Succession{stale.Index(), fresh[0].Index(), fresh[1].Index()}
		w.play(t, "cut leader; run 2s")
		w.reload(nil, 1, fresh...)
		w.play(t, returns)
		elsewhere := func(d datagram) bool { return slices.Contains(fresh, d.from) && d.to == firstWave }
		w.runWithout(15*time.Second, elsewhere)
		require.Equal(t, stale, w.leader)
		w.play(t, "order fast-trip")
		w.runWithout(5*time.Second, elsewhere)
		require.Equal(t, before, w.members[firstWave].selections, returns)

		w.reload(nil, 0, fresh...) // as when the deployment's folder is restored
		w.untilOn(t, 10*time.Second, inFastTrip)
	}
}

// Only the leader has been reloaded. Its word is lost, and the third agent is dead.
func TestAnAgentThatHasNotHeardOfAMoveDoesNotLead(t *testing.T) {
	w := onDefaults(t, nil, threeWaves())
	fresh, stale := w.leader, w.aliases["follower1"]
	w.succession = node.Succession{stale.Index(), fresh.Index(), w.aliases["follower2"].Index()}
	w.play(t, "kill follower2; run 10s")
	w.members[stale].cut = true
	w.run(2 * time.Second)
	term := w.latest.Term
	var many []node.Placement // which makes that word the only long message
	for r := range 150 {
		many = append(many, node.Placement{Node: node.Relay(0, r), Moves: 1})
	}
	w.members[fresh].machine.(*agent.Agent).Reconfigure(nil, many)
	w.members[stale].cut = false
	w.runWithout(10*time.Second, func(d datagram) bool { return d.from == fresh && len(d.bytes) > 800 })
	require.False(t, w.latest.Term > term && w.latest.Leader == stale.Index())
}

// The new node is in reach of the agents that have been reloaded.
func TestAnAgentWithAnOldFolderMakesWay(t *testing.T) {
	w := onDefaults(t, nil, threeWaves())
	stale := w.leader
	w.reload(nil, 1, slices.DeleteFunc(w.agents(), func(id node.ID) bool { return id == stale })...)
	w.play(t, "run 10ms; order fast-trip")
	t.Log(w.untilOn(t, 10*time.Second, inFastTrip))
	require.NotEqual(t, stale, w.leader)
}

func TestASoleNodeStopsReclosingOnALinkTooSlowForAnyRight(t *testing.T) {
	const hop = 22 * time.Second
	w := onDefaults(t, nil, threeWaves())
	w.play(t, "cut r0.2")
	orderAt, ordered := w.now+settling, false
	w.runSlow(settling+2*hop, func(id node.ID) bool { return id == headRelay }, func() time.Duration {
		if !ordered && w.now >= orderAt {
			ordered = true
			w.play(t, "order fast-trip")
		}
		return hop
	})
	require.Equal(t, aside, w.groups()[0])
}

func TestANodeThatDiesOnASlowLinkGetsOnlyOneRight(t *testing.T) {
	for hop, within := range map[time.Duration]time.Duration{150 * tick: 7500 * tick, 450 * tick: 15 * time.Second} {
		w := withStandbys(t, 50*tick)
		w.slowly(t, hop, settling+within, func(elapsed time.Duration) bool {
			if elapsed == settling {
				w.play(t, "kill r0.0 r0.1 r0.2; order fast-trip")
			}
			return w.groups()[0] != inNormal[0]
		})
	}
}

func TestTheWordOfADeadAgentLocksNoNodeOut(t *testing.T) {
	w := onDefaults(t, nil, threeWaves())
	w.reload(nil, 1, w.agents()...)
	w.play(t, "run 1s")
	w.reload(nil, 0, w.leader, w.aliases["follower1"])
	w.play(t, "run 1s; kill follower2; run 25s; order fast-trip")
	w.untilOn(t, 2*time.Second, inFastTrip)
}

// unmoved is the driver of a relay behind a front end, which takes a selection and never shows it.
type unmoved struct{ *member }

func (u unmoved) Do(command device.Command) {
	if command.Op == device.Select {
		u.selections++
	}
	if u.selections == 0 {
		u.member.Do(command)
		return
	}
	n := u.machine.(*relay.Node)
	u.device.Serve(u.w.now, device.Command{Op: device.Read}, func(device.Answer) {
		n.Answered(u.w.now, device.Answer{Outcome: device.Done, Unfenced: true, Unmoved: true, Flagged: true})
		u.due = 0
	})
}

func TestAGrantThatHasWaitedOutAFreezeHasNoMoveRepeated(t *testing.T) {
	for _, frozen := range []bool{false, true} {
		w := besideStandbys(t, 50*tick)
		tail := w.members[firstWave]
		spec := relay.SpecOf(w.plan.Zones[0], firstWave.Index())
		tail.machine, tail.due = relay.Start(w.now, tail.config(), spec, relay.NoPass, unmoved{tail}), 0
		w.play(t, "run 2s; order fast-trip; run 1s")
		since := len(w.tape)
		tail.cut = frozen
		w.run(2 * time.Second)
		until := len(w.tape)
		w.run(34 * time.Second)
		w.deliverLate(firstWave, since, until)
		w.run(2 * time.Second)
		require.Equal(t, !frozen, tail.selections > 1, "frozen: %t", frozen)
	}
}
