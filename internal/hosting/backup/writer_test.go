package backup_test

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/backup"
	"github.com/epochrelay/epochrelay/internal/hosting/disk"
)

func TestABackupFollowsAgentsStatesIntoTheirWriters(t *testing.T) {
	r, _ := restoreSample(t)
	machines := []string{"cc1", "cc2", "witness"}
	r.run(t, machines...)
	for _, machine := range machines { // each is killed while only its writer has the new hold, and its data are then fetched
		data := r.path("data/" + machine)
		w, err := disk.OpenWriter(data + "/writes")
		require.NoError(t, err)
		store, blob, err := disk.OpenIn(w, "agent", r.agent(t, machine))
		require.NoError(t, err)
		require.NoError(t, errors.Join(store.Write(blob), store.Write(bytes.ReplaceAll(blob, []byte("old job"), []byte("new job"))), store.Close(), w.Close()))
		require.NoError(t, errors.Join(os.Rename(data, data+"-was"), os.CopyFS(data, os.DirFS(data+"-was"))))
	}
	file, key := r.backUp(t)
	again := restored(t.TempDir())
	_, err := backup.Restore(file, key, string(again))
	require.NoError(t, err)
	found, err := disk.Read(again.agent(t, "witness"))
	require.NoError(t, err)
	require.Contains(t, string(found.Blob), "new job")

	for _, machine := range machines[:2] {
		sources, err := r.find("cc1", "cc2", "witness")
		require.NoError(t, err)
		require.Empty(t, sources.Lack())
		require.NoError(t, os.RemoveAll(r.path("data/"+machine+"/writes")))
	}
	sources, err := r.find("cc1", "cc2", "witness")
	require.NoError(t, err)
	require.Contains(t, sources.Lack(), "cc1, cc2")
}
