package room_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/control/sites"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/record/query"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func unprotected(c *rig.Cluster) control.Unprotected {
	return rig.Decoded[control.Unprotected](c, "GET", "/v1/unprotected", "")
}

func TestAFeederThatIsFedThroughAnUnprovenTieIsNotProtected(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.DeployedOn(t, w, rig.WithModes, rig.RefusingTheTie(t)).Run()
		c.Must("PUT", rig.There+"?already=true", "")
		outcome := rig.Decoded[reply.Ordering](c, "PUT", "/v1/orders/fire"+rig.LongWait, c.FirstOnly()).Zones[0]
		require.Equal(t, []any{achieved.Partial, []string{"abnormal"}}, []any{outcome.Achieved, rig.CodesOf(outcome.Shortfalls)})
		closed := rig.Amid()
		require.Equal(t, achieved.Partial, *shown(c).Mode)
		require.Equal(t, achieved.Partial, c.Recorded(closed).Mode)
		for _, periods := range c.History(closed, closed.Add(time.Second)) { // the supplier is not proven for it either
			require.Equal(t, achieved.Partial, periods[0].Achieved)
			require.Contains(t, periods[0].Exceptions[0].Text, "F1-to-F2 is closed without its settings")
		}

		c.Call("DELETE", rig.There+rig.LongWait, "")
		require.Equal(t, plan.FastTrip, c.PeriodAt(rig.Amid()).Achieved)
		require.Equal(t, plan.FastTrip, *shown(c).Mode)
	})
}

func TestLinesMayRecloseUnlessAllThatMayFeedThemHasStopped(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.DeployedOn(t, w, rig.WithModes, rig.RefusingTheTie(t)).Run()
		check := func(recloses, alarm bool, why string) {
			t.Helper()
			for _, s := range shown(c).Unprotected.Sections {
				require.Equal(t, recloses, s.Recloses, why)
			}
			require.Equal(t, alarm, c.Alarmed("F2, which may reclose onto"), why)
		}
		c.Must("PUT", "/v1/orders/fire"+rig.LongWait, c.FirstOnly())
		ctl(c, 0, "abnormal", first(c), "--id", "SO-1")
		check(true, false, "nobody knows what feeds it")
		ctl(c, 0, "release", "zone", first(c), "--id", "SO-1")
		c.Must("PUT", rig.There+"?already=true", "")
		check(true, true, "its supplier is in normal")
		c.Must("PUT", "/v1/orders/supplier"+rig.LongWait, rig.SecondOnly)
		check(false, false, "both are in fast trip")
	})
}

func TestWhatOpeningARelayCutsOffFollowsAClosedTie(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		listed := func() (byRelay map[string]describe.Section, km map[string]float64) {
			byRelay, km = map[string]describe.Section{}, map[string]float64{}
			for _, z := range unprotected(c).Zones {
				km[z.Zone] = z.Km
				for _, s := range z.Sections {
					byRelay[s.Relay] = s
				}
			}
			return byRelay, km
		}
		ctl(c, 0, "abnormal", first(c), "F2", "--id", "SO-1") // which has every section listed
		c.Must("PUT", "/v1/orders/fire"+rig.LongWait, fire)
		_, home := listed()
		ctl(c, 0, "release", "zone", first(c), "--id", "SO-1")
		c.Must("PUT", rig.There+"?already=true&wait=30s", "")

		away, km := listed()
		head, suppliersHead := c.Plan.Zones[0].Relays[0].Name, c.Plan.Zones[1].Relays[0].Name
		tie := c.Plan.Zones[0].Relays[slices.IndexFunc(c.Plan.Zones[0].Relays, func(r plan.Relay) bool { return r.OnTie })].Name
		require.NotContains(t, away, head, "it is open")
		require.InDelta(t, km[first(c)], away[tie].BeyondKm, 0.01, "the tie's relay feeds all of it")
		require.InDelta(t, km["F2"]+km[first(c)], away[suppliersHead].BeyondKm, 0.01)
		require.Greater(t, away[suppliersHead].BeyondKm, home["F2"]+home[first(c)], "and the tie's own line")
	})
}

func TestTheLinesOfAnIslandAreListedFromItsBattery(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		island := c.SwitchOf(plan.Island)
		c.Must("PUT", "/v1/islands/"+island+rig.LongWait, "")
		c.Call("PUT", "/v1/orders/fire?wait=1s", c.FirstOnly())
		lines := shown(c).Unprotected
		require.Equal(t, island, lines.Sections[0].Relay)
		require.InDelta(t, lines.Km, lines.Sections[0].BeyondKm, 0.01, "the island is the whole feeder")
	})
}

// The order comes while the head's move back is on its way, and its node is slow to tell of that.
func TestARelayThatMayBeMovingIsNotCountedOn(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		links := rig.NewNetwork(w)
		c := rig.RunningSideSteps(t, links)
		c.Must("PUT", "/v1/orders/today"+rig.LongWait, fire)
		time.Sleep(5 * time.Second)
		links.Spoil(200*time.Millisecond, 201*time.Millisecond, 0)
		time.Sleep(20 * time.Second)
		c.Waiting("DELETE", "/v1/orders/today?wait=100ms", "")
		for c.HeadTripsOnce() {
			time.Sleep(time.Millisecond)
		}
		defer links.Cut(node.Relay(0, 0))()
		links.Spoil(0, time.Millisecond, 0)
		c.Call("PUT", "/v1/orders/tonight?wait=100ms", fire)
		for range 20 {
			lines := unprotected(c)
			require.Len(t, lines.Zones, 1)
			require.True(t, lines.Zones[0].Sections[0].Recloses)
			time.Sleep(50 * time.Millisecond)
		}
	})
}

func TestAFeederThatAnOrderWithNoIDLeavesOutIsNamed(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Weakened(t, w, rig.WithNoFastTrip)
		c.Call("PUT", "/v1/mode"+rig.LongWait, fire)
		require.Equal(t, []string{first(c)}, unprotected(c).NoFastTrip)
		table, _ := ctl(c, 0, "unprotected", "--csv")
		require.Equal(t, first(c), rowsOf(t, table)[0]["feeder"])
	})
}

func TestANewLogGivesAClosedTieNoOtherLastPosition(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.Must("PUT", rig.There+rig.LongWait, "")
		time.Sleep(2 * time.Second)
		c.Archive()(rig.Nobody)
		c.Call("PUT", "/v1/begin?wait=5s", `{"all": true}`)
		time.Sleep(10 * time.Second)
		last := map[string]string{}
		for _, tie := range rig.Decoded[sites.Ties](c, "GET", "/v1/ties", "").Awaited {
			last[tie.Name] = tie.Last
		}
		require.Equal(t, map[string]string{"F1-to-F2": "away", "F2-to-F1": ""}, last)
	})
}

// Views of the supplier still come, but each has waited in a queue.
func TestAnOldViewOfASupplierDoesNotShowThatItHasStoppedReclosing(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		links := rig.NewNetwork(w)
		c := rig.DeployedOn(t, links, rig.WithModes, rig.RefusingTheTie(t)).Run()
		c.Must("PUT", rig.There+"?already=true", "")
		c.Must("PUT", "/v1/orders/fire"+rig.LongWait, fire)
		recloses := func(path string) bool {
			all := rig.Decoded[control.Unprotected](c, "GET", path, "").Zones
			return all[slices.IndexFunc(all, func(z *describe.Unprotected) bool { return z.Zone == first(c) })].Sections[0].Recloses
		}
		require.False(t, recloses("/v1/unprotected"))
		for lag := time.Duration(0); lag < 8*time.Second; lag += 200 * time.Millisecond {
			c.Delay(links, lag, rig.Operator, node.Agents(c.Plan.Zones[1])...)
			time.Sleep(400 * time.Millisecond)
		}
		require.True(t, recloses("/v1/unprotected"))
		require.True(t, recloses("/v1/unprotected?recent=true"))
		require.True(t, shown(c).Unprotected.Sections[0].Recloses)
		require.True(t, c.Alarmed("F2, which may reclose onto"))
	})
}

// closedUnheard has a tie reported as closed while its node cannot reach the first feeder, which is in fast trip. The node then restarts.
func closedUnheard(t *testing.T, w host.World) *rig.Cluster {
	links := rig.NewNetwork(w)
	c := rig.DeployedOn(t, links, rig.WithModes, rig.RefusingTheTie(t)).Run()
	c.Must("PUT", "/v1/orders/fire"+rig.LongWait, c.FirstOnly())
	tie := node.Site(slices.IndexFunc(c.Plan.Sites, func(s plan.Site) bool { return s.Name == "F1-to-F2" }))
	heal := c.PartFromItsZone(links, tie)
	require.Equal(t, reply.NotSaved, c.Call("PUT", rig.There+"?already=true&wait=3s", "").Code)
	c.Stops[tie]()
	heal()
	c.Restart(tie)
	time.Sleep(10 * time.Second)
	return c
}

func TestATieThatOnlyItsOtherFeederHasAsClosedCounts(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := closedUnheard(t, w)
		require.Equal(t, achieved.Partial, *shown(c).Mode)
		require.True(t, shown(c).Unprotected.Sections[0].Recloses)
		require.True(t, c.Alarmed("F2, which may reclose onto"))
		awaited := rig.Decoded[sites.Ties](c, "GET", "/v1/ties", "").Awaited
		require.Contains(t, awaited, sites.Tie{Name: "F1-to-F2", Feeders: []string{first(c), "F2"}, Last: "away"})

		c.Call("DELETE", rig.There+rig.LongWait, "")
		require.Equal(t, plan.FastTrip, *shown(c).Mode)
	})
}

func TestTheRecordHasATieThatOnlyItsOtherFeederHasAsClosed(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := closedUnheard(t, w)
		require.Equal(t, achieved.Partial, c.PeriodAt(rig.Amid()).Achieved, "it is recorded as protected")
		c.Restart(c.Agents()...)
		time.Sleep(10 * time.Second)
		require.Equal(t, achieved.Partial, c.PeriodAt(rig.Amid()).Achieved, "under the next leader")
		c.Call("DELETE", rig.There+rig.LongWait, "")
		require.Equal(t, plan.FastTrip, c.PeriodAt(rig.Amid()).Achieved)
	})
}

// closedInACut has that tie reported as closed while its node, and any others, cannot reach the first feeder. It returns a time in that cut.
func closedInACut(t *testing.T, w host.World, others ...node.ID) (*rig.Cluster, time.Time) {
	links := rig.NewNetwork(w)
	c := rig.DeployedOn(t, links, rig.WithModes, rig.RefusingTheTie(t)).Run()
	c.Must("PUT", "/v1/orders/fire"+rig.LongWait, c.FirstOnly())
	heal := c.PartFromItsZone(links, node.Site(slices.IndexFunc(c.Plan.Sites, func(s plan.Site) bool { return s.Name == "F1-to-F2" })))
	for _, id := range others {
		heal = c.PartFromItsZone(links, id)
	}
	require.Equal(t, reply.NotSaved, c.Call("PUT", rig.There+"?already=true&wait=3s", "").Code)
	during := rig.Amid()
	heal()
	time.Sleep(10 * time.Second)
	return c, during
}

func TestTheRecordHasATieAsClosedWhileItsNodeIsCutOff(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c, during := closedInACut(t, w)
		require.Equal(t, achieved.Partial, c.PeriodAt(during).Achieved)
	})
}

func TestTheRecordDoubtsTheTimeThatAReportOfAClosedTieWasOnItsWay(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c, during := closedInACut(t, w, node.Operator(0))
		const doubt = "had been reported closed"
		require.Contains(t, c.PeriodAt(during).Doubt, doubt)
		stay, err := query.Query([]string{c.RecordOf(c.Leader())}, node.Relay(0, 0), during)
		require.NoError(t, err)
		require.Contains(t, stay.Doubt, doubt)
		require.Empty(t, c.PeriodAt(rig.Amid()).Doubt)
	})
}

func TestATieThatItsFeederLastHadAsOpenCountsOnceTheOtherHasItClosed(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		links := rig.NewNetwork(w)
		c := rig.RunningModes(t, links)
		links.Cut(node.Relays(c.Plan.Zones[0])...) // so that it gives no leave
		require.Equal(t, reply.NotPermitted, c.Call("PUT", rig.There+"?wait=5s", "").Code)
		require.False(t, c.Alarmed("is closed without its settings"))
		c.PartFromItsZone(links, node.Site(slices.IndexFunc(c.Plan.Sites, func(s plan.Site) bool { return s.Name == "F1-to-F2" })))
		require.Equal(t, reply.NotSaved, c.Call("PUT", rig.There+"?already=true&wait=3s", "").Code)
		require.True(t, c.Alarmed("is closed without its settings"))
	})
}
