package orders_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/control/standing"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestOnlyItsCancellingStopsAStandingOrder(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.Must("PUT", "/v1/orders/crew?wait=30s&by=Bob", c.FirstOnly())
		require.True(t, c.TripsFast())
		require.Equal(t, plan.Normal, *rig.Decoded[describe.Zone](c, "GET", "/v1/zones/F2", "").OrderedMode, "F2 only keeps the order")
		c.Must("PUT", rig.RedFlag, rig.FastTrip)
		c.Must("PUT", rig.RedFlag, rig.FastTrip)
		require.Len(t, c.StandingOrders(), 2, "a repeat is no new order")
		require.Equal(t, reply.AnothersOrder, c.Call("PUT", rig.RedFlag, c.FirstOnly()).Code)
		require.Equal(t, reply.AnothersOrder, c.Call("POST", "/v1/preview", `{"mode": "normal", "id": "crew"}`).Code)

		ended := rig.Decoded[reply.Ordering](c, "DELETE", rig.RedFlag, "")
		require.Contains(t, ended.Message, ": it keeps fast-trip, for the order crew for fast-trip by Bob")
		require.Contains(t, rig.Decoded[control.Preview](c, "POST", "/v1/preview", rig.Normal).Zones[0].Obstacles[0], "the order crew")
		refusal := c.TurnedDown("PUT", "/v1/mode", rig.Normal)
		require.Equal(t, []any{reply.ModeRefused, "refused", "finished"}, []any{refusal.Code, refusal.Zones[0].Outcome, refusal.Zones[1].Outcome})
		require.Contains(t, refusal.Message, "the order crew for fast-trip by Bob")
		require.NotContains(t, refusal.Message, "give it an id")
		require.Equal(t, reply.AnothersOrder, c.Call("DELETE", "/v1/orders/crew?by=Ada", "").Code)
		require.Equal(t, reply.NotFinished, c.Call("PUT", "/v1/orders/all-clear", rig.Normal).Code)
		require.True(t, c.Alarmed("the order all-clear for normal is unmet: it keeps fast-trip"))
		c.Throughout(3*time.Second, "the safer mode wins", c.TripsFast)

		c.Must("DELETE", "/v1/orders/crew?wait=30s&by=Ada&anyones=true", "")
		require.True(t, c.OnLadders())
		require.Regexp(t, "the order all-clear .* give it an id", c.TurnedDown("PUT", "/v1/mode", rig.FastTrip).Message)
		c.Must("DELETE", "/v1/orders/crew", "")
		c.Must("DELETE", "/v1/orders/all-clear", "")
		require.Equal(t, reply.NotFound, c.Call("DELETE", "/v1/orders/never", "").Code)
		require.Empty(t, c.StandingOrders())
		require.Equal(t, []any{"crew", "Ada"}, []any{c.Events("cancelled")[1].Order, c.Events("cancelled")[1].By})
		require.Empty(t, c.Events("missed"))

		c.Must("PUT", "/v1/mode"+rig.LongWait, rig.FastTrip)
		c.Must("PUT", rig.RedFlag, rig.FastTrip)
		require.Contains(t, rig.Decoded[reply.Ordering](c, "DELETE", rig.RedFlag, "").Message, "an order with no id")
		require.True(t, c.TripsFast(), "the end of one order ends no other")
	})
}

func TestBadNamesAreAllListedAndStopNoOther(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		list := fmt.Sprintf(`{"mode": "fast-trip", "zones": ["F77", %q, "F88", "F77"]}`, c.Plan.Zones[0].Name)
		require.Len(t, rig.Decoded[control.Preview](c, "POST", "/v1/preview", list).BadNames, 2)
		for _, path := range []string{"/v1/mode" + rig.LongWait, rig.RedFlag} {
			c.Must("PUT", "/v1/mode"+rig.LongWait, rig.Normal)
			refusal := c.TurnedDown("PUT", path, list)
			require.Equal(t, []any{reply.NotFound, 3, true}, []any{refusal.Code, len(refusal.Zones), c.TripsFast()})
			require.Regexp(t, "F77.*F88", refusal.Message)
		}
		require.Regexp(t, "F7.*F8", c.TurnedDown("PUT", "/v1/orders/none", `{"mode": "fast-trip", "zones": ["F7", "F8"]}`).Message)
		for _, body := range []string{rig.Between(-time.Hour, -time.Minute), rig.Between(time.Hour, time.Minute), `{"mode": "fast-trip", "at": "2030-05-01T06:00:00"}`,
			`{"mode": "fast-trip", "until": ""}`, `{"mode": "fast-trip", "zones": []}`} {
			require.EqualValues(t, "bad_request", c.Call("PUT", "/v1/orders/none", body).Code, body)
		}
		require.Len(t, c.StandingOrders(), 1)
	})
}

// A standing order waits for a tie or an island, and acts once that is withdrawn. In its mode the feeder declines new requests,
// except for a restoration that does not reclose. The order is unmet during that.
func TestAStandingOrderWaitsForASwitchAndThenActsWithNoAPI(t *testing.T) {
	for kind, path := range map[plan.Kind]string{plan.Restoration: "/v1/transfers/", plan.Island: "/v1/islands/"} {
		t.Run(string(kind), func(t *testing.T) {
			rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
				name := c.SwitchOf(kind)
				c.Must("PUT", path+name+rig.LongWait, "")
				require.Equal(t, reply.NotFinished, c.Call("PUT", rig.RedFlag, rig.FastTrip).Code)
				c.Throughout(8*time.Second, "the switch's groups", func() bool { return slices.Equal(c.Groups(), c.InMode(name)) })
				require.Contains(t, string(c.Must("GET", path+name, "")), `"permitted":true`)
				require.True(t, c.Alarmed("the order red-flag for fast-trip is unmet"))
				require.Contains(t, c.StandingOrders()[0].Unmet[0].Why, name)
				require.Regexp(t, `epochrelay_zone_orders_unmet{zone="F1.*} 1`, string(c.Must("GET", "/metrics", "")))

				c.Must("DELETE", path+name+rig.LongWait, "")
				restart := c.Without(rig.Operator)
				c.Await("fast trip", c.TripsFast)
				restart()
				c.Await("the order to be met", func() bool { return c.StandingOrders()[0].State == describe.OrderMet })
				require.False(t, c.Alarmed("unmet"))
				require.Empty(t, rig.Decoded[standing.StandingOrders](c, "GET", "/v1/orders?unmet=true", "").Orders)
			})
		})
	}
}

// An order, with its whole list, is saved in at least three zones that have leaders, if there are so many. Those that are not
// on the list only keep it. So the API that took an order or a cancelling may be lost.
func TestAZoneWithNoLeaderFollowsLaterThoughTheAPIHasRestarted(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		mend := c.Without(c.Agents()[:2]...)
		refusal := c.TurnedDown("PUT", rig.RedFlag, c.FirstOnly())
		require.Equal(t, reply.NotCertified, refusal.Code)
		require.NotContains(t, refusal.Message, "NO zone's log")
		c.Without(rig.Operator)()
		time.Sleep(3 * time.Second)
		order := c.StandingOrders()[0]
		require.Equal(t, []any{describe.OrderUnmet, true, []string{c.Plan.Zones[0].Name}}, []any{order.State, order.Saved, order.Zones})
		require.True(t, c.Alarmed("the order red-flag for fast-trip is unmet: no leader answers"))
		mend()
		c.Await("fast trip", c.TripsFast)

		mend = c.Without(c.Agents()[:2]...)
		c.Without(rig.Operator)()
		require.Regexp(t, "the order red-flag is cancelled. F1.*: no leader answers", c.TurnedDown("DELETE", rig.RedFlag, "").Message)
		c.Without(rig.Operator)()
		mend()
		c.Await("normal", c.OnLadders)
		require.Empty(t, c.StandingOrders())
		c.Throughout(5*time.Second, "it does not come back", c.OnLadders)
	})
}

// While no zone's log has an order, `ctl orders` shows `"saved": false`. The API keeps trying to deliver it, but only until it
// stops.
func TestAnOrderThatNoLogHasSaysSoAndIsStillDelivered(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		mend := c.Without(node.Agent(0, 0), node.Agent(0, 1), node.Agent(1, 0), node.Agent(1, 1))
		require.Contains(t, c.TurnedDown("PUT", "/v1/orders/red-flag", rig.FastTrip).Message, "is in NO zone's log yet")
		require.False(t, c.StandingOrders()[0].Saved)
		require.Equal(t, reply.NotCertified, c.Call("PUT", "/v1/orders/slip", rig.FastTrip).Code)
		require.Equal(t, reply.NotCertified, c.Call("DELETE", "/v1/orders/slip", "").Code)
		mend()
		c.Await("fast trip", c.TripsFast)
		time.Sleep(3 * time.Second)
		require.Len(t, c.StandingOrders(), 1)
	})
}

func TestAnOrderStartsAndEndsOnTimeWithNoAPI(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		require.Equal(t, "scheduled", rig.Decoded[reply.Ordering](c, "PUT", rig.RedFlag, rig.Between(10*time.Second, 40*time.Second)).Zones[0].Outcome)
		c.Must("PUT", "/v1/mode", rig.Normal)
		require.False(t, c.Alarmed("unmet"))
		restart := c.Without(rig.Operator)
		c.Throughout(8*time.Second, "normal", c.OnLadders)
		time.Sleep(4 * time.Second)
		for _, id := range c.Agents() {
			c.Without(id)()
			c.Throughout(8*time.Second, "fast trip", c.TripsFast)
		}
		time.Sleep(6 * time.Second)
		require.True(t, c.OnLadders())
		restart()
		require.Empty(t, c.StandingOrders())
	})
}

// An end time restores no reclosing on a held feeder. That goes for a mode of your own with `one-shot` groups too.
func TestATimedEndRestoresNoReclosingOnAHeldFeeder(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.Must("PUT", rig.RedFlag, rig.Between(0, 10*time.Second))
		c.Must("PUT", c.Relay+"/hold", "")
		c.Throughout(20*time.Second, "fast trip", c.TripsFast)
		order := c.StandingOrders()[0]
		require.Equal(t, []any{describe.OrderOverdue, []string{c.Plan.Zones[0].Name}}, []any{order.State, order.Zones})
		require.Contains(t, order.Unmet[0].Why, "the feeder is held")
		c.Must("DELETE", c.Relay+"/hold", "")
		c.Await("normal", c.OnLadders)
	})
}

// A leader goes by the clocks of its agents and the API, and ignores one that is outvoted. While they are in doubt, any of them
// can start a fast trip, and none can end one. Any other mode waits for them to agree.
func TestADoubtfulClockStartsAFastTripAndNeverEndsOne(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		boxes := c.Boxes(nil)
		set := func(ahead ...time.Duration) {
			for i, b := range boxes {
				b.Wrong.Store(int64(ahead[i]))
			}
		}
		c.Must("PUT", rig.RedFlag, rig.Between(time.Hour, 2*time.Hour))
		c.Must("PUT", "/v1/orders/brief", rig.Between(30*time.Second, 40*time.Second))
		const day = 24 * time.Hour
		eachInTurn := [][]time.Duration{{day, 0, 0}, {0, 0, 0}, {0, day, 0}, {0, 0, 0}, {0, 0, day}, {0, 0, 0}}
		for _, ahead := range eachInTurn {
			set(ahead...)
			c.Throughout(4*time.Second, "a clock that is outvoted starts nothing", c.OnLadders)
		}
		set(day, 2*day, 0)
		c.Await("fast trip", c.TripsFast)
		c.Must("DELETE", rig.RedFlag, "")
		for _, ahead := range [][]time.Duration{{day, day, 0}, {day, day, day}, {day, 2 * day, 0}} {
			set(ahead...)
			c.Throughout(8*time.Second, "fast trip", c.TripsFast)
		}
		require.Contains(t, c.StandingOrders()[0].Unmet[0].Why, "clocks do not agree")
		c.Without(rig.Operator)
		c.Throughout(20*time.Second, "fast trip with no API", c.TripsFast)
		set(0, 0, 0)
		c.Await("normal", c.OnLadders)
	})
}

// A zone that is begun takes back the standing orders that the API, a surviving disk or another zone has. It begins held, so no
// end time takes it out of fast trip.
func TestAStandingOrderOutlastsALostLog(t *testing.T) {
	for name, others := range map[string][]node.ID{"the API remembers": nil, "only another zone does": {rig.Operator}} {
		t.Run(name, func(t *testing.T) {
			rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
				c.Must("PUT", rig.RedFlag, c.FirstOnly())
				c.LoseLog(0, others...)
				c.Must("PUT", "/v1/begin"+rig.LongWait, `{"all": true}`)
				c.Throughout(10*time.Second, "fast trip", c.TripsFast)
				require.Equal(t, describe.OrderMet, c.StandingOrders()[0].State)
				require.Equal(t, reply.ModeRefused, c.Call("PUT", c.Zone+"/mode", rig.Normal).Code)
				require.Contains(t, c.TurnedDown("DELETE", rig.RedFlag, "").Message, "(id lost-log)")
				c.Must("DELETE", rig.RedFlag+"&despite_holds=true", "")
				require.True(t, c.OnLadders())
			})
		})
	}
}

func TestABeginningUndoesNeitherAStandingOrderNorOneBeneathIt(t *testing.T) {
	rig.OnFireDay(t, func(_ *testing.T, c *rig.Cluster) {
		c.Must("PUT", rig.RedFlag, c.FirstOnly())
		c.LoseLog(0)
		c.Must("PUT", "/v1/begin"+rig.LongWait, `{"all": true, "mode": "normal"}`)
		c.Throughout(10*time.Second, "the standing order", c.TripsFast)
		c.Must("PUT", c.Zone+"/mode", rig.FastTrip)
		c.LoseLog(0)
		c.Must("PUT", "/v1/begin"+rig.LongWait, `{"all": true}`)
		time.Sleep(10 * time.Second)
		c.Must("DELETE", rig.RedFlag, "")
		c.Throughout(2*time.Second, "the order with no id", c.TripsFast)
	})
}

// A log has room for 32 standing orders, and one more waits for room. It remembers the last 16 that ended. A zone that is
// leaderless through more than that, and through the loss of every API's disk, can come back with a cancelled order. That
// moves no other feeder, and is listed as unmet in any other on its list. Cancel it again.
func TestStandingOrdersAreBoundedAndAForgottenOneDoesNotSpread(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.Must("PUT", rig.RedFlag, rig.FastTrip)
		mend := c.Without(node.Agent(1, 0), node.Agent(1, 1))
		require.Equal(t, reply.NotCertified, c.Call("DELETE", rig.RedFlag, "").Code)
		require.Equal(t, describe.OrderOverdue, c.StandingOrders()[0].State)
		for i := range ledger.MostOrders {
			c.Must("PUT", fmt.Sprint("/v1/orders/job-", i, rig.LongWait), c.FirstOnly())
		}
		require.Equal(t, reply.TooManyOrders, c.Call("PUT", "/v1/orders/more", c.FirstOnly()).Code)
		for i := range ledger.MostOrders {
			c.Must("DELETE", fmt.Sprint("/v1/orders/job-", i, rig.LongWait), "")
		}
		start := c.Without(rig.Operator)
		require.NoError(t, os.RemoveAll(filepath.Join(c.Data, rig.Operator.String())))
		start()
		mend()
		c.Throughout(10*time.Second, "normal", c.OnLadders)
		require.True(t, c.Alarmed("may have ended it long ago"))
		c.Must("DELETE", rig.RedFlag, "")
		require.Empty(t, c.StandingOrders())
	})
}

// recordedOrders returns the orders in the first feeder's record, once each.
func recordedOrders(c *rig.Cluster) (orders []node.Order) {
	paths, err := filepath.Glob(filepath.Join(c.Data, "a0.*", record.Folder, "*.jsonl"))
	require.NoError(c.T, err)
	for _, path := range paths {
		text, err := os.ReadFile(path)
		require.NoError(c.T, err)
		for line := range strings.Lines(string(text)) {
			var entry struct{ Orders []node.Order }
			if json.Unmarshal([]byte(line), &entry) == nil {
				orders = append(orders, entry.Orders...)
			}
		}
	}
	slices.SortFunc(orders, func(a, b node.Order) int { return int(a.Count) - int(b.Count) })
	return slices.Compact(orders)
}

// The line of an epoch that gives, starts or ends an order for a mode has `orders`. A leader's first epoch repeats all that its
// log remembers, so a crash loses none. Each day's file repeats those in force.
func TestTheRecordKeepsWhoOrderedAndWhoCancelled(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		began := time.Now()
		c.Must("PUT", "/v1/mode?by=Di&reason=calm", rig.Normal)
		c.Must("PUT", rig.RedFlag+"&reason=wind", rig.FastTrip)
		c.Must("PUT", "/v1/orders/elsewhere"+rig.LongWait, `{"mode": "fast-trip", "zones": ["F2"]}`)
		c.Must("DELETE", "/v1/orders/red-flag?wait=30s&by=Bob&anyones=true", "")
		c.Must("PUT", "/v1/orders/brief?by=Cy", rig.Between(3*time.Second, 6*time.Second))
		time.Sleep(10 * time.Second)
		var told []string
		for _, o := range recordedOrders(c) {
			told = append(told, strings.Join([]string{o.ID, o.Mode, string(o.State), o.Given.By, o.Given.Reason, o.Cancelled.By}, ","))
			require.WithinRange(t, o.Given.At, began.Truncate(time.Second), time.Now())
		}
		require.Equal(t, []string{
			",normal,plain,Di,calm,", "red-flag,fast-trip,started,Ada,wind,", "red-flag,fast-trip,cancelled,Ada,wind,Bob",
			"brief,fast-trip,scheduled,Cy,,", "brief,fast-trip,started,Cy,,", "brief,fast-trip,ended,Cy,,",
		}, told)
	})
}

// An agent that has just started doubts its clock until it has heard an API, or has listened for one for 5 s.
func TestClocksStayInDoubtThroughElectionsAndRestarts(t *testing.T) {
	rig.OnFireDay(t, func(_ *testing.T, c *rig.Cluster) {
		boxes := c.Boxes(nil)
		c.Must("PUT", rig.RedFlag, rig.Between(0, time.Hour))
		time.Sleep(5 * time.Second)
		for _, b := range boxes {
			b.Wrong.Store(int64(24 * time.Hour))
		}
		c.Throughout(20*time.Second, "the API's clock disagrees", c.TripsFast)
		for outage := range 8 {
			c.Without(c.Agents()...)
			time.Sleep(time.Duration(outage) * 4300 * time.Millisecond)
			for _, b := range boxes {
				b.Start()
			}
			c.Throughout(20*time.Second, "once every agent has restarted", c.TripsFast)
		}
		c.Without(c.Leader())
		c.Throughout(20*time.Second, "under the next leader", c.TripsFast)
	})
}
