package api_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// The record of a relay that was removed or moved is still found by its name.
//
//reference:rollout Amendments
func TestARelaysPastFollowsItsName(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		const name = "F1.R3"
		a, at := amending(t, w, utility), amid()
		past := func() record.Stay {
			return decoded[record.Stay](a.cluster, "GET", strings.Replace(a.recordAt(at), a.relay, "/v1/relays/"+name, 1)+"&wait=10s", "")
		}
		want := past()
		require.Empty(t, want.Doubt)
		g, _ := utility()
		devices := a.inv.Devices
		for _, gone := range []string{name, ""} {
			a.inv.Devices = slices.Clone(devices)
			if a.inv.Devices[2].Node = name; gone != "" {
				a.inv.Devices = slices.Delete(a.inv.Devices, 2, 3)
			}
			a.write(without(g, "", gone))
			a.give(0, "")
			a.finish(func(deploy.Action) {})
			a.relays[node.Relay(0, 2)].Close() // its successor takes its address
			time.Sleep(10 * time.Second)
			a.beginFenced()
			require.Equal(t, want, past())
		}
	})
}
