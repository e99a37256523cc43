package orders_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestAnOrderThatWaitsForAZoneDoesNotHoldUpItsBeginning(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		c.LoseLog(0)
		held := make(chan reply.Code)
		go func() { held <- c.Call("PUT", c.Relay+"/hold"+rig.LongWait, "").Code }()
		time.Sleep(5 * time.Second)
		c.Must("PUT", "/v1/begin", `{"all": true}`)
		require.Empty(t, <-held)
	})
}

// Such a deployment cannot be told from a new one, so only the operator can say that a relay is out.
func TestABypassThatNothingRemembersIsNamedAtTheBeginning(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		out, name := c.FirstMover()
		c.DeclareOut(out, name)
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, `{"mode": "normal"}`)
		ids := append(c.Agents(), rig.Operator)
		for r := range c.Plan.Zones[0].Relays {
			ids = append(ids, node.Relay(0, r))
		}
		for _, id := range ids {
			c.Stops[id]()
			require.NoError(t, os.RemoveAll(filepath.Join(c.Data, id.String())))
		}
		for _, id := range ids {
			c.Start(id)
		}
		c.Must("PUT", "/v1/begin"+rig.LongWait, fmt.Sprintf(`{"all": true, "bypassed": [%q]}`, name))
		time.Sleep(10 * time.Second)
		require.True(t, c.Alarmed(name+" is declared out"))
		zone := rig.Decoded[describe.Zone](c, "GET", c.Zone, "")
		require.Equal(t, []any{"partial", plan.Normal, []string{"bypassed " + name}}, []any{*zone.Mode, *zone.OrderedMode, rig.CodesOf(zone.Shortfalls)})
	})
}
