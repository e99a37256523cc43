package console_test

import (
	"fmt"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func fillIn(tab *pagetest.Tab, selector, text string) {
	tab.Reach(fmt.Sprintf("document.querySelector(%q)", selector))
	tab.Type(text)
}

// draft fills in some fields of a standing order, and asks for its preview.
func draft(tab *pagetest.Tab, fields map[string]string) {
	for name, text := range fields {
		fillIn(tab, "#give [name="+name+"]", text)
	}
	rig.Press(tab, "Preview…")
}

func TestGivingAndCancellingAStandingOrderInTheConsole(t *testing.T) {
	rig.OnFourFeeders(t, func(t *testing.T, c *rig.Cluster, tab *pagetest.Tab) {
		restore := c.Without(node.Agent(2, 0), node.Agent(2, 1), node.Agent(2, 2))
		rig.Press(tab, "Standing orders")
		draft(tab, map[string]string{"order": "red-flag", "list": "Risk\tCircuit ID\nhigh\tF2\n\nhigh\tF3\nlow\tF99\nhigh\tF2\n"})
		tab.Await(rig.Says("dialog", "F99Left out") + " && " + rig.Says("dialog", "no leader answers") + " && " + rig.Says("#window", "from now until it is cancelled"))
		require.Empty(t, c.StandingOrders(), "a preview orders nothing")
		rig.Sign(tab, "Ada", "<img src=x onerror=run=1>")
		tab.Await(rig.Outcome("failed", "F99") + " && " + rig.Says("#orders", "unmet in 1 of 2met in 1 of 2") + " && " + rig.Says("#orders table", "F3no leader answers"))
		order := c.StandingOrders()[0]
		require.Equal(t, []any{"red-flag", "Ada", []string{"F2", "F3"}}, []any{order.ID, order.By, order.Zones})
		require.Equal(t, false, tab.Eval(`Boolean(window.run || document.querySelector('img'))`), "reasons stay text")

		restore()
		tab.Await(rig.Says("#orders .good", "met in 2 of 2") + " && " + rig.Outcome("failed:not(.past)", "NOW: it is met in 2 feeders. It is NOT for F99"))

		tab.Eval(`location.hash = 'feeder=F3'`)
		tab.Await(rig.Says("#orders .good", "met here"))
		rig.Press(tab, "Cancel the order red-flag")
		tab.Await(rig.Says("dialog", "2 feeders: F2, F3"))
		fillIn(tab, "dialog [name=by]", "Bo")
		tab.Press("Enter")
		tab.Await(rig.Says("dialog", "This is the order of Ada, not yours"))
		require.Len(t, c.StandingOrders(), 1)
		tab.Press("Space")
		rig.Press(tab, "End the order")
		tab.Await(rig.Outcome("done", "the order red-flag is cancelled") + " && !document.querySelector('#orders') && " + rig.Outcome("failed", "the order does NOT stand"))
		require.Equal(t, "normal", *rig.Decoded[describe.Zone](c, "GET", "/v1/zones/F2", "").Mode)
	})
}

// A standing order's times are in the browser's time zone, which the preview names.
func TestAnOrdersTimesAreInTheBrowsersZone(t *testing.T) {
	rig.OnFourFeeders(t, func(t *testing.T, c *rig.Cluster, tab *pagetest.Tab) {
		tab.InZone("America/Los_Angeles")
		rig.Press(tab, "Give a standing order")
		rig.Press(tab, "Preview…")
		tab.Await(rig.Says("#give", "Nothing is ordered: the list"))
		rig.Press(tab, "List every feeder that has the mode")
		for start, problem := range map[string]string{
			"soon": "the start: give a time such as", "00:00": "has passed today", "2090-03-12 02:30": "no such date or time",
			"2089-11-06 01:30": "comes twice", "2090-05-02 06:00": "the end: it must come after the start",
		} {
			draft(tab, map[string]string{"order": "may", "at": start, "until": "2090-05-01 20:00"})
			tab.Await(rig.Says("#give .verdict", problem) + " && !document.querySelector('dialog')")
		}
		draft(tab, map[string]string{"at": "2090-05-01 06:00"})
		tab.Await(rig.Says("#window", "from 2090-05-01 06:00:00 PDT until 2090-05-01 20:00:00 PDT"))
		rig.Sign(tab, "Ada", "wind")
		tab.Await(rig.Outcome("done", "stands from 2090-05-01 06:00:00 PDT until 2090-05-01 20:00:00 PDT") + " && " + rig.Says("#orders", "scheduled in 4 of 4"))
		require.False(t, c.TripsFast())

		c.Open(tab, "#orders&token="+c.Tokens[api.Read])
		tab.Await(rig.Shows("reading only") + " && " + rig.Says("#orders", "Given by Ada") + " && !document.querySelector('main button')")
	})
}

func TestAnOrderFromTheConsoleStartsAndEndsByItself(t *testing.T) {
	rig.OnFourFeeders(t, func(t *testing.T, c *rig.Cluster, tab *pagetest.Tab) {
		rig.Press(tab, "Standing orders")
		tab.Eval(fmt.Sprintf(`Date.now = () => %d`, time.Now().UnixMilli())) // the bubble has its own date
		draft(tab, map[string]string{"order": "brief", "list": "F2, F4", "at": "+1m", "until": "+100s"})
		rig.Sign(tab, "Ada", "wind")
		tab.Await(rig.Says("#orders", "scheduled in 2 of 2") + " && outcomes[0].detail")
		order := c.StandingOrders()[0]
		time.Sleep(time.Until(order.At))
		tab.Await(rig.Outcome("done", "NOW: it is met in 2 feeders"))
		time.Sleep(time.Until(order.Until))
		tab.Await(rig.Outcome("done", outdated+": the order does NOT stand") + " && !document.querySelector('#orders')")
		require.Empty(t, c.StandingOrders())
	})
}

func TestTheConsoleMarksAnOrderThatNoLogHas(t *testing.T) {
	rig.OnFourFeeders(t, func(_ *testing.T, c *rig.Cluster, tab *pagetest.Tab) {
		for zone := range c.Plan.Zones {
			c.Without(node.Agent(zone, 0), node.Agent(zone, 1), node.Agent(zone, 2))
		}
		c.Call("PUT", rig.BriefRedFlag, rig.FastTrip)
		rig.Press(tab, "Standing orders")
		tab.Await(rig.Says("#orders", "in NO zone's log yet") + " && " + rig.Shows("No log can be read in 4 feeders"))
	})
}

func TestTheConsoleShowsAHeldUpFeederAsShortOfFastTrip(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		c := rig.RunningSideSteps(t, w)
		silent, aside := c.LastAwaited()
		relay := &c.Plan.Zones[0].Relays[silent]
		restore := c.Without(node.Relay(0, silent))
		c.Call("PUT", rig.BriefRedFlag, c.FirstOnly())
		c.Await("the side step", func() bool { return c.Groups()[0] == aside })
		c.Operate(tab)
		short := fmt.Sprintf("is NOT in fast-trip, since %s is silent. %[1]s may still reclose.", relay.Name)
		tab.Await(rig.Says("#held-up", short) + " && " + rig.Says("#orders table", relay.Name) + " && " + rig.Says(".tile.alarm", "STALLED") + " && !" + rig.Says("#modes", "in fast-trip"))
		c.OpenFeeder(tab)
		tab.Await(rig.Shows(short) + " && " + rig.Shows("once no standing order asks") + " && " + rig.Says("#orders", "unmet here"))
		restore()
		tab.Await(rig.Says("#orders .good", "met here") + " && !" + rig.Shows("is NOT in fast-trip"))
	})
}

func TestAFeederThatHasOnlyStoppedReclosingIsNotInFastTrip(t *testing.T) {
	inConsole(t, rig.RunningSideSteps, func(_ *testing.T, c *rig.Cluster, tab *pagetest.Tab) {
		relays := c.Plan.Zones[0].Relays
		silent := slices.IndexFunc(relays, func(r plan.Relay) bool { return !r.Settings(r.Default()).Recloses() })
		c.Without(node.Relay(0, silent))
		c.Call("PUT", rig.BriefRedFlag, c.FirstOnly())
		tab.Await(rig.Shows("It is NOT in fast-trip, since " + relays[silent].Name + " is silent. It has only stopped reclosing."))
	})
}

// If its API is lost, or hears no leader of any feeder on show, an open page links to the same view at the other APIs. Sign in
// there with the same token. Events and outcomes stay behind.
func TestTheConsoleSaysWhereToGoWhenItsAPIIsLost(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		c := rig.RunningTwo(t, w, rig.WithModes)
		c.Must("PUT", rig.RedFlag, rig.FastTrip)
		c.Open(tab, "#feeder=F2&token="+c.Tokens[api.Operate])
		const link = `document.querySelector('#others a')`
		tab.Await(rig.Says("#orders .good", "met here") + " && !" + link)
		heal := c.Network.Cut(node.Operator(1))
		tab.Await(link + " && " + rig.Shows("no agent answers"))
		heal()
		tab.Await("!" + link)

		c.Stops[node.Operator(1)]()
		tab.Await(link + " && " + rig.Shows("The API has not answered"))
		require.Equal(t, []any{c.Urls[0] + "/#feeder=F2"}, tab.Eval(`[...document.querySelectorAll('#others a')].map(a => a.href)`))
		c.URL = c.Urls[0]
		c.Open(tab, "#"+url.Values{"feeder": {"F2"}, "token": {c.Tokens[api.Operate]}}.Encode())
		tab.Await(rig.Says("#orders .good", "met here"))
	})
}

// "Sites and transfers" asks for a transfer or an island, and returns it. It says which transfers the feeder can serve in fast
// trip, and why it declines the others.
func TestARestorationOnAFireDayInTheConsole(t *testing.T) {
	inConsole(t, rig.RunningModes, func(_ *testing.T, c *rig.Cluster, tab *pagetest.Tab) {
		c.SwitchesAreHome()
		c.Must("PUT", rig.RedFlag, rig.FastTrip)
		tab.Await(rig.Says("#fire-day", "can serve F2-to-F1") + " && " + rig.Says("#fire-day", "declines F1-to-F2: "))
		rig.Press(tab, "Ask for F2-to-F1")
		rig.Sign(tab, "Ada", "a pole is down")
		tab.Await(rig.Outcome("done", "its tie may close") + " && " + rig.Says("#modes", "F2-to-F1+fast-trip, NOT fast-trip") + " && " + rig.Says("#orders", "unmet here"))
		rig.Press(tab, "Return F2-to-F1")
		rig.Sign(tab, "Ada", "mended")
		tab.Await(rig.Says("#orders .good", "met here"))
	})
}
