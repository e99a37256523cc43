package api_test

import (
	"fmt"
	"maps"
	"net/url"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/grid/gridtest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// equip gives the inventory a device for each relay of a grid, by its name, and no other.
func (a *amender) equip(g *grid.Grid) {
	if a.devices == nil {
		a.devices = map[string]inventory.Device{}
		for _, device := range a.inv.Devices {
			var id node.ID
			require.NoError(a.t, id.UnmarshalText([]byte(device.Node)))
			device.Node = a.plan.Zones[id.Zone()].Relays[id.Index()].Name
			a.devices[device.Node] = device
		}
	}
	profile := a.inv.Devices[0].Profile
	a.inv.Devices = nil
	for _, relay := range g.Relays {
		if _, known := a.devices[relay.Name]; !known {
			a.devices[relay.Name] = inventory.Device{Node: relay.Name, Profile: profile, Address: fmt.Sprint(a.inv.Machines[0].Host, ":", 5000+len(a.relays)+len(a.inv.Devices)*100)}
		}
		a.inv.Devices = append(a.inv.Devices, a.devices[relay.Name])
	}
}

// scrapRemoved forgets the devices of relays that the plan has no more.
func (a *amender) scrapRemoved() {
	for name := range a.devices {
		if !slices.ContainsFunc(a.plan.Zones, func(z *plan.Zone) bool { return z.RelayNamed(name) != nil }) {
			delete(a.devices, name)
		}
	}
}

// amendTo carries out a whole amendment, while a feeder elsewhere takes orders. It waives those of the feeders that must be in normal, and no other's relay may move.
func (a *amender) amendTo(g *grid.Grid, elsewhere string, added ...string) (said string) {
	a.equip(g)
	a.write(g)
	said = a.give(0, "")
	stillInFastTrip := a.waiveWhatIsLoaded()
	a.takeSteps(func(action deploy.Action) {
		if action == deploy.ChangeSites {
			time.Sleep(2 * time.Second) // the API has restarted
		}
		a.takesOrders(elsewhere)
	})
	a.scrapRemoved()
	a.reportSwitches()
	a.awaitRedFlagBut(added)
	stillInFastTrip()
	return said
}

// awaitRedFlagBut requires the only order to be unmet on just the feeders that were added after it.
func (c *cluster) awaitRedFlagBut(added []string) {
	c.await("the red flag to be met on its list", func() bool {
		return slices.Equal(slices.Sorted(maps.Keys(c.unmet())), added) && len(c.standingOrders()) == 1
	})
}

// waiveWhatIsLoaded returns the stillness of the other feeders.
func (a *amender) waiveWhatIsLoaded() (check func()) {
	var leaving, staying []string
	loadings := slices.Collect(maps.Keys(a.open().Rollout.Loadings))
	for _, zone := range a.plan.InService() {
		if slices.ContainsFunc(loadings, func(id node.ID) bool { return id.Zone() == zone.Index }) {
			leaving = append(leaving, zone.Name)
		} else {
			staying = append(staying, zone.Name)
		}
	}
	if len(leaving) > 0 {
		require.Contains(a.t, a.next(2), "cannot keep that")
		a.waive(0, leaving...)
	}
	return a.stillness(staying...)
}

func (c *cluster) feederNames() (names []string) {
	for _, zone := range decoded[api.Utility](c, "GET", "/v1/utility", "").Zones {
		names = append(names, fmt.Sprint(zone.Name[:2], "=", zone.Number))
	}
	return names
}

func recordPath(relay string, at time.Time) string {
	return "/v1/relays/" + relay + "/record?wait=30s&at=" + url.QueryEscape(at.Format(time.RFC3339Nano))
}

// A feeder comes or goes with its relays, sites, ties and islands. Its neighbours may need new settings, above all for a tie,
// and the others stay in fast trip. A new substation that is tied to no other stops no agent.
//
//reference:rollout Amendments
func TestFeedersGoAndComeWhileTheOthersStayInFastTrip(t *testing.T) {
	sweeptest.Long(t)
	for feeder, c := range map[string]struct {
		elsewhere   string
		less, again []string
	}{
		"F2": {"F6", []string{"F1=0", "F3=2", "F4=3", "F5=4", "F6=5"}, []string{"F1=0", "F2=6", "F3=2", "F4=3", "F5=4", "F6=5"}},
		"F6": {"F3", []string{"F1=0", "F2=1", "F3=2", "F4=3", "F5=4"}, []string{"F1=0", "F2=1", "F3=2", "F4=3", "F5=4", "F6=6"}},
	} {
		t.Run(feeder, func(t *testing.T) {
			duringRedFlag(t, func(t *testing.T, a *amender, g *grid.Grid) {
				time.Sleep(5 * time.Second)
				then, head := time.Now(), feeder+".R1"
				time.Sleep(5 * time.Second)
				wasInFastTrip := func() {
					for _, relay := range []string{head, "F4.R1"} {
						stay := decoded[record.Stay](a.cluster, "GET", recordPath(relay, then), "")
						require.Equal(t, plan.FastTrip, stay.Mode)
						require.Empty(t, stay.Doubt)
					}
				}
				require.Contains(t, a.amendTo(gridtest.WithoutFeeder(g, feeder), c.elsewhere), feeder+"\tgoes")
				require.Equal(t, c.less, a.feederNames())
				require.Equal(t, control.NotFound, a.call("GET", "/v1/zones/"+feeder, "").code)
				time.Sleep(10 * time.Second)
				meanwhile := time.Now()
				time.Sleep(10 * time.Second)
				wasInFastTrip()
				require.Contains(t, decoded[record.Stay](a.cluster, "GET", recordPath(head, meanwhile), "").Doubt, "its feeder has been removed")

				require.Contains(t, a.amendTo(g, c.elsewhere, feeder), feeder+"\tis a new feeder")
				require.Equal(t, c.again, a.feederNames())
				a.must("PUT", "/v1/begin"+longWait, `{"all": true}`)
				require.Contains(t, string(a.must("GET", "/v1/zones/"+feeder, "")), "the order red-flag for fast-trip is unmet: the feeder was added")
				a.must("PUT", "/v1/orders/all"+longWait, fastTrip)
				require.Empty(t, a.unmet())
				require.True(t, a.isIn(feeder, plan.FastTrip))
				require.Contains(t, string(a.call("GET", "/v1/zones/"+feeder+"/study", "").body), feeder+".R2")
				wasInFastTrip()
				require.Contains(t, decoded[record.Stay](a.cluster, "GET", recordPath(head, meanwhile), "").Doubt, "its feeder has been removed")
				a.says(0, "deploy", filepath.Join(a.scratch, plan.FileName), "--out", a.dir,
					"--grid", filepath.Join(a.scratch, "grid.toml"), "--inventory", filepath.Join(a.scratch, "inventory.toml"))
			})
		})
	}
}

// `fast-trip` always has the same number. `fast-trip-head` gets another when a tie comes or goes, so a feeder in that mode then
// needs a waiver.
//
//reference:rollout Modes and waivers
func TestNoOrderIsLostWithItsModesNumber(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a := amending(t, w, inSeason)
		g, _ := inSeason()
		a.must("PUT", "/v1/zones/F5/mode"+longWait, `{"mode": "fast-trip-head"}`)
		less := gridtest.WithoutFeeder(g, "F2") // which has a tie to F5
		a.equip(less)
		a.write(less)
		a.give(0, "")
		a.waive(0, "F5")
		require.Contains(t, a.next(2), "F5 has an order with no id for fast-trip-head")
		a.must("PUT", "/v1/zones/F5/mode"+longWait, normal)
		require.Contains(t, a.turnedDown("PUT", redFlag, `{"mode": "fast-trip-head", "zones": ["F5"]}`).Message, "it is held in normal")
		a.takeSteps(func(deploy.Action) {})
		a.reportSwitches()
		a.await("F5's return", func() bool { return a.isIn("F5", plan.HeadAlone) })
		a.awaitRedFlagAlone()
	})
}

// A feeder that goes may stay in its mode to the end. Its name is then unknown to orders and holds, and standing orders go on
// without it.
//
//reference:rollout Amendments
func TestAnOrderCanBeRepeatedOnceOneOfItsFeedersHasGone(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a := amending(t, w, inSeason)
		g, _ := inSeason()
		a.must("PUT", redFlag, fastTrip)
		a.amendTo(gridtest.WithoutFeeder(g, "F6"), "F3")
		a.must("PUT", redFlag, fastTrip)
		require.Len(t, a.standingOrders(), 1)
		require.Equal(t, control.AnothersOrder, a.call("PUT", redFlag, a.firstOnly()).code)
	})
}
