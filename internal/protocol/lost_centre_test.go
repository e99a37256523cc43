package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// timeALostCentre cuts off the leader and every relay's first node, and returns how long it is until the relays are in fast trip.
// The order comes 3 s after the cut, and the new leader's write of it takes longer by slowWrite.
func timeALostCentre(t *testing.T, slowWrite time.Duration) time.Duration {
	w := withStandbys(t, 50*tick)
	began := w.now
	w.members[w.leader].cut = true
	w.play(t, "cut r0.0 r0.1 r0.2; run 3s")
	next := w.members[w.leader]
	next.sync = slowWrite
	w.play(t, "order fast-trip; run 100ms")
	next.sync = 0
	w.untilOn(t, 30*time.Second, inFastTrip)
	return w.now - began
}

// The write ends before the takeover is due.
func TestASlowWriteDoesNotStartATakeoversWaitAgain(t *testing.T) {
	const slowWrite = 1200 * time.Millisecond
	require.LessOrEqual(t, timeALostCentre(t, slowWrite), timeALostCentre(t, 0)+slowWrite)
}

// lostCentre has lost its leader and its first nodes, just after those were sent their moves. It also returns that time.
func lostCentre(t *testing.T) (w pairs, lostAt node.Time, lost *member) {
	w = withStandbys(t, 50*tick)
	w.play(t, "cut r0.0 r0.1 r0.2; order fast-trip; run 20ms")
	lostAt, lost = w.now, w.members[w.leader]
	lost.cut = true
	return w, lostAt, lost
}

// An entry withholds rights from a node that seems lost, and says what is left of those that it has.
// A later leader waits only for that, unless an agent has restarted meanwhile.
func TestElectionsDoNotStartATakeoversWaitAgain(t *testing.T) {
	for _, gap := range []time.Duration{700 * tick, 2 * time.Second, 4 * time.Second} {
		w, lostAt, lost := lostCentre(t)
		elections := 0
		w.timeTo(t, 6500*tick, func() bool {
			if lost.cut && w.leader != lost.id {
				lost.cut, lostAt, elections = false, w.now, elections+1
			} else if !lost.cut && w.now >= lostAt+gap {
				lost = w.members[w.leader]
				lost.cut = true
			}
			return w.onLine[tailsStandby]
		})
		require.Greater(t, elections, 1, "one every %v", gap)
	}
}

func TestALoggedWaitCoversTheRightsOfEveryEarlierLeader(t *testing.T) {
	for _, secondLasts := range []time.Duration{time.Second, 3 * time.Second} {
		w := withStandbys(t, 50*tick)
		since := len(w.tape)
		w.play(t, "cut r0.2; order fast-trip; run 20ms")
		until, first := len(w.tape), w.members[w.leader]
		first.cut = true
		w.run(secondLasts)
		first.cut = false
		w.run(200 * tick)
		w.members[w.leader].cut = true
		w.untilTakenOver(t)
		w.deliverLate(firstWave, since, until)
		require.Less(t, w.rightOf(firstWave), w.now)
		require.Positive(t, w.rightOf(firstWave), "it was given one")
	}
}

func TestANodeThatReturnsBeforeItsTakeoverGetsRightsAgain(t *testing.T) {
	w, _, _ := lostCentre(t)
	w.play(t, "run 3s; heal r0.0 r0.1 r0.2")
	w.untilOn(t, time.Second, inFastTrip)
	w.run(5 * time.Second)
	require.Zero(t, w.members[tailsStandby].commands)
}

// The disks are from when the node's rights were withheld, and had run out. It has since been given another.
func TestOldDisksDoNotShortenATakeoversWait(t *testing.T) {
	w := withStandbys(t, 50*tick)
	w.play(t, "cut r0.2 r0.2b")
	old, _ := w.replaceLeader(t)
	w.members[old].cut = false
	w.play(t, "run 6s; order normal; run 100ms")
	disks := map[node.ID][]byte{}
	for _, id := range w.agents() {
		disks[id] = w.members[id].stored
	}
	w.play(t, "cut r0.0 r0.1 r0.0b r0.1b s0; heal r0.2; run 1s; writes-refused r0.2; order fast-trip; run 1s; cut r0.2; heal r0.2b")
	require.Greater(t, w.rightOf(firstWave), w.now+2*time.Second)
	delete(w.members, node.Operator(0)) // it would show the disks to be old
	for id, disk := range disks {
		w.members[id].stored = disk
	}
	w.boot(t, w.agents()...)
	w.untilTakenOver(t)
	require.Less(t, w.rightOf(firstWave), w.now)
}

// writeSlowly has the leader's writes of some orders take a time, and reports whether it has resigned.
func (w *world) writeSlowly(t *testing.T, took time.Duration, orders ...string) (resigned bool) {
	term, leader := w.latest.Term, w.members[w.leader]
	for _, order := range orders {
		leader.sync = took
		w.play(t, "order "+order+"; run 10ms")
		leader.sync = 0
		w.run(took + 500*tick)
	}
	return w.latest.Term != term
}

func TestOneSlowWriteStartsNoElection(t *testing.T) {
	require.False(t, withStandbys(t, 50*tick).writeSlowly(t, 800*tick, "hold"))

	w, _, _ := lostCentre(t)
	w.run(8 * time.Second)
	require.False(t, w.writeSlowly(t, 3*time.Second, "hold"), "with only two agents left")
}

func TestALeaderWhoseDiskStaysSlowMakesWay(t *testing.T) {
	require.True(t, withStandbys(t, 50*tick).writeSlowly(t, 400*tick, "hold", "r0.2"))
	require.True(t, withStandbys(t, 50*tick).writeSlowly(t, 1200*tick, "hold"))
}

// The third agent is lost only to the leader, so the other two can go on without its disk.
func TestALeaderWhoseDiskHoldsUpTheOthersMakesWay(t *testing.T) {
	w := withStandbys(t, 50*tick)
	old, third := w.leader, w.aliases["follower2"]
	parted := func(d datagram) bool {
		return (d.from == old && d.to == third) || (d.from == third && d.to == old)
	}
	w.runWithout(3*time.Second, parted)
	w.members[old].sync = time.Minute
	w.play(t, "order hold")
	w.runWithout(1500*tick, parted)
	require.NotEqual(t, old, w.leader)
}

func TestANewLeaderOnASlowLinkWaitsNoLongerThanRightsLast(t *testing.T) {
	w := withStandbys(t, 50*tick)
	var term uint64
	var elected time.Duration
	w.slowly(t, 450*tick, settling+time.Minute, func(elapsed time.Duration) bool {
		if elapsed == settling {
			term = w.latest.Term
			w.play(t, "cut r0.2")
			w.members[w.leader].cut = true
		}
		if elapsed > settling && elected == 0 && w.latest.Term > term {
			elected = elapsed
		}
		if w.onLine[tailsStandby] {
			require.Less(t, elapsed-elected, 8*time.Second)
		}
		return w.onLine[tailsStandby]
	})
}

// Other servers may have run the old log, and given long rights, until just before the beginning.
func TestAgentsThatHaveLongWaitedToBeBegunStillWaitOutTheLongestRight(t *testing.T) {
	w := withStandbys(t, 50*tick)
	w.play(t, "cut r0.2; kill a0.0 a0.1 a0.2; wipe a0.0 a0.1 a0.2")
	w.boot(t, w.agents()...)
	w.run(45 * time.Second)
	began := w.now
	w.play(t, "begin zone")
	w.timeTo(t, 25*time.Second, func() bool { return w.onLine[tailsStandby] })
	require.Greater(t, w.now-began, node.LongestRight)
}
