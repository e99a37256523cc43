package api_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
)

// A hold's answer waits until a relay's node has stored its epoch, so old disks are noticed.
// It waits for 2 s at most, and not at all if every relay is silent.
//
//reference:protocol Restarts
func TestOldDisksAreSeenAfterABlackoutAtTheInstantOfAHoldsAnswer(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := running(t, w)
		c.must("PUT", c.zone+"/hold"+longWait, "") // so that the next moves no relay
		time.Sleep(5 * time.Second)
		restore := c.snapshot()
		held := decoded[control.Holding](c, "PUT", c.zone+"/hold"+longWait, "")
		start := c.without(slices.Sorted(maps.Keys(c.files))...)
		restore()
		start()
		c.waitsAndResumesHeld(held.Epochs[0].Epoch)
	})
}
