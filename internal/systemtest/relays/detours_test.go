package relays_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

const noReclose = `{"mode": "no-reclose"}`

func TestAFastTripGivesWayToNoRecloseWithoutReclosing(t *testing.T) {
	rig.PlannedOnLTE(t, rig.WithNoRecloseToo, func(t *testing.T, c *rig.Cluster, _ *rig.Network) {
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		require.Contains(t, c.TurnedDown("PUT", c.Zone+"/mode?wait=1s", noReclose).Message, "no way between the two modes")
		c.Throughout(10*time.Second, "no reclosing", c.HeadTripsOnce)
		c.Without(c.Leader())
		c.Throughout(10*time.Second, "fast trip", c.TripsFast)
		require.True(t, c.Alarmed("no way between the two modes"))
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.Normal)
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, noReclose)
	})
}

func TestAFastTripThatEndsOverAnOrderForNoRecloseLetsNothingReclose(t *testing.T) {
	rig.PlannedOnLTE(t, rig.WithNoRecloseToo, func(_ *testing.T, c *rig.Cluster, _ *rig.Network) {
		c.Must("PUT", rig.RedFlag, c.FirstFor(10*time.Second))
		c.Call("PUT", "/v1/orders/dry?wait=1s", `{"mode": "no-reclose", "zones": [`+strconv.Quote(c.Plan.Zones[0].Name)+`]}`)
		c.Throughout(20*time.Second, "no reclosing", c.HeadTripsOnce)
		c.Must("DELETE", "/v1/orders/dry"+rig.LongWait, "")
		c.Await("normal", c.OnLadders)
	})
}

func TestAPlanWithNoDirectChangeReachesAFastTripWithoutReclosing(t *testing.T) {
	bugtest.Open(t, "no reclosing")
	rig.PlannedOnLTE(t, rig.WithNoRecloseToo, func(_ *testing.T, c *rig.Cluster, _ *rig.Network) {
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, noReclose)
		c.Call("PUT", c.Zone+"/mode?wait=1ms", rig.FastTrip)
		c.Throughout(10*time.Second, "no reclosing", c.HeadTripsOnce)
		c.Await("fast trip", c.TripsFast)
	})
}

func TestAPlanWithNoDirectChangeReachesItsOtherFastTrip(t *testing.T) {
	bugtest.Open(t, "it keeps the slower one")
	rig.PlannedOnLTE(t, rig.WithNoDirectCrossing, func(t *testing.T, c *rig.Cluster, _ *rig.Network) {
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		c.Call("PUT", c.Zone+"/mode?wait=1ms", `{"mode": "fast-trip-head"}`)
		c.Throughout(10*time.Second, "no reclosing", c.HeadTripsOnce)
		require.Equal(t, c.InMode(plan.HeadAlone), c.Groups(), "it keeps the slower one")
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
