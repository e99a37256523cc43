package record

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARecordThatCannotBeListedMayShowThatItsZoneHasRun(t *testing.T) {
	dir := filepath.Join(t.TempDir(), Folder)
	require.Zero(t, Highest(dir, 0))
	require.NoError(t, os.Symlink(dir, dir))
	require.NotZero(t, Highest(dir, 0))
}
