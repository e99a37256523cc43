package api_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestTheConsoleGivesATrueAccountOfARequestThatTimedOut(t *testing.T) {
	inConsole(t, runningModes, func(t *testing.T, c *cluster, tab *pagetest.Tab) {
		c.switchesAreHome()
		tie := c.switchOf(plan.Restoration)
		var relays []node.ID
		for r, relay := range c.plan.Zones[0].Relays {
			if !relay.IsFuse() {
				relays = append(relays, node.Relay(0, r))
			}
		}
		restore := c.without(relays...)
		tab.Await(shows("relays are silent") + " && " + transferRow(tie, "not asked for"))
		press(tab, "Ask for "+tie)
		sign(tab, "Ada", "")
		tab.Await(transferRow(tie, "being asked for, NOT permitted"))
		tab.Await(outcome("failed", "It counts as open"))
		restore()
		tab.Await(transferRow(tie, "no request stands; it counts as open, and must stay so") + " && " + shows(tie+" was asked for and got no permit"))
		require.NotContains(t, tab.Eval("document.body.innerText"), "its protection")
	})
}

func TestTheConsoleSaysWhichFeedersAnOrdersEndLeavesInFastTrip(t *testing.T) {
	onFourFeeders(t, func(_ *testing.T, c *cluster, tab *pagetest.Tab) {
		const kept = "until normal is ordered: F2 in fast-trip"
		c.must("PUT", "/v1/zones/F2/mode"+longWait, fastTrip)
		tab.Await(shows("1 in fast-trip"))
		setClock := func(to time.Time) { tab.Eval(fmt.Sprintf("Date.now = () => %d, null", to.UnixMilli())) }
		setClock(time.Now())
		press(tab, "Standing orders")
		draft(tab, map[string]string{"order": "red-flag", "until": "+1h", "list": "F2\nF3"})
		tab.Await(says("dialog", kept) + " && !" + says("dialog", "F3 in fast-trip"))
		sign(tab, "Ada", "")
		tab.Await(outcome("done", "red-flag"))
		c.must("DELETE", "/v1/orders/red-flag?by=Ada&wait=20s", "") // to the page, this is as good as an hour's wait
		setClock(time.Now().Add(time.Hour))
		tab.Await(says(".outcome", "the order has ended") + " && " + says(".outcome", kept))
	})
}

func TestTheConsoleCallsAnOrderThatLosesSavedAndACancelledOnePast(t *testing.T) {
	onFourFeeders(t, func(t *testing.T, c *cluster, tab *pagetest.Tab) {
		c.must("PUT", redFlag, `{"mode":"fast-trip","zones":["F2"]}`)
		press(tab, "Standing orders")
		tab.Await(shows("It stands until") + " && document.querySelector('#give')")
		tab.Eval(`document.querySelector('#give').mode.value = 'normal'`)
		draft(tab, map[string]string{"order": "calm", "list": "F2"})
		sign(tab, "Ada", "")
		tab.Await(outcome("failed", "SAVED, BUT NOT MET"))

		c.must("DELETE", "/v1/orders/calm?by=Ada", "")
		c.without(node.Agent(1, 0), node.Agent(1, 1))
		require.Error(t, c.call("DELETE", redFlag, "").refusal())
		tab.Await(says("#orders", "it is cancelled, and") + " && " + says("#orders", "It was to stand") + " && !" + says("#orders", "It stands"))
	})
}

func TestAHoldCanBeRepeatedInTheConsoleBeforeItsZoneIsHeard(t *testing.T) {
	inConsole(t, runningOnANetwork, func(t *testing.T, c *cluster, tab *pagetest.Tab) {
		feeder := c.plan.Zones[0].Name
		heal := c.world.(*network).cut(c.agents()...)
		press(tab, "Hold "+feeder)
		sign(tab, "Ada", "")
		press(tab, "Repeat: Hold "+feeder)
		tab.Await(outcome("waiting", feeder))
		heal()
		tab.Await(outcome("done", "certified"))
		require.Len(t, c.holdsOf(0), 1)
	})
}

func TestAHalfFilledOrderOutlastsALookAtAFeeder(t *testing.T) {
	onFourFeeders(t, func(t *testing.T, _ *cluster, tab *pagetest.Tab) {
		press(tab, "Standing orders")
		tab.Await(`document.querySelector('#give')`)
		tab.Eval(`document.querySelector('#give').mode.value = 'normal'`)
		fillIn(tab, "#give [name=order]", "red-flag")
		fillIn(tab, "#give [name=list]", "F2")
		tab.Eval(`location.hash = '#feeder=F2'`)
		tab.Await(`document.querySelector('#diagram')`)
		tab.Eval(`history.back()`)
		tab.Await(`document.querySelector('#give')`)
		require.Equal(t, "normal,red-flag,,,F2", tab.Eval(`String([...new FormData(document.querySelector('#give')).values()])`))
	})
}

func TestTheConsoleSaysOnceWhereSwitchgearIs(t *testing.T) {
	inConsole(t, running, func(t *testing.T, _ *cluster, tab *pagetest.Tab) {
		text := `switchText({zone: {}, ties: new Map([['T', {known: true, driven: true, connected: true, position: 'away'}]])}, {name: 'T'})`
		require.Equal(t, "its switchgear is away, as asked", tab.Eval(text))
	})
}
