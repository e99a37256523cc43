package worker

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/testbed/world"
)

func TestASlowWriteEndsWhenItsDiskIsHealedAndNoSooner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s surroundings
		write := func() (took time.Duration) {
			start := time.Now()
			require.NoError(t, s.Write(func() error {
				took = time.Since(start)
				return nil
			}))
			return took
		}
		s.conditions.Store(&world.Conditions{SyncDelay: 12345 * time.Millisecond})
		require.Equal(t, 12345*time.Millisecond, write())

		time.AfterFunc(time.Second, func() { s.conditions.Store(&world.Conditions{}) })
		require.InDelta(t, 1.025, write().Seconds(), 0.026)
	})
}
