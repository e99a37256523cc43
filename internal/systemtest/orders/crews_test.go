package orders_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/users"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

const (
	crewsHold = "/hold?wait=30s&id=job-41&by=Cy&reason=pole+12"
	heldByCy  = "held by Cy: pole 12 (id job-41)"
)

// ending is a request that gives a fast trip, and one that ends it.
type ending struct{ give, method, path, body string }

func everyEnding(t *testing.T, test func(*testing.T, *rig.Cluster, ending)) {
	t.Parallel()
	for name, e := range map[string]ending{
		"cancelling": {rig.DailyOrder, "DELETE", rig.DailyOrder, ""},
		"normal":     {"/v1/mode" + rig.LongWait, "PUT", "/v1/mode" + rig.LongWait, rig.Normal},
	} {
		t.Run(name, func(t *testing.T) { rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) { test(t, c, e) }) })
	}
}

func TestAnEndWaitsOnlyOnTheHeldFeederAndNamesTheHold(t *testing.T) {
	everyEnding(t, func(t *testing.T, c *rig.Cluster, e ending) {
		c.Must("PUT", e.give, rig.FastTrip)
		c.Must("PUT", c.Relay+crewsHold, "")
		refusal := c.TurnedDown(e.method, e.path, e.body)
		require.Equal(t, reply.NotFinished, refusal.Code)
		require.Contains(t, refusal.Message, heldByCy+" at ")
		require.False(t, c.IsIn("F2", plan.FastTrip))

		c.Without(c.Agents()...)()
		c.Without(rig.Operator)()
		c.Throughout(10*time.Second, "fast trip", c.TripsFast)
		shown := rig.Decoded[describe.Zone](c, "GET", c.Zone, "")
		require.Equal(t, []string{plan.FastTrip, plan.Normal}, []string{*shown.Mode, *shown.OrderedMode})
		require.Equal(t, "warning", shown.Attention[0].Severity)
		require.Contains(t, shown.Attention[0].Text, heldByCy)
		if e.give == rig.DailyOrder {
			order := c.StandingOrders()[0]
			require.Equal(t, []any{describe.OrderOverdue, []string{shown.Name}}, []any{order.State, order.Zones})
		}

		c.Must("DELETE", c.Relay+crewsHold, "")
		c.Await("normal", c.OnLadders)
		require.Empty(t, c.StandingOrders())
	})
}

// An order with `despite_holds` overrides the holds that stand as it comes, in the zones that then log it. It is not passed on
// to a zone that has no leader, so give it again there.
func TestOnlyASupervisorOverridesAHoldAndIsNamed(t *testing.T) {
	everyEnding(t, func(t *testing.T, c *rig.Cluster, e ending) {
		ada, sue := c.Hire("ada", users.Operator, "*"), c.Hire("sue", users.Supervisor, "*")
		ada.Must("PUT", e.give, rig.FastTrip)
		c.Must("PUT", c.Zone+crewsHold, "")
		despite := e.path + "&despite_holds=true" // the order has ended by the time that Sue gives it, so it needs no anyones
		ada.Forbids(e.method, despite, e.body)
		require.Equal(t, reply.NotFinished, ada.Call(e.method, e.path, e.body).Code)
		sue.Must(e.method, despite, e.body)
		require.True(t, c.OnLadders() && *rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Held)
		events := rig.Decoded[struct{ Events []picture.Event }](c, "GET", "/v1/events?notable=true", "").Events
		require.True(t, slices.ContainsFunc(events, func(e picture.Event) bool {
			return e.By == "user:sue" && e.Text == "a supervisor restores reclosing despite holds"
		}))
	})
}

func TestTheRepeatOfAnOverrideOverridesNoLaterHold(t *testing.T) {
	everyEnding(t, func(t *testing.T, c *rig.Cluster, e ending) {
		c.Must("PUT", e.give, rig.FastTrip)
		c.Must("PUT", rig.RedFlag, c.FirstOnly())
		given := time.Now()
		override := func() {
			c.Call(e.method, e.path+"&despite_holds=true", e.body, "Epochrelay-Order", "one", "Epochrelay-Given", msSince(given))
		}
		override()
		time.Sleep(3 * time.Second)
		c.Must("PUT", c.Zone+crewsHold, "")
		c.Call("DELETE", rig.RedFlag, "")
		override()
		c.Throughout(3*time.Second, "fast trip", c.TripsFast)
	})
}

func msSince(given time.Time) string { return strconv.FormatInt(-time.Since(given).Milliseconds(), 10) }

func TestDespiteHoldsIsRefusedWhereItCouldMeanNothing(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		later := `{"mode": "normal", "at": "2090-05-01T06:00:00Z"}`
		require.Contains(t, c.TurnedDown("PUT", rig.RedFlag+"&despite_holds=true", later).Message, "which holds will stand then")
		require.Contains(t, c.TurnedDown("PUT", "/v1/mode?despite_holds=true", rig.FastTrip).Message, "no hold stops fast-trip")
	})
}

func TestALatchOffRestoresNoReclosingOnAHeldFeeder(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		latch := rig.FirstLatch(t, w, c.ScadaClient(c.URL))
		require.NoError(t, latch(rig.LatchOn))
		c.Await("fast trip", c.TripsFast)
		c.Must("PUT", c.Zone+crewsHold, "")
		require.NoError(t, latch(rig.LatchOff))
		c.Throughout(3*time.Second, "fast trip", c.TripsFast)
		c.Must("DELETE", c.Zone+crewsHold, "")
		c.Await("normal", c.OnLadders)
	})
}

func TestTheConsoleNamesTheHoldsThatAnEndWillWaitFor(t *testing.T) {
	rig.OnFourFeeders(t, func(t *testing.T, c *rig.Cluster, tab *pagetest.Tab) {
		c.Must("PUT", rig.RedFlag, rig.FastTrip)
		c.Must("PUT", "/v1/zones/F3"+crewsHold, "")
		tab.Eval(`location.hash = 'feeder=F3'`)
		rig.Press(tab, "Cancel the order red-flag")
		tab.Await(rig.Says("dialog", "F3 is "+heldByCy))
		rig.Sign(tab, "Ada", "")
		tab.Await(rig.Outcome("failed", "F3: it has the cancelling, but the feeder is "+heldByCy) + " && " + rig.Says("#orders", "overdue here"))
		rig.Press(tab, "Order normal")
		tab.Await(rig.Says("dialog", "the feeder is "+heldByCy))
	})
}

func TestTheOverrideOfAnOrderThatNeverStartedOverridesNothing(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.Must("PUT", rig.DailyOrder, rig.FastTrip)
		c.Must("PUT", rig.RedFlag, rig.Between(time.Hour, 2*time.Hour))
		c.Must("PUT", c.Zone+crewsHold, "")
		require.Equal(t, reply.NotFinished, c.Call("DELETE", rig.DailyOrder, "").Code)
		c.Call("DELETE", rig.RedFlag+"&despite_holds=true", "")
		c.Throughout(3*time.Second, "fast trip", c.TripsFast)
		c.Must("DELETE", rig.DailyOrder+"&despite_holds=true", "")
		require.True(t, c.OnLadders())
	})
}

func TestTheOverrideOfAnOrderThatIsLongOverOverridesNothing(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.Must("PUT", rig.RedFlag, rig.FastTrip)
		c.Must("DELETE", rig.RedFlag, "")
		c.Must("PUT", rig.DailyOrder, rig.FastTrip)
		c.Must("PUT", c.Zone+crewsHold, "")
		require.Equal(t, reply.NotFinished, c.Call("DELETE", rig.DailyOrder, "").Code)
		c.Call("DELETE", rig.RedFlag+"&despite_holds=true", "")
		c.Throughout(3*time.Second, "fast trip", c.TripsFast)
	})
}
