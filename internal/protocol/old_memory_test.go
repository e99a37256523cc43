package protocol_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
)

// These tests are of a node whose memory lacks a move: from a backup, an image, or a disk that has failed.

// backUpMemory returns how to put a stopped node's memory back, as an image or as a copy that shows.
func (m *member) backUpMemory() (putBack func(copied bool)) {
	facts := m.facts
	return func(copied bool) {
		if copied {
			relay.Transplant(facts)
		}
		m.recall(facts)
	}
}

func (w *world) requireNoPerson(t *testing.T, want []plan.Group, story string) {
	t.Helper()
	for _, shown := range w.view(t).Relays {
		require.False(t, shown.Local, story)
	}
	require.Equal(t, want, w.groups(), story)
}

// The leader tells a starting node where its relay was, and until which epoch. The log has that for a change that is open. A
// memory that is older and says otherwise is set aside, and so is one that is a copy.
func TestAnOldMemoryInventsNoPersonInAChangeThatWaitsForItsNode(t *testing.T) {
	ends := map[string][]plan.Group{"normal": {1, 1, 1}, "fast-trip": {4, 4, 4}}
	for _, meanwhile := range []string{"run 1s", "kill leader; start leader; run 8s", "kill a0.0 a0.1 a0.2; start a0.0 a0.1 a0.2; run 8s"} {
		for _, modes := range [][2]string{{"normal", "fast-trip"}, {"fast-trip", "normal"}} {
			for r := range 3 {
				w, id := worldOf(chainWithModes(3)), node.Relay(0, r)
				w.play(t, "order "+modes[0]+"; run 8s")
				putBack := w.members[id].backUpMemory()
				story := strings.NewReplacer("FIRST", modes[0], "SECOND", modes[1], "NODE", id.String()).Replace("order SECOND; run 8s; kill NODE; order FIRST; run 8s; " + meanwhile)
				w.play(t, story)
				putBack(false)
				w.play(t, "start "+id.String()+"; run 15s")
				w.requireNoPerson(t, ends[modes[0]], story)
			}
		}
	}
}

func TestAnOldMemoryInventsNoPersonInAChangeThatIsTurnedRound(t *testing.T) {
	w := worldOf(chainWithModes(3))
	w.play(t, "run 2s")
	putBack := w.members[lastRelay].backUpMemory()
	w.play(t, "kill r0.0; order fast-trip; run 15s")
	require.EqualValues(t, 5, w.groups()[2], "it must be on its way")
	w.play(t, "kill r0.2; order normal; start r0.0; run 8s")
	putBack(false)
	w.play(t, "start r0.2; run 15s")
	w.requireNoPerson(t, []plan.Group{1, 1, 1}, "")
}

func TestARestoreOfEveryMachineInventsNoPerson(t *testing.T) {
	w := worldOf(chainWithModes(3))
	w.play(t, "run 2s")
	var putBack []func(bool)
	for r := range 3 {
		putBack = append(putBack, w.members[node.Relay(0, r)].backUpMemory())
	}
	w.play(t, "order fast-trip; run 8s; kill r0.0 r0.1 r0.2")
	for _, each := range putBack {
		each(true)
	}
	w.wipe(w.agents()...)
	w.play(t, "start r0.0 r0.1 r0.2")
	w.begin()
	w.play(t, "run 8s")
	w.requireNoPerson(t, []plan.Group{4, 4, 4}, "")
}

func TestACopyOfAMemoryBringsNoPassBack(t *testing.T) {
	w := newWorld(3)
	head := w.members[headRelay]
	w.play(t, "run 1s")
	putBack := head.backUpMemory()
	w.play(t, "dead-watchdog r0.0; cut r0.0; run 6s; kill r0.0")
	putBackDoubt := head.backUpMemory()
	putBack(true)
	w.play(t, "start r0.0; heal r0.0")
	require.False(t, w.headIsLeased(), "it is leased again")

	w.play(t, "kill r0.0")
	putBackDoubt(true)
	spec := relay.SpecOf(w.plan.Zones[0], 0)
	require.True(t, relay.Doubts(head.memory, spec.Pass(headRelay.String())), "a copy of the doubt keeps its alarm")
}

// The relay is just where the zone last read it, and only the node's memory has the move in between.
func TestAPersonWhoUndoesAMoveThatNoLeaderHeardOfIsNotUndone(t *testing.T) {
	for _, meanwhile := range []string{"run 1s", "kill leader; start leader; run 8s"} {
		w := worldOf(chainWithModes(3))
		head := w.members[headRelay]
		w.play(t, "order fast-trip; run 8s; order normal")
		for head.selections = 0; head.selections == 0; {
			w.run(tick)
		}
		w.play(t, "cut r0.0; run 1s; kill r0.0; heal r0.0")
		require.NotEqualValues(t, 4, w.groups()[0])
		head.visit(4)
		w.play(t, meanwhile+"; start r0.0; run 2s; kill r0.0; start r0.0; run 15s")
		require.EqualValues(t, 4, w.groups()[0], meanwhile)
		require.True(t, w.view(t).Relays[0].Local, meanwhile)
	}
}

// Memory, log and relay are just as if a person had made the move, so the relay is left alone. But nobody is said to have been there.
func TestAMoveThatOnlyAnOldMemoryDeniesIsShownWithNoPerson(t *testing.T) {
	w := worldOf(chainWithModes(3))
	w.play(t, "run 2s")
	putBack := w.members[lastRelay].backUpMemory()
	w.play(t, "order fast-trip; run 8s; kill a0.0 a0.1 a0.2 r0.2; wipe a0.0 a0.1 a0.2")
	putBack(false)
	w.play(t, "start a0.0 a0.1 a0.2 r0.2; run 1s; begin now; run 5s")
	require.True(t, w.view(t).Relays[2].Astray)
	w.play(t, "panel-4 r0.2; run 1s")
	shown := w.view(t).Relays[2]
	require.True(t, shown.Local && !shown.Astray)
}

// The disk is from before the change, and the node dies at each instant around its move.
func TestAnOldDiskInMidMoveNeverNamesAPerson(t *testing.T) {
	leftAlone := 0
	for wait := range 12 {
		w := worldOf(chainWithModes(3))
		w.play(t, "run 2s")
		last := w.members[lastRelay]
		putBack := last.backUpMemory()
		w.play(t, "order fast-trip")
		for last.selections = 0; last.selections == 0; {
			w.run(tick)
		}
		w.run(time.Duration(wait) * tick)
		w.play(t, "kill r0.2; run 1s")
		putBack(false)
		for _, story := range []string{"start r0.2; run 3s", "kill r0.2; kill leader; start leader; run 8s", "start r0.2; run 3s"} {
			w.play(t, story)
			shown := w.view(t).Relays[2]
			require.Equal(t, shown.Local, shown.Astray, "%d: %s", wait, story)
		}
		if w.view(t).Relays[2].Astray {
			leftAlone++
		}
	}
	require.NotZero(t, leftAlone)
}
