package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

func TestAFeederWithAnOutdatedProofNeedsAttention(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := weakened(t, w, func(z *plan.Zone, _ *plan.Mode) { z.Outdated = true })
		require.Contains(t, decoded[control.Zone](c, "GET", c.zone, "").Attention[0].Text, "earlier release")
		metrics := string(c.must("GET", "/metrics", ""))
		require.Regexp(t, `epochrelay_zone_proof_outdated{zone="F1 .*} 1`, metrics)
		require.Contains(t, metrics, `epochrelay_zone_proof_outdated{zone="F2"} 0`)
	})
}
