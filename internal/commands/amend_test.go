package commands_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/commands"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

// From the first amendment, each node keeps its name and its port for good, so that holds, passes and the record go on meaning
// the same equipment. New equipment gets the next number, even under an old name. A certificate's `groups` has a 1 for an
// unused number.
func TestNodesKeepTheirNamesAndPortsThroughAnAmendmentAndALaterRollout(t *testing.T) {
	const example = "../../examples/five-machines/"
	dir := t.TempDir()
	at := func(names ...string) string { return filepath.Join(dir, filepath.Join(names...)) }
	run := func(status int, typed string, args ...string) string {
		var said bytes.Buffer
		require.Equal(t, status, commands.Converse(args, strings.NewReader(typed), &said, &said), "%v: %s", args, &said)
		return said.String()
	}
	sites := func() map[string]string {
		d, err := deploy.Open(at("site"))
		require.NoError(t, err)
		places := map[string]string{}
		for _, id := range d.Machines["farm"] {
			c, err := nodeconfig.Load(d.ConfigFile("farm", id))
			require.NoError(t, err)
			places[c.Site.Site.Name] = id.String() + " " + c.Listen
		}
		return places
	}
	inventory := []string{"--inventory", example + "inventory.toml"}
	run(0, "", "plan", example+"grid.toml", "--out", at("old"))
	run(0, "", append(inventory, "deploy", at("old", plan.FileName), "--out", at("site"), "--grid", example+"grid.toml")...)
	want := sites()
	g, err := scenario.ReadGrid(example + "grid.toml")
	require.NoError(t, err)
	delete(want, g.Sites[0].Name)
	g.Sites = slices.Delete(g.Sites, 0, 1)
	require.NoError(t, g.WriteFile(at("less.toml")))

	amend := append(inventory, "amend", at("site"), "--grid", at("less.toml"), "--out", at("less"), "--unchecked")
	require.Contains(t, run(0, "\ny\n2\n", amend...), "goes: disconnect it before step 1")
	require.Contains(t, run(0, "", "rollout", "abandon", at("site")), "No rollout is under way", "none of those answers took a step")
	run(0, "1\n2\n3\n", amend...)
	require.Contains(t, run(2, "", "rollout", "abandon", at("site")), "no way back")
	require.Contains(t, run(2, "", append(amend, "--grid", example+"grid.toml")...), "middle of a rollout")
	require.Contains(t, run(0, "4\n5\n6\n7\n8\n", amend...), "That is the last step")
	require.Equal(t, want, sites())
	require.NoFileExists(t, at("site", "machines", "farm", "s0.key"))
	target, err := os.ReadFile(at("site", "machines", "farm", "systemd", "epochrelay.target"))
	require.NoError(t, err)
	require.NotContains(t, string(target), "@s0.")

	run(0, "", "plan", at("less.toml"), "--out", at("next"), "--scheme", "fixed", "--after", at("less", plan.FileName), "--after-grid", at("less.toml"))
	steps := run(0, "", append(inventory, "rollout", "begin", at("site"), "--from", at("less", plan.FileName), "--to", at("next", plan.FileName), "--grid", at("less.toml"))...)
	for step := range strings.Count(steps, " node") {
		run(0, "", "rollout", "step", at("site"), strconv.Itoa(step+1), "--unchecked")
	}
	require.Contains(t, run(0, "", "rollout", "status", at("site")), "No rollout is under way")
	require.Equal(t, want, sites())

	// The site comes back in one sitting, and inherits nothing.
	require.Contains(t, run(0, "1\n2\n3\n4\n5\n6\n7\n8\n9\n", append(amend, "--grid", example+"grid.toml")...), "That is the last step")
	amended, err := plan.Load(at("less", plan.FileName))
	require.NoError(t, err)
	require.Equal(t, "fixed", amended.Scheme, "the scheme that was rolled out")
	require.NoFileExists(t, at("site", "machines", "farm", "s0.key"))
	require.Len(t, sites(), len(want)+1)
}
