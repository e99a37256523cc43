package record_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/record/query"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestAHoldThatFollowsTheAPIsStartIsNotRecordedBeforeItWasAskedFor(t *testing.T) {
	for _, behind := range []time.Duration{76 * time.Millisecond, 3 * time.Second} {
		t.Run(behind.String(), func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				c := rig.DeployedOn(t, w, rig.Utility, nil).Run().Alone()
				var dirs []string
				for _, b := range c.Boxes(nil) {
					b.Wrong.Store(int64(-behind))
					dirs = append(dirs, b.Record())
				}
				c.Stops[rig.Operator]()
				time.Sleep(30 * time.Second)
				c.Start(rig.Operator)
				asked := time.Now()
				c.Must("PUT", c.Zone+"/hold", "")
				time.Sleep(15 * time.Second)
				stay, err := query.Query(dirs, node.Relay(0, 0), asked.Add(-17*time.Millisecond))
				require.NoError(t, err)
				require.True(t, stay.HeldUnknown || !stay.Held, "held before it was asked for, with clocks %v behind", behind)
			})
		})
	}
}

// The feeder may have had modes under the plan of that time.
func TestAModeThatIsNotRecordedIsUnknownThoughThePlanHasNone(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.DeployedOn(t, w, rig.Utility, nil).Run().Alone()
		require.Empty(t, c.Plan.Zones[0].Modes)
		time.Sleep(10 * time.Second)
		for _, id := range c.Agents() {
			c.Stops[id]()
		}
		time.Sleep(2 * time.Second)
		dark := time.Now()
		time.Sleep(2 * time.Second)
		c.Restart(c.Agents()...)
		time.Sleep(10 * time.Second)
		stay := rig.Decoded[query.Stay](c, "GET", c.Relay+"/record?at="+dark.UTC().Format(time.RFC3339Nano), "")
		require.True(t, stay.HeldUnknown)
		require.Equal(t, "unknown", stay.Mode, "it reads as normal")
	})
}
