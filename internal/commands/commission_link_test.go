package commands_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/commands"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
)

func TestCommissioningNamesATimeoutOrAWriteBoundThatIsShorterThanTheLink(t *testing.T) {
	for says, timeout := range map[string]int{"timeout_ms: it is 50, but an answer can take": 50, "its write bound is 50ms, and a round trip": 60_000} {
		spec := relay.Spec{Agents: 3, Default: 1, Others: 1, WriteBound: 50 * time.Millisecond}
		bench, config, data := onABench(t, spec, "lag 80ms", func(d *gateway.Device) { d.Direct, d.TimeoutMS = true, timeout })
		var out, complaints strings.Builder
		require.Equal(t, 1, commands.Converse([]string{"commission", config, "--bypassed", "--data", data}, nil, &out, &complaints))
		require.Contains(t, complaints.String(), says)
		require.Equal(t, spec.Default, bench.Group())
	}
}
