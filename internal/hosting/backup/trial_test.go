package backup_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/backup"
)

func (r restored) relayFile(t *testing.T) string {
	found, _ := filepath.Glob(r.path("site/machines/*/r0.0.json"))
	require.Len(t, found, 1)
	return found[0]
}

func TestABackupThatCannotBeRestoredReplacesNoEarlierOne(t *testing.T) {
	r, _ := restoreSample(t)
	file, key := r.backUp(t)
	earlier, err := os.ReadFile(file)
	require.NoError(t, err)
	sources, err := r.find("cc1", "cc2")
	require.NoError(t, err)
	whole, err := os.ReadFile(r.relayFile(t))
	require.NoError(t, err)
	noPort := regexp.MustCompile(`"listen": *"[^"]*"`).ReplaceAll(whole, []byte(`"listen": "yard"`))
	for _, spoiled := range [][]byte{noPort, whole[:7]} {
		require.NoError(t, os.WriteFile(r.relayFile(t), spoiled, 0o600))
		require.ErrorContains(t, sources.Write(file, key.Recipient(), key), r.relayFile(t))
		kept, err := os.ReadFile(file)
		require.NoError(t, err)
		require.Equal(t, earlier, kept)
		hidden, _ := filepath.Glob(r.path("site/.*"))
		require.Empty(t, hidden)
	}
}

func TestASiteWithNoPlaceForATrialIsBackedUpAndLeavesNothingElsewhere(t *testing.T) {
	r, _ := restoreSample(t)
	require.NoError(t, os.WriteFile(r.path("site/.trial"+files.Staging), nil, 0o600))
	temporary := t.TempDir()
	t.Setenv("TMPDIR", temporary)
	require.NoError(t, os.MkdirAll(filepath.Join(temporary, "epochrelay-trial-killed", "site"), 0o700))
	r.backUp(t)
	left, err := os.ReadDir(temporary)
	require.NoError(t, err)
	require.Empty(t, left)
}

func TestASiteWithAReadOnlyFileIsRestored(t *testing.T) {
	r, _ := restoreSample(t)
	require.NoError(t, os.Chmod(r.relayFile(t), 0o444))
	file, key := r.backUp(t)
	result, err := backup.Restore(file, key, t.TempDir())
	require.NoError(t, err)
	require.Empty(t, result.Missing)
}
