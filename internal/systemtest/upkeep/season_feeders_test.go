package upkeep_test

import (
	"fmt"
	"net/url"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/record/query"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/grid/gridtest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func feederNames(c *rig.Cluster) (names []string) {
	for _, zone := range rig.Decoded[api.Utility](c, "GET", "/v1/utility", "").Zones {
		names = append(names, fmt.Sprint(zone.Name[:2], "=", zone.Number))
	}
	return names
}

func recordPath(relay string, at time.Time) string {
	return "/v1/relays/" + relay + "/record?wait=30s&at=" + url.QueryEscape(at.Format(time.RFC3339Nano))
}

// A feeder comes or goes with its relays, sites, ties and islands. Its neighbours may need new settings, above all for a tie,
// and the others stay in fast trip. A new substation that is tied to no other stops no agent.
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
			rig.DuringRedFlag(t, func(t *testing.T, a *rig.Amender, g *grid.Grid) {
				time.Sleep(5 * time.Second)
				then, head := time.Now(), feeder+".R1"
				time.Sleep(5 * time.Second)
				wasInFastTrip := func() {
					for _, relay := range []string{head, "F4.R1"} {
						stay := rig.Decoded[query.Stay](a.Cluster, "GET", recordPath(relay, then), "")
						require.Equal(t, plan.FastTrip, stay.Mode)
						require.Empty(t, stay.Doubt)
					}
				}
				require.Contains(t, a.AmendTo(gridtest.WithoutFeeder(g, feeder), c.elsewhere), feeder+"\tgoes")
				require.Equal(t, c.less, feederNames(a.Cluster))
				require.Equal(t, reply.NotFound, a.Call("GET", "/v1/zones/"+feeder, "").Code)
				time.Sleep(10 * time.Second)
				meanwhile := time.Now()
				time.Sleep(10 * time.Second)
				wasInFastTrip()
				require.Contains(t, rig.Decoded[query.Stay](a.Cluster, "GET", recordPath(head, meanwhile), "").Doubt, "its feeder has been removed")

				require.Contains(t, a.AmendTo(g, c.elsewhere, feeder), feeder+"\tis a new feeder")
				require.Equal(t, c.again, feederNames(a.Cluster))
				a.Must("PUT", "/v1/begin"+rig.LongWait, `{"all": true}`)
				require.Contains(t, string(a.Must("GET", "/v1/zones/"+feeder, "")), "the order red-flag for fast-trip is unmet: the feeder was added")
				a.Must("PUT", "/v1/orders/all"+rig.LongWait, rig.FastTrip)
				require.Empty(t, a.Unmet())
				require.True(t, a.IsIn(feeder, plan.FastTrip))
				require.Contains(t, string(a.Call("GET", "/v1/zones/"+feeder+"/study", "").Body), feeder+".R2")
				wasInFastTrip()
				require.Contains(t, rig.Decoded[query.Stay](a.Cluster, "GET", recordPath(head, meanwhile), "").Doubt, "its feeder has been removed")
				a.Says(0, "deploy", filepath.Join(a.Scratch, plan.FileName), "--out", a.Dir,
					"--grid", filepath.Join(a.Scratch, "grid.toml"), "--inventory", filepath.Join(a.Scratch, "inventory.toml"))
			})
		})
	}
}

// `fast-trip` always has the same number. `fast-trip-head` gets another when a tie comes or goes, so a feeder in that mode then
// needs a waiver.
func TestNoOrderIsLostWithItsModesNumber(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a := rig.Amending(t, w, rig.InSeason)
		g, _ := rig.InSeason()
		a.Must("PUT", "/v1/zones/F5/mode"+rig.LongWait, `{"mode": "fast-trip-head"}`)
		less := gridtest.WithoutFeeder(g, "F2") // which has a tie to F5
		a.Equip(less)
		a.Write(less)
		a.Give(0, "")
		a.Waive(0, "F5")
		require.Contains(t, a.Next(2), "F5 has an order with no id for fast-trip-head")
		a.Must("PUT", "/v1/zones/F5/mode"+rig.LongWait, rig.Normal)
		require.Contains(t, a.TurnedDown("PUT", rig.RedFlag, `{"mode": "fast-trip-head", "zones": ["F5"]}`).Message, "it is held in normal")
		a.TakeSteps(func(deploy.Action) {})
		a.ReportSwitches()
		a.Await("F5's return", func() bool { return a.IsIn("F5", plan.HeadAlone) })
		awaitRedFlagAlone(a.Cluster)
	})
}

// A feeder that goes may stay in its mode to the end. Its name is then unknown to orders and holds, and standing orders go on
// without it.
func TestAnOrderCanBeRepeatedOnceOneOfItsFeedersHasGone(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a := rig.Amending(t, w, rig.InSeason)
		g, _ := rig.InSeason()
		a.Must("PUT", rig.RedFlag, rig.FastTrip)
		a.AmendTo(gridtest.WithoutFeeder(g, "F6"), "F3")
		a.Must("PUT", rig.RedFlag, rig.FastTrip)
		require.Len(t, a.StandingOrders(), 1)
		require.Equal(t, reply.AnothersOrder, a.Call("PUT", rig.RedFlag, a.FirstOnly()).Code)
	})
}
