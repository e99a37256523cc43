package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestAHoldThatFollowsTheAPIsStartIsNotRecordedBeforeItWasAskedFor(t *testing.T) {
	for _, behind := range []time.Duration{76 * time.Millisecond, 3 * time.Second} {
		t.Run(behind.String(), func(t *testing.T) {
			inBubble(t, func(t *testing.T, w host.World) {
				c := deployedOn(t, w, utility, nil).run().alone()
				var dirs []string
				for _, b := range c.boxes(nil) {
					b.wrong.Store(int64(-behind))
					dirs = append(dirs, b.record())
				}
				c.stops[operator]()
				time.Sleep(30 * time.Second)
				c.start(operator)
				asked := time.Now()
				c.must("PUT", c.zone+"/hold", "")
				time.Sleep(15 * time.Second)
				stay, err := record.Query(dirs, node.Relay(0, 0), asked.Add(-17*time.Millisecond))
				require.NoError(t, err)
				require.True(t, stay.HeldUnknown || !stay.Held, "held before it was asked for, with clocks %v behind", behind)
			})
		})
	}
}

// The feeder may have had modes under the plan of that time.
func TestAModeThatIsNotRecordedIsUnknownThoughThePlanHasNone(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := deployedOn(t, w, utility, nil).run().alone()
		require.Empty(t, c.plan.Zones[0].Modes)
		time.Sleep(10 * time.Second)
		for _, id := range c.agents() {
			c.stops[id]()
		}
		time.Sleep(2 * time.Second)
		dark := time.Now()
		time.Sleep(2 * time.Second)
		c.restart(c.agents()...)
		time.Sleep(10 * time.Second)
		stay := decoded[record.Stay](c, "GET", c.relay+"/record?at="+dark.UTC().Format(time.RFC3339Nano), "")
		require.True(t, stay.HeldUnknown)
		require.Equal(t, "unknown", stay.Mode, "it reads as normal")
	})
}
