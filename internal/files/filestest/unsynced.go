package filestest

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Recopy writes some files anew as a plain copy would, with no sync.
func Recopy(t testing.TB, paths ...string) {
	t.Helper()
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.Remove(path))
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
}

// Unsynced names those of some files that a power cut would spoil. It skips the test on a kernel that cannot tell.
func Unsynced(t testing.TB, paths ...string) (names []string) {
	t.Helper()
	for _, path := range paths {
		file, err := os.Open(path)
		require.NoError(t, err)
		var pages unix.Cachestat_t
		var system unix.Statfs_t
		err = unix.Cachestat(uint(file.Fd()), new(unix.CachestatRange), &pages, 0)
		require.NoError(t, unix.Fstatfs(int(file.Fd()), &system))
		require.NoError(t, file.Close())
		if err != nil || system.Type == unix.TMPFS_MAGIC {
			t.Skip("the kernel does not say what is on disk:", err)
		}
		if pages.Dirty > 0 {
			names = append(names, filepath.Base(path))
		}
	}
	return names
}
