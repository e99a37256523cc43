package backup_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/backup"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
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

func TestABackupKeepsAnEarlierOneOfItsName(t *testing.T) {
	r, _ := restoreSample(t)
	file, key := r.backUp(t)
	earlier, err := os.ReadFile(file)
	require.NoError(t, err)
	sources, err := r.find("cc1", "cc2")
	require.NoError(t, err)
	require.NoError(t, sources.Write(file, key.Recipient(), key))
	kept, err := os.ReadFile(sources.Earlier)
	require.NoError(t, err)
	require.Equal(t, earlier, kept)
	_, err = backup.Restore(file, key, t.TempDir())
	require.NoError(t, err)
}

func TestATrialOutsideTheSiteWritesNoPasswordThere(t *testing.T) {
	r, _ := restoreSample(t)
	config := new(nodeconfig.Config)
	require.NoError(t, files.ReadJSON(r.relayFile(t), config))
	config.Device = &gateway.Device{Protocol: gateway.MMS, Address: "127.0.0.1:102", Password: `a"b\hunter2`}
	require.NoError(t, config.Save(r.relayFile(t)))
	require.NoError(t, os.WriteFile(r.path(backup.InventoryFile), append(r.read(t, backup.InventoryFile), "\n# hunter2\n"...), 0o600))
	for _, name := range []string{"privkey.pem", "client.secret", "provider.json", "r0.0.pem", "secret"} {
		require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(r.relayFile(t)), name), []byte("hunter2"), 0o600))
	}
	file, key := r.backUp(t)
	sealed, err := os.ReadFile(file)
	require.NoError(t, err)
	sources, err := r.find("cc1", "cc2")
	require.NoError(t, err)
	left := t.TempDir()
	require.NoError(t, sources.TryIn(left, bytes.NewReader(sealed), key))
	require.DirExists(t, filepath.Join(left, backup.SiteFolder, "machines"))
	found, _ := exec.CommandContext(t.Context(), "grep", "-rl", "hunter2", left).CombinedOutput()
	require.Empty(t, string(found))
}
