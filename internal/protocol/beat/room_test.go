package beat

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestZonesWithAnOrderAreShedFirst(t *testing.T) {
	r := &rig{now: time.Hour}
	m := &Member{Loop: r.site("starved").Loop}
	for waiting := 30; waiting > 0; r.now += tick {
		for waiting > 0 && m.MayShed(true) {
			waiting--
		}
		require.False(t, m.MayShed(false))
	}
	require.Less(t, r.now-time.Hour, time.Second)
	r.now += 2 * shedGap
	require.True(t, m.MayShed(false))
}
