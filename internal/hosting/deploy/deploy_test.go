package deploy_test

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/filestest"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func smallPlan() *plan.Plan {
	sites := []plan.Site{
		{Name: "barn", Control: plan.Permit, Bands: []uint16{1000}, Zones: []int{0}},
		{Index: 1, Name: "tie", Transfer: true, Control: plan.Permit, Bands: []uint16{1000}, Zones: []int{0}},
	}
	return &plan.Plan{Digest: strings.Repeat("ab", 32), Sites: sites, Zones: []*plan.Zone{{Agents: 3, Sites: sites, Relays: []plan.Relay{
		{Name: "head", Gateway: "watchdog", Timeout: time.Second, Ladder: make([]protection.Settings, 3)},
		{Name: "spur", Gateway: "plain", Ladder: make([]protection.Settings, 1)},
		{Name: "fuse", Ladder: []protection.Settings{{Fuse: true}}},
	}}}}
}

// lay reads the sample inventory with some text replaced.
func lay(t *testing.T, p *plan.Plan, replacements ...string) (*deploy.Layout, error) {
	text, err := os.ReadFile("testdata/inventory.toml")
	require.NoError(t, err)
	file := filepath.Join(t.TempDir(), "inventory.toml")
	require.NoError(t, os.WriteFile(file, []byte(strings.NewReplacer(replacements...).Replace(string(text))), 0o600))
	inv, err := inventory.Read(file)
	if err != nil {
		return nil, err
	}
	return deploy.Lay(p, inv, nil)
}

func write(t *testing.T, dir string, replacements ...string) *deploy.Deployment {
	layout, err := lay(t, smallPlan(), replacements...)
	require.NoError(t, err)
	d, err := layout.Write(dir)
	require.NoError(t, err)
	return d
}

// contents maps each file under a folder to its text.
func contents(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	require.NoError(t, fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var text []byte
			text, err = os.ReadFile(filepath.Join(dir, name))
			files[name] = string(text)
		}
		return err
	}))
	return files
}

// Each machine gets only its own nodes' keys. A configuration has no secret except any password of its device, and then has
// mode 0600 too.
func TestEachMachineGetsOnlyItsOwnKeys(t *testing.T) {
	dir := t.TempDir()
	d := write(t, dir)
	require.Equal(t, "[r0.0 r0.1]", fmt.Sprint(d.Machines["yard"]))
	for owner, nodes := range d.Machines {
		for _, id := range nodes {
			c, err := nodeconfig.Load(d.ConfigFile(owner, id))
			require.NoError(t, err)
			_, err = keys.Load(c.Key, id)
			require.NoError(t, err)
			seed := strings.Fields(contents(t, d.Folder(owner))[keys.FileName(id)])[2]
			for name, text := range contents(t, filepath.Join(dir, "machines")) {
				require.Equal(t, name == owner+"/"+keys.FileName(id), strings.Contains(text, seed), name)
			}
		}
	}
	head, err := nodeconfig.Load(d.ConfigFile("yard", node.Relay(0, 0)))
	require.NoError(t, err)
	require.Equal(t, "HEADPROT/LLN0$SP$SGCB$ActSG", head.Device.Select)
}

func TestDeployingAgainChangesOnlyWhatMoved(t *testing.T) {
	dir := t.TempDir()
	write(t, dir)
	before := contents(t, dir)
	write(t, dir)
	require.Equal(t, before, contents(t, dir))

	write(t, dir, `name = "farm"`, `name = "barn"`)
	after := contents(t, dir)
	require.NoDirExists(t, filepath.Join(dir, "machines", "farm"))
	require.NotEmpty(t, after["machines/barn/s0.key"])
	require.Equal(t, before["machines/farm/s0.key"], after["machines/barn/s0.key"])
}

func TestAStrangersFolderIsLeftAlone(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "notes"), nil, 0o600))
	layout, err := lay(t, smallPlan())
	require.NoError(t, err)
	_, err = layout.Write(dir)
	require.ErrorIs(t, err, deploy.ErrOccupied)
	require.Len(t, contents(t, dir), 1)
}

func TestBadInventories(t *testing.T) {
	for want, change := range map[string][]string{
		"device 2 (spurr): the plan has no relay or site": {`"spur"`, `"spurr"`},
		"device 2 (r0.0): it is listed twice":             {`"spur"`, `"r0.0"`},
		"relay spur (r0.1) has no [[device]]":             {`"spur"`, `"fuse"`},
		"there is no [profile.older]":                     {`profile = "old"`, `profile = "older"`},
		"so it needs ied":                                 {`ied = "HEAD"`, ``},
		"pulse: none is given":                            {`watchdog = `, `# `},
		"active: \"input:70000\" is not a Modbus point":   {`input:0`, `input:70000`},
		"must be a whole holding register":                {`holding:2300`, `coil:1`},
		"is not an MMS name":                              {`PTOC1$ST$Str$general`, `PTOC1.Str.general`},
		"is not HOST:PORT":                                {`:102`, ``},
		"switch_ms: give the longest":                     {`switch_ms = 500`, ``},
		"a site speaks \"sunspec\"":                       {`profile = "solar"`, `profile = "old"`},
		"a transfer takes no device":                      {`node = "barn"`, `node = "tie"`},
		"ied: its profile has no {ied}":                   {`profile = "old"`, "profile = 'old'\nied = 'SPUR'"},
		"listens on fd00::5, and so cannot":               {"127.0.1.5", "fd00::5"},
		`processes is "host"; it may be`:                  {"version = 1", "version = 1\nprocesses = 'host'"},
		"unknown key":                                     {`pickup =`, `pick_up =`},
	} {
		_, err := lay(t, smallPlan(), change...)
		require.ErrorContains(t, err, want)
	}
}

func TestMachinesThatListenOnEveryAddressMayMixFamilies(t *testing.T) {
	_, err := lay(t, smallPlan(), "127.0.1.5", "fd00::5", "[[machine]]\n", "[[machine]]\nlisten = '::'\n")
	require.NoError(t, err)
}

// holding is what one machine's files say of its agent and of the relay r0.0.
type holding struct {
	own      keys.Public
	accepted []keys.Public
}

func hold(t *testing.T, d *deploy.Deployment, id, peer node.ID) (h holding) {
	for machine, nodes := range d.Machines {
		if !slices.Contains(nodes, id) {
			continue
		}
		c, err := nodeconfig.Load(d.ConfigFile(machine, id))
		require.NoError(t, err)
		key, err := keys.Load(c.Key, id)
		require.NoError(t, err)
		known := c.Peers[slices.IndexFunc(c.Peers, func(p nodeconfig.Peer) bool { return p.ID == peer })]
		if h = (holding{key.Public(), []keys.Public{known.Public}}); known.Also != nil {
			h.accepted = append(h.accepted, *known.Also)
		}
	}
	return h
}

// Machines that are one step apart in a rotation still agree. Until the last step, each datagram to a node with two keys is
// sent twice.
func TestMachinesOneStepApartAlwaysAgree(t *testing.T) {
	dir := t.TempDir()
	d, agent, relay := write(t, dir), node.Agent(0, 0), node.Relay(0, 0)
	all, err := d.Select([]string{"*"})
	require.NoError(t, err)
	require.ErrorIs(t, d.Switch(), deploy.ErrOutOfTurn)
	original, last := hold(t, d, agent, relay).own, [2]holding{hold(t, d, agent, relay), hold(t, d, relay, agent)}
	announce := func() error { return d.Announce(all) }
	for _, c := range []struct{ step, early func() error }{{announce, d.Retire}, {d.Switch, announce}, {d.Retire, d.Switch}} {
		require.NoError(t, c.step())
		require.NoError(t, c.step(), "a step can be repeated")
		require.ErrorIs(t, c.early(), deploy.ErrOutOfTurn)
		write(t, dir)
		now := [2]holding{hold(t, d, agent, relay), hold(t, d, relay, agent)}
		for i := range now {
			require.Contains(t, last[1-i].accepted, now[i].own)
			require.Contains(t, now[1-i].accepted, last[i].own)
		}
		last = now
	}
	require.NotEqual(t, original, last[0].own)
	require.Equal(t, []keys.Public{last[0].own}, last[1].accepted)

	// Revoking in mid-rotation leaves none of the node's earlier keys.
	require.NoError(t, announce())
	compromised := hold(t, d, relay, agent).accepted
	require.NoError(t, d.Revoke([]node.ID{agent}))
	require.Equal(t, []keys.Public{hold(t, d, agent, relay).own}, hold(t, d, relay, agent).accepted)
	require.NotContains(t, compromised, hold(t, d, agent, relay).own)
}

// **An inventory, and `deployment.json`,** have a key `version`.
func TestTheFirstFormatStillOpens(t *testing.T) {
	d, err := deploy.Open("testdata")
	require.NoError(t, err)
	nodes, err := d.Select([]string{"one", "r0.*"})
	require.NoError(t, err)
	require.Equal(t, "[a0.0 r0.0 r0.1]", fmt.Sprint(nodes))
	_, err = d.Select([]string{"a9.*"})
	require.ErrorContains(t, err, "no node or machine")
}

func TestSystemdAcceptsTheUnits(t *testing.T) {
	if _, err := exec.LookPath("systemd-analyze"); err != nil {
		t.Skip("systemd-analyze is not installed")
	}
	requireAccepted(t, write(t, t.TempDir()), "epochrelay-serve.service")
	requireAccepted(t, write(t, t.TempDir(), "version = 1", "version = 1\nprocesses = 'node'"), "epochrelay-relay@r0.0.service")
}

func requireAccepted(t *testing.T, d *deploy.Deployment, unit string) {
	units := t.TempDir()
	for name, text := range contents(t, filepath.Join(d.Folder("yard"), "systemd")) {
		// It insists that the programs are installed.
		text = strings.NewReplacer("/usr/local/bin/epochrelay-node", "/bin/true", "/bin/kill", "/bin/true").Replace(text)
		require.NoError(t, os.WriteFile(filepath.Join(units, name), []byte(text), 0o644))
	}
	complaints, err := exec.Command("systemd-analyze", "verify", filepath.Join(units, "epochrelay.target"), filepath.Join(units, unit)).CombinedOutput()
	require.NoError(t, err, "%s", complaints)
	require.NotContains(t, string(complaints), "epochrelay")
}

// A transfer is withdrawn if the new plan refuses it or needs a mode for it, if its feeders get their first mode or lose their
// last, or if it leaves no safe order. It must not be in force, and its node must then restart. One with switchgear is not
// listed, since each step reads its position.
func TestAWithheldTransferIsWithdrawnFirst(t *testing.T) {
	p := smallPlan()
	require.Equal(t, deploy.StopAgents, deploy.Steps(p, p, planner.Route{}, nil)[0].Action)
	require.Equal(t, deploy.Step{Action: deploy.Withdraw, Nodes: []node.ID{node.Site(1)}}, deploy.Steps(p, p, planner.Route{Withheld: []int{1}}, nil)[0])
}

// **A rollout's staged configurations** have a key `version`.
func TestARolloutOfTheFirstFormatCanBeFinished(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.CopyFS(dir, os.DirFS("testdata/midway")))
	filestest.KeepsJSON(t, filepath.Join(dir, "deployment.json"), new(deploy.Deployment))
	filestest.KeepsJSON(t, filepath.Join(dir, "rollout/nodes.json"), new(map[string][]nodeconfig.Config))
	d, err := deploy.Open(dir)
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(d.Folder("one"), 0o700))
	require.NoError(t, d.Take(2))
	c, err := nodeconfig.Load(d.ConfigFile("one", node.Agent(0, 0)))
	require.NoError(t, err)
	require.Equal(t, d.Plan, c.Plan)
	require.NoError(t, d.Idle())
}
