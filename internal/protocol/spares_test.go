package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

var (
	firstNodes  = []node.ID{headRelay, secondWave, firstWave}
	secondNodes = []node.ID{headRelay.Twin(), secondWave.Twin(), tailsStandby}
)

// reboot starts some nodes again, with only what their disks have.
func (w pairs) reboot(t *testing.T, ids ...node.ID) {
	for _, id := range ids {
		w.members[id].recall(w.members[id].facts)
	}
	w.boot(t, ids...)
}

// keep asks for the newest epoch to be stored, and reports whether the relays' nodes have done so.
func (w *world) keep(t *testing.T) (byRelays bool) {
	ask(t, w, &wire.Keep{Epoch: w.latest.Epoch}, func(k *wire.Keep) bool { byRelays = k.Term != 0; return true }, w.leader)
	return byRelays
}

func TestAStandbyDoesNotVouchForDisksThatLackAnOrder(t *testing.T) {
	for name, await := range map[string]func(pairs){
		"that was answered as kept": func(w pairs) { require.True(t, w.keep(t)) },
		"of a second ago":           func(w pairs) { w.run(time.Second) },
	} {
		w := withStandbys(t, 50*tick)
		w.play(t, "order fast-trip; run 2s")
		restore := w.backUp()
		w.play(t, "order hold; run 20ms")
		await(w)
		w.play(t, "kill r0.0 r0.1 r0.2")
		w.doAll(t, "kill", w.field())
		delete(w.members, node.Operator(0))
		restore(w.agents()...)
		w.boot(t, w.agents()...)
		w.reboot(t, secondNodes...)
		last := w.latest
		w.run(10 * time.Second)
		require.Equal(t, last, w.latest, "nothing is certified without a hold %s", name)
	}
}

func TestAHoldThatNoSpareHasStoredIsLeftToTheAPI(t *testing.T) {
	w := withStandbys(t, 50*tick)
	w.play(t, "kill r0.0b r0.1b r0.2b; order hold; run 20ms")
	require.False(t, w.keep(t))
	require.Equal(t, w.latest.Epoch, w.members[firstWave].facts["last_epoch_in_zone_0"], "the node that serves stores it all the same")
}

func TestAStandbyRemembersABypassThroughALostLog(t *testing.T) {
	w := withStandbys(t, 50*tick)
	w.plan.Zones[0].Modes[0].Spares = []int{2}
	w.members[tailsStandby].memory.Set("relay_out", uint64(firstWave))
	w.play(t, "kill a0.0 a0.1 a0.2; wipe a0.0 a0.1 a0.2")
	w.boot(t, tailsStandby)
	w.boot(t, w.agents()...)
	w.play(t, "run 100ms; begin zone; run 10s")
	require.True(t, w.view(t).Modes.Unknown, "the zone waits for a word on the bypass")
}

// readAt has an operator ask a node what its relay shows.
func (w *world) readAt(t *testing.T, id node.ID) (known *wire.Recovery) {
	ask(t, w, new(wire.Recover), func(r *wire.Recovery) bool { known = r; return true }, id)
	return known
}

func TestAReadAtACutOffCentreLeavesTheLineAlone(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w := withStandbys(t, 50*tick)
		w.play(t, "kill a0.0 a0.1 a0.2; run 10s")
		if restarts {
			w.reboot(t, firstWave)
		}
		before := w.members[firstWave].commands
		require.Zero(t, w.readAt(t, firstWave).Shown.Group, "it answers, though it has no reading")
		w.run(time.Second)
		require.Equal(t, before, w.members[firstWave].commands)
	}
}

func TestARolloutHasAFirstNodeReadItsRelay(t *testing.T) {
	w := withStandbys(t, 50*tick)
	shows := func() bool {
		w.readAt(t, firstWave)
		w.run(time.Second)
		return w.readAt(t, firstWave).Shown.Group == 3
	}
	w.play(t, "cut r0.2")
	w.untilTakenOver(t)
	w.play(t, "heal r0.2; run 1s; kill a0.0 a0.1 a0.2; run 10s")
	require.Zero(t, w.readAt(t, tailsStandby).Shown.Group, "a standby that has hung up still answers")
	w.members[firstWave].machine.(*relay.Node).Fence([]int{1})
	require.True(t, shows())
	w.reboot(t, firstWave)
	require.True(t, shows(), "until it hears the next leader")
}

// nodeCheck lists the nodes that answer the leader within half a second.
func (w *world) nodeCheck(t *testing.T) []node.ID {
	check, until := new(wire.NodeCheck), w.now+500*tick
	ask(t, w, check, func(heard *wire.NodeCheck) bool { *check = *heard; return w.now >= until }, w.leader)
	return check.Answered
}

func TestANodeCheckCountsOnlyAnswersThatFollowIt(t *testing.T) {
	w := withStandbys(t, 50*tick)
	require.ElementsMatch(t, append(secondNodes, firstNodes...), w.nodeCheck(t))
	w.members[tailsStandby].machine.(*relay.Node).Fence([]int{1})
	w.play(t, "kill r0.0")
	require.ElementsMatch(t, []node.ID{headRelay.Twin(), secondWave, secondWave.Twin(), firstWave}, w.nodeCheck(t))
	w.run(2 * time.Second)
	view := w.view(t)
	require.Equal(t, wire.SpareSilent, view.Relays[2].Spare)
	require.Equal(t, wire.SpareAnswers, view.Relays[1].Spare)
}

// congested is the driver of a node whose uplink is too slow for its relay's select timeout.
type congested struct{ line }

func (c congested) Do(command device.Command) {
	if command.Op == device.Select {
		c.selections++
		command = device.Command{Op: device.Read}
	}
	c.onLine[c.id] = true
	c.member.Do(command)
}

func TestAStandbyRelievesANodeThatCannotWrite(t *testing.T) {
	w := withStandbys(t, 50*tick)
	first := w.members[firstWave]
	config, spec := first.config(), relay.SpecOf(w.plan.Zones[0], 2)
	config.Paired = true
	first.machine, first.due = relay.Start(w.now, config, spec, relay.NoPass, congested{line{first, w.onLine, w.lastRedial}}), 0
	w.play(t, "run 2s; order fast-trip")
	t.Log(w.untilOn(t, 17*time.Second, inFastTrip))
	require.Positive(t, first.selections)
}

func TestANodeThatCannotWriteKeepsTryingWhileItsSpareIsSilent(t *testing.T) {
	w := withStandbys(t, 50*tick)
	w.play(t, "kill r0.2b; writes-refused r0.2; order fast-trip; run 20s; writes- r0.2")
	w.untilOn(t, 6*time.Second, inFastTrip)
}

func TestAnOrderHasTheOtherNodeTriedAfterALongOutage(t *testing.T) {
	w := withStandbys(t, 50*tick)
	w.play(t, "power-off r0.2; order hold; run 85s")
	spare := firstWave
	if !w.view(t).Relays[2].Standby {
		spare = tailsStandby
	}
	w.play(t, "order fast-trip")
	t.Log(w.timeTo(t, 6*time.Second, func() bool { return w.onLine[spare] })) // a right may have to end first
}

func TestAPersonsChoiceOutlastsALostLog(t *testing.T) {
	for story, stands := range map[string]bool{"run 1s": true, "kill r0.2": true, "kill r0.2b": true, "order r0.2; run 5s": false} {
		w := withStandbys(t, 50*tick)
		w.play(t, "panel-4 r0.2; run 100ms; hand-back r0.2; run 4s; "+story)
		if !stands {
			w.play(t, "order fast-trip; run 2s") // the zone then puts it on that very group
		}
		w.play(t, "kill a0.0 a0.1 a0.2; wipe a0.0 a0.1 a0.2")
		delete(w.members, node.Operator(0))
		w.boot(t, w.agents()...)
		w.play(t, "run 100ms; begin zone; run 25s")
		require.EqualValues(t, 4, w.groups()[2], story)
		require.Equal(t, stands, w.view(t).Relays[2].Local, story)
	}
}

func TestANodeThatIsKnownNotToWriteIsRelievedAsSoonAsAMoveIsDue(t *testing.T) {
	w := withStandbys(t, 50*tick)
	w.play(t, "writes-refused r0.2; order fast-trip; run 4s; order normal; run 10s; order fast-trip")
	w.timeTo(t, 6*time.Second, func() bool { return w.onLine[tailsStandby] }) // the right of its last probe must end
}

// The API that has stored the hold is late too.
func TestAStandbyThatMissedAHoldDoesNotVouchForOldDisks(t *testing.T) {
	w := withStandbys(t, 50*tick)
	w.play(t, "order fast-trip; run 2s; kill r0.0b r0.1b r0.2b")
	restore := w.backUp()
	w.play(t, "order hold; run 1s")
	w.doAll(t, "kill", w.field())
	delete(w.members, node.Operator(0))
	restore(w.agents()...)
	w.boot(t, w.agents()...)
	w.reboot(t, secondNodes...)
	w.play(t, "run 10s; order normal; run 10s")
	require.Equal(t, inFastTrip, w.groups(), "the zone goes on without its hold")
}
