package relays_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/record/query"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// withNoIsland is for metered links, since no relay of a feeder with an island is metered.
var withNoIsland = rig.Planned("../testdata/no-islands.toml")

// meteredInFastTrip has every relay on a metered link, 30 s after an order. Each was last read during it, or up to 5 s later for its closing epoch.
func meteredInFastTrip(t *testing.T, w host.World) *rig.Cluster {
	c := rig.DeployedOn(t, w, withNoIsland, func(_ *plan.Plan, inv *inventory.Inventory) {
		yard, err := inv.Find("yard")
		require.NoError(t, err)
		inv.Machines[yard].Metered = true
	}).Run()
	c.Must("PUT", rig.RedFlag, c.FirstOnly())
	time.Sleep(30 * time.Second)
	return c
}

// Every answer gives the age of a metered relay's last reading. The record vouches only up to that, so a question about the
// last minute may have `doubt`. Ask again a minute later.
func TestEveryAnswerGivesAMeteredRelaysTrueAge(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := meteredInFastTrip(t, w)
		recorded := func(at time.Time) query.Stay {
			return rig.Decoded[query.Stay](c, "GET", c.Relay+"/record?at="+at.UTC().Format(time.RFC3339Nano), "")
		}
		require.InDelta(t, 28, *rig.Decoded[describe.Relay](c, "GET", c.Relay, "").AgeS, 3)
		require.InDelta(t, 28, rig.Decoded[describe.Zone](c, "GET", c.Zone, "").MeteredAgeS, 3)
		require.InDelta(t, 28, c.StandingOrders()[0].MeteredAgeS, 3)

		unread := time.Now().Add(-15 * time.Second)
		require.Contains(t, recorded(unread).Doubt, "the record last has it on that group at")
		time.Sleep(time.Minute)
		require.Empty(t, recorded(unread).Doubt)
		require.Equal(t, plan.FastTrip, recorded(unread).Mode)

		c.Stops[node.Relay(0, 0)]()
		died := time.Now()
		time.Sleep(node.MeteredSilence)
		dead := rig.Decoded[describe.Relay](c, "GET", c.Relay, "")
		require.True(t, dead.Silent && dead.Stale && dead.Metered)
		require.Greater(t, *dead.AgeS, time.Since(died).Seconds())
		require.Equal(t, describe.OrderUnmet, c.StandingOrders()[0].State)
		require.Equal(t, "unknown", recorded(died).Mode)
	})
}

func TestTheConsoleSaysHowOldMeteredReadingsAre(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		c := meteredInFastTrip(t, w)
		c.Operate(tab)
		tab.Await(rig.Shows("metered, up to a minute behind"))
		c.OpenFeeder(tab)
		tab.Await(rig.Shows("relays on metered links were read up to") + " && " + rig.Shows("metered: read "))
	})
}

// The server dies just after the head has answered. A slow link makes its leader more patient.
func TestADeadMeteredRelayLeavesFastTripWithinAMinuteOnSlowLinks(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		links := rig.NewNetwork(w)
		requireDeathShows(meteredInFastTrip(t, links), links)
	})
}

// requireDeathShows slows the links, and cuts the relays' nodes off as soon as the head has been read. Its feeder has the mode until then.
func requireDeathShows(c *rig.Cluster, links *rig.Network) {
	links.Spoil(2*time.Second, 2*time.Second+time.Millisecond, 0)
	time.Sleep(2 * time.Minute)
	zone := func() describe.Zone { return rig.Decoded[describe.Zone](c, "GET", c.Zone+"?wait=10ms&recent=true", "") }
	for age, last, began := 0.0, 0.0, time.Now(); age >= last-5; age, last = *zone().Relays[0].AgeS, age {
		require.Equal(c.T, plan.FastTrip, *zone().Mode, "a slow link alone is no shortfall")
		if time.Since(began) > node.MeteredSilence { // it is being read all the time
			break
		}
		time.Sleep(250 * time.Millisecond)
	}
	defer links.Cut(node.Relays(c.Plan.Zones[0])...)()
	time.Sleep(node.MeteredSilence)
	require.True(c.T, zone().Relays[0].Stale, "it still counts after a minute")
}
