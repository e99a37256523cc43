package files

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFlushThatFailsSaysWhy(t *testing.T) {
	for _, flush := range []func(*os.File) error{Flush, FlushData} {
		file, err := os.Create(filepath.Join(t.TempDir(), "kept"))
		require.NoError(t, err)
		require.NoError(t, flush(file))
		require.NoError(t, file.Close())
		require.ErrorContains(t, flush(file), file.Name())

		out, in, err := os.Pipe()
		require.NoError(t, err)
		require.ErrorIs(t, flush(in), syscall.EINVAL)
		require.NoError(t, in.Close())
		require.NoError(t, out.Close())
	}
}
