package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestTheDailyCountAgesADayHoweverOftenTheNodeRestarts(t *testing.T) {
	for _, life := range []time.Duration{10 * time.Minute, 59 * time.Minute, 7 * time.Hour} {
		spec, memory, w := &Spec{Default: 3, DailySwitches: 3}, node.NewMemory(nil, false, nil), new(wear)
		w.recall(0, spec, memory)
		w.count(0, spec)
		now := node.Time(0)
		for ; w.resting(now, longAgo, spec) && now < 100*time.Hour; now += time.Minute {
			if w.remember(now, spec, memory); now%life == 0 {
				w = new(wear)
				w.recall(now, spec, memory)
			}
		}
		require.InDelta(t, 25*time.Hour, now, float64(time.Hour), life)
	}
}
