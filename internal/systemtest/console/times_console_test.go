package console_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestTheConsoleReadsAndShowsTimesAsPeopleMeanThem(t *testing.T) {
	inConsole(t, rig.RunningSideSteps, func(t *testing.T, c *rig.Cluster, tab *pagetest.Tab) {
		tab.InZone("America/Los_Angeles")
		c.Must("PUT", rig.RedFlag, rig.Between(0, time.Hour))
		ends := c.StandingOrders()[0].Until.Format(time.RFC3339)
		tab.Await(rig.Says(".events", "red-flag"))
		require.NotContains(t, tab.Eval("document.body.innerText"), ends[:len(ends)-1], "an event gives the end in UTC")

		row := `periodRow({from: '2026-05-01T00:00:00Z', to: '2026-05-01T06:53:27Z', ordered: 'normal', achieved: 'normal'}).cells[1].textContent`
		require.Equal(t, "6 h 53 min 27 s", tab.Eval(row))

		tab.Eval(`standingFacts('gone', {mode: 'fast-trip', until: '2000-01-01T00:00:00Z'}, [])({}).then(facts => window.ended = facts.present), null`)
		tab.Await(`window.ended?.met && window.ended.text.includes('its time is up')`)

		tab.Eval(`Date.now = () => Date.parse('2026-05-01T23:07:00-07:00'), null`)
		require.Equal(t, "2026-05-11T03:00:00.000Z", tab.Eval(`comingTime('the end', '20:00', comingTime('the start', '2026-05-10 06:00'))`))
		for typed, want := range map[string]string{
			`'22:55', '23:30'`:           "2026-05-02T05:55:00.000Z 2026-05-02T06:30:00.000Z",
			`'23:30', '01:00'`:           "2026-05-01T06:30:00.000Z 2026-05-01T08:00:00.000Z",
			`'', '23:30'`:                "2026-05-01T06:07:00.000Z 2026-05-02T06:30:00.000Z",
			`'2026-05-01', '2026-05-01'`: "2026-05-01T07:00:00.000Z 2026-05-02T07:00:00.000Z",
			`'2026-05-01', '2026-05-02'`: "2026-05-01T07:00:00.000Z 2026-05-03T07:00:00.000Z",
			`'', '2026-05-01'`:           "2026-05-01T06:07:00.000Z 2026-05-02T07:00:00.000Z",
			`'2026-03-07', '2026-03-08'`: "2026-03-07T08:00:00.000Z 2026-03-09T07:00:00.000Z",
			`'-2h', '-1h30m'`:            "2026-05-02T04:07:00.000Z 2026-05-02T04:37:00.000Z",
		} {
			require.Equal(t, want, tab.Eval(`Object.values(historySpan(`+typed+`)).join(' ')`), typed)
		}
	})
}

func TestTheConsoleSaysThatAFeederWithNoLeaderKeepsItsMode(t *testing.T) {
	inConsole(t, rig.RunningSideSteps, func(_ *testing.T, c *rig.Cluster, tab *pagetest.Tab) {
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		c.Without(c.Agents()[:2]...)
		tab.Await(rig.Shows("no leader answers; it keeps its mode"))

		tab.Eval(`location.hash = '#feeder=F99'`)
		tab.Await(rig.Says(".verdict", "F99") + " && !" + rig.Shows("it keeps its mode"))
	})
}

func TestAPreviewCountsNoMoveThatAnotherOrderPrevents(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningSideSteps(t, w)
		c.Must("PUT", rig.RedFlag, rig.FastTrip)
		part := rig.Decoded[control.Preview](c, "GET", "/v1/mode?mode=normal", "").Zones[0]
		require.Equal(t, []int{0, 0, 0, 1}, []int{part.Relays, part.Waves, len(part.Moves), len(part.Obstacles)})
	})
}
