package record_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/record/query"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// The record of a relay that was removed or moved is still found by its name.
func TestARelaysPastFollowsItsName(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		const name = "F1.R3"
		a, at := rig.Amending(t, w, rig.Utility), rig.Amid()
		past := func() query.Stay {
			return rig.Decoded[query.Stay](a.Cluster, "GET", strings.Replace(a.RecordAt(at), a.Relay, "/v1/relays/"+name, 1)+"&wait=10s", "")
		}
		want := past()
		require.Empty(t, want.Doubt)
		g, _ := rig.Utility()
		devices := a.Inv.Devices
		for _, gone := range []string{name, ""} {
			a.Inv.Devices = slices.Clone(devices)
			if a.Inv.Devices[2].Node = name; gone != "" {
				a.Inv.Devices = slices.Delete(a.Inv.Devices, 2, 3)
			}
			a.Write(rig.Without(g, "", gone))
			a.Give(0, "")
			a.Finish(func(deploy.Action) {})
			a.Relays[node.Relay(0, 2)].Close() // its successor takes its address
			time.Sleep(10 * time.Second)
			a.BeginFenced()
			require.Equal(t, want, past())
		}
	})
}
