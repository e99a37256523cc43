package console_test

import (
	"context"
	"net/netip"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control/fleet"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/daemon"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// runTwice starts a second r0.0 from a folder that was made for another machine, and then lets 30 s pass.
func runTwice(t *testing.T, c *rig.Cluster, w host.World, edit func(*nodeconfig.Config)) (stop func()) {
	m, data := c.Member(node.Relay(0, 0)), t.TempDir()
	load := m.Load
	m.Load = func() (*nodeconfig.Config, error) {
		config, err := load()
		require.NoError(t, err)
		config.Listen = netip.AddrPortFrom(netip.MustParseAddrPort(config.Listen).Addr(), 6999).String()
		config.Machine, config.Data = "retired", data
		edit(config)
		return config, nil
	}
	second, err := daemon.Open(w, m)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() { ended <- second.Run(ctx) }()
	time.Sleep(30 * time.Second)
	return func() {
		cancel()
		require.NoError(t, <-ended)
	}
}

// bothPlaces is how the alarm names the machines of those two.
func bothPlaces(t *testing.T, c *rig.Cluster) string {
	config, err := c.Member(node.Relay(0, 0)).Load()
	require.NoError(t, err)
	at := " at " + netip.MustParseAddrPort(config.Listen).Addr().String()
	return "retired" + at + " and on yard" + at
}

func TestASecondNodeIsAnAlarmUntilItStops(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		notices := func() []reply.Notice { return rig.Decoded[fleet.Machines](c, "GET", "/v1/machines", "").Attention }
		stop := runTwice(t, c, w, func(stranger *nodeconfig.Config) { stranger.Deployment = "another" })
		require.Empty(t, notices(), "only a folder of this deployment is believed")
		stop()

		stop = runTwice(t, c, w, func(*nodeconfig.Config) {})
		require.Len(t, notices(), 1)
		require.Equal(t, "alarm", notices()[0].Severity)
		require.Contains(t, notices()[0].Text, "r0.0 runs on "+bothPlaces(t, c))
		require.Contains(t, string(c.Must("GET", "/metrics", "")), `epochrelay_machine_second_node{machine="yard",runs_on="`+bothPlaces(t, c)+`"} 1`)
		stop()
		time.Sleep(46 * time.Second)
		require.Empty(t, notices())
	})
}

func TestTheConsoleNamesBothMachinesOfASecondNode(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		c := rig.Running(t, w)
		defer runTwice(t, c, w, func(*nodeconfig.Config) {})()
		c.Open(tab, "#"+url.Values{"token": {c.Tokens[api.Read]}}.Encode())
		tab.Await(rig.Shows("r0.0 runs on " + bothPlaces(t, c)))
	})
}
