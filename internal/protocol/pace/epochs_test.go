package pace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestABusyZoneSpacesItsEpochsOnlyWhileItsCertificatesQueue(t *testing.T) {
	const count = 1000
	for name, c := range map[string]struct {
		shortest, usual, interval, want time.Duration
	}{
		"jitter":                {5 * ms, 7 * ms, 8 * ms, 8 * ms},
		"a long way's jitter":   {20 * ms, 25 * ms, 30 * ms, 30 * ms},
		"a queue":               {5 * ms, 12 * ms, 15 * ms, 50 * ms},
		"a queue, and no flood": {5 * ms, 12 * ms, 60 * ms, 60 * ms},
	} {
		z, now := New(0), time.Hour
		for i := range count {
			took := c.usual
			if i%10 == 0 {
				took = c.shortest
			}
			z.Changed(now)
			now = max(now, z.IdleEpochAt(now))
			z.Proposed(now, nil)
			z.Certified(now + took)
			now += c.interval
		}
		require.InEpsilon(t, c.want, (now-time.Hour)/count, 0.03, name)
	}
}
