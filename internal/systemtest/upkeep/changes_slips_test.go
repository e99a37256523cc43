package upkeep_test

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// refused requires that a command exits with 2, and leaves the rollout where it was.
func (c *changer) refused(args ...string) {
	c.T.Helper()
	manifest := func() string {
		text, err := os.ReadFile(filepath.Join(c.Dir, "deployment.json"))
		require.NoError(c.T, err)
		return string(text)
	}
	before := manifest()
	status, said := c.Main(args...)
	require.Equal(c.T, 2, status, "%v: %s", args, said)
	require.Equal(c.T, before, manifest())
}

// halfDone is called while a step has one node left to stop or restart. The operator may then ask for the next.
func (c *changer) halfDone() {
	if c.slips.IntN(3) == 0 {
		c.T.Log("slip: too early")
		c.refused("rollout", "step", c.Dir, strconv.Itoa(c.Open().Rollout.Taken+1), "--api", c.URL, "--wait", "17s")
	}
}

// slip does, after a step, one thing that operators and machines do by mistake.
func (c *changer) slip(planFile string) {
	d := c.Open()
	r, gridFile, inventoryFile := d.Rollout, filepath.Join(c.Scratch, "grid.toml"), filepath.Join(c.Scratch, "inventory.toml")
	if r == nil {
		return
	}
	action := r.Steps[r.Taken-1].Action
	turned := action != deploy.Withdraw && action != deploy.StopAgents
	kind := c.slips.IntN(8)
	c.T.Logf("slip %d after %s", kind, action)
	switch kind {
	case 0:
		c.refused("rollout", "step", c.Dir, strconv.Itoa(r.Taken+2), "--api", c.URL)
	case 1:
		c.refused("deploy", planFile, "--grid", gridFile, "--inventory", inventoryFile, "--out", c.Dir)
	case 2:
		if turned {
			c.refused("rollout", "abandon", c.Dir)
		}
	case 3: // a power cut, after which only what has a file starts
		c.reboot(slices.Sorted(maps.Keys(c.Relays))...)
	case 4:
		if turned { // before that, it would take --unheard
			c.reboot(rig.Operator)
		}
	case 5: // a gateway's key is lost
		id := node.Relay(0, 0)
		if deploy.Leaves(c.NextPlan(), id) {
			return
		}
		status, said := c.Main("keys", "revoke", c.Dir, id.String())
		require.Zero(c.T, status, said)
		c.Reload(c.withFiles(append(c.Agents(), id, rig.Operator))...)
	}
}

func (c *changer) withFiles(ids []node.ID) []node.ID {
	return slices.DeleteFunc(ids, func(id node.ID) bool {
		_, err := os.Stat(c.Files[id])
		return err != nil
	})
}

func (c *changer) reboot(ids ...node.ID) {
	c.Stop(slices.DeleteFunc(slices.Clone(ids), func(id node.ID) bool { return c.Stops[id] == nil })...)
	for _, id := range c.withFiles(ids) {
		c.Start(id)
	}
}
