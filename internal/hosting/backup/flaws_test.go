package backup_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/backup"
	"github.com/epochrelay/epochrelay/internal/hosting/disk"
)

// `backup` refuses a `site` with a file missing or damaged that a restore would need. From such a backup of an earlier
// version, `restore` gives out all the rest, names those files, and moves the damaged ones to `damaged`.
func TestNoFlawOfTheSiteCostsARestoreItsLog(t *testing.T) {
	r, _ := restoreSample(t)
	key, err := age.GenerateX25519Identity()
	require.NoError(t, err)
	unchecked, err := r.find("cc1", "cc2") // found before any flaw, so it writes as earlier versions did
	require.NoError(t, err)
	file, refused := filepath.Join(t.TempDir(), "backup"), map[string]int{}
	for kind, path := range oneOfEachKind(t, r.path("site")) {
		whole, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, spoil := range []func(string) error{func(path string) error { return os.Truncate(path, 7) }, os.Remove} {
			require.NoError(t, spoil(path))
			_, refusal := r.find("cc1", "cc2")
			require.NoError(t, unchecked.WriteUntried(file, key.Recipient()))
			again := restored(t.TempDir())
			result, err := backup.Restore(file, key, string(again))
			require.NoError(t, err, path)
			found, err := disk.Read(again.agent(t, "witness"))
			require.NoError(t, err)
			require.Contains(t, string(found.Blob), "old job")
			require.Equal(t, refusal == nil, len(result.Missing) == 0, path)
			if refusal != nil {
				refused[kind]++
				require.ErrorContains(t, refusal, filepath.Base(path))
				require.Contains(t, result.Missing[0], again.path("site"))
			}
		}
		require.NoError(t, os.WriteFile(path, whole, 0o600))
	}
	require.Subset(t, refused, map[string]int{"r..json": 2, "a..json": 2, "api.peers": 2, "plan.jsonl.gz": 2, "grid.toml": 2, "revoked": 1})
}

// oneOfEachKind goes by the files' names, without their digits.
func oneOfEachKind(t *testing.T, dir string) map[string]string {
	kinds := map[string]string{}
	require.NoError(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && entry.Name() != "deployment.json" { // no version wrote a backup without that
			kinds[strings.Join(strings.FieldsFunc(entry.Name(), func(r rune) bool { return r >= '0' && r <= '9' }), "")] = path
		}
		return err
	}))
	return kinds
}
