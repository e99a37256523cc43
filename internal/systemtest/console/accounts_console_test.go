package console_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestTheConsoleGivesATrueAccountOfARequestThatTimedOut(t *testing.T) {
	inConsole(t, rig.RunningModes, func(t *testing.T, c *rig.Cluster, tab *pagetest.Tab) {
		c.SwitchesAreHome()
		tie := c.SwitchOf(plan.Restoration)
		var relays []node.ID
		for r, relay := range c.Plan.Zones[0].Relays {
			if !relay.IsFuse() {
				relays = append(relays, node.Relay(0, r))
			}
		}
		restore := c.Without(relays...)
		tab.Await(rig.Shows("relays are silent") + " && " + transferRow(tie, "not asked for"))
		rig.Press(tab, "Ask for "+tie)
		rig.Sign(tab, "Ada", "")
		tab.Await(transferRow(tie, "being asked for, NOT permitted"))
		tab.Await(rig.Outcome("failed", "It counts as open"))
		restore()
		tab.Await(transferRow(tie, "no request stands; it counts as open, and must stay so") + " && " + rig.Shows(tie+" was asked for and got no permit"))
		require.NotContains(t, tab.Eval("document.body.innerText"), "its protection")
	})
}

func TestTheConsoleSaysWhichFeedersAnOrdersEndLeavesInFastTrip(t *testing.T) {
	rig.OnFourFeeders(t, func(_ *testing.T, c *rig.Cluster, tab *pagetest.Tab) {
		const kept = "until normal is ordered: F2 in fast-trip"
		c.Must("PUT", "/v1/zones/F2/mode"+rig.LongWait, rig.FastTrip)
		tab.Await(rig.Shows("1 in fast-trip"))
		setClock := func(to time.Time) { tab.Eval(fmt.Sprintf("Date.now = () => %d, null", to.UnixMilli())) }
		setClock(time.Now())
		rig.Press(tab, "Standing orders")
		draft(tab, map[string]string{"order": "red-flag", "until": "+1h", "list": "F2\nF3"})
		tab.Await(rig.Says("dialog", kept) + " && !" + rig.Says("dialog", "F3 in fast-trip"))
		rig.Sign(tab, "Ada", "")
		tab.Await(rig.Outcome("done", "red-flag"))
		c.Must("DELETE", "/v1/orders/red-flag?by=Ada&wait=20s", "") // to the page, this is as good as an hour's wait
		setClock(time.Now().Add(time.Hour))
		tab.Await(rig.Says(".outcome", "the order has ended") + " && " + rig.Says(".outcome", kept))
	})
}

func TestTheConsoleCallsAnOrderThatLosesSavedAndACancelledOnePast(t *testing.T) {
	rig.OnFourFeeders(t, func(t *testing.T, c *rig.Cluster, tab *pagetest.Tab) {
		c.Must("PUT", rig.RedFlag, `{"mode":"fast-trip","zones":["F2"]}`)
		rig.Press(tab, "Standing orders")
		tab.Await(rig.Shows("It stands until") + " && document.querySelector('#give')")
		tab.Eval(`document.querySelector('#give').mode.value = 'normal'`)
		draft(tab, map[string]string{"order": "calm", "list": "F2"})
		rig.Sign(tab, "Ada", "")
		tab.Await(rig.Outcome("failed", "SAVED, BUT NOT MET"))

		c.Must("DELETE", "/v1/orders/calm?by=Ada", "")
		c.Without(node.Agent(1, 0), node.Agent(1, 1))
		require.Error(t, c.Call("DELETE", rig.RedFlag, "").Refusal())
		tab.Await(rig.Says("#orders", "it is cancelled, and") + " && " + rig.Says("#orders", "It was to stand") + " && !" + rig.Says("#orders", "It stands"))
	})
}

func TestAHoldCanBeRepeatedInTheConsoleBeforeItsZoneIsHeard(t *testing.T) {
	inConsole(t, runningOnANetwork, func(t *testing.T, c *rig.Cluster, tab *pagetest.Tab) {
		feeder := c.Plan.Zones[0].Name
		heal := c.World.(*rig.Network).Cut(c.Agents()...)
		rig.Press(tab, "Hold "+feeder)
		rig.Sign(tab, "Ada", "")
		rig.Press(tab, "Repeat: Hold "+feeder)
		tab.Await(rig.Outcome("waiting", feeder))
		heal()
		tab.Await(rig.Outcome("done", "certified"))
		require.Len(t, c.HoldsOf(0), 1)
	})
}

func TestAHalfFilledOrderOutlastsALookAtAFeeder(t *testing.T) {
	rig.OnFourFeeders(t, func(t *testing.T, _ *rig.Cluster, tab *pagetest.Tab) {
		rig.Press(tab, "Standing orders")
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
	inConsole(t, rig.Running, func(t *testing.T, _ *rig.Cluster, tab *pagetest.Tab) {
		text := `switchText({zone: {}, ties: new Map([['T', {known: true, driven: true, connected: true, position: 'away'}]])}, {name: 'T'})`
		require.Equal(t, "its switchgear is away, as asked", tab.Eval(text))
	})
}
