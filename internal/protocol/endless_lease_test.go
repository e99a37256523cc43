package protocol_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
)

// withAnEndlessLease has a tail that stays on its fastest group. The middle relay's move waits for nobody.
func withAnEndlessLease(t *testing.T) *world {
	w := worldOf(withTwoSideSteps())
	w.play(t, "output 0; run 5s")
	w.members[node.Relay(0, 2)].device.Fail(model.Failures{NeverFallsBack: true, Writes: "refused"})
	w.play(t, "output 900; run 10s")
	return w
}

// A relay that has failed to leave a leased group holds a fast trip up as a person does.
func TestReclosingStopsBesideALeaseThatDoesNotEnd(t *testing.T) {
	for _, before := range []string{"run 1s", "cut r0.2", "cut r0.2; kill leader; run 1s"} {
		w := withAnEndlessLease(t)
		w.play(t, before+"; order fast-trip; run 5s")
		require.Equal(t, []plan.Group{aside, aside, 1}, w.groups(), before)
		w.play(t, "heal r0.2")
		require.Len(t, w.states(10*time.Second), 1, before)
		tail := w.view(t).Relays[2]
		require.True(t, tail.Awaited, before)
		require.False(t, tail.Local || tail.Astray || tail.Settled, before)
		w.members[node.Relay(0, 2)].device.Fail(model.Failures{})
		w.run(10 * time.Second)
		require.Equal(t, []plan.Group{4, 4, 4}, w.groups(), before)
	}
}

func TestReclosingReturnsBesideALeaseThatDoesNotEnd(t *testing.T) {
	w := withAnEndlessLease(t)
	w.play(t, "order fast-trip; run 5s; kill leader; run 5s")
	require.Equal(t, []plan.Group{aside, aside, 1}, w.groups())
	w.play(t, "order normal; run 1s")
	require.Equal(t, []plan.Group{3, 3, 1}, w.groups())
	require.Equal(t, node.Modes{}, w.view(t).Modes)
}

func TestAReleasedRelayStopsReclosingBesideALeaseThatDoesNotEnd(t *testing.T) {
	for _, relay := range []string{"r0.0", "r0.1"} {
		w := withAnEndlessLease(t)
		w.play(t, strings.ReplaceAll("order fast-trip; run 5s; panel-3 R; run 1s; hand-back R; run 1s; order R; run 5s", "R", relay))
		require.Equal(t, []plan.Group{aside, aside, 1}, w.groups(), relay)
	}
}

func TestAReleasedRelayStopsReclosingBesideAPersonsLeasedGroup(t *testing.T) {
	w := withAnEndlessLease(t)
	w.play(t, "panel-1 r0.2; panel-3 r0.0 r0.1; run 1s; hand-back r0.1; order r0.1; run 1s; order fast-trip; run 5s")
	w.play(t, "panel-3 r0.1; run 1s; hand-back r0.1; run 1s; order r0.1; run 5s")
	require.Equal(t, []plan.Group{3, aside, 1}, w.groups())
}

// withAnEndlessBackup has the middle relay stay on its fastest group, which trails only the tail's fastest.
func withAnEndlessBackup(t *testing.T) *world {
	p := withTwoSideSteps()
	p.Zones[0].Modes[0].Spares = []int{1}
	w := worldOf(p)
	w.play(t, "output 0; run 5s")
	w.members[node.Relay(0, 1)].device.Fail(model.Failures{NeverFallsBack: true, Writes: "refused"})
	w.run(10 * time.Second)
	return w
}

// If such a relay trails a primary only while that has a lease, the lease is renewed. The other reclosers still stop reclosing.
func TestReclosingStopsBesideALeaseThatAStuckBackupNeeds(t *testing.T) {
	for _, failure := range []string{"run 1s", "cut r0.1", "kill leader", "cut r0.1; kill leader"} {
		for _, script := range []string{"F; order fast-trip; run 5s", "order fast-trip; run 5s; F"} {
			w := withAnEndlessBackup(t)
			script = strings.Replace(script, "F", failure, 1)
			w.play(t, script)
			require.Equal(t, [][]plan.Group{{aside, 1, 1}}, w.states(15*time.Second), script)
			require.False(t, w.view(t).Relays[2].Local, script)
			w.play(t, "heal r0.1")
			w.members[node.Relay(0, 1)].device.Fail(model.Failures{})
			for _, groups := range w.states(3 * time.Second) {
				require.True(t, groups[1] != 1 || groups[2] == 1, "%s: the primary went first", script)
				require.True(t, groups[1] != 4 || groups[2] != 1, "%s: a curve changed beside a lease", script)
			}
			require.Equal(t, []plan.Group{4, 4, 4}, w.groups(), script)
		}
	}
}

func TestALeaseThatAStuckBackupNeededIsTrustedAgainAfterACancelling(t *testing.T) {
	w := withAnEndlessBackup(t)
	w.play(t, "order fast-trip; run 5s; order normal; run 1s")
	require.Equal(t, [][]plan.Group{{3, 1, 1}}, w.states(10*time.Second))
	w.members[node.Relay(0, 1)].device.Fail(model.Failures{})
	w.run(15 * time.Second)
	require.Equal(t, []plan.Group{3, 3, 1}, w.groups())
	w.play(t, "cut r0.2; order fast-trip; run 10s")
	require.Equal(t, []plan.Group{aside, 4, 3}, w.groups())
}

func TestAPinEndsWithTheLeaseOfASilentRelay(t *testing.T) {
	for _, script := range []string{
		"order normal; run 1s; cut r0.2", "order normal; run 1s; cut r0.2; kill leader", "cut r0.2", "cut r0.2; kill leader",
	} {
		w := withAnEndlessBackup(t)
		w.play(t, "order fast-trip; run 5s; "+script)
		w.members[node.Relay(0, 1)].device.Fail(model.Failures{})
		for _, groups := range w.states(15 * time.Second) {
			require.True(t, groups[1] != 4 || groups[2] != 1, "%s: a curve changed beside a lease", script)
		}
		w.play(t, "order fast-trip; run 10s")
		require.Equal(t, []plan.Group{aside, 4, 3}, w.groups(), script)
	}
}

func TestAFastTripGoesOnOnceAStuckBackupIsBypassed(t *testing.T) {
	w := withAnEndlessBackup(t)
	w.play(t, "order fast-trip; run 5s")
	require.False(t, w.give(t, wire.Ask{Bypass: &wire.Bypass{Relay: 1, Out: true}}).Declined)
	w.run(2 * time.Second)
	require.Equal(t, []plan.Group{4, 1, 4}, w.groups())
}

// Each selection of the default is accepted, and does nothing.
func TestALeaseThatOutlastsIgnoredSelectionsIsFoundInTime(t *testing.T) {
	for relay, want := range map[int][]plan.Group{1: {aside, 1, 1}, 2: {aside, aside, 1}} {
		for wait := range 5 {
			w := worldOf(withTwoSideSteps())
			w.play(t, "output 0; run 5s")
			w.run(time.Duration(wait) * 90 * tick)
			w.members[node.Relay(0, relay)].device.Fail(model.Failures{NeverFallsBack: true, Writes: "ignored"})
			w.play(t, "order fast-trip; run 10s")
			require.Equal(t, [][]plan.Group{want}, w.states(10*time.Second), "relay %d", relay)
			stuck := w.view(t).Relays[relay]
			require.True(t, stuck.Revoked && !stuck.Astray && !stuck.Local)
		}
	}
}

// Its side step has the default's curves, which the stuck backup does not trail.
func TestAPrimaryKeepsItsLeaseUntilAStuckBackupHasLeftItsOwn(t *testing.T) {
	w := worldOf(withTwoSideSteps())
	w.play(t, "output 0; run 5s")
	w.members[node.Relay(0, 0)].device.Fail(model.Failures{NeverFallsBack: true, Writes: "refused"})
	w.play(t, "run 10s; order fast-trip; run 15s")
	require.Equal(t, []plan.Group{1, 1, 1}, w.groups())
	view := w.view(t)
	require.True(t, view.Relays[0].Awaited, "the backup is named")
	require.NotEqual(t, node.Modes{Ordered: 1, In: 1}, view.Modes, "it passes for a fast trip")
	w.play(t, "writes- r0.0; run 15s")
	require.Equal(t, []plan.Group{4, 4, 4}, w.groups())
}

// With no side step to take, the change never opens.
func TestALeaseThatKeepsAChangeFromOpeningIsNamed(t *testing.T) {
	p := withTwoSideSteps()
	p.Zones[0].Modes[0].SideSteps = nil
	w := worldOf(p)
	w.play(t, "output 0; run 5s")
	w.members[node.Relay(0, 1)].device.Fail(model.Failures{NeverFallsBack: true, Writes: "refused"})
	w.play(t, "run 10s; order fast-trip; run 10s")
	view := w.view(t)
	require.Equal(t, node.Closed, view.Modes.Phase)
	require.True(t, view.Relays[1].Awaited, "nobody is named")
	require.False(t, view.Relays[0].Awaited)
	w.play(t, "order normal; run 1s")
	require.False(t, w.view(t).Relays[1].Awaited)
}
