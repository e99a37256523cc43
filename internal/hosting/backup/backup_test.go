package backup_test

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/backup"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/disk"
	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/hosting/record/query"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/protocol/durable"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// sample is a backup of version 1, of one feeder with agents on cc1, cc2 and witness. Every later release must open it.
const sample, passphrase = "testdata/version1.backup", "the passphrase of the sample"

// restored is the folder that a backup has been restored into.
type restored string

func restoreSample(t *testing.T) (restored, time.Time) {
	key, err := age.NewScryptIdentity(passphrase)
	require.NoError(t, err)
	dir := t.TempDir()
	result, err := backup.Restore(sample, key, dir)
	require.NoError(t, err)
	return restored(dir), result.Taken
}

func (r restored) path(name string) string { return filepath.Join(string(r), name) }

func (r restored) read(t *testing.T, name string) []byte {
	content, err := os.ReadFile(r.path(name))
	require.NoError(t, err)
	return content
}

// agent is the folder of a machine's agent.
func (r restored) agent(t *testing.T, machine string) string {
	found, _ := filepath.Glob(r.path("data/" + machine + "/a0.*"))
	require.Len(t, found, 1)
	return found[0]
}

func (r restored) find(machines ...string) (*backup.Sources, error) {
	for i, machine := range machines {
		machines[i] = r.path("data/" + machine)
	}
	return backup.Find(r.path("site"), r.path("inventory.toml"), machines)
}

// run leaves some machines' folders as their agents would once the zone is begun: trusted, and under their new keys.
func (r restored) run(t *testing.T, machines ...string) {
	for _, machine := range machines {
		store, blob, err := disk.Open(r.agent(t, machine))
		require.NoError(t, err)
		label, err := durable.LabelOf(blob)
		require.NoError(t, err)
		var id node.ID
		require.NoError(t, id.UnmarshalText([]byte(filepath.Base(r.agent(t, machine)))))
		key, err := keys.Load(r.path("site/keys/"+keys.FileName(id)), id)
		require.NoError(t, err)
		require.NoError(t, store.Write(bytes.Replace(blob, []byte(label.Key), []byte(service.KeyLabel(key.Public())), 1)))
		require.NoError(t, store.Close())
	}
}

// backUp returns the name of a new backup, under a key that is quick to use.
func (r restored) backUp(t *testing.T) (string, *age.X25519Identity) {
	key, err := age.GenerateX25519Identity()
	require.NoError(t, err)
	sources, err := r.find("cc1", "cc2", "witness")
	require.NoError(t, err)
	file := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, sources.Write(file, key.Recipient(), key))
	return file, key
}

// **A backup** has a key `version` in the archive's first file. So does `context/lost.json` in a restored record.
func TestTheSampleOpensWithItsLogAndItsRecord(t *testing.T) {
	r, taken := restoreSample(t)
	var records []string
	for _, machine := range []string{"cc1", "cc2", "witness"} {
		store, blob, err := disk.Open(r.agent(t, machine))
		require.NoError(t, err)
		require.Contains(t, string(blob), "old job")
		require.NotEmpty(t, store.Doubt())
		require.NoError(t, store.Close())
		records = append(records, filepath.Join(r.agent(t, machine), record.Folder))
	}
	before, err := query.Query(records, node.Relay(0, 0), taken.Add(-10*time.Second))
	require.NoError(t, err)
	require.Empty(t, before.Doubt)

	const lost = `{"version":1,"losses":[{"from":"2000-01-01T00:00:00Z","to":"2100-01-01T00:00:00Z"}]}`
	require.NoError(t, os.WriteFile(filepath.Join(records[2], "context/lost.json"), []byte(lost), 0o600))
	after, err := query.Query(records, node.Relay(0, 0), taken.Add(time.Second))
	require.NoError(t, err)
	require.Contains(t, after.Doubt, "to 2100-01-01T00:00:00.000Z is lost")
}

func TestARestoreReplacesEverySecret(t *testing.T) {
	first, _ := restoreSample(t)
	file, key := first.backUp(t)
	second := restored(t.TempDir())
	_, err := backup.Restore(file, key, string(second))
	require.NoError(t, err)
	for _, secret := range []string{"site/keys/a0.0.key", "site/machines/sub0/r0.1.key", "site/machines/cc1/operate.token"} {
		require.NotEqual(t, first.read(t, secret), second.read(t, secret))
		info, err := os.Stat(second.path(secret))
		require.NoError(t, err)
		require.Equal(t, files.Secret, info.Mode())
	}
	for _, kept := range []string{"inventory.toml", "site/machines/cc1/plan.jsonl.gz"} {
		require.Equal(t, first.read(t, kept), second.read(t, kept))
	}
	was, wasErr := deploy.Open(first.path("site"))
	is, isErr := deploy.Open(second.path("site"))
	require.NoError(t, errors.Join(wasErr, isErr))
	was.Losses = append(was.Losses, is.Losses[1])
	was.Endings[0] = append(was.Endings[0], is.Endings[0][3:6]...)
	require.EqualExportedValues(t, was, is, "it has gained only its restore")
	_, err = backup.Restore(file, key, string(second))
	require.ErrorContains(t, err, "is not empty")
}

// A backup that is damaged or cut off is refused with status 2, and nothing is written.
func TestADamagedBackupIsRefusedAndLeavesNothing(t *testing.T) {
	r, _ := restoreSample(t)
	noise := make([]byte, 200<<10) // so that the file has several blocks, and some are unpacked before the damage shows
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	require.NoError(t, os.WriteFile(r.path("site/noise"), noise, 0o600))
	file, key := r.backUp(t)
	whole, err := os.ReadFile(file)
	require.NoError(t, err)

	spoilt := [][]byte{slices.Concat(whole, []byte{0})}
	for _, at := range []int{0, 10, 60, 150, 175, 184, 300, 184 + 1<<16 + 16, 100_000, len(whole) - 17, len(whole) - 1} {
		flipped := bytes.Clone(whole)
		flipped[at] ^= 1
		spoilt = append(spoilt, whole[:at], flipped)
	}
	for _, content := range spoilt {
		require.NoError(t, os.WriteFile(file, content, 0o600))
		dir := filepath.Join(t.TempDir(), "restored")
		_, err := backup.Restore(file, key, dir)
		require.ErrorAs(t, err, new(backup.Mistake))
		require.Regexp(t, file+" .*damaged", err.Error())
		require.NoDirExists(t, dir)
	}
}

func TestAnArchiveThatNoBackupWroteIsRefused(t *testing.T) {
	key, err := age.GenerateX25519Identity()
	require.NoError(t, err)
	for head, cause := range map[string]string{`{"version":2,"logs":[]}`: "version is 2", `{"version":1}`: `has "../outside"`} {
		var content bytes.Buffer
		sealed, err := age.Encrypt(&content, key.Recipient())
		require.NoError(t, err)
		packed := gzip.NewWriter(sealed)
		archive := tar.NewWriter(packed)
		require.NoError(t, archive.WriteHeader(&tar.Header{Name: "backup.json", Size: int64(len(head))}))
		_, err = archive.Write([]byte(head))
		require.NoError(t, errors.Join(err, archive.WriteHeader(&tar.Header{Name: "../outside"}), archive.Close(), packed.Close(), sealed.Close()))
		file := filepath.Join(t.TempDir(), "backup")
		require.NoError(t, os.WriteFile(file, content.Bytes(), 0o600))
		_, err = backup.Restore(file, key, t.TempDir())
		require.ErrorContains(t, err, cause)
	}
}

// An earlier backup of the same name stays until the new one is whole.
func TestABackupThatFailsLeavesTheLastOne(t *testing.T) {
	r, _ := restoreSample(t)
	file, key := r.backUp(t)
	sources, err := r.find("cc1", "cc2")
	require.NoError(t, err)
	require.ErrorIs(t, files.Locked(r.path("site"), func() error { return sources.Write(file, key.Recipient(), key) }), files.ErrBusy)
	require.ErrorContains(t, sources.Write(r.path("site/keys/a0.0.key"), key.Recipient(), key), "is inside")
	_, err = backup.Restore(file, key, t.TempDir())
	require.NoError(t, err)
}

func TestABackupNeedsMostOfTheDeploymentsOwnAgents(t *testing.T) {
	r, _ := restoreSample(t)
	sources, err := r.find("cc1", "witness")
	require.NoError(t, err)
	require.NotEmpty(t, sources.Lack(), "a disk that has survived may have more than the restored ones")
	r.run(t, "cc1", "witness")
	sources, err = r.find("cc1", "witness")
	require.NoError(t, err)
	require.Empty(t, sources.Lack())
	sources, err = r.find("cc1", "cc1")
	require.NoError(t, err)
	require.Contains(t, sources.Lack(), "1 zone. Those agents are on cc2, witness")

	other := bytes.Replace(r.read(t, "site/deployment.json"), []byte(`"deployment":"`), []byte(`"deployment":"0`), 1)
	require.NoError(t, os.WriteFile(r.path("site/deployment.json"), other, 0o600))
	_, err = r.find("cc1", "witness")
	require.ErrorContains(t, err, "is another deployment's")
}
