package api_test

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

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const redFlag = "/v1/orders/red-flag?wait=30s&by=Ada"

func (c *cluster) firstOnly() string {
	return fmt.Sprintf(`{"mode": "fast-trip", "zones": [%q]}`, c.plan.Zones[0].Name)
}

// onFireDay runs a test on two feeders that have modes.
func onFireDay(t *testing.T, test func(*testing.T, *cluster)) {
	inBubble(t, func(t *testing.T, w host.World) { test(t, runningModes(t, w)) })
}

// between is an order for fast trip from so long from now until so long.
func between(from, until time.Duration) string {
	now := time.Now()
	return fmt.Sprintf(`{"mode": "fast-trip", "at": %q, "until": %q}`, now.Add(from).Format(time.RFC3339), now.Add(until).Format(time.RFC3339))
}

func (c *cluster) turnedDown(method, path, body string) *control.Refusal {
	var failure api.Failure
	require.NoError(c.t, json.Unmarshal(c.call(method, path, body).body, &failure))
	require.NotNil(c.t, failure.Error, "%s %s succeeded", method, path)
	return failure.Error
}

func (c *cluster) standingOrders() []control.StandingOrder {
	return decoded[control.StandingOrders](c, "GET", "/v1/orders", "").Orders
}

// tripsFast goes by the first feeder's devices.
func (c *cluster) tripsFast() bool { return slices.Equal(c.groups(), c.inMode(plan.FastTrip)) }

func (c *cluster) onLadders() bool {
	for r, group := range c.groups() {
		if group > c.defaults()[r] {
			return false
		}
	}
	return true
}

func (c *cluster) throughout(span time.Duration, what string, holds func() bool) {
	for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		require.True(c.t, holds(), what)
	}
}

// without stops some nodes, and returns what starts them again.
func (c *cluster) without(ids ...node.ID) (restore func()) {
	for _, id := range ids {
		c.stops[id]()
	}
	return func() {
		for _, id := range ids {
			c.start(id)
		}
	}
}

func TestOnlyItsCancellingStopsAStandingOrder(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		c.must("PUT", "/v1/orders/crew?wait=30s&by=Bob", c.firstOnly())
		require.True(t, c.tripsFast())
		require.Equal(t, plan.Normal, *decoded[control.Zone](c, "GET", "/v1/zones/F2", "").OrderedMode, "F2 only keeps the order")
		c.must("PUT", redFlag, fastTrip)
		c.must("PUT", redFlag, fastTrip)
		require.Len(t, c.standingOrders(), 2, "a repeat is no new order")
		require.Equal(t, control.AnothersOrder, c.call("PUT", redFlag, c.firstOnly()).code)
		require.Equal(t, control.AnothersOrder, c.call("POST", "/v1/preview", `{"mode": "normal", "id": "crew"}`).code)

		ended := decoded[control.Ordering](c, "DELETE", redFlag, "")
		require.Contains(t, ended.Message, ": it keeps fast-trip, for the order crew for fast-trip by Bob")
		require.Contains(t, decoded[control.Preview](c, "POST", "/v1/preview", normal).Zones[0].Obstacles[0], "the order crew")
		refusal := c.turnedDown("PUT", "/v1/mode", normal)
		require.Equal(t, []any{control.ModeRefused, "refused", "finished"}, []any{refusal.Code, refusal.Zones[0].Outcome, refusal.Zones[1].Outcome})
		require.Contains(t, refusal.Message, "the order crew for fast-trip by Bob")
		require.NotContains(t, refusal.Message, "give it an id")
		require.Equal(t, control.AnothersOrder, c.call("DELETE", "/v1/orders/crew?by=Ada", "").code)
		require.Equal(t, control.NotFinished, c.call("PUT", "/v1/orders/all-clear", normal).code)
		require.True(t, c.alarmed("the order all-clear for normal is unmet: it keeps fast-trip"))
		c.throughout(3*time.Second, "the safer mode wins", c.tripsFast)

		c.must("DELETE", "/v1/orders/crew?wait=30s&by=Ada&anyones=true", "")
		require.True(t, c.onLadders())
		require.Regexp(t, "the order all-clear .* give it an id", c.turnedDown("PUT", "/v1/mode", fastTrip).Message)
		c.must("DELETE", "/v1/orders/crew", "")
		c.must("DELETE", "/v1/orders/all-clear", "")
		require.Equal(t, control.NotFound, c.call("DELETE", "/v1/orders/never", "").code)
		require.Empty(t, c.standingOrders())
		require.Equal(t, []any{"crew", "Ada"}, []any{c.events("cancelled")[1].Order, c.events("cancelled")[1].By})
		require.Empty(t, c.events("missed"))

		c.must("PUT", "/v1/mode"+longWait, fastTrip)
		c.must("PUT", redFlag, fastTrip)
		require.Contains(t, decoded[control.Ordering](c, "DELETE", redFlag, "").Message, "an order with no id")
		require.True(t, c.tripsFast(), "the end of one order ends no other")
	})
}

func TestBadNamesAreAllListedAndStopNoOther(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		list := fmt.Sprintf(`{"mode": "fast-trip", "zones": ["F77", %q, "F88", "F77"]}`, c.plan.Zones[0].Name)
		require.Len(t, decoded[control.Preview](c, "POST", "/v1/preview", list).BadNames, 2)
		for _, path := range []string{"/v1/mode" + longWait, redFlag} {
			c.must("PUT", "/v1/mode"+longWait, normal)
			refusal := c.turnedDown("PUT", path, list)
			require.Equal(t, []any{control.NotFound, 3, true}, []any{refusal.Code, len(refusal.Zones), c.tripsFast()})
			require.Regexp(t, "F77.*F88", refusal.Message)
		}
		require.Regexp(t, "F7.*F8", c.turnedDown("PUT", "/v1/orders/none", `{"mode": "fast-trip", "zones": ["F7", "F8"]}`).Message)
		for _, body := range []string{between(-time.Hour, -time.Minute), between(time.Hour, time.Minute), `{"mode": "fast-trip", "at": "2030-05-01T06:00:00"}`,
			`{"mode": "fast-trip", "until": ""}`, `{"mode": "fast-trip", "zones": []}`} {
			require.EqualValues(t, "bad_request", c.call("PUT", "/v1/orders/none", body).code, body)
		}
		require.Len(t, c.standingOrders(), 1)
	})
}

// A standing order waits for a tie or an island, and acts once that is withdrawn. In its mode the feeder declines new requests,
// except for a restoration that does not reclose. The order is unmet during that.
//
//reference:operations Standing orders
func TestAStandingOrderWaitsForASwitchAndThenActsWithNoAPI(t *testing.T) {
	for kind, path := range map[plan.Kind]string{plan.Restoration: "/v1/transfers/", plan.Island: "/v1/islands/"} {
		t.Run(string(kind), func(t *testing.T) {
			onFireDay(t, func(t *testing.T, c *cluster) {
				name := c.switchOf(kind)
				c.must("PUT", path+name+longWait, "")
				require.Equal(t, control.NotFinished, c.call("PUT", redFlag, fastTrip).code)
				c.throughout(8*time.Second, "the switch's groups", func() bool { return slices.Equal(c.groups(), c.inMode(name)) })
				require.Contains(t, string(c.must("GET", path+name, "")), `"permitted":true`)
				require.True(t, c.alarmed("the order red-flag for fast-trip is unmet"))
				require.Contains(t, c.standingOrders()[0].Unmet[0].Why, name)
				require.Regexp(t, `epochrelay_zone_orders_unmet{zone="F1.*} 1`, string(c.must("GET", "/metrics", "")))

				c.must("DELETE", path+name+longWait, "")
				restart := c.without(operator)
				c.await("fast trip", c.tripsFast)
				restart()
				c.await("the order to be met", func() bool { return c.standingOrders()[0].State == control.OrderMet })
				require.False(t, c.alarmed("unmet"))
				require.Empty(t, decoded[control.StandingOrders](c, "GET", "/v1/orders?unmet=true", "").Orders)
			})
		})
	}
}

// An order, with its whole list, is saved in at least three zones that have leaders, if there are so many. Those that are not
// on the list only keep it. So the API that took an order or a cancelling may be lost.
//
//reference:operations Standing orders
func TestAZoneWithNoLeaderFollowsLaterThoughTheAPIHasRestarted(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		mend := c.without(c.agents()[:2]...)
		refusal := c.turnedDown("PUT", redFlag, c.firstOnly())
		require.Equal(t, control.NotCertified, refusal.Code)
		require.NotContains(t, refusal.Message, "NO zone's log")
		c.without(operator)()
		time.Sleep(3 * time.Second)
		order := c.standingOrders()[0]
		require.Equal(t, []any{control.OrderUnmet, true, []string{c.plan.Zones[0].Name}}, []any{order.State, order.Saved, order.Zones})
		require.True(t, c.alarmed("the order red-flag for fast-trip is unmet: no leader answers"))
		mend()
		c.await("fast trip", c.tripsFast)

		mend = c.without(c.agents()[:2]...)
		c.without(operator)()
		require.Regexp(t, "the order red-flag is cancelled. F1.*: no leader answers", c.turnedDown("DELETE", redFlag, "").Message)
		c.without(operator)()
		mend()
		c.await("normal", c.onLadders)
		require.Empty(t, c.standingOrders())
		c.throughout(5*time.Second, "it does not come back", c.onLadders)
	})
}

// While no zone's log has an order, `ctl orders` shows `"saved": false`. The API keeps trying to deliver it, but only until it
// stops.
//
//reference:operations Standing orders
func TestAnOrderThatNoLogHasSaysSoAndIsStillDelivered(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		mend := c.without(node.Agent(0, 0), node.Agent(0, 1), node.Agent(1, 0), node.Agent(1, 1))
		require.Contains(t, c.turnedDown("PUT", "/v1/orders/red-flag", fastTrip).Message, "is in NO zone's log yet")
		require.False(t, c.standingOrders()[0].Saved)
		require.Equal(t, control.NotCertified, c.call("PUT", "/v1/orders/slip", fastTrip).code)
		require.Equal(t, control.NotCertified, c.call("DELETE", "/v1/orders/slip", "").code)
		mend()
		c.await("fast trip", c.tripsFast)
		time.Sleep(3 * time.Second)
		require.Len(t, c.standingOrders(), 1)
	})
}

func TestAnOrderStartsAndEndsOnTimeWithNoAPI(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		require.Equal(t, "scheduled", decoded[control.Ordering](c, "PUT", redFlag, between(10*time.Second, 40*time.Second)).Zones[0].Outcome)
		c.must("PUT", "/v1/mode", normal)
		require.False(t, c.alarmed("unmet"))
		restart := c.without(operator)
		c.throughout(8*time.Second, "normal", c.onLadders)
		time.Sleep(4 * time.Second)
		for _, id := range c.agents() {
			c.without(id)()
			c.throughout(8*time.Second, "fast trip", c.tripsFast)
		}
		time.Sleep(6 * time.Second)
		require.True(t, c.onLadders())
		restart()
		require.Empty(t, c.standingOrders())
	})
}

// An end time restores no reclosing on a held feeder. That goes for a mode of your own with `one-shot` groups too.
//
//reference:operations Standing orders
func TestATimedEndRestoresNoReclosingOnAHeldFeeder(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		c.must("PUT", redFlag, between(0, 10*time.Second))
		c.must("PUT", c.relay+"/hold", "")
		c.throughout(20*time.Second, "fast trip", c.tripsFast)
		order := c.standingOrders()[0]
		require.Equal(t, []any{control.OrderOverdue, []string{c.plan.Zones[0].Name}}, []any{order.State, order.Zones})
		require.Contains(t, order.Unmet[0].Why, "the feeder is held")
		c.must("DELETE", c.relay+"/hold", "")
		c.await("normal", c.onLadders)
	})
}

// A leader goes by the clocks of its agents and the API, and ignores one that is outvoted. While they are in doubt, any of them
// can start a fast trip, and none can end one. Any other mode waits for them to agree.
//
//reference:operations Standing orders
func TestADoubtfulClockStartsAFastTripAndNeverEndsOne(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		boxes := c.boxes(nil)
		set := func(ahead ...time.Duration) {
			for i, b := range boxes {
				b.wrong.Store(int64(ahead[i]))
			}
		}
		c.must("PUT", redFlag, between(time.Hour, 2*time.Hour))
		c.must("PUT", "/v1/orders/brief", between(30*time.Second, 40*time.Second))
		const day = 24 * time.Hour
		eachInTurn := [][]time.Duration{{day, 0, 0}, {0, 0, 0}, {0, day, 0}, {0, 0, 0}, {0, 0, day}, {0, 0, 0}}
		for _, ahead := range eachInTurn {
			set(ahead...)
			c.throughout(4*time.Second, "a clock that is outvoted starts nothing", c.onLadders)
		}
		set(day, 2*day, 0)
		c.await("fast trip", c.tripsFast)
		c.must("DELETE", redFlag, "")
		for _, ahead := range [][]time.Duration{{day, day, 0}, {day, day, day}, {day, 2 * day, 0}} {
			set(ahead...)
			c.throughout(8*time.Second, "fast trip", c.tripsFast)
		}
		require.Contains(t, c.standingOrders()[0].Unmet[0].Why, "clocks do not agree")
		c.without(operator)
		c.throughout(20*time.Second, "fast trip with no API", c.tripsFast)
		set(0, 0, 0)
		c.await("normal", c.onLadders)
	})
}

// A zone that is begun takes back the standing orders that the API, a surviving disk or another zone has. It begins held, so no
// end time takes it out of fast trip.
//
//reference:operations Beginning a zone
func TestAStandingOrderOutlastsALostLog(t *testing.T) {
	for name, others := range map[string][]node.ID{"the API remembers": nil, "only another zone does": {operator}} {
		t.Run(name, func(t *testing.T) {
			onFireDay(t, func(t *testing.T, c *cluster) {
				c.must("PUT", redFlag, c.firstOnly())
				c.loseLog(0, others...)
				c.must("PUT", "/v1/begin"+longWait, `{"all": true}`)
				c.throughout(10*time.Second, "fast trip", c.tripsFast)
				require.Equal(t, control.OrderMet, c.standingOrders()[0].State)
				require.Equal(t, control.ModeRefused, c.call("PUT", c.zone+"/mode", normal).code)
				c.must("DELETE", redFlag, "")
				require.True(t, c.onLadders())
			})
		})
	}
}

func TestABeginningUndoesNeitherAStandingOrderNorOneBeneathIt(t *testing.T) {
	onFireDay(t, func(_ *testing.T, c *cluster) {
		c.must("PUT", redFlag, c.firstOnly())
		c.loseLog(0)
		c.must("PUT", "/v1/begin"+longWait, `{"all": true, "mode": "normal"}`)
		c.throughout(10*time.Second, "the standing order", c.tripsFast)
		c.must("PUT", c.zone+"/mode", fastTrip)
		c.loseLog(0)
		c.must("PUT", "/v1/begin"+longWait, `{"all": true}`)
		time.Sleep(10 * time.Second)
		c.must("DELETE", redFlag, "")
		c.throughout(2*time.Second, "the order with no id", c.tripsFast)
	})
}

// A log has room for 32 standing orders, and one more waits for room. It remembers the last 16 that ended. A zone that is
// leaderless through more than that, and through the loss of every API's disk, can come back with a cancelled order. That
// moves no other feeder, and is listed as unmet in any other on its list. Cancel it again.
//
//reference:operations Standing orders
func TestStandingOrdersAreBoundedAndAForgottenOneDoesNotSpread(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		c.must("PUT", redFlag, fastTrip)
		mend := c.without(node.Agent(1, 0), node.Agent(1, 1))
		require.Equal(t, control.NotCertified, c.call("DELETE", redFlag, "").code)
		require.Equal(t, control.OrderOverdue, c.standingOrders()[0].State)
		for i := range ledger.MostOrders {
			c.must("PUT", fmt.Sprint("/v1/orders/job-", i, longWait), c.firstOnly())
		}
		require.Equal(t, control.TooManyOrders, c.call("PUT", "/v1/orders/more", c.firstOnly()).code)
		for i := range ledger.MostOrders {
			c.must("DELETE", fmt.Sprint("/v1/orders/job-", i, longWait), "")
		}
		start := c.without(operator)
		require.NoError(t, os.RemoveAll(filepath.Join(c.data, operator.String())))
		start()
		mend()
		c.throughout(10*time.Second, "normal", c.onLadders)
		require.True(t, c.alarmed("may have ended it long ago"))
		c.must("DELETE", redFlag, "")
		require.Empty(t, c.standingOrders())
	})
}

// recordedOrders returns the orders in the first feeder's record, once each.
func (c *cluster) recordedOrders() (orders []node.Order) {
	paths, err := filepath.Glob(filepath.Join(c.data, "a0.*", record.Folder, "*.jsonl"))
	require.NoError(c.t, err)
	for _, path := range paths {
		text, err := os.ReadFile(path)
		require.NoError(c.t, err)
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
//
//reference:record Files
func TestTheRecordKeepsWhoOrderedAndWhoCancelled(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		began := time.Now()
		c.must("PUT", "/v1/mode?by=Di&reason=calm", normal)
		c.must("PUT", redFlag+"&reason=wind", fastTrip)
		c.must("PUT", "/v1/orders/elsewhere"+longWait, `{"mode": "fast-trip", "zones": ["F2"]}`)
		c.must("DELETE", "/v1/orders/red-flag?wait=30s&by=Bob&anyones=true", "")
		c.must("PUT", "/v1/orders/brief?by=Cy", between(3*time.Second, 6*time.Second))
		time.Sleep(10 * time.Second)
		var told []string
		for _, o := range c.recordedOrders() {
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
//
//reference:operations Standing orders
func TestClocksStayInDoubtThroughElectionsAndRestarts(t *testing.T) {
	onFireDay(t, func(_ *testing.T, c *cluster) {
		boxes := c.boxes(nil)
		c.must("PUT", redFlag, between(0, time.Hour))
		time.Sleep(5 * time.Second)
		for _, b := range boxes {
			b.wrong.Store(int64(24 * time.Hour))
		}
		c.throughout(20*time.Second, "the API's clock disagrees", c.tripsFast)
		for outage := range 8 {
			c.without(c.agents()...)
			time.Sleep(time.Duration(outage) * 4300 * time.Millisecond)
			for _, b := range boxes {
				b.start()
			}
			c.throughout(20*time.Second, "once every agent has restarted", c.tripsFast)
		}
		c.without(c.leader())
		c.throughout(20*time.Second, "under the next leader", c.tripsFast)
	})
}
