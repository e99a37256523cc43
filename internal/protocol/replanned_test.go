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
