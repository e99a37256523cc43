package main

import (
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/report/reporttest"
)

func TestCtlGivesListsAndCancelsStandingOrders(t *testing.T) {
	inBothLayouts(t, "--pack=1", func(t *testing.T, layout string) {
		cluster, ctl := trainWithModes(t, layout)
		list := write(t, "today.csv", "\ufeffFeeder,Wind\r\nF1,40\r\nF77,35\r\nF1,40\r\nF88,30\r\n")
		order := "mode fast-trip --id red-flag --by Ada --list " + list
		require.Contains(t, ctl(0, order+" --preview --at 2099-05-01T06:00 --time-zone America/Los_Angeles"), `"at": "2099-05-01T13:00:00Z"`)
		require.Contains(t, ctl(2, "mode fast-trip --all --until +1h"), "add --id")
		require.Regexp(t, "the order red-flag stands.*1 of 3 feeders are in fast-trip.*F77.*F88", ctl(2, order))
		require.Contains(t, ctl(2, "mode normal --all"), "F1: it follows the order red-flag for fast-trip by Ada")
		require.Contains(t, ctl(0, "orders"), `"id": "red-flag"`)
		require.Contains(t, ctl(2, "cancel red-flag --by Bob"), "anothers_order")

		ctl(0, "mode fast-trip F2 --id later --at +1s")
		bothFast := regexp.MustCompile(`(?s)("mode": "fast-trip",\s+"ordered_mode".*){2}`)
		for end := time.Now().Add(time.Minute); !bothFast.MatchString(ctl(0, "utility")); {
			require.True(t, time.Now().Before(end), "the order has not started")
			time.Sleep(100 * time.Millisecond)
		}
		ctl(0, "cancel red-flag --by Bob --anyones")
		ctl(0, "cancel later")
		require.Contains(t, ctl(0, "orders"), `"orders": []`)
		require.Equal(t, 2, strings.Count(ctl(0, "utility"), `"mode": "normal"`))
		require.NoError(t, cluster.Process.Signal(syscall.SIGINT))
		cluster.exits(0)
	})
}

func TestStandingOrdersKeepTheirTimesThroughAnIslandAndALeadersDeath(t *testing.T) {
	sweeptest.Long(t)
	scenario := write(t, "standing.toml", `seed = 1
duration = "14s"
grid = {profile = "mixed", feeders = 2, relays = 16, sites = 4, seed = 3, fire_risk = 1, islands = 1}
event = [
  {kind = "island", planned = true, at = "1s", for = "3s"},
  {kind = "mode", stands = "timed", at = "1s", notice = "2s", for = "6s"},
  {kind = "kill", target = "leader", at = "6500ms", for = "1s"},
  {kind = "mode", stands = "until_cancelled", at = "9s", for = "2s"},
]`)
	require.Len(t, simulate(t, scenario).of(history.Cancelled, 0), 2)
	inBothLayouts(t, "--pack=1", func(t *testing.T, layout string) {
		out := reporttest.Dir(t)
		start(t, "run", scenario, "--out", out, layout).holds(out)
	})
}

func TestAnOrderStartsThoughACentreAndBothAPIsAreLostBeforeThen(t *testing.T) {
	sweeptest.Long(t)
	inBothLayouts(t, "a process each", func(t *testing.T, layout string) {
		c := deployCentres(t, layout == "--serve")
		allIn := func(mode string) func() bool {
			return func() bool {
				for id, relay := range c.relays {
					zone := c.plan.Zones[id.Zone()]
					number, _ := zone.Takes(mode)
					if zone.Relays[id.Index()].Fallback(relay.Group()) != zone.Ends(number)[id.Index()] {
						return false
					}
				}
				return true
			}
		}
		c.leadFrom(0)
		c.ctl(0, "mode", strings.Fields("fast-trip --all --id red-flag --at +5s"))
		centre, _, _ := c.losses(c.within[0]...)
		_, _, otherAPI := c.losses("o1")
		centre.begin()
		otherAPI.begin()
		c.await("the start", allIn(plan.FastTrip))

		otherAPI.end()
		c.awaitZones("a reading", func(answer) bool { return true })
		c.ctl(1, "cancel", []string{"red-flag"})
		centre.end()
		c.leadFrom(0)
		c.ctl(0, "mode", []string{plan.Normal, "--all"}) // which an order that stood would refuse
		require.True(t, allIn(plan.Normal)())
	})
}
