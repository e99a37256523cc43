package failures_test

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
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestOldDisksAreSeenAfterABlackoutThoughEveryRelayWasSilent(t *testing.T) {
	const symptom = "the zone goes on without its hold"
	bugtest.Open(t, symptom)
	rig.InBubble(t, func(t *testing.T, w host.World) {
		network := rig.NewNetwork(w)
		c := rig.Running(t, network)
		var relays []node.ID
		for i := range c.Plan.Zones[0].Relays {
			relays = append(relays, node.Relay(0, i))
		}
		heal := network.Cut(relays...)
		time.Sleep(15 * time.Second)
		restore := c.Snapshot()
		c.Must("PUT", c.Zone+"/hold"+rig.LongWait, "")
		start := c.Without(slices.Sorted(maps.Keys(c.Files))...)
		restore()
		heal()
		start()
		time.Sleep(10 * time.Second)
		held := rig.Decoded[control.Zone](c, "GET", c.Zone, "").Held
		require.True(t, held == nil || *held, symptom)
	})
}

func TestTheRecordNamesWhoWorkedASwitchThoughItsAPINeverReturns(t *testing.T) {
	const symptom = "the record does not name Sam"
	bugtest.Open(t, symptom)
	rig.InBubble(t, func(t *testing.T, w host.World) {
		network := rig.NewNetwork(w)
		c := rig.RunningModes(t, network)
		leader := c.Leader()
		c.Sever(network, rig.Operator, c.Agents()...)
		c.Must("DELETE", "/v1/transfers/"+c.SwitchOf(plan.Restoration)+rig.LongWait+"&by=Sam", "")
		c.Stops[rig.Operator]()
		time.Sleep(10 * time.Second)
		text, err := os.ReadFile(filepath.Join(c.RecordOf(leader), time.Now().UTC().Format("2006-01-02.jsonl")))
		require.NoError(t, err)
		require.True(t, bytes.Contains(text, []byte(`"by":"Sam"`)), symptom)
	})
}
