package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Under the plan that its relay now holds, the group that it finds may be the default, and its own default another mode's.
func TestANodeThatHasHeardNoAgentSelectsNoGroup(t *testing.T) {
	w := newWorld(3)
	w.play(t, "dead-watchdog r0.0; cut r0.0; kill r0.0")
	found := w.groups()[0]
	require.Less(t, found, w.plan.Zones[0].Relays[0].Default())
	w.play(t, "start r0.0; run 20s")
	require.Equal(t, found, w.groups()[0])
	w.play(t, "heal r0.0")
	w.run(5 * time.Second)
	require.Equal(t, w.plan.Zones[0].Relays[0].Default(), w.groups()[0])
}

// A machine that was off through a rollout, or has been replaced, boots with one agent that is as stale as its gateway.
func TestANodeThatHearsOnlyALoneAgentSelectsNoGroup(t *testing.T) {
	w := newWorld(3)
	w.play(t, "dead-watchdog r0.0; kill r0.0; kill a0.0; kill a0.1; kill a0.2")
	found := w.groups()[0]
	require.Less(t, found, w.plan.Zones[0].Relays[0].Default())
	w.play(t, "start a0.1; start r0.0; run 20s")
	require.Equal(t, found, w.groups()[0], "it selected its default")
	w.play(t, "start a0.0; start a0.2; run 10s")
	require.Equal(t, w.plan.Zones[0].Relays[0].Default(), w.groups()[0])
}
