package main

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/host/hosttest"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
	"github.com/epochrelay/epochrelay/internal/testbed/report/reporttest"
)

func TestLeadersWithBadLinksMakeWay(t *testing.T) {
	sweeptest.Long(t)
	scenario := write(t, "links.toml", `seed = 5
duration = "9s"
grid = {feeders = 1, relays = 10, sites = 8, seed = 7, scheme = "leases", every_group = true}
network = {delay = "2ms", jitter = "1ms"}
event = [
  {kind = "churn", rate = 40, for = "8s"},
  {kind = "partition", target = "leader", at = "1s", for = "3s", field_only = true},
  {kind = "partition", target = "leader", at = "5s", for = "3s", loss = 0.5},
]
`)
	prompt := func(t *testing.T, r *report.Report) {
		require.Equal(t, 2, r.Activity.Elections)
		require.Positive(t, r.SettleMs.WithBlocked.Count)
		require.Less(t, r.SettleMs.WithBlocked.Max, 1000.0)
	}
	simulated, _ := reporttest.Simulate(t, scenario)
	prompt(t, simulated)
	inBothLayouts(t, "--pack=1", func(t *testing.T, layout string) {
		out := filepath.Join(reporttest.Dir(t), "run")
		r := start(t, "run", scenario, "--out", out, layout).holds(out)
		require.Positive(t, r.Activity.Elections)
		if hosttest.RealClock() {
			prompt(t, r)
		}
	})
}
