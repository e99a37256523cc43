package commands_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/commands"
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
