package deploy_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

const example = "../../../examples/five-machines/"

// exampleWith reads the example's inventory, with other text in place of its API.
func exampleWith(t *testing.T, apis string) (*inventory.Inventory, error) {
	text, err := os.ReadFile(example + "inventory.toml")
	require.NoError(t, err)
	file := filepath.Join(t.TempDir(), "inventory.toml")
	require.NoError(t, os.WriteFile(file, []byte(strings.Replace(string(text), "[api]\nmachine = \"control\"\n", apis, 1)), 0o600))
	return inventory.Read(file)
}

func apisOn(machines ...string) (text string) {
	for _, machine := range machines {
		text += fmt.Sprintf("[[api]]\nmachine = %q\n", machine)
	}
	return text
}

func TestAnInventoryNamesAnyNumberOfAPIs(t *testing.T) {
	for text, count := range map[string]int{
		"": 0, "[api]\n": 1, "api = {machine = 'depot'}\n": 1, "api.machine = 'depot'\n": 1,
		"api = [{machine = 'depot'}, {machine = 'yard'}]\n": 2, apisOn("control", "depot", "yard"): 3,
	} {
		inv, err := exampleWith(t, text)
		require.NoError(t, err, text)
		require.Len(t, inv.APIs, count, text)
		require.Len(t, inv.Machines, 5, text)
	}
	for text, cause := range map[string]string{
		apisOn("depot", "depot"):      "[[api]] 2: machine depot has an API already",
		apisOn("depot") + "[[api]]\n": "[[api]] 2: it needs a machine",
		apisOn("attic", "depot"):      `[[api]] 1: the inventory has no machine "attic"`,
		"api = {listen = 5}\n":        "cannot be a TOML integer",
	} {
		_, err := exampleWith(t, text)
		require.ErrorContains(t, err, cause)
	}
}

// To add or move an API, run `deploy` again, copy and reload everywhere, and then start it. On the other machines only
// `api.peers` changes, and any API's own file. The firewall must let the APIs reach each other.
func TestAddingOrMovingAnAPIChangesOneFileOnEachOtherMachine(t *testing.T) {
	g, err := scenario.ReadGrid(example + "grid.toml")
	require.NoError(t, err)
	p, err := planner.Plan(g, planner.Options{})
	require.NoError(t, err)
	dir := t.TempDir()
	var d *deploy.Deployment
	// deployOn returns the files that have changed in the field.
	deployOn := func(machines ...string) (changed []string) {
		before := contents(t, dir)
		inv, err := exampleWith(t, apisOn(machines...))
		require.NoError(t, err)
		layout, err := deploy.LayIn(dir, p, inv, g)
		require.NoError(t, err)
		require.NoError(t, layout.Draw(g))
		d, err = layout.Write(dir)
		require.NoError(t, err)
		for name, text := range contents(t, dir) {
			if text != before[name] && (strings.Contains(name, "yard") || strings.Contains(name, "farm")) {
				changed = append(changed, name)
			}
		}
		slices.Sort(changed)
		return changed
	}
	token := func(machine string) string { return contents(t, d.Folder(machine))["operate.token"] }
	lists := []string{"machines/farm/api.peers", "machines/yard/api.peers"}
	deployOn("control")
	first := token("control")

	require.Equal(t, lists, deployOn("depot", "control"))
	require.Contains(t, d.Machines["control"], node.Operator(0), "an API keeps its name, wherever it is in the list")
	require.Equal(t, lists, deployOn("depot", "substation"))
	require.Contains(t, d.Machines["depot"], node.Operator(1))
	require.Equal(t, []string{"", first, first}, []string{token("control"), token("depot"), token("substation")})
	c, err := nodeconfig.Load(d.ConfigFile("farm", node.Site(0)))
	require.NoError(t, err)
	_, apis := c.SplitAPIs()
	require.Equal(t, []string{"127.0.1.3:7000", "127.0.1.2:7000"}, []string{apis[0].Address, apis[1].Address})

	for _, replace := range []func(){
		func() { require.NoError(t, d.Revoke([]node.ID{node.Operator(1)})) },
		func() { require.NoError(t, os.Remove(filepath.Join(d.Folder("depot"), "operate.token"))) },
	} {
		old := token("depot")
		replace()
		deployOn("depot", "substation")
		require.NotEqual(t, old, token("depot"))
		require.Equal(t, token("depot"), token("substation"))
	}
	deployOn("depot")
	require.Equal(t, []node.ID{node.Operator(1)}, d.APIs())
	_, err = d.Running()
	require.NoError(t, err)
}

// **A machine's `api.peers`** has a key `version`.
func TestVersionOneOfTheListOfAPIsOpens(t *testing.T) {
	dir, c := t.TempDir(), &nodeconfig.Config{APIs: nodeconfig.APIsFile}
	require.NoError(t, c.JoinAPIs(dir), "a node runs without it")
	sample := `{"version":1,"peers":[{"node":"o1","exchange":"` + strings.Repeat("07", 32) + `","address":"depot:7000"}]}`
	require.NoError(t, os.WriteFile(filepath.Join(dir, nodeconfig.APIsFile), []byte(sample), 0o600))
	require.NoError(t, c.JoinAPIs(dir))
	require.Equal(t, "o1 depot:7000", fmt.Sprint(c.Peers[0].ID, " ", c.Peers[0].Address))
}
