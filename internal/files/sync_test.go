package files

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFlushThatFailsSaysWhy(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "kept"))
	require.NoError(t, err)
	require.NoError(t, FlushData(file))
	require.NoError(t, file.Close())
	require.ErrorContains(t, FlushData(file), file.Name())

	out, in, err := os.Pipe()
	require.NoError(t, err)
	require.ErrorIs(t, FlushData(in), syscall.EINVAL)
	require.NoError(t, in.Close())
	require.NoError(t, out.Close())
}
