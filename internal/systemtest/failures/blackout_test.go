package failures_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// A hold's answer waits until a relay's node has stored its epoch, so old disks are noticed.
// It waits for 2 s at most, and not at all if every relay is silent.
func TestOldDisksAreSeenAfterABlackoutAtTheInstantOfAHoldsAnswer(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		c.Must("PUT", c.Zone+"/hold"+rig.LongWait, "") // so that the next moves no relay
		time.Sleep(5 * time.Second)
		restore := c.Snapshot()
		held := rig.Decoded[control.Holding](c, "PUT", c.Zone+"/hold"+rig.LongWait, "")
		ids := slices.Sorted(maps.Keys(c.Files))
		slices.Reverse(ids) // an agent takes its time to stop, in which the relays' nodes would store the epoch unasked
		start := c.Without(ids...)
		restore()
		start()
		waitsAndResumesHeld(c, held.Epochs[0].Epoch)
	})
}
