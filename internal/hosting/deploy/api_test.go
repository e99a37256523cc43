package deploy_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

func TestTheAPIKeepsItsTokensOnItsOwnMachine(t *testing.T) {
	g, err := scenario.ReadGrid(example + "grid.toml")
	require.NoError(t, err)
	p, err := planner.Plan(g, planner.Options{})
	require.NoError(t, err)
	inv, err := inventory.Read(example + "inventory.toml")
	require.NoError(t, err)
	dir := t.TempDir()
	layout, err := deploy.Lay(p, inv, nil)
	require.NoError(t, err)
	_, err = layout.Write(dir)
	require.ErrorIs(t, err, deploy.ErrNoGrid)
	require.ErrorContains(t, layout.Draw(new(grid.Grid)), "not this grid's")

	again := func() *deploy.Deployment {
		layout, err := deploy.Lay(p, inv, nil)
		require.NoError(t, err)
		require.NoError(t, layout.Draw(g))
		d, err := layout.Write(dir)
		require.NoError(t, err)
		return d
	}
	d := again()
	token := contents(t, d.Folder("control"))["operate.token"]
	require.NoError(t, d.Revoke([]node.ID{node.Agent(0, 0)}))
	require.Equal(t, token, contents(t, d.Folder("control"))["operate.token"])
	require.NoError(t, d.Revoke([]node.ID{node.Operator(0)}))
	require.NotEqual(t, token, contents(t, d.Folder("control"))["operate.token"])
	token = contents(t, d.Folder("control"))["operate.token"]
	c, err := nodeconfig.Load(d.ConfigFile("control", node.Operator(0)))
	require.NoError(t, err)
	require.Equal(t, inventory.DefaultAPIAddress, c.API.Listen)
	again()
	for name, text := range contents(t, dir) {
		require.Equal(t, name == "machines/control/operate.token", strings.Contains(text, token), name)
	}

	inv.APIs[0].Machine = "depot"
	again()
	require.NoFileExists(t, filepath.Join(d.Folder("control"), "operate.token"))
	info, err := os.Stat(filepath.Join(d.Folder("depot"), "operate.token"))
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode().Perm())
}
