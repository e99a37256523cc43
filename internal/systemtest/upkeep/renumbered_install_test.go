package upkeep_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// A fresh install may give a machine other agents than it had. Once the first of them has recovered, it moves the old ones'
// folders into its own `earlier`.
func TestAFreshInstallFindsTheRecordUnderOtherNumbers(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		var times []time.Time
		for range 2 {
			times = append(times, rig.Amid())
			c = reinstalled(c, func(id node.ID) node.ID { return node.Agent(id.Zone()+50, id.Index()) })
		}
		time.Sleep(5 * time.Second)
		for _, then := range times {
			stay := c.Recorded(then)
			require.Equal(t, []any{"", true}, []any{stay.Doubt, stay.SetAside})
		}
	})
}
