package room_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/users"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func typeIn(tab *pagetest.Tab, selector, text string) {
	tab.Reach(fmt.Sprintf("document.querySelector(%q)", selector))
	tab.Type(text)
}

// downloaded waits for a file whose name starts so.
func downloaded(tab *pagetest.Tab, dir, start string) string {
	var text []byte
	tab.Until("a download", func() bool {
		if found, _ := filepath.Glob(filepath.Join(dir, start+"*.csv")); len(found) == 1 {
			text, _ = os.ReadFile(found[0])
		}
		return len(text) > 0
	})
	return string(text)
}

func TestADayOfSwitchingInTheConsole(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		tab, dir := pagetest.NewTab(t), t.TempDir()
		c := rig.RunningSideSteps(t, w)
		tab.SaveDownloads(dir)
		silent, _ := c.LastAwaited()
		restore := c.Without(node.Relay(0, silent))
		c.Call("PUT", "/v1/orders/fire?wait=15s&by=Bo", fire)
		c.Operate(tab)
		rig.Press(tab, "Lines not in fast trip")
		tab.Await(rig.Says("#unprotected", "is silent") + " && " + rig.Says("#lines", " km on 1 of"))
		rig.Press(tab, "Lines as CSV")
		require.NotEmpty(t, rowsOf(t, downloaded(tab, dir, "unprotected")))
		rig.Press(tab, first(c))
		tab.Await(rig.Says("#diagram", "waited for") + " && " + rig.Says("#diagram", " km, may be slow") + " && " + rig.Says("#unprotected", "may reclose"))
		restore()
		tab.Await(`!document.querySelector('#unprotected')`)

		rig.Press(tab, "Declare "+first(c)+" abnormal")
		tab.Await(rig.Says("dialog", "added load may trip it"))
		typeIn(tab, "dialog [name=id]", "SO-12")
		rig.Sign(tab, "Ada", "load moved")
		tab.Await(rig.Outcome("done", "declared abnormal") + " && " + rig.Says("#abnormal", "load moved") + " && " + rig.Says("#modes", "(abnormal)"))
		rig.Press(tab, "Release the declaration SO-12 on "+first(c))
		rig.Sign(tab, "Ada", "switched back")
		tab.Await(`!document.querySelector('#abnormal') && ` + rig.Outcome("done", "is released"))

		rig.Press(tab, "← all feeders")
		rig.Press(tab, "Record")
		tab.Eval(fmt.Sprintf(`Date.now = () => %d`, rig.Amid().UnixMilli()))
		typeIn(tab, "#ask-actions [name=person]", "ada")
		rig.Press(tab, "Show actions")
		tab.Await(rig.Says("#actions", "end the declaration (SO-12)") + " && !" + rig.Says("#actions", "Bo"))
		typeIn(tab, "#ask-totals textarea", "Feeder\n\""+strings.ReplaceAll(first(c), `"`, `""`)+`"`)
		rig.Press(tab, "Totals as CSV")
		totals := rowsOf(t, downloaded(tab, dir, "totals"))
		require.Equal(t, first(c), totals[len(totals)-2]["feeder"])
		require.NotEqual(t, "0", totals[len(totals)-2]["fast_trip_s"])
		require.Equal(t, false, tab.Eval(`Boolean(window.run || document.querySelector('img'))`), "names stay text")
	})
}

func TestTheConsoleGivesTiesTheirPositionsAndSaysWhatMayBeRebooted(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		c := rig.RunningModes(t, w)
		names := restartTies(c)
		c.Operate(tab)
		rig.Press(tab, "Ties")
		rig.Press(tab, "Choose each one's last position")
		rig.Press(tab, "Give the positions…")
		rig.Sign(tab, "Ada", "after the patch")
		tab.Await(rig.Outcome("done", fmt.Sprintf("%d of %[1]d have", len(names))) + " && " + rig.Says("#ties", "no tie was waiting"))

		tab.Eval(`location.hash = machinesLink`)
		tab.Await(rig.Says("#machines", "yes, by itself") + " && " + rig.Says("#machines", "no API that is known to work would be left"))
		c.Without(node.Agent(0, 0))
		tab.Await(rig.Says("#machines", "would stop"))
	})
}

func TestAnOperatorIsToldWhatWouldBeRefused(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		c := rig.RunningModes(t, w)
		c.Hire("bo", users.Operator, "*").Must("PUT", "/v1/orders/theirs?wait=30s", rig.SecondOnly)
		cy := c.Hire("cy", users.Operator, "F2")
		cy.Must("PUT", "/v1/orders/mine?wait=30s", rig.SecondOnly)
		preview := rig.Decoded[control.Preview](cy, "POST", "/v1/preview", fire)
		require.Equal(t, []int{1, 0}, []int{len(preview.Zones[0].Obstacles), len(preview.Zones[1].Obstacles)})
		require.Contains(t, preview.Zones[0].Obstacles[0], "outside the zones of cy")
		c.Open(tab, "#orders&token="+cy.Tokens[api.Operate])
		tab.Await(rig.Shows("theirs: fast-trip") + ` && document.querySelector('[aria-label="Cancel the order mine"]')`)
		require.Nil(t, tab.Eval(`document.querySelector('[aria-label="Cancel the order theirs"]')`))
	})
}
