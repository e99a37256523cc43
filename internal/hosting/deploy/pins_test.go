package deploy_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// estate is twelve zones with a site each, on machines that the inventory leaves free.
type estate struct {
	t   *testing.T
	dir string
	// processes is the inventory's.
	processes inventory.Processes
}

func machine(name string, host int) string {
	return fmt.Sprintf("[[machine]]\nname = %q\nhost = \"10.0.0.%d\"\n", name, host)
}

func machines(numbers ...int) (all []string) {
	for _, n := range numbers {
		all = append(all, machine(fmt.Sprint("m", n), n))
	}
	return all
}

func (e *estate) inventory(machines []string) *inventory.Inventory {
	file := filepath.Join(e.t.TempDir(), "inventory.toml")
	require.NoError(e.t, os.WriteFile(file, fmt.Appendf(nil, "version = 1\nprocesses = %q\n%s", e.processes, strings.Join(machines, "")), 0o600))
	inv, err := inventory.Read(file)
	require.NoError(e.t, err)
	return inv
}

func (e *estate) deploy(machines []string) error {
	p := &plan.Plan{Digest: strings.Repeat("ab", 32)}
	for z := range 12 {
		p.Sites = append(p.Sites, plan.Site{Index: z, Name: fmt.Sprint("S", z), Control: plan.Permit, Bands: []uint16{1000}, Zones: []int{z}})
		p.Zones = append(p.Zones, &plan.Zone{Index: z, Name: fmt.Sprint("F", z), Agents: 3, Sites: p.Sites[z : z+1]})
	}
	layout, err := deploy.LayIn(e.dir, p, e.inventory(machines), nil)
	if err == nil {
		_, err = layout.Write(e.dir)
	}
	return err
}

// listening is each node's address.
func (e *estate) listening() map[node.ID]string {
	d, err := deploy.Open(e.dir)
	require.NoError(e.t, err)
	all := map[node.ID]string{}
	for machine, nodes := range d.Machines {
		for _, id := range nodes {
			c, err := nodeconfig.Load(d.ConfigFile(machine, id))
			require.NoError(e.t, err)
			all[id] = c.Listen
		}
	}
	return all
}

func (e *estate) ports() []string { return slices.Compact(slices.Sorted(maps.Values(e.listening()))) }

func TestADeploymentKeepsItsProcessesUntilItsInventoryNamesOthers(t *testing.T) {
	e := &estate{t: t, dir: t.TempDir()}
	served := []string{"epochrelay-serve.service", "epochrelay.target"}
	each := []string{"epochrelay-agent@.service", "epochrelay-site@.service", "epochrelay.target"}
	var placed map[string][]node.ID
	for i, step := range []struct {
		processes inventory.Processes
		ports     int
		units     []string
	}{{"", 5, served}, {inventory.PerNode, 48, each}, {"", 48, each}, {inventory.PerMachine, 5, served}, {"", 5, served}} {
		e.processes = step.processes
		require.NoError(t, e.deploy(machines(1, 2, 3, 4, 5)))
		d, err := deploy.Open(e.dir)
		require.NoError(t, err)
		if i == 0 {
			placed = d.Machines
		}
		require.Equal(t, placed, d.Machines)
		require.Len(t, e.ports(), step.ports)
		require.Equal(t, step.units, slices.Sorted(maps.Keys(contents(t, filepath.Join(d.Folder("m1"), "systemd")))))
	}
}

func TestOldKeysAloneKeepTheirNodesMachines(t *testing.T) {
	for processes, ports := range map[inventory.Processes]int{"": 48, inventory.PerMachine: 5} {
		e := &estate{t, t.TempDir(), inventory.PerNode}
		require.NoError(t, e.deploy(machines(1, 2, 3, 4, 5)))
		configs := filepath.Join(e.dir, "machines", "*", "*.json")
		before, _ := filepath.Glob(configs)
		for _, lost := range []string{"machines", "deployment.json", "keys/deployment.json"} {
			require.NoError(t, os.RemoveAll(filepath.Join(e.dir, lost)))
		}
		e.processes = processes
		require.NoError(t, e.deploy(machines(1, 2, 3, 4, 5)))
		after, _ := filepath.Glob(configs)
		require.Equal(t, before, after)
		require.Len(t, e.ports(), ports)
	}
}

// unpin leaves the manifest as the earlier releases wrote it.
func (e *estate) unpin() {
	var manifest map[string]any
	file := filepath.Join(e.dir, "deployment.json")
	require.NoError(e.t, json.Unmarshal([]byte(contents(e.t, e.dir)["deployment.json"]), &manifest))
	delete(manifest, "pins")
	text, err := json.Marshal(manifest)
	require.NoError(e.t, err)
	require.NoError(e.t, os.WriteFile(file, text, 0o600))
}

// A node moves only if its machine is no longer listed or no longer runs its kind, or if `nodes` names it elsewhere.
func TestOnlyTheNodesOfAMachineThatGoesEverMove(t *testing.T) {
	for _, processes := range []inventory.Processes{inventory.PerMachine, inventory.PerNode} {
		t.Run(string(processes), func(t *testing.T) { addAndRemoveMachines(t, processes) })
	}
}

func addAndRemoveMachines(t *testing.T, processes inventory.Processes) {
	e, listed, random := &estate{t, t.TempDir(), processes}, []int{1, 2, 3, 4}, rand.New(rand.NewPCG(1, 1))
	require.NoError(t, e.deploy(machines(listed...)))
	for step := range 12 {
		before, gone := e.listening(), "none"
		random.Shuffle(len(listed), func(a, b int) { listed[a], listed[b] = listed[b], listed[a] })
		switch step % 3 {
		case 0:
			listed = slices.Insert(listed, random.IntN(len(listed)), 10+step)
		case 1:
			gone, listed = fmt.Sprintf("10.0.0.%d:", listed[0]), listed[1:]
		}
		if step%2 == 0 {
			e.unpin()
		}
		require.NoError(t, e.deploy(machines(listed...)))
		after := e.listening()
		if processes == inventory.PerNode {
			require.Len(t, e.ports(), len(before), "no two nodes share a port")
		}
		for id, was := range before {
			require.Equal(t, !strings.HasPrefix(was, gone), after[id] == was, "step %d: %s went from %s to %s", step, id, was, after[id])
		}
	}
}

func TestNodesStayThroughNewNamesAndLostFolders(t *testing.T) {
	e := &estate{t: t, dir: t.TempDir()}
	require.NoError(t, e.deploy(machines(1, 2, 3, 4)))
	before := e.listening()
	require.NoError(t, os.RemoveAll(filepath.Join(e.dir, "machines")))
	require.NoError(t, e.deploy(machines(5, 4, 3, 2, 1)))
	require.Equal(t, before, e.listening())
	require.NoError(t, e.deploy([]string{machine("d", 4), machine("e", 5), machine("c", 3), machine("b", 2), machine("a", 1)}))
	require.Equal(t, before, e.listening())
}

func TestMostOfAZonesAgentsNeverMoveAtOnce(t *testing.T) {
	e := &estate{t: t, dir: t.TempDir()}
	require.NoError(t, e.deploy(machines(1, 2, 3)))
	before := contents(t, e.dir)
	for what, listed := range map[string][]string{
		"two machines go":       machines(1, 4, 5),
		"two swap their hosts":  {machine("m1", 2), machine("m2", 1), machine("m3", 3)},
		"two stop running them": append(machines(3, 4, 5), machine("m1", 1)+"runs = ['field']\n", machine("m2", 2)+"runs = ['field']\n"),
		"two are named":         append(machines(1, 2, 3), machine("m4", 4)+"nodes = ['a7.0']\n", machine("m5", 5)+"nodes = ['a7.1']\n"),
	} {
		require.ErrorContains(t, e.deploy(listed), "would lose its log and its holds", what)
		require.Equal(t, before, contents(t, e.dir), what)
	}
	require.NoError(t, e.deploy(machines(1, 2, 4)))
	require.NoError(t, e.deploy(machines(1, 4, 5)))
}

// An API stays on its machine, and keeps its name, unless the inventory names another machine for it.
func TestTheAPIStaysUnlessItIsNamedElsewhere(t *testing.T) {
	e, pin := &estate{t: t}, inventory.Pin{Machine: "m1", Port: 7000}
	require.Equal(t, 1, e.inventory(append(machines(2, 1), "[api]\n")).PlaceAPIs(inventory.Pins{node.Operator(0): pin})[0].On)
	require.Equal(t, 0, e.inventory(append(machines(2, 1), "[api]\nmachine = 'm2'\n")).PlaceAPIs(inventory.Pins{node.Operator(0): pin})[0].On)
	require.Equal(t, 0, e.inventory(append(machines(2, 3), "[api]\n")).PlaceAPIs(inventory.Pins{node.Operator(0): pin})[0].On)
}
