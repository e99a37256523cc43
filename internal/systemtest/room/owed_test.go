package room_test

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/archive"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// requireShort wants the first feeder's history and totals to have it short of a fast trip for a whole span.
func requireShort(c *rig.Cluster, from, to time.Time, code string) {
	c.T.Helper()
	for _, p := range c.History(from, to)[0] {
		require.Equal(c.T, []any{plan.FastTrip, plan.Normal, []string{code}, "fire"}, []any{p.Ordered, p.Achieved, rig.CodesOf(p.Exceptions), p.Orders[0].ID})
	}
	table, _ := ctl(c, 0, "totals", first(c), "--from", from.Format(time.RFC3339Nano), "--to", to.Format(time.RFC3339Nano))
	rows := rowsOf(c.T.(*testing.T), table)
	short, err := strconv.ParseFloat(rows[len(rows)-1]["short_s"], 64)
	require.NoError(c.T, err)
	require.InDelta(c.T, to.Sub(from).Seconds(), short, 0.002)
}

func TestAFeederThatAnOrderLeavesOutIsShortOfIt(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Weakened(t, w, rig.WithNoFastTrip)
		c.Call("PUT", "/v1/orders/fire"+rig.LongWait, fire)
		requireShort(c, rig.Amid(), rig.Amid(), "no_fast_trip")
	})
}

func TestAFeederIsShortOfAnOrderThatHasYetToReachIt(t *testing.T) {
	for _, cancelled := range []bool{false, true} {
		t.Run(fmt.Sprint("cancelled meanwhile ", cancelled), func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				links := rig.NewNetwork(w)
				c := rig.RunningModes(t, links)
				before := rig.Amid()
				heal := c.PartFromItsZone(links, rig.Operator)
				time.Sleep(3 * time.Second)
				c.Call("PUT", "/v1/orders/fire?wait=2s", fire)
				from, to := rig.Amid(), rig.Amid()
				if cancelled {
					c.Call("DELETE", "/v1/orders/fire?wait=2s", "")
				}
				last := rig.Amid()
				heal()
				rig.Amid()
				requireShort(c, from, to, "not_followed")
				require.Equal(t, plan.Normal, c.PeriodAt(before).Ordered)
				require.Equal(t, cancelled, c.PeriodAt(last).Ordered == plan.Normal)
			})
		})
	}
}

func actionsSince(c *rig.Cluster, from time.Time) archive.Actions {
	return rig.Decoded[archive.Actions](c, "GET", "/v1/actions"+rig.Spanning(from, time.Now()), "")
}

// A new leader repeats the deeds that its log remembers. Any more that the last one could not write are lost.
func TestActionsHaveADoubtJustWhenSomeAreLost(t *testing.T) {
	for _, holds := range []int{3, ledger.KeptPast + 5} {
		t.Run(fmt.Sprint(holds), func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				c := rig.RunningSideSteps(t, w)
				boxes, from := c.Boxes(nil), rig.Amid()
				leader := boxes[c.Leader().Index()]
				leader.Fill(true)
				for i := range holds {
					c.Must("PUT", fmt.Sprint(c.Zone, "/hold?id=job-", i), "")
					c.Must("DELETE", fmt.Sprint(c.Zone, "/hold?id=job-", i), "")
				}
				require.NotEmpty(t, actionsSince(c, from).Doubts, "the leader has yet to write them")
				leader.Crash(0)
				leader.Fill(false)
				leader.Start()
				later := rig.Amid()
				all := actionsSince(c, from)
				require.Equal(t, holds > ledger.KeptPast, len(all.Actions) < 2*holds)
				require.Equal(t, holds > ledger.KeptPast, len(all.Doubts) > 0)
				require.Empty(t, actionsSince(c, later.Add(5*time.Second)).Doubts)
			})
		})
	}
}

func TestActionsAroundALostLogHaveADoubtAndNoDouble(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c, from := rig.RunningSideSteps(t, w), rig.Amid()
		ctl(c, 0, "mode", "fast-trip", first(c), "--by", "Ada", "--reason", "wind")
		rig.Amid()
		c.LoseLog(c.Agents()[0])
		c.BeginRestored()
		rig.Amid()
		all := actionsSince(c, from)
		require.NotEmpty(t, all.Doubts)
		require.Len(t, all.Actions, 1)
	})
}

func TestActionsOfOneSecondAreInTheSequenceOfTheirLog(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c, from := rig.RunningSideSteps(t, w), rig.Amid()
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
		c.Must("PUT", c.Zone+"/mode", rig.Normal)
		c.Must("PUT", c.Zone+"/hold?id=b", "")
		c.Must("DELETE", c.Zone+"/hold?id=b", "")
		c.Must("PUT", c.Zone+"/hold?id=a", "")
		c.Must("PUT", c.Zone+"/mode", fire)
		var listed []string
		all := actionsSince(c, from).Actions
		for _, a := range all {
			require.Equal(t, all[0].At, a.At)
			listed = append(listed, a.Did+" "+a.Mode+a.ID)
		}
		require.Equal(t, []string{"order normal", "hold b", "release b", "hold a", "order fast-trip"}, listed)
	})
}

func TestATransferIsListedInSequenceWithTheHoldsOfItsSecond(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		from := rig.Amid()
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second + time.Millisecond)))
		c.Must("PUT", c.Zone+"/hold?id=a", "")
		c.Must("DELETE", c.Zone+"/hold?id=a", "")
		c.Must("PUT", rig.There+"?already=true", "")
		c.Call("PUT", c.Zone+"/hold?id=b&wait=2s", "")
		var listed []string
		all := actionsSince(c, from).Actions
		for _, a := range all {
			require.Equal(t, all[0].At, a.At.Truncate(time.Second))
			listed = append(listed, a.Did+" "+a.ID)
		}
		require.Equal(t, []string{"hold a", "release a", "transfer ", "hold b"}, listed)
	})
}

func TestAnAPIsWrongClockDatesNoDeed(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		links := rig.NewNetwork(w)
		c := rig.RunningModes(t, links)
		before := rig.Amid()
		links.Ahead.Store(rig.Operator, -time.Hour)
		time.Sleep(3 * time.Second)
		c.Must("PUT", rig.There+"?already=true", "")
		c.Call("PUT", "/v1/orders/fire?wait=2s", rig.SecondOnly)
		links.Ahead.Store(rig.Operator, time.Duration(0))
		rig.Amid()
		c.Call("DELETE", "/v1/orders/fire?wait=2s", "")
		rig.Amid()
		require.Equal(t, plan.Normal, c.History(before, before.Add(time.Second))[1][0].Ordered)
		require.Len(t, actionsSince(c, before).Actions, 3)
	})
}

// The first API reaches only the first feeder, and stops. The repeat reaches the second.
func TestAnOrderThatIsRepeatedAtAnotherAPIIsListedOnce(t *testing.T) {
	t.Parallel()
	for name, path := range map[string]string{"plain": "/v1/mode", "standing": "/v1/orders/fire"} {
		t.Run(name, func(t *testing.T) {
			rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
				from, heal := rig.Amid(), c.Sever(c.Network, node.Operator(0), node.Agents(c.Plan.Zones[1])...)
				firstTry := time.Now()
				c.Keyed(0, "one", "PUT", path+"?wait=3s", fire)
				c.Stops[node.Operator(0)]()
				heal()
				require.Empty(t, c.Keyed(1, "one", "PUT", path+rig.LongWait, fire))
				actions := actionsSince(c.Cluster, from).Actions
				require.Len(t, actions, 1, "it is listed twice")
				require.Len(t, actions[0].Feeders, 2)
				require.WithinDuration(t, firstTry, actions[0].At, time.Second)
			})
		})
	}
}

func TestAHeldFastTripWithAnExceptionHasARowInTheTotals(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.Must("PUT", "/v1/orders/fire"+rig.LongWait, fire)
		c.Must("PUT", c.Zone+"/hold?id=crew", "")
		ctl(c, 0, "abnormal", first(c), "--id", "SO-1")
		c.Call("DELETE", "/v1/orders/fire?wait=2s", "")
		from, to := rig.Amid(), rig.Amid()
		table, _ := ctl(c, 0, "totals", first(c), "--from", from.Format(time.RFC3339Nano), "--to", to.Format(time.RFC3339Nano))
		rows := rowsOf(t, table)
		require.Equal(t, []string{"period", plan.Normal, "partial"}, []string{rows[0]["row"], rows[0]["ordered"], rows[0]["achieved"]})
		require.Equal(t, []string{"0", "0"}, []string{rows[1]["fast_trip_s"], rows[1]["short_s"]}, "it was neither whole nor ordered")
	})
}

func TestWhoWorkedATieOutlastsTheLeadersDisk(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		links := rig.NewNetwork(w)
		c := rig.RunningModes(t, links)
		from, leader := rig.Amid(), c.Leader()
		c.Must("PUT", rig.There+"?already=true&by=Ada", "")
		var heal func()
		for _, other := range slices.DeleteFunc(c.Agents(), func(id node.ID) bool { return id == leader }) {
			heal = c.LoseSignatures(links, other, leader) // and so the copies
		}
		time.Sleep(2 * time.Second) // it is on the leader's disk
		c.Stops[leader]()
		require.NoError(t, os.RemoveAll(c.RecordOf(leader)))
		heal()
		c.Restart(leader)
		rig.Amid()
		all := rig.Decoded[archive.Actions](c, "GET", "/v1/actions"+rig.Spanning(from, time.Now()), "")
		kept := slices.ContainsFunc(all.Actions, func(a archive.Action) bool { return slices.Contains(a.Feeders, first(c)) })
		require.True(t, kept || len(all.Doubts) > 0, "it is lost with no doubt")
	})
}
