package relays_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// onLTE runs a test on links like LTE's.
func onLTE(t *testing.T, test func(*testing.T, *rig.Cluster, *rig.Network)) {
	rig.PlannedOnLTE(t, rig.WithSideSteps, test)
}

// stopsWithin is how long the others may go on reclosing beside a silent relay.
func stopsWithin(c *rig.Cluster, silent int) time.Duration {
	if c.Plan.Zones[0].Relays[silent].Leased() {
		return 10 * time.Second
	}
	return 5 * time.Second
}

// In a stalled fast trip, the reclosers that can be reached stop reclosing within 5 s, or within 10 s if a silent relay's lease
// must run out first. Each election adds its time without a leader, and up to a second.
func TestWhicheverRelayIsSilentTheOthersStopReclosing(t *testing.T) {
	_, p := rig.WithSideSteps()
	for silent, relay := range p.Zones[0].Relays {
		t.Run(relay.Name, func(t *testing.T) {
			onLTE(t, func(t *testing.T, c *rig.Cluster, links *rig.Network) {
				heal := links.Cut(node.Relay(0, silent))
				require.NotEmpty(t, c.ReclosersBut(silent))
				due := time.Now().Add(stopsWithin(c, silent))
				require.Equal(t, reply.NotFinished, c.Call("PUT", rig.BriefRedFlag, c.FirstOnly()).Code)
				time.Sleep(time.Until(due))
				require.Empty(t, c.ReclosersBut(silent))

				time.Sleep(2 * time.Second)
				zone, order := rig.Decoded[describe.Zone](c, "GET", c.Zone, ""), c.StandingOrders()[0]
				require.Equal(t, []any{picture.Changing, describe.OrderUnmet}, []any{*zone.Mode, order.State})
				require.Contains(t, order.Unmet[0].Why, relay.Name+", which is silent; meanwhile")
				still := []string{}
				if relay.Settings(relay.Default()).Recloses() {
					still = append(still, relay.Name)
				}
				require.Equal(t, still, zone.Change.Reclosing)

				heal()
				c.Await("the fast trip", func() bool {
					require.Empty(t, c.ReclosersBut(silent))
					return c.TripsFast()
				})
			})
		})
	}
}

func TestACancellingUndoesAFastTripThatWasHeldUp(t *testing.T) {
	onLTE(t, func(t *testing.T, c *rig.Cluster, links *rig.Network) {
		silent, aside := c.LastAwaited()
		links.Cut(node.Relay(0, silent))
		time.Sleep(time.Minute)
		c.Call("PUT", rig.BriefRedFlag, c.FirstOnly())
		time.Sleep(4 * time.Second)
		require.Equal(t, aside, c.Groups()[0])
		c.Call("DELETE", rig.BriefRedFlag, "")
		c.Await("normal", func() bool { return *rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Mode == plan.Normal })
		require.True(t, c.OnLadders())
	})
}

func TestANewLeaderTakesSideStepsKeepsThemAndUndoesThem(t *testing.T) {
	onLTE(t, func(t *testing.T, c *rig.Cluster, links *rig.Network) {
		silent, aside := c.LastAwaited()
		heal := links.Cut(node.Relay(0, silent))
		c.Must("PUT", rig.RedFlag, rig.Between(10*time.Second, time.Hour))
		time.Sleep(time.Until(c.StandingOrders()[0].At))
		restore := c.Without(c.Leader())
		time.Sleep(stopsWithin(c, silent))
		require.Empty(t, c.ReclosersBut(silent))
		restore()
		time.Sleep(10 * time.Second)
		c.Without(c.Leader())
		c.Throughout(5*time.Second, "the head stays aside", func() bool { return c.Groups()[0] == aside })
		c.Call("DELETE", rig.BriefRedFlag, "")
		c.Await("the head's default", func() bool { return c.Groups()[0] == c.Defaults()[0] })
		heal()
		c.Await("normal", c.OnLadders)
	})
}

// A silent relay keeps a feeder from changing to its other fast trip. It is then `partial`, and `shortfalls` also names
// each relay that is still on its group for the first.
func TestASilentRelayKeepsAFeederInTheFastTripThatItHas(t *testing.T) {
	onLTE(t, func(t *testing.T, c *rig.Cluster, links *rig.Network) {
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		silent, _ := c.LastAwaited()
		heal := links.Cut(node.Relay(0, silent))
		time.Sleep(10 * time.Second)
		refusal := c.TurnedDown("PUT", c.Zone+"/mode?wait=3s", `{"mode": "fast-trip-head"}`)
		require.Contains(t, refusal.Message, c.Plan.Zones[0].Relays[silent].Name+", which is silent")
		c.Throughout(5*time.Second, "fast trip", c.TripsFast)
		zone := rig.Decoded[describe.Zone](c, "GET", c.Zone, "")
		require.Equal(t, []string{"partial", plan.HeadAlone}, []string{*zone.Mode, *zone.OrderedMode})
		require.Contains(t, fmt.Sprint(zone.Shortfalls), c.Plan.Zones[0].Relays[0].Name+" is still on its group for fast-trip")
		heal()
		c.AwaitGroups(c.InMode(plan.HeadAlone))
	})
}

func TestANewLeaderBeginsNoCrossingBesideARelayThatItHasNotHeard(t *testing.T) {
	onLTE(t, func(t *testing.T, c *rig.Cluster, links *rig.Network) {
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		silent, _ := c.LastAwaited()
		links.Cut(node.Relay(0, silent))
		time.Sleep(10 * time.Second)
		require.Equal(t, reply.NotFinished, c.Call("PUT", c.Zone+"/mode?wait=1s", `{"mode": "fast-trip-head"}`).Code)
		c.Without(c.Leader())
		c.Throughout(10*time.Second, "fast trip", c.TripsFast)
	})
}

func TestNoCrossingBeginsBeforeEachRelayHasBeenRead(t *testing.T) {
	onLTE(t, func(t *testing.T, c *rig.Cluster, links *rig.Network) {
		c.Must("PUT", rig.RedFlag, rig.Between(0, 30*time.Second))
		ends := c.StandingOrders()[0].Until
		require.Equal(t, reply.NotFinished, c.Call("PUT", "/v1/orders/head", `{"mode": "fast-trip-head"}`).Code)
		silent, _ := c.LastAwaited()
		time.Sleep(time.Until(ends))
		heal := links.Cut(node.Relay(0, silent))
		c.Throughout(10*time.Second, "fast trip", c.TripsFast)
		heal()
		c.AwaitGroups(c.InMode(plan.HeadAlone))
	})
}

func TestAFeederLeavesNoFastTripForOneThatDoesNotSpareItsBypassedRelay(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.DeployedOn(t, rig.NewNetwork(w), withAHeadThatSparesNone, nil).Run()
		zone := c.Plan.Zones[0]
		head, _ := zone.Takes(plan.HeadAlone)
		spared := slices.DeleteFunc(slices.Clone(zone.Modes[zone.ForFastTrip()-1].Spares), func(r int) bool { return slices.Contains(zone.Modes[head-1].Spares, r) })
		relay := zone.Relays[spared[0]].Name
		c.Without(node.Relay(0, spared[0]))
		c.Call("PUT", rig.RedFlag, rig.FastTrip)
		c.Must("PUT", "/v1/relays/"+relay+"/bypass"+rig.LongWait, "")
		time.Sleep(5 * time.Second)
		before := c.Groups()
		c.Call("PUT", "/v1/orders/head", `{"mode": "fast-trip-head"}`)
		c.Call("DELETE", rig.BriefRedFlag, "")
		c.Throughout(5*time.Second, "fast trip", func() bool { return slices.Equal(before, c.Groups()) })
		require.Empty(t, c.ReclosersBut(spared[0]))
		require.Equal(t, "partial", *rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Mode)
		require.Contains(t, c.StandingOrders()[0].Unmet[0].Why, relay)
	})
}

func TestNothingReclosesWhileACrossingWaitsForARelayThatIgnoresWrites(t *testing.T) {
	onLTE(t, func(t *testing.T, c *rig.Cluster, _ *rig.Network) {
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		stuck, _ := c.LastAwaited()
		for _, name := range []string{plan.HeadAlone, plan.FastTrip} {
			require.Equal(t, 2, rig.Decoded[control.Preview](c, "GET", "/v1/mode?mode="+name, "").Zones[0].Waves)
			c.Turn(node.Relay(0, stuck), "writes ignored")
			require.Equal(t, reply.NotFinished, c.Call("PUT", c.Zone+"/mode?wait=1s", fmt.Sprintf(`{"mode": %q}`, name)).Code)
			c.Throughout(20*time.Second, "no reclosing", func() bool { return len(c.ReclosersBut(-1)) == 0 })
			change := rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Change
			require.Equal(t, []any{true, c.Plan.Zones[0].Relays[stuck].Name, []string{}}, []any{change.Stalled, change.WaitsFor[0].Name, change.Reclosing})
			require.Len(t, change.WaitsFor, 1)
			c.Turn(node.Relay(0, stuck), "writes sound")
			c.AwaitGroups(c.InMode(name))
			time.Sleep(time.Second)
		}
	})
}

func TestAnEarlierPlanChangesFastTripWithoutReclosing(t *testing.T) {
	const head = `{"mode": "fast-trip-head"}`
	for _, fate := range []string{"sound", "refused", "ignored"} {
		t.Run(fate, func(t *testing.T) {
			rig.PlannedOnLTE(t, rig.WithNoDirectCrossing, func(t *testing.T, c *rig.Cluster, _ *rig.Network) {
				c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
				stuck, _ := c.LastAwaited()
				c.Turn(node.Relay(0, stuck), "writes "+fate)
				require.Contains(t, c.TurnedDown("PUT", c.Zone+"/mode?wait=1s", head).Message, "no way between the two modes")
				c.Throughout(15*time.Second, "fast trip", c.TripsFast)
				c.Without(c.Leader())
				c.Throughout(15*time.Second, "fast trip", c.TripsFast)
				zone := rig.Decoded[describe.Zone](c, "GET", c.Zone, "")
				require.Equal(t, []string{plan.FastTrip, plan.HeadAlone}, []string{*zone.Mode, *zone.OrderedMode})
				require.True(t, c.Alarmed("no way between the two modes"))
				c.Turn(node.Relay(0, stuck), "writes sound")
				c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.Normal)
				c.Must("PUT", c.Zone+"/mode"+rig.LongWait, head)
				c.AwaitGroups(c.InMode(plan.HeadAlone))
			})
		})
	}
}

func withAHeadThatSparesNone() (*grid.Grid, *plan.Plan) {
	return rig.WithAnotherHead("../testdata/spared.toml", func(_ *plan.Zone, mode *plan.Mode, _ []plan.Group) { mode.Spares = nil })
}
