package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/host/hosttest"
	"github.com/epochrelay/epochrelay/internal/hosting/record/query"
)

// obeys requires an order to finish, which needs the pole, and then each API to reach a gateway by itself.
func (c *cellular) obeys(when, mode string) {
	c.t.Helper()
	began := time.Now()
	require.Contains(c.t, c.ctl("mode", mode, "F1", "--wait", "30s").exits(0), `"finished"`, when)
	c.t.Logf("%s, an order took %v", when, time.Since(began))
	c.ctl("report", c.plan.Sites[0].Name, "0", "--wait", "30s").exits(0)
	token := filepath.Join(c.folder("cc2"), "operate.token")
	answer := c.centre.shell(fmt.Sprintf(`curl -sS --noproxy '*' -H "Authorization: Bearer $(cat %q)" '%s/v1/zones/F1/gateways?wait=30s'`, token, secondAPI))
	var all picture.Gateways
	require.NoError(c.t, json.Unmarshal([]byte(answer), &all))
	require.True(c.t, slices.ContainsFunc(all.Gateways, func(g picture.Gateway) bool { return g.Name == "F1.R2" && g.Answers }), answer)
}

func (c *cellular) pole() (relay describe.Relay) {
	c.read(&relay, "show", "relay", "F1.R2")
	return relay
}

func (c *cellular) routeFiles() []string {
	paths, err := filepath.Glob(filepath.Join(c.dir, "cc?", "*", "routes-*.json"))
	require.NoError(c.t, err)
	return paths
}

func TestOrdersFinishBehindNAT(t *testing.T) {
	sweeptest.Long(t)
	inBothLayouts(t, "alone", func(t *testing.T, layout string) {
		const mappingLasts = 5 * time.Second
		c, centres := newCellular(t, layout, false, mappingLasts), []string{"cc1", "cc2", "cc3"}
		c.obeys("behind NAT", "fast-trip")

		c.giveAddress("198.51.100.51")
		c.obeys("after a change of address", "normal")

		c.eventually("every agent to follow", func() bool { return c.followed("cc2") >= 2 && c.followed("cc3") >= 2 })
		before := c.followed("cc2")
		c.modem.shell("nft add rule ip modem radio drop")
		time.Sleep(mappingLasts + time.Second)
		c.modem.shell("nft flush chain ip modem radio")
		c.obeys("after the mappings have expired", "fast-trip")
		c.eventually("a new mapping", func() bool { return c.followed("cc2") > before })

		c.kill(centres...)
		require.NotEmpty(t, c.routeFiles())
		for _, path := range c.routeFiles() {
			require.NoError(t, os.WriteFile(path, []byte("damaged"), 0o600))
		}
		c.start(centres...)
		c.awaitAPIs()
		c.obeys("after a restart of every agent, with no route left", "normal")
	})
}

// In 30 days, an idle metered relay uses about 6 MB with a `host`, counting both ways and IPv4 headers. Behind NAT, with up to
// six agents and APIs in all, it uses about 27 MB. Each further one adds about 4 MB.
func TestAnIdleRelayOnAMeteredLinkKeepsToItsBudget(t *testing.T) {
	sweeptest.Long(t)
	inBothLayouts(t, "alone", func(t *testing.T, layout string) {
		c, centres := newCellular(t, layout, true, 30*time.Second), []string{"cc1", "cc2", "cc3"}
		c.obeys("at first", "fast-trip")
		time.Sleep(35 * time.Second) // for its knocks to slow down
		began, before, followed := time.Now(), c.meter(), c.followed("cc1")
		time.Sleep(166 * time.Second) // three rounds
		monthly := float64(c.meter()-before) / time.Since(began).Hours() * 24 * 31 / 1e6
		t.Logf("%.1f MB in 31 days", monthly)
		require.Positive(t, monthly)
		require.Less(t, monthly, 30.0)
		require.Equal(t, followed, c.followed("cc1"), "no mapping has expired")

		var zone describe.Summary
		var stay query.Stay
		var relay describe.Relay
		c.eventually("a reading in mid-rest", func() bool {
			relay = c.pole()
			return *relay.AgeS > 20 && *relay.AgeS < 40
		})
		c.read(&zone, "show", "zone", "F1")
		require.True(t, relay.Metered && !relay.Stale)
		require.GreaterOrEqual(t, zone.MeteredAgeS, *relay.AgeS-1)
		c.read(&stay, "record", "F1.R2", began.Add(time.Minute).Format(time.RFC3339))
		require.Equal(t, []string{"fast-trip", ""}, []string{stay.Mode, stay.Doubt})

		promptly := func(what string, act func()) {
			began := time.Now()
			act()
			t.Logf("%s took %v", what, time.Since(began))
			if hosttest.RealClock() {
				require.Less(t, time.Since(began), 3*time.Second, what)
			}
		}
		promptly("an order", func() { c.obeys("after a long rest", "normal") })
		promptly("a restart of every agent, and an order", func() {
			c.kill(centres...)
			c.start(centres...)
			c.awaitAPIs()
			c.obeys("after that restart", "fast-trip")
		})
		require.Zero(t, c.followed("cc1")+c.followed("cc2")+c.followed("cc3"), "they had kept their routes")
		promptly("showing a person", func() {
			_, err := fmt.Fprintln(c.panel, "local on")
			require.NoError(t, err)
			c.eventually("the person", func() bool { return c.pole().Local })
		})
	})
}
