package api_test

import (
	"bytes"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestOldDisksAreSeenAfterABlackoutThoughEveryRelayWasSilent(t *testing.T) {
	const symptom = "the zone goes on without its hold"
	bugtest.Open(t, symptom)
	inBubble(t, func(t *testing.T, w host.World) {
		network := newNetwork(w)
		c := running(t, network)
		var relays []node.ID
		for i := range c.plan.Zones[0].Relays {
			relays = append(relays, node.Relay(0, i))
		}
		heal := network.cut(relays...)
		time.Sleep(15 * time.Second)
		restore := c.snapshot()
		c.must("PUT", c.zone+"/hold"+longWait, "")
		start := c.without(slices.Sorted(maps.Keys(c.files))...)
		restore()
		heal()
		start()
		time.Sleep(10 * time.Second)
		held := decoded[control.Zone](c, "GET", c.zone, "").Held
		require.True(t, held == nil || *held, symptom)
	})
}

func TestTheRecordNamesWhoWorkedASwitchThoughItsAPINeverReturns(t *testing.T) {
	const symptom = "the record does not name Sam"
	bugtest.Open(t, symptom)
	inBubble(t, func(t *testing.T, w host.World) {
		network := newNetwork(w)
		c := runningModes(t, network)
		leader := c.leader()
		c.sever(network, operator, c.agents()...)
		c.must("DELETE", "/v1/transfers/"+c.switchOf(plan.Restoration)+longWait+"&by=Sam", "")
		c.stops[operator]()
		time.Sleep(10 * time.Second)
		text, err := os.ReadFile(filepath.Join(c.recordOf(leader), time.Now().UTC().Format("2006-01-02.jsonl")))
		require.NoError(t, err)
		require.True(t, bytes.Contains(text, []byte(`"by":"Sam"`)), symptom)
	})
}
