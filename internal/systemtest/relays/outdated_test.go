package relays_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestAFeederWithAnOutdatedProofNeedsAttention(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Weakened(t, w, func(z *plan.Zone, _ *plan.Mode) { z.Outdated = true })
		require.Contains(t, rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Attention[0].Text, "earlier release")
		metrics := string(c.Must("GET", "/metrics", ""))
		require.Regexp(t, `epochrelay_zone_proof_outdated{zone="F1 .*} 1`, metrics)
		require.Contains(t, metrics, `epochrelay_zone_proof_outdated{zone="F2"} 0`)
	})
}
