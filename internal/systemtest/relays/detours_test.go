package relays_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

// warnsOfReclosing checks that no new deployment could have the running plan, and that its feeder has an alarm which says what to do.
func warnsOfReclosing(c *rig.Cluster, t *testing.T, other string) {
	fault := "would reclose on the way between fast-trip and " + other
	require.ErrorContains(t, c.Plan.CheckCrossings(), fault)
	require.True(t, c.Alarmed(fault) && c.Alarmed("plan --keep"))
	require.Regexp(t, `epochrelay_zone_recloses_between_modes{zone=".*"} 1`, string(c.Must("GET", "/metrics", "")))
}

func TestAPlanThatReclosesOnTheWayToAFastTripHasAnAlarm(t *testing.T) {
	rig.PlannedOnLTE(t, rig.WithNoRecloseToo, func(t *testing.T, c *rig.Cluster, _ *rig.Network) {
		warnsOfReclosing(c, t, plan.NoReclose) // before anyone needs either mode
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, noReclose)
		warnsOfReclosing(c, t, plan.NoReclose)
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		require.True(t, c.TripsFast())
	})
}

func TestAPlanThatKeepsItsFastTripForWantOfADirectChangeHasAnAlarm(t *testing.T) {
	rig.PlannedOnLTE(t, rig.WithNoDirectCrossing, func(t *testing.T, c *rig.Cluster, _ *rig.Network) {
		warnsOfReclosing(c, t, plan.HeadAlone)
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		c.Call("PUT", c.Zone+"/mode?wait=1ms", `{"mode": "fast-trip-head"}`)
		c.Throughout(10*time.Second, "no reclosing", c.HeadTripsOnce)
		require.Equal(t, c.InMode(plan.FastTrip), c.Groups())
		c.Without(c.Agents()...)
		time.Sleep(5 * time.Second)
		warnsOfReclosing(c, t, plan.HeadAlone) // it needs no leader
	})
}

func TestAFastTripThatOutlastsItsEndBesideNoRecloseHasAnAlarm(t *testing.T) {
	rig.PlannedOnLTE(t, rig.WithNoRecloseToo, func(t *testing.T, c *rig.Cluster, _ *rig.Network) {
		c.Must("PUT", rig.RedFlag, c.FirstFor(10*time.Second))
		c.Call("PUT", "/v1/orders/dry?wait=1s", `{"mode": "no-reclose", "zones": [`+strconv.Quote(c.Plan.Zones[0].Name)+`]}`)
		c.Throughout(25*time.Second, "no reclosing", c.HeadTripsOnce)
		require.Equal(t, c.InMode(plan.FastTrip), c.Groups())
		warnsOfReclosing(c, t, plan.NoReclose)
	})
}

func TestAPlanThatWouldRecloseForATieInFastTripHeadIsRefused(t *testing.T) {
	const fast, head, tie = 1, 2, 7
	zone := &plan.Zone{Modes: []plan.Mode{
		{Name: plan.FastTrip, Kind: plan.Ordered, Moves: []plan.Move{{To: 2}}},
		{Name: plan.HeadAlone, Kind: plan.Ordered, Moves: []plan.Move{{To: 3}}},
		{Name: "tie", Kind: plan.Restoration, Switch: tie, Moves: []plan.Move{{To: 4}}},
		{Name: plan.FireDayName("tie"), Kind: plan.Restoration, Switch: tie, From: plan.FastTrip, Moves: []plan.Move{{To: 5}}},
	}}
	p := &plan.Plan{Zones: []*plan.Zone{zone}}
	require.ErrorContains(t, p.CheckCrossings(), "between fast-trip and fast-trip-head")

	zone.Modes[head-1].Moves = []plan.Move{{To: 2}, {To: 3, After: []int{0}}}
	require.NoError(t, p.CheckCrossings())
	require.Equal(t, zone.ModeFor(tie, fast, fast), zone.ModeFor(tie, head, head), "one that is taken serves the tie without reclosing")
}
