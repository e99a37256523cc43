package commands

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSimExitStatuses(t *testing.T) {
	dir := t.TempDir()
	bad := filepath.Join(dir, "bad.toml")
	require.NoError(t, os.WriteFile(bad, []byte("durration = \"1s\"\n"), 0o600))
	for _, c := range []struct {
		args   []string
		status int
		says   string
	}{
		{[]string{"quick-start", "--seeds", "2"}, 0, "2 seeds, 0 failed"},
		{[]string{"quick-start", "--control", "unordered"}, exitBroken, "BROKEN"},
		{[]string{"quick-start", "--control", "careless"}, exitBadInput, "not one of"},
		{[]string{bad}, exitBadInput, "bad.toml: durration: unknown key"},
		{[]string{"quick-start", "--out", filepath.Join(bad, "out")}, exitFailed, "not a directory"},
	} {
		var output strings.Builder
		require.Equal(t, c.status, Main(append([]string{"sim", "--out", dir}, c.args...), &output, &output), output.String())
		require.Contains(t, output.String(), c.says)
	}
}
