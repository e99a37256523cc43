package room_test

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/archive"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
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
