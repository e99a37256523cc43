package disk

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// An earlier release left no such file, and a full disk has no room for one. A folder under its first name stands for that.
func TestAStoreThatCannotMakeItsProgressFileGoesOnAndMakesItLater(t *testing.T) {
	dir, _ := written(t)
	path, obstacle := filepath.Join(dir, ProgressFile), filepath.Join(dir, "."+ProgressFile+".epochrelay-partial")
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.MkdirAll(filepath.Join(obstacle, "kept"), 0o700))
	store, _, err := Open(dir)
	require.NoError(t, err)
	require.NoError(t, store.Write([]byte("four")))
	require.NoFileExists(t, path)

	require.NoError(t, os.RemoveAll(obstacle))
	require.NoError(t, store.Write([]byte("five")))
	require.NoError(t, store.Close())
	noted, err := readProgress(path)
	require.NoError(t, err)
	require.EqualValues(t, 5, noted.number)
	blob, doubt := reopened(t, dir)
	require.Equal(t, []string{"five", ""}, []string{blob, doubt})
}
