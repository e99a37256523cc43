package relays_test

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net/netip"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
)

var inverterSite = node.Site(1)

// runWithInverter runs a cluster in which one site has an inverter, under a profile that edit has changed.
func runWithInverter(t *testing.T, w host.World, edit func(*gateway.Device), quirks ...emulate.Quirk) (*rig.Cluster, *emulate.InverterBench) {
	var inverter *emulate.InverterBench
	c := rig.Deployed(t, w, func(p *plan.Plan, inv *inventory.Inventory) {
		var err error
		inverter, err = emulate.NewInverterBenchIn(w, "127.0.0.1:0", p.Sites[inverterSite.Index()].KVA, device.SiteSpec{}, slog.New(slog.DiscardHandler), quirks...)
		require.NoError(t, err)
		t.Cleanup(inverter.Close)
		inverter.Offer(plan.Status{Connected: true, Output: 100})
		profile := inverter.Device()
		edit(&profile)
		inv.Profiles["inverter"] = profile
		inv.Devices = append(inv.Devices, inventory.Device{Node: inverterSite.String(), Profile: "inverter", Address: inverter.Address()})
	})
	for id := range c.Files {
		c.Start(id)
	}
	c.Must("PUT", "/v1/begin?wait=30s", `{"all": true}`)
	for id := range c.Relays {
		c.Commission(id)
	}
	time.Sleep(40 * time.Second)
	return c, inverter
}

// counted is what the zone counts on of that site, in thousandths. Its status must be known.
func counted(c *rig.Cluster) int {
	var zone struct{ Sites []describe.Site }
	require.NoError(c.T, json.Unmarshal(c.Must("GET", c.Zone, ""), &zone))
	site := zone.Sites[slices.IndexFunc(zone.Sites, func(s describe.Site) bool { return s.Node == inverterSite })]
	require.False(c.T, site.Unbound)
	return int(site.Cap*plan.FullOutput + 0.5)
}

// Some firmware shows a new limit, and keeps to the one that it was enabled with.
func TestAnInverterIsCountedAtALowerLimitOnlyOnceItHasFollowedOne(t *testing.T) {
	t.Parallel()
	for _, quirks := range [][]emulate.Quirk{nil, {emulate.NoStatus}, {emulate.Latched}, {emulate.Latched, emulate.NoStatus}} {
		t.Run(fmt.Sprint(quirks), func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) { followClouds(t, w, quirks) })
		})
	}
}

func followClouds(t *testing.T, w host.World, quirks []emulate.Quirk) {
	c, inverter := runWithInverter(t, w, func(d *gateway.Device) { d.FollowsChanges, d.RequestsPerS = false, 5 }, quirks...)
	lowest := counted(c)
	require.Less(t, lowest, 500)
	for _, sun := range []int16{950, 550, 100, 950, 100, 550, 100} {
		inverter.Offer(plan.Status{Connected: true, Output: sun})
		for range 32 {
			time.Sleep(250 * time.Millisecond)
			_, limit := inverter.State()
			require.LessOrEqual(t, limit, counted(c), "it could pass its cap under a sun of %d", sun)
		}
		output, _ := inverter.State()
		require.Equal(t, sun, output.Output, "it is held back")
	}
	require.Equal(t, !slices.Contains(quirks, emulate.Latched), counted(c) == lowest, "its limit falls if it follows")
}

func TestAnInverterWithNoSoleWriterIsNeverLimited(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c, inverter := runWithInverter(t, w, func(d *gateway.Device) { d.SoleWriter = false })
		_, limit := inverter.State()
		require.Equal(t, []int{plan.FullOutput, plan.FullOutput}, []int{limit, counted(c)})
	})
}

// The machine that was replaced boots after all. No agent hears its gateway, which still reaches the inverter.
//
// If a machine boots after its keys were revoked, no other machine hears it. Its nodes select no group, limit no inverter and
// move no switch.
func TestAReplacedGatewayThatBootsLiftsNoLimitOfItsSuccessors(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		id := inverterSite
		c, inverter := runWithInverter(t, w, func(*gateway.Device) {})
		_, limit := inverter.State()
		require.Less(t, limit, plan.FullOutput)

		old, err := nodeconfig.Load(c.Files[id])
		require.NoError(t, err)
		at := netip.MustParseAddrPort(old.Listen)
		old.Listen = netip.AddrPortFrom(at.Addr(), at.Port()+500).String()
		for i := range old.Peers {
			old.Peers[i].Address = netip.AddrPortFrom(at.Addr(), at.Port()+501).String()
		}
		c.Files[id], c.Data = filepath.Join(old.Dir, "old.json"), t.TempDir()
		require.NoError(t, old.Save(c.Files[id]))
		c.Start(id)
		lifted := 0
		for range 6000 {
			time.Sleep(10 * time.Millisecond)
			if _, now := inverter.State(); now > limit {
				lifted++
			}
		}
		require.Zero(t, lifted, "hundredths of a second in a minute with the limit lifted")
	})
}
