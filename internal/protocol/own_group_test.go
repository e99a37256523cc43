package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The restarted node adopts the person's group, and has no leader's word that it was ever the zone's.
func TestAnIdleVisitToARestartedNodeEndsNoEarlierChoice(t *testing.T) {
	w := worldOf(chainWithModes(3))
	w.play(t, "panel-3 r0.0; run 2s; kill r0.0; hand-back r0.0; start r0.0; run 3s; order fast-trip; run 3s")
	require.EqualValues(t, 3, w.groups()[0], "their choice is forgotten")
	w.play(t, "panel-3 r0.0; run 2s; kill leader; start leader; run 3s; hand-back r0.0; run 10s")
	require.EqualValues(t, 3, w.groups()[0], "their choice is undone")
}
