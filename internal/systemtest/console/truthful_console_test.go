package console_test

import (
	"fmt"
	"net/url"
	"testing"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func showFeeder(c *rig.Cluster, tab *pagetest.Tab, zone int) {
	name := c.Plan.Zones[zone].Name
	tab.Eval(fmt.Sprintf("location.hash = %q", url.Values{"feeder": {name}}.Encode()))
	tab.Await(rig.Says("h1", name) + " && document.querySelector('#diagram')")
}

func gaps(count int) string {
	return fmt.Sprintf("document.querySelectorAll('#diagram .gap').length === %d", count)
}

// The diagram breaks a line that a transfer or an island has opened. Sections beyond it are orange if another feeder supplies
// them, green in an island, and dashed if they are cut off or their source is not known. A sentence below it says the same.
func TestTheDiagramShowsWhereASectionIsFedFrom(t *testing.T) {
	inConsole(t, rig.RunningModes, func(_ *testing.T, c *rig.Cluster, tab *pagetest.Tab) {
		tie, island := c.SwitchOf(plan.Restoration), c.SwitchOf(plan.Island)
		home := gaps(0) + " && document.querySelector('#routes').textContent === '' && !" + rig.Says("#diagram", "fed from")
		tab.Await(home)
		c.Must("PUT", "/v1/transfers/"+tie+rig.LongWait, "")
		tab.Await(gaps(1) + " && " + rig.Says("#diagram", ": fed from F2") + " && " + rig.Says("#diagram", "closed tie to F2") + " && " + rig.Says("#routes", "counts as in force"))
		showFeeder(c, tab, 1)
		tab.Await(gaps(0) + " && " + rig.Says("#diagram", "closed tie to F1") + " && " + rig.Says("#routes", "is fed from F2") + " && !" + rig.Says("#diagram", "fed from"))
		showFeeder(c, tab, 0)
		c.Must("DELETE", "/v1/transfers/"+tie+rig.LongWait, "")
		tab.Await(home)

		c.Must("PUT", "/v1/islands/"+island+rig.LongWait, "")
		tab.Await(gaps(1) + " && " + rig.Says("#diagram", ": fed from the battery of "+island))
		c.Without(node.Site(c.Plan.Zones[0].Modes[modeNumber(c, island)-1].Switch))
		tab.Await(rig.Says("#diagram", "its source is not known") + " && " + rig.Says("#routes", "The position of "+island+" is not known"))
	})
}

func modeNumber(c *rig.Cluster, name string) int {
	number, _ := c.Plan.Zones[0].ModeNamed(name)
	return number
}

func TestTheDiagramFollowsSwitchgearThatAPersonOpens(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		tab, g := pagetest.NewTab(t), rig.RunningGeared(t, w, plan.Restoration, gateway.Modbus)
		g.Operate(tab)
		g.OpenFeeder(tab)
		g.Must("PUT", g.Path+rig.LongWait, "")
		tab.Await(rig.Says("#routes", g.Name+" is in force") + " && " + rig.Says("#diagram", ": fed from F2"))
		g.Turn("hand open")
		tab.Await(rig.Says("#routes", g.Name+" is open") + " && " + rig.Says("#diagram", "cut off") + " && !" + rig.Says("#diagram", "fed from"))
	})
}

func TestTheDiagramShowsATransferThatNeedsNoMode(t *testing.T) {
	inConsole(t, rig.Running, func(_ *testing.T, c *rig.Cluster, tab *pagetest.Tab) {
		c.Must("PUT", "/v1/transfers/F1-to-F2"+rig.LongWait, "")
		tab.Await(gaps(1) + " && " + rig.Says("#diagram", ": fed from F2") + " && !" + rig.Says(".notices", "not in force"))
		c.Must("DELETE", "/v1/transfers/F1-to-F2"+rig.LongWait, "")
		tab.Await(gaps(0) + " && !" + rig.Says("#diagram", "fed from"))
	})
}

func TestTheDialogOfATieWarnsThatAFastTripDeclinesIt(t *testing.T) {
	inConsole(t, rig.RunningModes, func(_ *testing.T, c *rig.Cluster, tab *pagetest.Tab) {
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		tab.Await(rig.Says("#modes .chip", "fast-trip"))
		rig.Press(tab, "Ask for "+c.SwitchOf(plan.Restoration))
		tab.Await(rig.Says("dialog .verdict", "will decline it while fast-trip is ordered"))
	})
}

func TestAPersonsChoiceIsTheReasonInAnyMode(t *testing.T) {
	inConsole(t, rig.RunningModes, func(_ *testing.T, c *rig.Cluster, tab *pagetest.Tab) {
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		mover := c.MoverOf(plan.FastTrip)
		c.Turn(mover, fmt.Sprint("panel ", c.Plan.Zones[0].Relays[mover.Index()].Default()))
		tab.Await(rig.Says(fmt.Sprintf("#relays td[title='%s'] ~ td .why", mover), "Because a person chose its group"))
	})
}

func TestAClosedTieIsDrawnClosedBesideAHold(t *testing.T) {
	inConsole(t, rig.RunningModes, func(_ *testing.T, c *rig.Cluster, tab *pagetest.Tab) {
		c.Must("PUT", "/v1/transfers/"+c.SwitchOf(plan.Restoration)+rig.LongWait, "")
		c.Call("PUT", c.Relay+"/hold?by=Crew", "")
		tab.Await(rig.Says("#holds", "Crew") + " && " + rig.Says("#sites", "counts as in force"))
		tab.Await(gaps(1) + " && " + rig.Says("#diagram", ": fed from F2") + " && " + rig.Says("#routes", "counts as in force"))
		c.Without(c.Agents()...)
		tab.Await(rig.Says("#diagram", "its source is not known"))
	})
}
