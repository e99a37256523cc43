package commands_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/commands"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A step can be given again. A node that must not run has no file in its folder, so a reboot cannot bring it back.
func TestARolloutIsTakenInOrderAndCanBeRepeated(t *testing.T) {
	const example = "../../examples/five-machines/"
	dir := t.TempDir()
	site, old, next := filepath.Join(dir, "site"), filepath.Join(dir, "old", plan.FileName), filepath.Join(dir, "next", plan.FileName)
	run := func(status int, args ...string) string {
		var said bytes.Buffer
		require.Equal(t, status, commands.Main(args, &said, &said), "%v: %s", args, &said)
		return said.String()
	}
	where := []string{"--grid", example + "grid.toml", "--inventory", example + "inventory.toml"}
	begin := func(status int, from, to string) string {
		return run(status, append([]string{"rollout", "begin", site, "--from", from, "--to", to}, where...)...)
	}
	deployOld := append([]string{"deploy", old, "--out", site}, where...)
	run(0, "plan", example+"grid.toml", "--out", filepath.Dir(old))
	run(0, "plan", example+"grid.toml", "--out", filepath.Dir(next), "--scheme", "fixed", "--after", old, "--after-grid", example+"grid.toml")
	run(0, deployOld...)
	require.Contains(t, run(2, append([]string{"deploy", next, "--out", site}, where...)...), "it holds another plan")
	require.Contains(t, begin(2, next, old), "is not the plan that")
	require.Contains(t, run(2, "rollout", "step", site, "1"), "no rollout under way")

	// A primary that cannot see what its backup sees is refused, by name.
	slow, err := plan.Load(next)
	require.NoError(t, err)
	primary := &slow.Zones[0].Relays[slow.Zones[0].Pairs[0].Primary]
	primary.Ladder[0].Phase.PickupA *= 10
	primary.Ladder[0].Phase.Stages = nil
	require.NoError(t, slow.Seal())
	require.NoError(t, slow.Save(filepath.Join(dir, plan.FileName)))
	refusal := begin(1, old, filepath.Join(dir, plan.FileName))
	require.Contains(t, refusal, primary.Name)
	require.Contains(t, refusal, "--after "+old)

	begin(0, old, next)
	d, err := deploy.Open(site)
	require.NoError(t, err)
	plans := func() string {
		states := map[node.Role]string{}
		for machine, nodes := range d.Machines {
			for _, id := range nodes {
				state := "none"
				if c, err := nodeconfig.Load(d.ConfigFile(machine, id)); !os.IsNotExist(err) {
					require.NoError(t, err)
					state = map[string]string{d.Plan: "old", d.Rollout.Plan: "new"}[c.Plan]
				}
				if !strings.Contains(states[id.Role()], state) {
					states[id.Role()] += state
				}
			}
		}
		return fmt.Sprintln(states[node.RoleAgent], states[node.RoleRelay], states[node.RoleSite], states[node.RoleOperator])
	}
	// The gateways read stamps, and so stay up while their relays are loaded.
	for i, want := range []string{"none old old old\n", "none old old old\n", "none new new new\n"} {
		require.Contains(t, run(2, "rollout", "step", site, strconv.Itoa(i+2)), "is next")
		said := run(0, "rollout", "step", site, strconv.Itoa(i+1), "--unchecked")
		require.Equal(t, said, run(0, "rollout", "step", site, strconv.Itoa(i+1)))
		require.Equal(t, said, run(0, "rollout", "status", site))
		require.Equal(t, want, plans())
		run(2, deployOld...)
		run(2, "keys", "announce", site, "*")
		begin(2, old, next)
	}
	require.Equal(t, run(0, "rollout", "step", site, "4", "--unchecked"), run(0, "rollout", "step", site, "4"))
	require.Equal(t, "new new new new\n", plans())
	require.Contains(t, run(0, "rollout", "status", site), d.Rollout.Plan)
	run(0, "keys", "announce", site, "*")
}
