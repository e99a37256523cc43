package gateway

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

// Its owner may have checked the inverter's restart for only 7 s, which a lease can outlast.
func TestAnInverterOfAnEarlierReleasesConfigurationIsOnlyRead(t *testing.T) {
	var d Device
	require.NoError(t, json.Unmarshal([]byte(`{"protocol": "sunspec", "sole_writer": true, "switch_ms": 100}`), &d))
	require.True(t, d.SiteSpec().OnlyRead)
	d.RestartS = LeastRestartS
	require.False(t, d.SiteSpec().OnlyRead)
}
