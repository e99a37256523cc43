package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/host/hosttest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/report/reporttest"
)

// causes counts the relays' changes of group.
func causes(records recorded) map[node.Cause]int {
	counts := map[node.Cause]int{}
	for _, r := range records.of(history.Active, 0) {
		counts[r.Cause]++
	}
	return counts
}

func TestEmulatedDevicesThroughEveryNamedFailure(t *testing.T) {
	sweeptest.Long(t)
	inBothLayouts(t, "--pack=1", emulateEveryNamedFailure)
}

func emulateEveryNamedFailure(t *testing.T, layout string) {
	out := reporttest.Dir(t)
	scenario := smallScenario(t, 18, "kind = 'short_circuit'; rate = 2; for = '14s'; during_switch = 0.5",
		"kind = 'restart_device'; leased = true; count = 2; at = '8s'; for = '200ms'", "kind = 'dead_watchdog'; leased = true")
	require.Greater(t, causes(simulate(t, scenario, reporttest.Mishaps(300*time.Millisecond)))[node.CauseGrant], 10)
	run := start(t, "emulate", "feeder", scenario, "--out", out, "--gap", "300ms", layout)
	run.holds(out)
	for _, kind := range []string{"kill +s", "kill +r", "wipe +a", "bad_writes +r", "bad_writes +s", "drop_connection +r", "drop_connection +s", "local_control +r"} {
		require.Regexp(t, "(?m)^"+kind, run.output())
	}
	records, _ := readRun(t, out)
	require.Len(t, records.of(history.PowerOff, 0), 2)
	require.NotEmpty(t, records.of(history.Trip, 0))
	require.Positive(t, causes(records)[node.CauseGrant])
	if hosttest.RealClock() {
		require.Greater(t, causes(records)[node.CauseGrant], 10)
	}
	require.Equal(t, 12+2, causes(records)[node.CauseStart], "a relay does not restart with its gateway")
	require.Contains(t, start(t, "run", scenario, "--out", out, "--devices", "morse").exits(2), "not one of")
}

func TestTheShippedSwitchgearProfileReachesItsEmulator(t *testing.T) {
	t.Parallel()
	const grid = "../../internal/systemtest/testdata/modes.toml"
	dir, hosts := t.TempDir(), hosttest.Subnet(t)
	start(t, "plan", grid, "--out", dir).exits(0)
	p, err := plan.Load(filepath.Join(dir, plan.FileName))
	require.NoError(t, err)
	profile, err := os.ReadFile("../../examples/profiles/switchgear.toml")
	require.NoError(t, err)
	text := "version = 1\n" + string(profile) + "[profile.relay]\nprotocol = 'dnp3'\nselect = 'analog-output:0'\nactive = 'counter:0'\n" +
		"pickup = ['binary:0']\nlocal = 'binary:1'\npulse = 'binary-output:0'\ndirect = true\n"
	const device = "[[device]]\nnode = '%s'\nprofile = '%s'\naddress = '%s1:%d'\n"
	tie := slices.IndexFunc(p.Sites, func(s plan.Site) bool { return s.Control == plan.Switched })
	text += fmt.Sprintf(device, p.Sites[tie].Name, "switchgear", hosts, 6000)
	for i, id := range slices.Concat(node.Relays(p.Zones[0]), node.Relays(p.Zones[1])) {
		text += fmt.Sprintf(device, id, "relay", hosts, 6001+i)
	}
	for machine := 1; machine <= 3; machine++ {
		text += fmt.Sprintf("[[machine]]\nhost = '%s%d'\n", hosts, machine)
	}
	site := filepath.Join(dir, "site")
	start(t, "deploy", filepath.Join(dir, plan.FileName), "--inventory", write(t, "inventory.toml", text), "--out", site).exits(0)
	configs, err := filepath.Glob(filepath.Join(site, "machines", "*", node.Site(tie).String()+".json"))
	require.NoError(t, err)
	require.Len(t, configs, 1)

	gear := startReading(t, strings.NewReader("hand away\n"), "emulate", "switch", "--config", configs[0])
	gear.await("msg=moved to=away by_hand=true")
	start(t, "site", "--data", t.TempDir(), configs[0]).await("device reached")
}

// A battery has no SunSpec port, and its model must not be kept off either, or the checker waits for a status that never comes.
func TestDevicesKeepNoInverterOff(t *testing.T) {
	t.Parallel()
	out, scenario := reporttest.Dir(t), filepath.Join(t.TempDir(), "kept-off.toml")
	require.NoError(t, os.WriteFile(scenario, []byte(`seed = 3
duration = "2s"
grid = {feeders = 1, relays = 6, sites = 4, seed = 7, kept_off = true}
event = [{kind = "churn", rate = 20}]
`), 0o600))
	start(t, "run", scenario, "--out", out, "--devices", "dnp3").holds(out)
	records, _ := readRun(t, out)
	off := func(r history.Record) bool { return !r.Status.Connected }
	require.True(t, slices.ContainsFunc(records.of(history.Change, 0), off))
	require.False(t, slices.ContainsFunc(records.of(history.Reported, 0), off))
}
