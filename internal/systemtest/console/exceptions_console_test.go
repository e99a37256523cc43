package console_test

import (
	"fmt"
	"net/url"
	"testing"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

const fireOrder = "/v1/orders/fire?wait=30s&by=Ada"

func TestNothingIsGreenBesideABypass(t *testing.T) {
	inConsole(t, rig.RunningModes, func(_ *testing.T, c *rig.Cluster, tab *pagetest.Tab) {
		_, name := c.FirstMover()
		c.Must("PUT", fireOrder, rig.FastTrip)
		rig.Press(tab, "Declare out "+name)
		rig.Sign(tab, "Ada", "maintenance")
		tab.Await(rig.Says("#diagram .trouble", "bypassed") + " && " + rig.Says("#orders .warning", "met with exceptions here") + " && !document.querySelector('#orders .good')")
		tab.Eval(`location.hash = unprotectedLink`)
		tab.Await(rig.Says("#bypassed", name) + " && document.querySelector('#lines.false')")
	})
}

func TestTheLinesOfAnOrderThatHasEndedSaySo(t *testing.T) {
	inConsole(t, rig.RunningModes, func(_ *testing.T, c *rig.Cluster, tab *pagetest.Tab) {
		c.Must("PUT", fireOrder, rig.FastTrip)
		tab.Eval(`location.hash = unprotectedLink + '=fire'`)
		tab.Await(rig.Says("#lines.true", "Every line"))
		c.Must("DELETE", fireOrder, "")
		tab.Await(rig.Says("#lines", "it has ended") + " && !now.failure && !" + rig.Shows("Every line"))
	})
}

func TestCancellingNamesAllThatKeepsAFeederAndIsShownAsSaved(t *testing.T) {
	inConsole(t, rig.RunningWithTags, func(_ *testing.T, c *rig.Cluster, tab *pagetest.Tab) {
		tagged, name := c.FirstMover()
		c.Must("PUT", "/v1/zones/F2/mode"+rig.LongWait, rig.FastTrip)
		c.Must("PUT", fireOrder, rig.FastTrip)
		c.Turn(tagged, "tag on")
		tab.Await(rig.Says("#relays", "hot-line tag"))
		rig.Press(tab, "Cancel the order fire")
		tab.Await(rig.Says("dialog", name+" has a hot-line tag") + " && " + rig.Says("dialog", "F2 stays in fast-trip") + " && " + rig.Says("dialog", "ctl cancel fire --despite-holds"))
		rig.Sign(tab, "Ada", "calm")
		tab.Await(rig.Outcome("failed", "SAVED, BUT NOT MET") + " && " + rig.Says("#orders", "It is cancelled, by Ada") + " && " + rig.Says("#orders button", "Cancel again"))
	})
}

func TestAMistakeInADeclarationLeavesItsDialogOpen(t *testing.T) {
	inConsole(t, rig.RunningModes, func(_ *testing.T, c *rig.Cluster, tab *pagetest.Tab) {
		rig.Press(tab, "Declare "+c.Plan.Zones[0].Name+" abnormal")
		for name, text := range map[string]string{"id": "SO-1", "others": "F2 F6", "by": "Ada"} {
			fillIn(tab, "dialog [name="+name+"]", text)
		}
		tab.Press("Enter")
		tab.Await(rig.Says("dialog #problem", "No feeder is named F2 F6"))
	})
}

func TestARelayThatIsHandedBackCanBePutBackAndTheRecordSaysWhatWasDone(t *testing.T) {
	inConsole(t, rig.RunningModes, func(_ *testing.T, c *rig.Cluster, tab *pagetest.Tab) {
		id, name := c.FirstMover()
		c.Turn(id, fmt.Sprint("panel ", c.InMode(plan.FastTrip)[id.Index()]))
		tab.Await(rig.Says("#relays .alarm", "local control"))
		c.Turn(id, "local off")
		tab.Await(rig.Says("#relays .alarm", "it can be put back"))
		rig.Press(tab, "Put back "+name)
		rig.Sign(tab, "Ada", "done")
		tab.Await(rig.Outcome("done", "The relay is back"))
		c.Must("PUT", rig.There+"/position?by=Ada", `{"position": "home"}`)

		tab.Eval(fmt.Sprintf(`Date.now = () => %d; location.hash = auditLink`, rig.Amid().UnixMilli()))
		rig.Press(tab, "Show actions")
		tab.Await(rig.Says("#actions", "put back "+name) + " && " + rig.Says("#actions", "give the position home of F1-to-F2"))
	})
}

func TestASoundFeederOnSlowLinksIsLiveInTheConsole(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		tab, links := pagetest.NewTab(t), rig.NewNetwork(w)
		c := rig.RunningSideSteps(t, links)
		links.Spoil(400*time.Millisecond, 401*time.Millisecond, 0)
		time.Sleep(30 * time.Second)
		c.Operate(tab)
		tab.Eval(fmt.Sprintf("location.hash = %q", url.Values{"feeder": {c.Plan.Zones[0].Name}}.Encode()))
		tab.Await(`now.watch?.zone.state === 'live'`)
	})
}
