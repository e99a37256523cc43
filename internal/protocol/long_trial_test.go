package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Each selection restarts the timer, and the backups' leases cannot outlast one that gets no pulse.
func TestATrialEndsThoughTheSitesKeepItsRelayMoving(t *testing.T) {
	w := newWorld(3)
	w.play(t, "run 5s; kill r0.2; run 10s; start r0.2")
	for swing := range 20 {
		w.play(t, []string{"output 0", "output 400"}[swing%2])
		for range 50 {
			w.run(50 * tick)
			require.True(t, swing < 8 || w.groups()[0] < 3, "the head falls back in swing %d", swing)
		}
	}
}
