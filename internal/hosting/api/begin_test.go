package api_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestAnOrderThatWaitsForAZoneDoesNotHoldUpItsBeginning(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := running(t, w)
		c.loseLog(0)
		held := make(chan control.Code)
		go func() { held <- c.call("PUT", c.relay+"/hold"+longWait, "").code }()
		time.Sleep(5 * time.Second)
		c.must("PUT", "/v1/begin", `{"all": true}`)
		require.Empty(t, <-held)
	})
}

func TestABypassOutlivesEveryMemoryOfIt(t *testing.T) {
	bugtest.Open(t, "it counts on the bypassed relay")
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningModes(t, w)
		c.declareOut(c.firstMover())
		c.must("PUT", c.zone+"/mode"+longWait, `{"mode": "normal"}`)
		ids := append(c.agents(), operator)
		for r := range c.plan.Zones[0].Relays {
			ids = append(ids, node.Relay(0, r))
		}
		for _, id := range ids {
			c.stops[id]()
			require.NoError(t, os.RemoveAll(filepath.Join(c.data, id.String())))
		}
		for _, id := range ids {
			c.start(id)
		}
		c.must("PUT", "/v1/begin"+longWait, `{"all": true}`)
		time.Sleep(10 * time.Second)
		require.Nil(t, decoded[control.Zone](c, "GET", c.zone, "").Mode, "it counts on the bypassed relay")
	})
}
