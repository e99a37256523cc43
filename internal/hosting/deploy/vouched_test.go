package deploy_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
)

// adapted is the sample inventory, with some of its profiles changed. Its relays' have neither alive nor direct.
func adapted(t *testing.T, adapt func(*gateway.Device), profiles ...string) *inventory.Inventory {
	inv, err := inventory.Read("testdata/inventory.toml")
	require.NoError(t, err)
	for _, name := range profiles {
		profile := inv.Profiles[name]
		adapt(&profile)
		inv.Profiles[name] = profile
	}
	return inv
}

func direct(d *gateway.Device) { d.Direct = true }

func TestOnlyANewRelayNeedsDirectOrAlive(t *testing.T) {
	dir := t.TempDir()
	_, err := deploy.LayIn(dir, smallPlan(), adapted(t, nil), nil)
	require.ErrorContains(t, err, "its profile has neither alive nor direct, like those of 1 more")
	_, err = deploy.LayIn(dir, smallPlan(), adapted(t, direct, "new"), nil)
	require.ErrorContains(t, err, "relay spur (r0.1): its profile has neither alive nor direct, so")

	layout, err := deploy.LayIn(dir, smallPlan(), adapted(t, direct, "new", "old"), nil)
	require.NoError(t, err)
	_, err = layout.Write(dir)
	require.NoError(t, err)
	behindConverters := adapted(t, nil)
	behindConverters.Devices[0].Address = "127.0.2.9:102"
	_, err = deploy.LayIn(dir, smallPlan(), behindConverters, nil)
	require.NoError(t, err)
}

func TestAChangeOfPlanAddsNoRelayWithNeitherKey(t *testing.T) {
	d := write(t, t.TempDir())
	prepare := func(name, address string) error {
		next, inv := smallPlan(), adapted(t, nil)
		next.Digest, next.Zones[0].Relays[1].Name = strings.Repeat("cd", 32), name
		inv.Devices[1].Node, inv.Devices[1].Address = name, address
		_, err := d.Prepare(deploy.Change{From: planner.Running{Plan: smallPlan(), Grid: new(grid.Grid)}, To: planner.Running{Plan: next, Grid: new(grid.Grid)}}, inv)
		return err
	}
	require.ErrorContains(t, prepare("tap", "127.0.2.9:502"), "relay tap (r0.1): its profile has neither alive nor direct, so")
	require.NoError(t, prepare("spur", "127.0.2.9:502"))
	require.NoError(t, prepare("tap", "127.0.2.2:502"))
}

func TestAnEarlierDeploymentLimitsAnInverterOnlyOnceItsRestartIsStated(t *testing.T) {
	dir := t.TempDir()
	d := write(t, dir)
	notes := func(restart int) string {
		limited := adapted(t, func(d *gateway.Device) { d.SoleWriter, d.RestartS = true, restart }, "solar")
		layout, err := deploy.LayIn(dir, smallPlan(), limited, nil)
		require.NoError(t, err)
		return strings.Join(layout.Notes(), "\n")
	}
	const onlyRead = "has no restart_s of 12 or more"
	require.NotContains(t, notes(0), "only read")
	require.Contains(t, notes(7), onlyRead)

	d.RestartsChecked = false
	require.NoError(t, files.ReplaceJSON(filepath.Join(dir, "deployment.json"), d, files.Public))
	require.Contains(t, notes(0), onlyRead)
	require.NotContains(t, notes(12), "only read")
}
