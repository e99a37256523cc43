package record_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestALeaderThatIsStoppedForGoodLeavesItsRecordBehind(t *testing.T) {
	// Marks and copies come round every few seconds, so the stop comes at several points of that.
	for after := 6 * time.Second; after < 12*time.Second; after += 1300 * time.Millisecond {
		t.Run(after.String(), func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				c := rig.Running(t, w)
				leader := c.Leader()
				time.Sleep(after)
				stopped := time.Now()
				c.Stops[leader]()
				require.Less(t, time.Since(stopped), 100*time.Millisecond)
				require.NoError(t, os.RemoveAll(filepath.Dir(c.RecordOf(leader))))
				c.Start(leader)
				time.Sleep(15 * time.Second)
				stay := c.Recorded(stopped.Add(-200 * time.Millisecond).Truncate(time.Millisecond))
				require.Empty(t, stay.Doubt)
				require.False(t, stay.HeldUnknown)
			})
		})
	}
}
