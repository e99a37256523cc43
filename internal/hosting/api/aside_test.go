package api_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const briefRedFlag = "/v1/orders/red-flag?wait=1s&by=Ada"

var withSideSteps = planned("testdata/fire.toml")

// onLTE runs a test on links like LTE's.
func onLTE(t *testing.T, test func(*testing.T, *cluster, *network)) {
	plannedOnLTE(t, withSideSteps, test)
}

func plannedOnLTE(t *testing.T, planned func() (*grid.Grid, *plan.Plan), test func(*testing.T, *cluster, *network)) {
	inBubble(t, func(t *testing.T, w host.World) {
		links := newNetwork(w)
		c := deployedOn(t, links, planned, nil).run()
		links.spoil(25*time.Millisecond, 75*time.Millisecond, 0.01)
		time.Sleep(10 * time.Second)
		test(t, c, links)
	})
}

// reclosersBut names the first feeder's devices that reclose, other than one.
func (c *cluster) reclosersBut(silent int) (names []string) {
	for r, group := range c.groups() {
		if relay := &c.plan.Zones[0].Relays[r]; r != silent && !relay.OnTie && relay.Settings(group).Recloses() {
			names = append(names, relay.Name)
		}
	}
	return names
}

// stopsWithin is how long the others may go on reclosing beside a silent relay.
func (c *cluster) stopsWithin(silent int) time.Duration {
	if c.plan.Zones[0].Relays[silent].Leased() {
		return 10 * time.Second
	}
	return 5 * time.Second
}

// In a stalled fast trip, the reclosers that can be reached stop reclosing within 5 s, or within 10 s if a silent relay's lease
// must run out first. Each election adds its time without a leader, and up to a second.
//
//reference:operations Modes
func TestWhicheverRelayIsSilentTheOthersStopReclosing(t *testing.T) {
	_, p := withSideSteps()
	for silent, relay := range p.Zones[0].Relays {
		t.Run(relay.Name, func(t *testing.T) {
			onLTE(t, func(t *testing.T, c *cluster, links *network) {
				heal := links.cut(node.Relay(0, silent))
				require.NotEmpty(t, c.reclosersBut(silent))
				due := time.Now().Add(c.stopsWithin(silent))
				require.Equal(t, control.NotFinished, c.call("PUT", briefRedFlag, c.firstOnly()).code)
				time.Sleep(time.Until(due))
				require.Empty(t, c.reclosersBut(silent))

				time.Sleep(2 * time.Second)
				zone, order := decoded[control.Zone](c, "GET", c.zone, ""), c.standingOrders()[0]
				require.Equal(t, []any{control.Changing, control.OrderUnmet}, []any{*zone.Mode, order.State})
				require.Contains(t, order.Unmet[0].Why, relay.Name+", which is silent; meanwhile")
				still := []string{}
				if relay.Settings(relay.Default()).Recloses() {
					still = append(still, relay.Name)
				}
				require.Equal(t, still, zone.Change.Reclosing)

				heal()
				c.await("the fast trip", func() bool {
					require.Empty(t, c.reclosersBut(silent))
					return c.tripsFast()
				})
			})
		})
	}
}

// lastAwaited is a relay for which the first feeder's head waits directly, and aside the head's side step.
func (c *cluster) lastAwaited() (relay int, aside plan.Group) {
	mode := &c.plan.Zones[0].Modes[c.plan.Zones[0].ForFastTrip()-1]
	head := mode.Moves[slices.IndexFunc(mode.Moves, func(m plan.Move) bool { return m.Relay == 0 })]
	return mode.Moves[slices.Max(head.After)].Relay, mode.SideStepOf(0)
}

func TestACancellingUndoesAFastTripThatWasHeldUp(t *testing.T) {
	onLTE(t, func(t *testing.T, c *cluster, links *network) {
		silent, aside := c.lastAwaited()
		links.cut(node.Relay(0, silent))
		time.Sleep(time.Minute)
		c.call("PUT", briefRedFlag, c.firstOnly())
		time.Sleep(4 * time.Second)
		require.Equal(t, aside, c.groups()[0])
		c.call("DELETE", briefRedFlag, "")
		c.await("normal", func() bool { return *decoded[control.Zone](c, "GET", c.zone, "").Mode == plan.Normal })
		require.True(t, c.onLadders())
	})
}

func TestANewLeaderTakesSideStepsKeepsThemAndUndoesThem(t *testing.T) {
	onLTE(t, func(t *testing.T, c *cluster, links *network) {
		silent, aside := c.lastAwaited()
		heal := links.cut(node.Relay(0, silent))
		c.must("PUT", redFlag, between(10*time.Second, time.Hour))
		time.Sleep(time.Until(c.standingOrders()[0].At))
		restore := c.without(c.leader())
		time.Sleep(c.stopsWithin(silent))
		require.Empty(t, c.reclosersBut(silent))
		restore()
		time.Sleep(10 * time.Second)
		c.without(c.leader())
		c.throughout(5*time.Second, "the head stays aside", func() bool { return c.groups()[0] == aside })
		c.call("DELETE", briefRedFlag, "")
		c.await("the head's default", func() bool { return c.groups()[0] == c.defaults()[0] })
		heal()
		c.await("normal", c.onLadders)
	})
}

// A silent relay keeps a feeder from changing to its other fast trip. It is then `partial`, and `shortfalls` also names
// each relay that is still on its group for the first.
//
//reference:operations Modes
func TestASilentRelayKeepsAFeederInTheFastTripThatItHas(t *testing.T) {
	onLTE(t, func(t *testing.T, c *cluster, links *network) {
		c.must("PUT", c.zone+"/mode"+longWait, fastTrip)
		silent, _ := c.lastAwaited()
		heal := links.cut(node.Relay(0, silent))
		time.Sleep(10 * time.Second)
		refusal := c.turnedDown("PUT", c.zone+"/mode?wait=3s", `{"mode": "fast-trip-head"}`)
		require.Contains(t, refusal.Message, c.plan.Zones[0].Relays[silent].Name+", which is silent")
		c.throughout(5*time.Second, "fast trip", c.tripsFast)
		zone := decoded[control.Zone](c, "GET", c.zone, "")
		require.Equal(t, []string{"partial", plan.HeadAlone}, []string{*zone.Mode, *zone.OrderedMode})
		require.Contains(t, fmt.Sprint(zone.Shortfalls), c.plan.Zones[0].Relays[0].Name+" is still on its group for fast-trip")
		heal()
		c.awaitGroups(c.inMode(plan.HeadAlone))
	})
}

func TestANewLeaderBeginsNoCrossingBesideARelayThatItHasNotHeard(t *testing.T) {
	onLTE(t, func(t *testing.T, c *cluster, links *network) {
		c.must("PUT", c.zone+"/mode"+longWait, fastTrip)
		silent, _ := c.lastAwaited()
		links.cut(node.Relay(0, silent))
		time.Sleep(10 * time.Second)
		require.Equal(t, control.NotFinished, c.call("PUT", c.zone+"/mode?wait=1s", `{"mode": "fast-trip-head"}`).code)
		c.without(c.leader())
		c.throughout(10*time.Second, "fast trip", c.tripsFast)
	})
}

func TestNoCrossingBeginsBeforeEachRelayHasBeenRead(t *testing.T) {
	onLTE(t, func(t *testing.T, c *cluster, links *network) {
		c.must("PUT", redFlag, between(0, 30*time.Second))
		ends := c.standingOrders()[0].Until
		require.Equal(t, control.NotFinished, c.call("PUT", "/v1/orders/head", `{"mode": "fast-trip-head"}`).code)
		silent, _ := c.lastAwaited()
		time.Sleep(time.Until(ends))
		heal := links.cut(node.Relay(0, silent))
		c.throughout(10*time.Second, "fast trip", c.tripsFast)
		heal()
		c.awaitGroups(c.inMode(plan.HeadAlone))
	})
}

func TestAFeederLeavesNoFastTripForOneThatDoesNotSpareItsBypassedRelay(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := deployedOn(t, newNetwork(w), withAHeadThatSparesNone, nil).run()
		zone := c.plan.Zones[0]
		head, _ := zone.Takes(plan.HeadAlone)
		spared := slices.DeleteFunc(slices.Clone(zone.Modes[zone.ForFastTrip()-1].Spares), func(r int) bool { return slices.Contains(zone.Modes[head-1].Spares, r) })
		relay := zone.Relays[spared[0]].Name
		c.without(node.Relay(0, spared[0]))
		c.call("PUT", redFlag, fastTrip)
		c.must("PUT", "/v1/relays/"+relay+"/bypass"+longWait, "")
		time.Sleep(5 * time.Second)
		before := c.groups()
		c.call("PUT", "/v1/orders/head", `{"mode": "fast-trip-head"}`)
		c.call("DELETE", briefRedFlag, "")
		c.throughout(5*time.Second, "fast trip", func() bool { return slices.Equal(before, c.groups()) })
		require.Empty(t, c.reclosersBut(spared[0]))
		require.Equal(t, "partial", *decoded[control.Zone](c, "GET", c.zone, "").Mode)
		require.Contains(t, c.standingOrders()[0].Unmet[0].Why, relay)
	})
}

func TestNothingReclosesWhileACrossingWaitsForARelayThatIgnoresWrites(t *testing.T) {
	onLTE(t, func(t *testing.T, c *cluster, _ *network) {
		c.must("PUT", c.zone+"/mode"+longWait, fastTrip)
		stuck, _ := c.lastAwaited()
		for _, name := range []string{plan.HeadAlone, plan.FastTrip} {
			require.Equal(t, 2, decoded[control.Preview](c, "GET", "/v1/mode?mode="+name, "").Zones[0].Waves)
			c.turn(node.Relay(0, stuck), "writes ignored")
			require.Equal(t, control.NotFinished, c.call("PUT", c.zone+"/mode?wait=1s", fmt.Sprintf(`{"mode": %q}`, name)).code)
			c.throughout(20*time.Second, "no reclosing", func() bool { return len(c.reclosersBut(-1)) == 0 })
			change := decoded[control.Zone](c, "GET", c.zone, "").Change
			require.Equal(t, []any{true, c.plan.Zones[0].Relays[stuck].Name, []string{}}, []any{change.Stalled, change.WaitsFor[0].Name, change.Reclosing})
			require.Len(t, change.WaitsFor, 1)
			c.turn(node.Relay(0, stuck), "writes sound")
			c.awaitGroups(c.inMode(name))
			time.Sleep(time.Second)
		}
	})
}

func TestAnEarlierPlanChangesFastTripWithoutReclosing(t *testing.T) {
	const head = `{"mode": "fast-trip-head"}`
	for _, fate := range []string{"sound", "refused", "ignored"} {
		t.Run(fate, func(t *testing.T) {
			plannedOnLTE(t, withNoDirectCrossing, func(t *testing.T, c *cluster, _ *network) {
				c.must("PUT", c.zone+"/mode"+longWait, fastTrip)
				stuck, _ := c.lastAwaited()
				c.turn(node.Relay(0, stuck), "writes "+fate)
				require.Contains(t, c.turnedDown("PUT", c.zone+"/mode?wait=1s", head).Message, "no way between the two modes")
				c.throughout(15*time.Second, "fast trip", c.tripsFast)
				c.without(c.leader())
				c.throughout(15*time.Second, "fast trip", c.tripsFast)
				zone := decoded[control.Zone](c, "GET", c.zone, "")
				require.Equal(t, []string{plan.FastTrip, plan.HeadAlone}, []string{*zone.Mode, *zone.OrderedMode})
				require.True(t, c.alarmed("no way between the two modes"))
				c.turn(node.Relay(0, stuck), "writes sound")
				c.must("PUT", c.zone+"/mode"+longWait, normal)
				c.must("PUT", c.zone+"/mode"+longWait, head)
				c.awaitGroups(c.inMode(plan.HeadAlone))
			})
		})
	}
}

func withAHeadThatSparesNone() (*grid.Grid, *plan.Plan) {
	return withAnotherHead("testdata/spared.toml", func(_ *plan.Zone, mode *plan.Mode, _ []plan.Group) { mode.Spares = nil })
}

// withNoDirectCrossing has the order for fast-trip-head that earlier releases planned: the others stop tripping, and then the head moves.
func withNoDirectCrossing() (*grid.Grid, *plan.Plan) {
	return withAnotherHead("testdata/fire.toml", func(zone *plan.Zone, mode *plan.Mode, ends []plan.Group) {
		last := plan.Move{To: ends[0]}
		mode.Moves = nil
		for r := 1; r < len(ends); r++ {
			if ends[r] != zone.Relays[r].Default() {
				last.After, mode.Moves = append(last.After, len(mode.Moves)), append(mode.Moves, plan.Move{Relay: r, To: ends[r]})
			}
		}
		mode.Moves = append(mode.Moves, last)
	})
}

// withAnotherHead plans a grid, and edits the first feeder's fast-trip-head.
func withAnotherHead(path string, edit func(zone *plan.Zone, mode *plan.Mode, ends []plan.Group)) (*grid.Grid, *plan.Plan) {
	g, p := planned(path)()
	number, _ := p.Zones[0].ModeNamed(plan.HeadAlone)
	edit(p.Zones[0], &p.Zones[0].Modes[number-1], p.Zones[0].Ends(number))
	if err := p.Seal(); err != nil {
		panic(err)
	}
	return g, p
}
