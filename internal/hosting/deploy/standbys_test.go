package deploy_test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// pairedInventory has two servers that stand by for each other.
const pairedInventory = `version = 1
machine = [
  { name = "one", host = "10.0.0.1", runs = ["agents"] },
  { name = "two", host = "10.0.0.2", runs = ["agents"] },
  { name = "three", host = "10.0.0.3", runs = ["agents"] },
  { name = "east", host = "10.0.0.4", centre = "E", nodes = ["r0.*", "s*"], standby = "west" },
  { name = "west", host = "10.0.0.5", centre = "W", nodes = ["r1.*"], standby = "east" },
]
device = [
  { node = "r0.0", profile = "recloser", address = "10.1.0.1:20000" },
  { node = "r1.0", profile = "recloser", address = "10.1.0.2:20000" },
]
profile.solar = { protocol = "sunspec", switch_ms = 500 }
profile.recloser = { protocol = "dnp3", direct = true, select = "analog-output:0", active = "counter:0", pickup = ["binary:0"] }
`

var noStandbys = []string{`, standby = "west"`, "", `, standby = "east"`, ""}

// pairedPlan has two zones, each with a recloser and a fuse.
func pairedPlan() *plan.Plan {
	p := &plan.Plan{Digest: strings.Repeat("ab", 32), Sites: smallPlan().Sites}
	for z := range 2 {
		p.Zones = append(p.Zones, &plan.Zone{Index: z, Agents: 3, Relays: []plan.Relay{
			{Name: fmt.Sprint("R", z), Gateway: "plain", Ladder: make([]protection.Settings, 1)},
			{Name: fmt.Sprint("fuse", z), Ladder: []protection.Settings{{Fuse: true}}},
		}})
	}
	p.Zones[0].Sites = p.Sites
	return p
}

func layPaired(t *testing.T, dir string, p *plan.Plan, replacements ...string) (*deploy.Layout, error) {
	file := filepath.Join(t.TempDir(), "inventory.toml")
	require.NoError(t, os.WriteFile(file, []byte(strings.NewReplacer(replacements...).Replace(pairedInventory)), 0o600))
	inv, err := inventory.Read(file)
	if err != nil {
		return nil, err
	}
	return deploy.LayIn(dir, p, inv, nil)
}

// writePaired returns every node's configuration, and the notes.
func writePaired(t *testing.T, dir string, replacements ...string) (configs map[string]*nodeconfig.Config, notes string) {
	layout, err := layPaired(t, dir, pairedPlan(), replacements...)
	require.NoError(t, err)
	d, err := layout.Write(dir)
	require.NoError(t, err)
	configs = map[string]*nodeconfig.Config{}
	for machine, nodes := range d.Machines {
		for _, id := range nodes {
			configs[id.String()], err = nodeconfig.Load(d.ConfigFile(machine, id))
			require.NoError(t, err)
		}
	}
	return configs, strings.Join(layout.Notes(), "\n")
}

func TestEachRelayGetsASecondNodeOnItsMachinesStandby(t *testing.T) {
	dir := t.TempDir()
	configs, notes := writePaired(t, dir)
	first, second := configs["r0.0"], configs["r0.0b"]
	require.Equal(t, []string{"east", "west", "east"}, []string{first.Machine, second.Machine, configs["r1.0b"].Machine})
	require.NotContains(t, configs, "r0.1b", "a fuse has none")
	require.True(t, first.Paired && second.Paired)
	require.Equal(t, first.Device, second.Device)
	require.Equal(t, first.Relay, second.Relay)
	written := contents(t, dir)
	require.NotEqual(t, strings.Fields(written["machines/east/r0.0.key"])[2], strings.Fields(written["machines/west/r0.0b.key"])[2])

	agent := configs["a0.1"]
	require.Equal(t, []int{0}, agent.Standbys)
	require.Equal(t, "10.0.0.5:7001", agent.Peers[slices.IndexFunc(agent.Peers, func(p nodeconfig.Peer) bool { return p.ID == node.Standby(0, 0) })].Address)
	require.Contains(t, notes, "losing centre W would stop nothing")
	require.Contains(t, notes, "losing centre E would stop 2 gateways", "those of the sites")
	_, notes = writePaired(t, dir, `centre = "W"`, `centre = "E"`)
	require.Contains(t, notes, "losing centre E would stop 4 gateways")
	require.Equal(t, written, contents(t, dir))
}

func TestStandbysComeAndGoWithoutMovingAnyNode(t *testing.T) {
	dir, each := t.TempDir(), []string{"version = 1", "version = 1\nprocesses = 'node'"}
	addresses := func(configs map[string]*nodeconfig.Config) map[string]string {
		all := map[string]string{}
		for name, c := range configs {
			all[c.Listen] = name
		}
		require.Len(t, all, len(configs))
		return all
	}
	alone, _ := writePaired(t, dir, slices.Concat(each, noStandbys)...)
	paired, notes := writePaired(t, dir, each...)
	require.Contains(t, notes, "a standby is new for 2 relays")
	require.Subset(t, addresses(paired), addresses(alone))
	again, _ := writePaired(t, dir, each...)
	require.Equal(t, addresses(paired), addresses(again))

	left, notes := writePaired(t, dir, slices.Concat(each, noStandbys)...)
	require.Contains(t, notes, "a standby goes for 2 relays")
	for _, c := range alone {
		if c.Node.Role() == node.RoleAgent {
			c.Retired = map[node.ID]uint64{node.Standby(c.Node.Zone(), 0): 1}
		}
	}
	require.Equal(t, alone, left)
	written := contents(t, dir)
	require.False(t, slices.ContainsFunc(slices.Collect(maps.Keys(written)), func(name string) bool { return strings.Contains(name, ".0b") }))
	lists, _ := filepath.Glob(filepath.Join(dir, "machines", "*", "a0.0.revoked"))
	list := contents(t, filepath.Dir(lists[0]))["a0.0.revoked"]
	require.Contains(t, list, "r0.0b")
	require.NotContains(t, list, "r1.0b", "an agent's list must not grow with the utility")
}

func TestAStandbyIsRefusedWhereItWouldNotBeSafe(t *testing.T) {
	for want, replacements := range map[string][]string{
		`machine 4 (east): standby: the inventory has no machine "wset"`: {`standby = "west"`, `standby = "wset"`},
		"cannot stand by for itself":                                     {`standby = "west"`, `standby = "east"`},
		"west has the same host":                                         {`"10.0.0.5"`, `"10.0.0.4", first_port = 20000, last_port = 21000`},
		"machine east cannot have a standby for relay R0 (r0.0), because its profile lacks direct": {"direct = true", `alive = "counter:1"`},
		"because it is not reached by DNP3": {
			`"dnp3"`, `"modbus"`, "analog-output:0", "holding:0", "counter:0", "input:0", "binary:0", "discrete:0",
		},
		"because its profile has arm":                          {"direct = true", `direct = true, arm = "binary-output:9"`},
		"machine west cannot be a standby for relay R0 (r0.0)": {`standby = "east"`, "metered = true"},
		"because its link to the agents is metered":            {`name = "east",`, `name = "east", metered = true,`, `, standby = "east"`, ""},
		"since it has the device of barn (s0)":                 {"device = [", `device = [{ node = "barn", profile = "solar", address = "10.1.0.3:502" },`},
	} {
		_, err := layPaired(t, t.TempDir(), pairedPlan(), replacements...)
		require.ErrorContains(t, err, want)
	}
	leased := pairedPlan()
	leased.Zones[1].Relays[0] = smallPlan().Zones[0].Relays[0]
	_, err := layPaired(t, t.TempDir(), leased, "direct = true", `direct = true, pulse = "binary-output:0", local = "binary:1"`)
	require.ErrorContains(t, err, "machine west cannot have a standby for relay head (r1.0), because the plan gives it leases")
}
