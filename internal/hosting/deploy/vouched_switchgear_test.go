package deploy_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
)

// withSwitchgear is the sample, with sound profiles for its relays, and switchgear with neither key at its tie.
func withSwitchgear(t *testing.T, name, address string) (*plan.Plan, *inventory.Inventory) {
	p, inv := smallPlan(), adapted(t, direct, "new", "old")
	p.Sites[1].Name, p.Sites[1].Control = name, plan.Switched
	gear := emulate.SwitchProfile(gateway.DNP3)
	gear.Direct, gear.SwitchMS = false, 1000
	inv.Profiles["gear"] = gear
	entry := inv.Devices[1]
	entry.Node, entry.Profile, entry.Address = name, "gear", address
	inv.Devices = append(inv.Devices, entry)
	return p, inv
}

func TestOnlyNewSwitchgearNeedsDirectOrAlive(t *testing.T) {
	const place, elsewhere = "127.0.2.8:20000", "127.0.2.9:20000"
	dir := t.TempDir()
	running, inv := withSwitchgear(t, "tie", place)
	_, err := deploy.LayIn(dir, running, inv, nil)
	require.ErrorContains(t, err, "switchgear tie (s1): its profile has neither alive nor direct, so")

	earlier, err := deploy.Lay(running, inv, nil)
	require.NoError(t, err)
	d, err := earlier.Write(dir)
	require.NoError(t, err)
	_, err = deploy.LayIn(dir, running, inv, nil)
	require.NoError(t, err)

	prepare := func(name, address string) error {
		next, inv := withSwitchgear(t, name, address)
		next.Digest = strings.Repeat("cd", 32)
		_, err := d.Prepare(deploy.Change{From: planner.Running{Plan: running, Grid: new(grid.Grid)}, To: planner.Running{Plan: next, Grid: new(grid.Grid)}}, inv)
		return err
	}
	require.ErrorContains(t, prepare("link", elsewhere), "switchgear link (s1): its profile has neither alive nor direct, so")
	require.NoError(t, prepare("tie", elsewhere))
	require.NoError(t, prepare("link", place))
}
