package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/host/hosttest"
	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// writer is a command that writes, in a folder that earlier commands have filled. $IN holds the
// inputs, and $THEN is a time when the agents of an earlier run were at work.
type writer struct {
	name    string
	earlier []string
	// beside runs meanwhile, in a folder of its own. Commands joined by " & " run side by side.
	line, beside string
	// random is set if what it writes differs from one time to the next. sound then judges it.
	random bool
	sound  func(t *testing.T, dir string)
	// prints sends its standard output to the disk. until stops it, once it has said that.
	prints bool
	until  string
}

func writers() []writer {
	const (
		where  = " --grid $IN/grid.toml --inventory $IN/inventory.toml"
		plan   = "plan $IN/grid.toml --out old"
		deploy = "deploy old/plan.jsonl.gz --out site" + where
		next   = "plan $IN/grid.toml --out next --scheme fixed --after old/plan.jsonl.gz --after-grid $IN/grid.toml"
		begin  = "rollout begin site --from old/plan.jsonl.gz --to next/plan.jsonl.gz" + where
		sim    = "sim $IN/small.toml --out run"
		run    = "run $IN/small.toml --pack 8 --seed 9 --out run"
		share  = "spread prepare $IN/small.toml --inventory $IN/machines.toml --pack 8 --out prepared"
		play   = "spread play prepared --machine m2 --out shares/m2"
	)
	peers := strings.ReplaceAll(play, "m2", "m0") + " & " + strings.ReplaceAll(play, "m2", "m1")
	all := []writer{
		{name: "import", earlier: []string{"import $IN/net.dss --out g.toml"}, line: "import $IN/net.dss --source-mva 90 --out g.toml"},
		{name: "plan", earlier: []string{plan}, line: plan + " --scheme fixed"},
		{name: "verify", earlier: []string{plan, next}, line: "verify $IN/grid.toml --groups old/groups.csv --out next"},
		{name: "faults", line: "faults $IN/grid.toml --show relays --csv", prints: true},
		{name: "optimise", line: "optimise --relays $IN/relays.csv --pairs $IN/pairs.csv --plugs 1,2", prints: true},
		{name: "check", earlier: []string{sim}, line: "check run --json", prints: true},
		{name: "record", earlier: []string{run}, line: "record r0.0 $THEN run/disks/a0.0 run/disks/a0.1 run/disks/a0.2", prints: true},
		{name: "scenarios", line: "scenarios storm", prints: true},
		{name: "sim", earlier: []string{sim + " --seeds 2"}, line: sim + " --seed 9"},
		{name: "search", earlier: []string{sim}, line: "search --seeds 2 --out run", random: true, sound: checks},
		{name: "run", earlier: []string{strings.Replace(run, "--seed 9", "", 1)}, line: run, random: true, sound: checks},
		{name: "emulate-feeder", earlier: []string{sim}, line: "emulate feeder $IN/small.toml --pack 8 --seed 9 --mishaps= --out run", random: true, sound: checks},
		{name: "spread-prepare", earlier: []string{share + " --seed 9"}, line: share, random: true},
		{name: "spread-play", earlier: []string{share}, line: play, beside: peers, random: true},
		{name: "spread-merge", earlier: []string{share, peers + " & " + play, sim + " --seed 9"}, line: "spread merge prepared shares --out run", random: true, sound: checks},
		{name: "train", line: "train $IN/small.toml --listen 127.0.0.1:0", until: "Ctrl-C"},
	}
	earlier := []string{plan, next}
	for _, step := range [][2]string{
		{"deploy", deploy}, {"deploy-again", strings.Replace(deploy, "inventory.toml", "moved.toml", 1)},
		{"keys-announce", "keys announce site *"}, {"keys-switch", "keys switch site"}, {"keys-retire", "keys retire site"}, {"keys-revoke", "keys revoke site *"},
		{"", deploy}, {"rollout-begin", begin}, {"rollout-1", "rollout step site 1 --unchecked"}, {"rollout-2", "rollout step site 2 --unchecked"},
		{"rollout-3", "rollout step site 3 --unchecked"}, {"rollout-4", "rollout step site 4 --unchecked"},
	} {
		if step[0] != "" {
			all = append(all, writer{name: step[0], earlier: slices.Clone(earlier), line: step[1], random: true, sound: keysAgree})
		}
		earlier = append(earlier, step[1])
	}
	return all
}

// inputs makes the folder $IN.
func inputs(t *testing.T) string {
	dir := t.TempDir()
	require.NoError(t, os.CopyFS(dir, os.DirFS("../../examples/five-machines")))
	inventory, err := os.ReadFile(filepath.Join(dir, "inventory.toml"))
	require.NoError(t, err)
	machines, network := "version = 1\n", hosttest.Subnet(t)
	for i := range 3 {
		machines += fmt.Sprintf("[[machine]]\nname = 'm%d'\nhost = '%s%d'\n", i, network, i+1)
	}
	for name, text := range map[string]string{
		"moved.toml":    strings.NewReplacer(`"farm"`, `"barn"`, "127.0.1.5", "127.0.1.6").Replace(string(inventory)),
		"small.toml":    "seed = 3\nduration = '1s'\n[grid]\nfeeders = 1\nrelays = 4\nsites = 2\nseed = 7\n",
		"machines.toml": machines,
		"net.dss":       "new circuit.c basekv=12.47 mvasc3=200 mvasc1=200\nnew line.a bus1=sourcebus bus2=b length=2\nnew load.l bus1=b kv=12.47 kw=500\n",
		"relays.csv":    "relay,ct_ratio,own_fault_a\na,60,2000\nb,60,3000\n",
		"pairs.csv":     "primary,backup,primary_fault_a,backup_fault_a\na,b,2000,2000\n",
	} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	return dir
}

// checks requires a run that can be judged to its end.
func checks(t *testing.T, dir string) { start(t, "check", filepath.Join(dir, "run")).exits(0) }

// keysAgree requires that each node that has a configuration is known to its peers by the key that it has.
func keysAgree(t *testing.T, dir string) {
	d, err := deploy.Open(filepath.Join(dir, "site"))
	require.NoError(t, err)
	own := map[node.ID]keys.Public{}
	var configs []*nodeconfig.Config
	for machine, nodes := range d.Machines {
		for _, id := range nodes {
			key, err := keys.Load(filepath.Join(d.Folder(machine), keys.FileName(id)), id)
			require.NoError(t, err)
			own[id] = key.Public()
			if c, err := nodeconfig.Load(d.ConfigFile(machine, id)); d.Rollout == nil || !os.IsNotExist(err) {
				require.NoError(t, err)
				configs = append(configs, c)
			}
		}
	}
	for _, c := range configs {
		for _, peer := range c.Peers {
			require.Equal(t, own[peer.ID], peer.Public, "%s, as %s knows it", peer.ID, c.Node)
		}
	}
}

// plays says whether it plays a whole run in real time.
func (w writer) plays() bool { return w.name == "run" || w.name == "emulate-feeder" }
