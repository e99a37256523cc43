package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files"
)

func TestAnEarlierBackupKeepsItsNameIfTheEndOfTheNextCannotBeWritten(t *testing.T) {
	file := filepath.Join(t.TempDir(), "nightly.backup")
	require.NoError(t, os.WriteFile(file, []byte("earlier"), 0o600))
	next, err := files.Create(file, files.Secret)
	require.NoError(t, err)
	defer next.Discard()
	_, err = next.WriteString("its last bytes")
	require.NoError(t, err)
	require.NoError(t, next.File().Close())
	require.Error(t, new(Sources).keepEarlier(file, next))
	require.FileExists(t, file)
}
