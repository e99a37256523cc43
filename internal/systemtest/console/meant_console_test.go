package console_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestTheConsoleCancelsOnlyTheOrderThatItsDialogShowed(t *testing.T) {
	rig.OnFourFeeders(t, func(t *testing.T, c *rig.Cluster, tab *pagetest.Tab) {
		const fire = "/v1/orders/fire?by=Ada&wait=20s"
		c.Must("PUT", fire, `{"mode":"fast-trip","zones":["F2"]}`)
		rig.Press(tab, "Standing orders")
		rig.Press(tab, "Cancel the order fire")
		tab.Await(rig.Says("dialog", "1 feeder: F2"))
		c.Must("DELETE", fire, "")
		time.Sleep(2 * time.Second)
		c.Must("PUT", fire, `{"mode":"fast-trip","zones":["F3"]}`)
		rig.Sign(tab, "Ada", "")
		tab.Await(`document.querySelector('.outcome:not(.waiting)')`)
		orders := c.StandingOrders()
		require.Len(t, orders, 1)
		require.Equal(t, []string{"F3"}, orders[0].Zones)
	})
}

func TestTheConsoleGuessesNoDateAndDropsNoFeedersPast(t *testing.T) {
	inConsole(t, rig.Running, func(t *testing.T, _ *rig.Cluster, tab *pagetest.Tab) {
		for _, typed := range []string{"23:59Z", "23:59-12:00"} {
			require.Contains(t, tab.Eval(`try { comingTime('the start', '`+typed+`') } catch (e) { e.message }`), "another day in that zone")
		}
		tab.Eval(`{
			const real = fetch, had = ordered => ({periods: [{from: '2026-05-01T00:00:00Z', to: '2026-05-01T01:00:00Z', ordered, achieved: ordered}]});
			window.fetch = (url, more) => url.startsWith('v1/history') ? Response.json({to: '2026-05-02T00:00:00Z', feeders: [had('normal'), had('fast-trip')]}) : real(url, more);
			periodTable({}).then(shown => window.pasts = html('div', {}, shown).textContent), null;
		}`)
		tab.Await(`window.pasts`)
		require.Regexp(t, "normal.*has been removed.*fast-trip", tab.Eval(`window.pasts`))
	})
}

func TestACancellingThatNamesItsEditionEndsAGivingThatWaits(t *testing.T) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		heal := c.Network.Cut(rig.Operator)
		given := time.Now().Truncate(time.Second).Add(2 * time.Second)
		time.Sleep(time.Until(given))
		require.Empty(t, c.Keyed(1, "give", "PUT", rig.RedFlag, rig.FastTrip))
		time.Sleep(5 * time.Second)
		require.Equal(t, reply.NotCertified, c.Keyed(0, "waits", "PUT", rig.HastyRedFlag, rig.FastTrip))
		require.Empty(t, c.Keyed(1, "end", "DELETE", rig.RedFlag+"&given_at="+given.UTC().Format(time.RFC3339), ""))
		heal()
		time.Sleep(10 * time.Second)
		require.False(t, c.TripsFast())
	})
}
