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

// withSwitchgear is the sample, with sound profiles for its relays, and switchgear with no alive at its tie.
func withSwitchgear(t *testing.T, isDirect bool) (*plan.Plan, *inventory.Inventory) {
	const name, address = "tie", "127.0.2.8:20000"
	p, inv := smallPlan(), adapted(t, direct, "new", "old")
	p.Sites[1].Name, p.Sites[1].Control = name, plan.Switched
	gear := emulate.SwitchProfile(gateway.DNP3)
	gear.Direct, gear.SwitchMS = isDirect, 1000
	inv.Profiles["gear"] = gear
	entry := inv.Devices[1]
	entry.Node, entry.Profile, entry.Address = name, "gear", address
	inv.Devices = append(inv.Devices, entry)
	return p, inv
}

func TestEvenDeployedSwitchgearNeedsDirectOrAlive(t *testing.T) {
	dir := t.TempDir()
	running, inv := withSwitchgear(t, true)
	earlier, err := deploy.Lay(running, inv, nil)
	require.NoError(t, err)
	d, err := earlier.Write(dir)
	require.NoError(t, err)

	next, inv := withSwitchgear(t, false)
	_, err = deploy.LayIn(dir, running, inv, nil)
	require.ErrorContains(t, err, "switchgear needs alive or direct")
	next.Digest = strings.Repeat("cd", 32)
	_, err = d.Prepare(deploy.Change{From: planner.Running{Plan: running, Grid: new(grid.Grid)}, To: planner.Running{Plan: next, Grid: new(grid.Grid)}}, inv)
	require.ErrorContains(t, err, "switchgear needs alive or direct")
}
