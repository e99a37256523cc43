package commands_test

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/commands"
)

// inExample works in a copy of the example, with a plan in p and a run in r.
func inExample(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.CopyFS(dir, os.DirFS("../../examples/five-machines")))
	t.Chdir(dir)
	for name, text := range map[string]string{
		"small.toml": "duration = '1s'\n[grid]\nfeeders = 1\nrelays = 4\nsites = 2\n",
		"again.toml": "duration = '1s'\n[grid]\nfile = 'r/grid.toml'\ngroups = 2\n",
		"net.dss":    "new circuit.c basekv=12.47 mvasc3=200 mvasc1=200\nredirect lines.txt\n",
		"lines.txt":  "new line.a bus1=sourcebus bus2=b length=2\nnew load.l bus1=b kv=12.47 kw=500\n",
	} {
		require.NoError(t, os.WriteFile(name, []byte(text), 0o600))
	}
	for _, line := range []string{"plan grid.toml --out p", "sim small.toml --out r"} {
		var said bytes.Buffer
		require.Zero(t, commands.Main(strings.Fields(line), &said, &said), &said)
	}
}

func TestNoCommandReplacesItsInput(t *testing.T) {
	inExample(t)
	require.NoError(t, os.Symlink("p", "alias"))
	require.NoError(t, os.Symlink("net.dss", "link.toml"))
	for line, input := range map[string]string{
		"import net.dss --out lines.txt":                                             "lines.txt",
		"import net.dss --out link.toml":                                             "net.dss",
		"plan grid.toml --after p/plan.jsonl.gz --after-grid grid.toml --out alias/": "p/plan.jsonl.gz",
		"sim again.toml --out p/../r":                                                "r/grid.toml",
		"run again.toml --out r":                                                     "r/grid.toml",
	} {
		before, err := os.Stat(input)
		require.NoError(t, err)
		var said bytes.Buffer
		require.Equal(t, 2, commands.Main(strings.Fields(line), &said, &said), "%s: %s", line, &said)
		require.Contains(t, said.String(), "would overwrite an input", line)
		after, err := os.Stat(input)
		require.NoError(t, err)
		require.True(t, os.SameFile(before, after) && before.ModTime().Equal(after.ModTime()), line)
	}
}

// Output that cannot be written gives exit status 3. That goes for standard output too.
func TestOutputThatIsLostIsAFailure(t *testing.T) {
	inExample(t)
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	require.NoError(t, err)
	defer func() { _ = full.Close() }()
	for _, line := range []string{
		"plan grid.toml --out p", "verify grid.toml --groups p/groups.csv", "verify grid.toml --groups p/groups.csv --json", "check r",
		"sim small.toml --out r", "deploy p/plan.jsonl.gz --grid grid.toml --inventory inventory.toml --out site", "scenarios", "--help",
	} {
		var said bytes.Buffer
		require.Equal(t, 3, commands.Main(strings.Fields(line), full, &said), "%s: %s", line, &said)
		require.Contains(t, said.String(), "no space left on device", line)
	}
}
