package api_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

const noReclose = `{"mode": "no-reclose"}`

// withNoRecloseToo has that mode beside a fast trip, as only an engineer's own table can.
func withNoRecloseToo() (*grid.Grid, *plan.Plan) {
	return withAnotherHead("testdata/fire.toml", func(_ *plan.Zone, mode *plan.Mode, ends []plan.Group) {
		mode.Name, mode.SideSteps, mode.Moves = plan.NoReclose, nil, []plan.Move{{To: ends[0]}}
	})
}

func (c *cluster) headTripsOnce() bool {
	return !c.plan.Zones[0].Relays[0].Settings(c.groups()[0]).Recloses()
}

func TestAFastTripGivesWayToNoRecloseWithoutReclosing(t *testing.T) {
	plannedOnLTE(t, withNoRecloseToo, func(t *testing.T, c *cluster, _ *network) {
		c.must("PUT", c.zone+"/mode"+longWait, fastTrip)
		require.Contains(t, c.turnedDown("PUT", c.zone+"/mode?wait=1s", noReclose).Message, "no way between the two modes")
		c.throughout(10*time.Second, "no reclosing", c.headTripsOnce)
		c.without(c.leader())
		c.throughout(10*time.Second, "fast trip", c.tripsFast)
		require.True(t, c.alarmed("no way between the two modes"))
		c.must("PUT", c.zone+"/mode"+longWait, normal)
		c.must("PUT", c.zone+"/mode"+longWait, noReclose)
	})
}

func TestAFastTripThatEndsOverAnOrderForNoRecloseLetsNothingReclose(t *testing.T) {
	plannedOnLTE(t, withNoRecloseToo, func(_ *testing.T, c *cluster, _ *network) {
		c.must("PUT", redFlag, c.firstFor(10*time.Second))
		c.call("PUT", "/v1/orders/dry?wait=1s", `{"mode": "no-reclose", "zones": [`+strconv.Quote(c.plan.Zones[0].Name)+`]}`)
		c.throughout(20*time.Second, "no reclosing", c.headTripsOnce)
		c.must("DELETE", "/v1/orders/dry"+longWait, "")
		c.await("normal", c.onLadders)
	})
}

func TestAPlanWithNoDirectChangeReachesAFastTripWithoutReclosing(t *testing.T) {
	bugtest.Open(t, "no reclosing")
	plannedOnLTE(t, withNoRecloseToo, func(_ *testing.T, c *cluster, _ *network) {
		c.must("PUT", c.zone+"/mode"+longWait, noReclose)
		c.call("PUT", c.zone+"/mode?wait=1ms", fastTrip)
		c.throughout(10*time.Second, "no reclosing", c.headTripsOnce)
		c.await("fast trip", c.tripsFast)
	})
}

func TestAPlanWithNoDirectChangeReachesItsOtherFastTrip(t *testing.T) {
	bugtest.Open(t, "it keeps the slower one")
	plannedOnLTE(t, withNoDirectCrossing, func(t *testing.T, c *cluster, _ *network) {
		c.must("PUT", c.zone+"/mode"+longWait, fastTrip)
		c.call("PUT", c.zone+"/mode?wait=1ms", `{"mode": "fast-trip-head"}`)
		c.throughout(10*time.Second, "no reclosing", c.headTripsOnce)
		require.Equal(t, c.inMode(plan.HeadAlone), c.groups(), "it keeps the slower one")
	})
}

func TestAPlanWithNoDirectChangeServesATieWithoutReclosing(t *testing.T) {
	bugtest.Open(t, "it takes the restoration that recloses")
	const fast, head, tie = 1, 2, 7
	zone := plan.Zone{Modes: []plan.Mode{
		{Name: plan.FastTrip, Kind: plan.Ordered, Moves: []plan.Move{{To: 2}}},
		{Name: plan.HeadAlone, Kind: plan.Ordered, Moves: []plan.Move{{To: 3}}},
		{Name: "tie", Kind: plan.Restoration, Switch: tie, Moves: []plan.Move{{To: 4}}},
		{Name: plan.FireDayName("tie"), Kind: plan.Restoration, Switch: tie, From: plan.FastTrip, Moves: []plan.Move{{To: 5}}},
	}}
	require.Equal(t, zone.ModeFor(tie, fast, fast), zone.ModeFor(tie, head, head), "it takes the restoration that recloses")
}
