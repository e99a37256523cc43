package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/protocol/agent"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
)

// The first nodes are cut off for all the time that they have standbys. The tail's standby is frozen with a move in its socket.
func TestANewLogWaitsOutARemovedStandbyThatTheFirstNodeNeverHeardOf(t *testing.T) {
	const symptom = "it moved a relay that the first node had confirmed"
	w := besideStandbys(t, 50*tick)
	w.play(t, "order normal; run 6s; cut r0.0 r0.1 r0.2")
	w.boot(t, w.agents()...)
	w.timeTo(t, 30*time.Second, func() bool { return w.onLine[tailsStandby] })
	w.play(t, "run 2s; order normal; run 700ms")
	since := len(w.tape)
	w.play(t, "cut r0.2b; order fast-trip; run 40ms")
	until := len(w.tape)
	w.play(t, "kill r0.0b r0.1b a0.0 a0.1 a0.2; wipe a0.0 a0.1 a0.2; heal r0.0 r0.1 r0.2; start r0.0 r0.1 r0.2 a0.0 a0.1 a0.2")
	for _, id := range w.agents() { // as deploy writes their folders
		w.members[id].machine.(*agent.Agent).Reconfigure(nil, []node.Placement{{Node: tailsStandby, Moves: 1}})
	}
	w.play(t, "run 100ms; begin zone; run 1s; order normal; run 500ms")
	confirmed := w.view(t).Relays[2].InPlace
	w.deliverLate(tailsStandby, since, until)
	w.run(50 * tick)
	require.False(t, confirmed && w.groups()[2] != 3, symptom)
	w.run(20 * time.Second)
	require.False(t, w.view(t).Relays[2].Silent, "the wait ends")
}

// following is the node.Routes of an agent whose tail's node dials out. A member's ID stands for its address.
type following struct{ *member }

func (f following) Elsewhere(peer node.ID) bool { return peer == firstWave && f.source != f.via[peer] }
func (f following) Follow(peer node.ID)         { f.via[peer] = f.source }
func (following) Dials() []node.ID              { return nil }

func (f following) Reply(_ node.ID, b []byte) {
	f.w.flying = append(f.w.flying, datagram{f.id, f.source, slices.Clone(b)})
}

// connection is a driver that notes whether it has hung up.
type connection struct{ *member }

func (c connection) HangUp()             { c.hungUp = true }
func (connection) RedialUntil(node.Time) {}

func (c connection) Do(command device.Command) {
	c.hungUp = false
	c.member.Do(command)
}

// startTwice has the tail's node dial out from two machines, and returns the copies with the higher and the lower boot.
func startTwice(t *testing.T, w *world, laterIsHigher bool) (higher, lower *member) {
	for _, id := range w.agents() {
		m := w.members[id]
		m.routes, m.via = following{m}, map[node.ID]node.ID{firstWave: firstWave}
		m.start()
		w.run(2 * time.Second)
	}
	first := w.members[firstWave]
	first.routes, w.boots = dialling{peers: w.agents()}, 2000
	w.play(t, "kill r0.2; start r0.2; run 3s")
	if !laterIsHigher {
		w.boots = 1000
	}
	second := &member{w: w, id: tailsStandby, device: first.device, routes: first.routes}
	config, spec := second.config(), relay.SpecOf(w.plan.Zones[0], firstWave.Index())
	config.ID, config.Keys = firstWave, testKeys(firstWave)
	second.machine = relay.Start(w.now, config, spec, spec.Pass(firstWave.String()), connection{second})
	w.members[second.id], w.boots = second, 3000
	w.run(5 * time.Second)
	if laterIsHigher {
		return second, first
	}
	return first, second
}

func TestOnlyOneCopyOfAFolderThatIsStartedTwiceMovesItsRelay(t *testing.T) {
	for _, laterIsHigher := range []bool{true, false} {
		w := onDefaults(t, nil, threeWaves())
		higher, lower := startTwice(t, w, laterIsHigher)
		before, lowerBefore := higher.selections, lower.selections
		for round := range 8 {
			if round%2 == 1 {
				w.play(t, "kill a0.0; start a0.0; run 3s; kill a0.1; start a0.1; run 3s; kill a0.2; start a0.2")
			}
			w.play(t, "run 3s; order fast-trip; run 11s")
			require.Equal(t, inFastTrip, w.groups())
			w.play(t, "order normal; run 8s")
			require.Equal(t, inNormal, w.groups())
		}
		require.Greater(t, higher.selections, before)
		require.Equal(t, lowerBefore, lower.selections, "both copies move the relay")
	}
}

func TestTheOtherCopyServesOnceOneIsStopped(t *testing.T) {
	w := onDefaults(t, nil, threeWaves())
	higher, _ := startTwice(t, w, true)
	higher.machine = nil
	w.play(t, "order fast-trip")
	w.untilOn(t, 9*time.Second, inFastTrip)
}

// The lower copy serves, and is frozen with a move in its socket. The higher then returns, and the order is called off.
func TestACopyIsNotBelievedWhileTheOtherMayStillMoveTheRelay(t *testing.T) {
	w := onDefaults(t, nil, threeWaves())
	higher, lower := startTwice(t, w, true)
	higher.cut = true
	w.run(12 * time.Second)
	since := len(w.tape)
	lower.cut = true
	w.play(t, "order fast-trip; run 40ms")
	socket := slices.Clone(w.tape[since:])
	higher.cut = false
	w.awaitTailInPlace(t)
	require.False(t, lower.wakesAndMoves(socket), movedLate)
}

const movedLate = "it moved a relay that the other had confirmed"

// wakesAndMoves gives a node that is cut off the datagrams that were sent to it, and reports whether it then selects a group.
func (m *member) wakesAndMoves(sent []datagram) bool {
	before := m.selections
	for _, d := range sent {
		if d.to == m.id {
			m.machine.Receive(m.w.now, d.bytes)
		}
	}
	m.due = 0
	m.w.run(time.Second)
	return m.selections > before
}

// replaceFrozen freezes the tail's node with a move to fast trip in its socket, and starts a copy elsewhere.
func replaceFrozen(t *testing.T, w *world) (frozen *member, socket []datagram) {
	frozen = w.members[firstWave]
	return frozen, replaceBy(t, w, &member{w: w, id: firstWave, device: frozen.device, post: 7})
}

func replaceBy(t *testing.T, w *world, next *member) (socket []datagram) {
	frozen, since := w.members[firstWave], len(w.tape)
	frozen.cut = true
	w.play(t, "order fast-trip; run 40ms")
	socket = slices.Clone(w.tape[since:])
	w.members[tailsStandby] = frozen // only its place in the table
	w.members[firstWave] = next
	next.start()
	return socket
}

func (w *world) awaitTailInPlace(t *testing.T) {
	w.play(t, "order normal; run 10ms")
	for began := w.now; !w.view(t).Relays[2].InPlace; w.run(100 * tick) {
		require.Less(t, w.now-began, 15*time.Second, "the other copy never serves")
	}
}

func TestACopyThatStartsBesideAFrozenOneWaitsOutItsMove(t *testing.T) {
	w := onDefaults(t, nil, threeWaves())
	frozen, socket := replaceFrozen(t, w)
	w.awaitTailInPlace(t)
	require.False(t, frozen.wakesAndMoves(socket), movedLate)
}

func TestACopyThatStartsBesideAFrozenOneMakesTheSameMoveAtOnce(t *testing.T) {
	w := onDefaults(t, nil, threeWaves())
	replaceFrozen(t, w)
	w.untilOn(t, 2*time.Second, inFastTrip)
}

func TestACopyWaitsOutTheMoveThatAnEarlierLeaderGaveAFrozenOne(t *testing.T) {
	bugtest.Open(t, movedLate)
	w := onDefaults(t, nil, threeWaves())
	frozen, socket := replaceFrozen(t, w)
	w.members[firstWave].cut, w.members[w.leader].cut = true, true
	w.play(t, "run 1s; order normal; run 10ms; heal r0.2")
	w.awaitTailInPlace(t)
	require.False(t, frozen.wakesAndMoves(socket), movedLate)
}

func TestACopyWithNoGrantsLeavesTheRelayUntilItsNext(t *testing.T) {
	w := besideStandbys(t, 50*tick)
	w.bootAs(t, false, firstWave)
	tail := w.members[firstWave]
	tellOfDouble := func() { tail.machine.(*relay.Node).Doubled(w.now) }
	w.play(t, "order normal; run 20s")
	tellOfDouble()
	require.True(t, w.onLine[firstWave], "the copy that serves keeps its connection")
	w.play(t, "cut r0.2; run 8s")
	tellOfDouble()
	w.run(2 * quietWatch)
	require.False(t, w.onLine[firstWave])
	w.play(t, "heal r0.2; order fast-trip")
	w.untilOn(t, 5*time.Second, inFastTrip)
}

// A cold spare has run the folder once since it booted, so its memory names its own place.
func TestASpareThatHasRunBeforeWaitsOutAFrozenCopysMove(t *testing.T) {
	w := onDefaults(t, nil, threeWaves())
	spare := &member{w: w, id: firstWave, device: w.members[firstWave].device, post: 7}
	frozen := w.members[firstWave]
	w.play(t, "kill r0.2")
	w.members[firstWave] = spare
	w.play(t, "start r0.2; run 10s; kill r0.2")
	w.members[firstWave] = frozen
	w.play(t, "start r0.2; run 20s")
	socket := replaceBy(t, w, spare)
	w.awaitTailInPlace(t)
	require.False(t, frozen.wakesAndMoves(socket), movedLate)
}

func TestTheOtherCopyServesIfOneCannotReachTheRelay(t *testing.T) {
	for _, reads := range []bool{false, true} {
		w := onDefaults(t, nil, threeWaves())
		higher, lower := startTwice(t, w, true)
		higher.unplugged, higher.readOnly = !reads, reads
		w.play(t, "order fast-trip")
		w.untilOn(t, 25*time.Second, inFastTrip)
		before := lower.selections
		w.play(t, "run 20s; order normal")
		w.untilOn(t, 2*time.Second, inNormal)
		require.Greater(t, lower.selections, before)
	}
}

// No API runs, as if the link were metered and it had yet to hear of the two.
func TestTheCopyThatItsAgentsRefuseHangsUp(t *testing.T) {
	w := onDefaults(t, nil, threeWaves())
	higher, lower := startTwice(t, w, false)
	w.run(5 * time.Second)
	require.True(t, lower.hungUp)
	higher.machine = nil
	w.play(t, "order fast-trip")
	w.untilOn(t, 9*time.Second, inFastTrip)
	w.run(time.Minute)
	require.False(t, lower.hungUp, "the followers' refusals do not take the relay from the copy that serves")
}

func TestANewLeaderKeepsToTheCopyThatCanReachTheRelay(t *testing.T) {
	const symptom = "it is stuck on"
	bugtest.Open(t, symptom)
	w := onDefaults(t, nil, threeWaves())
	higher, _ := startTwice(t, w, true)
	higher.unplugged = true
	w.play(t, "order fast-trip; run 30s; order normal; run 10s")
	require.Equal(t, inNormal, w.groups())
	w.members[w.leader].machine = nil
	w.play(t, "run 2s; order fast-trip")
	w.untilOn(t, 5*time.Second, inFastTrip)
}
