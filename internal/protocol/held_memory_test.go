package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/testbed/model"
)

// These tests are of a node that starts with a memory which may lack a selection that a converter holds.

// mishaps each run before the move, and return what befalls the stopped node's memory after it.
var mishaps = map[string]func(*member) func(){
	"its folder is lost":   func(m *member) func() { return func() { m.memory = nil } },
	"a backup is restored": func(m *member) func() { putBack := m.backUpMemory(); return func() { putBack(true) } },
	"it runs from an image on another machine": func(m *member) func() {
		putBack := m.backUpMemory()
		return func() { putBack(false); m.post = 2 }
	},
	"its profile is changed": func(m *member) func() { return func() { m.profile = "alive" } },
	"its disk takes no write": func(m *member) func() {
		putBack := m.backUpMemory()
		m.diskFull = true
		return func() { putBack(false) }
	},
	"its disk mends over a restart": func(m *member) func() {
		putBack := m.backUpMemory()
		m.diskFull = true
		return func() { putBack(false); m.diskFull = false }
	},
	"its disk drops writes with no sign": func(m *member) func() { putBack := m.backUpMemory(); return func() { putBack(false) } },
	"its profile gains direct":           func(m *member) func() { return func() { m.setFence(true) } },
}

func TestANodeThatMayHaveForgottenAHeldMoveWaitsForIt(t *testing.T) {
	for name, mishap := range mishaps {
		for _, story := range []string{
			"start r0.0",
			"kill leader; start leader; run 3s; start r0.0",
			"start r0.0; run 1s; kill r0.0; start r0.0",
			"cut r0.0; start r0.0; run 1s; kill r0.0; heal r0.0; start r0.0",
		} {
			w := holdingHead(t, 25*time.Second)
			befall := mishap(w.members[headRelay])
			w.play(t, "order fast-trip; run 3s; writes- r0.0; order normal; kill r0.0")
			befall()
			w.play(t, story)
			require.Subset(t, provenRoute, w.states(45*time.Second), "%s: %s", name, story)
			w.play(t, "order r0.0; run 5s")
			require.Equal(t, provenRoute[0], w.groups(), "%s: %s", name, story)
		}
	}
}

// forgetsAfterAnswering has the node answer with a copy still held, since a person has put the relay on that very group.
func forgetsAfterAnswering(t *testing.T, mishap, meanwhile string) {
	w := holdingHead(t, 25*time.Second)
	head := w.members[headRelay]
	befall := mishaps[mishap](head)
	w.play(t, "order fast-trip; run 3s; writes- r0.0")
	head.visit(4)
	w.play(t, "run 2s; order r0.0; run 2s")
	require.Equal(t, provenRoute[4], w.groups(), "the zone must be at rest")
	w.play(t, "kill r0.0; "+meanwhile)
	befall()
	w.play(t, "start r0.0; run 1s; order normal")
	require.Subset(t, provenRoute, w.states(45*time.Second))
	require.Equal(t, provenRoute[0], w.groups())
}

func TestALeaderRemembersAHeldMoveForANodeThatLosesItsFolder(t *testing.T) {
	forgetsAfterAnswering(t, "its folder is lost", "run 1ms")
	forgetsAfterAnswering(t, "its disk mends over a restart", "run 1ms")
	forgetsAfterAnswering(t, "its disk drops writes with no sign", "run 1ms")
}

func TestAHeldMoveOutlastsBothItsNodesFolderAndItsLeader(t *testing.T) {
	forgetsAfterAnswering(t, "its folder is lost", "kill leader; start leader; run 3s")
}

func TestANodeRemembersAHeldMoveForANewLeader(t *testing.T) {
	forgetsAfterAnswering(t, "its profile is changed", "kill leader; start leader; run 3s")
}

func TestANodeThatCanRuleAHeldMoveOutDoesNotWait(t *testing.T) {
	for name, c := range map[string]struct {
		before       string
		lost, fenced bool
	}{
		"a sound memory at rest":    {before: "run 1s"},
		"a relay with no converter": {before: "order fast-trip; run 1s; kill leader; start leader; run 3s", lost: true, fenced: true},
	} {
		w := holdingHead(t, time.Hour)
		head := w.members[headRelay]
		w.play(t, "writes- r0.0; kill r0.0; "+c.before)
		if c.lost {
			head.memory = nil
		}
		head.setFence(c.fenced)
		head.device.Fail(model.Failures{})
		w.play(t, "start r0.0; run 1s; order fast-trip; run 6s")
		require.Equal(t, provenRoute[4], w.groups(), name)
	}
}

func TestAnUnfencedMoveWaitsLongerForItsDisk(t *testing.T) {
	w := holdingHead(t, time.Hour)
	head := w.members[headRelay]
	head.diskFull, head.selections = true, 0
	w.play(t, "writes- r0.0; order fast-trip; run 1s")
	require.Zero(t, head.selections, "a next life would not know of it")
	w.run(4 * time.Second)
	require.Equal(t, provenRoute[4], w.groups(), "a disk may fail for ever")
}

func TestARebootUnderALeaderThatKnewTheRelayHoldsNoFastTripUp(t *testing.T) {
	w := holdingHead(t, time.Hour)
	w.play(t, "writes- r0.0; kill r0.0; run 10s")
	w.members[headRelay].post++
	w.play(t, "start r0.0; run 1s; order fast-trip; run 6s")
	require.Equal(t, provenRoute[4], w.groups())
}

// The first leader to speak may have been deposed, and know nothing of its successor's moves.
func TestARebootedNodeHeedsEachLeaderOfItsFirstHalfMinute(t *testing.T) {
	for since, waits := range map[string]bool{"run 1s": true, "run 1s; kill r0.0; start r0.0; run 1s": true, "run 32s": false} {
		w := holdingHead(t, time.Hour)
		w.play(t, "writes- r0.0; kill r0.0")
		w.members[headRelay].post++
		w.play(t, "start r0.0; "+since+"; kill leader; run 2s; order fast-trip; run 6s")
		require.Equal(t, waits, w.groups()[0] != provenRoute[4][0], since)
		w.run(25 * time.Second)
		require.Equal(t, provenRoute[4], w.groups(), since)
	}
}

func TestAHeldMoveOutlastsBothAnImageAndItsLeader(t *testing.T) {
	forgetsAfterAnswering(t, "it runs from an image on another machine", "run 1ms")
	forgetsAfterAnswering(t, "it runs from an image on another machine", "kill leader; start leader; run 3s")
}
