package commands_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/commands"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
)

func TestBackupAndRestoreSayWhatIsWrongAndWhatIsLost(t *testing.T) {
	dir := t.TempDir()
	for name, text := range map[string]string{"right": "the passphrase of the sample\n", "wrong": "another long passphrase", "short": "short"} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	const restore, backup = "restore ../hosting/backup/testdata/version1.backup --out @r", "backup @r/site @r/data/cc1 --inventory @r/inventory.toml"
	for _, c := range []struct {
		line, passphrase string
		status           int
		says             string
	}{
		{restore, "wrong", 2, "the passphrase is wrong"},
		{restore, "right", 0, "the record since then are lost"},
		{"deploy @r/plan.jsonl.gz --grid @r/grid.toml --inventory @r/inventory.toml --out @r/site", "", 0, "machines/witness"},
		{backup + " --out @next", "right", 2, "on cc1, cc2, witness: give those machines' data folders too"},
		{backup + " --out @next --partial", "short", 2, "at least 16 characters"},
		{backup + " --out @right --partial", "right", 2, "input"},
		{backup + " --out @r/inventory.toml --partial", "right", 2, "input"},
		{backup + " --out @next --partial", "right", 0, "note: holds and record may be missing"},
		{"restore @next --out @again", "right", 0, "ctl begin --all"},
	} {
		var output strings.Builder
		if c.passphrase != "" {
			c.line += " --passphrase-file @" + c.passphrase
		}
		args := strings.Fields(strings.ReplaceAll(c.line, "@", dir+"/"))
		require.Equal(t, c.status, commands.Main(args, &output, &output), "%s: %s", c.line, &output)
		require.Contains(t, output.String(), c.says)
	}
}

// A backup has the API's plan, which is the new one from change-sites on.
func TestDeployTakesNewHostsDuringARollout(t *testing.T) {
	for name, c := range map[string]struct {
		amends  bool
		taken   deploy.Action
		planned string
	}{
		"before any step":     {false, "", "first"},
		"with agents stopped": {false, deploy.StopAgents, "first"},
		"with the new plan":   {false, deploy.ChangeSites, "next"},
		"in an amendment":     {true, deploy.ChangeSites, "next"},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOffice(t)
			if c.amends {
				o.grid("next", lessOneSite)
				o.run(0, o.amendment("next", "next")...)
			} else {
				o.grid("next", grow)
				o.planAfter("next")
				o.begin(0, "first", "next", "first")
			}
			o.upTo(c.taken)
			require.Contains(t, o.deploy(2, c.planned, c.planned), "middle of a rollout")

			o.replace("inventory.toml", "127.0.1.", "127.0.2.")
			said := o.deploy(0, c.planned, c.planned)
			require.Equal(t, said, o.deploy(0, c.planned, c.planned), "it may have been interrupted")

			o.replace("inventory.toml", ":6501", ":6499")
			require.Contains(t, o.deploy(2, c.planned, c.planned), "middle of a rollout")

			if c.planned == "first" {
				o.run(0, "rollout", "abandon", o.at("site"), "--unchecked")
			} else {
				o.upTo(deploy.StartAgents)
			}
			configs := o.configs()
			for _, config := range configs {
				require.Contains(t, config.Listen, "127.0.2.")
				for _, peer := range config.Peers {
					require.Equal(t, configs[peer.ID].Listen, peer.Address)
				}
			}
		})
	}
}
