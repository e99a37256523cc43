package api_test

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// refused requires that a command exits with 2, and leaves the rollout where it was.
func (c *changer) refused(args ...string) {
	c.t.Helper()
	manifest := func() string {
		text, err := os.ReadFile(filepath.Join(c.dir, "deployment.json"))
		require.NoError(c.t, err)
		return string(text)
	}
	before := manifest()
	status, said := c.main(args...)
	require.Equal(c.t, 2, status, "%v: %s", args, said)
	require.Equal(c.t, before, manifest())
}

// halfDone is called while a step has one node left to stop or restart. The operator may then ask for the next.
func (c *changer) halfDone() {
	if c.slips.IntN(3) == 0 {
		c.t.Log("slip: too early")
		c.refused("rollout", "step", c.dir, strconv.Itoa(c.open().Rollout.Taken+1), "--api", c.url, "--wait", "17s")
	}
}

// slip does, after a step, one thing that operators and machines do by mistake.
func (c *changer) slip(planFile string) {
	d := c.open()
	r, gridFile, inventoryFile := d.Rollout, filepath.Join(c.scratch, "grid.toml"), filepath.Join(c.scratch, "inventory.toml")
	if r == nil {
		return
	}
	action := r.Steps[r.Taken-1].Action
	turned := action != deploy.Withdraw && action != deploy.StopAgents
	kind := c.slips.IntN(8)
	c.t.Logf("slip %d after %s", kind, action)
	switch kind {
	case 0:
		c.refused("rollout", "step", c.dir, strconv.Itoa(r.Taken+2), "--api", c.url)
	case 1:
		c.refused("deploy", planFile, "--grid", gridFile, "--inventory", inventoryFile, "--out", c.dir)
	case 2:
		if turned {
			c.refused("rollout", "abandon", c.dir)
		}
	case 3: // a power cut, after which only what has a file starts
		c.reboot(slices.Sorted(maps.Keys(c.relays))...)
	case 4:
		if turned { // before that, it would take --unheard
			c.reboot(operator)
		}
	case 5: // a gateway's key is lost
		id := node.Relay(0, 0)
		if deploy.Leaves(c.nextPlan(), id) {
			return
		}
		status, said := c.main("keys", "revoke", c.dir, id.String())
		require.Zero(c.t, status, said)
		c.reload(c.withFiles(append(c.agents(), id, operator))...)
	}
}

func (a *amender) nextPlan() *plan.Plan {
	next, err := a.open().NextPlan()
	require.NoError(a.t, err)
	return next
}

func (c *changer) withFiles(ids []node.ID) []node.ID {
	return slices.DeleteFunc(ids, func(id node.ID) bool {
		_, err := os.Stat(c.files[id])
		return err != nil
	})
}

func (c *changer) reboot(ids ...node.ID) {
	c.stop(slices.DeleteFunc(slices.Clone(ids), func(id node.ID) bool { return c.stops[id] == nil })...)
	for _, id := range c.withFiles(ids) {
		c.start(id)
	}
}
