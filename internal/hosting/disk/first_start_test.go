package disk_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/epochrelay/epochrelay/internal/hosting/disk"
)

// Whatever is written under a slot's name can be cut short, and a slot that is empty counts as damaged.
func TestANewSlotIsWholeWhenItTakesItsName(t *testing.T) {
	dir := t.TempDir()
	watcher, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	require.NoError(t, err)
	_, err = unix.InotifyAddWatch(watcher, dir, unix.IN_CREATE|unix.IN_MODIFY)
	require.NoError(t, err)
	store, _, err := disk.Open(dir)
	require.NoError(t, err)
	require.NoError(t, store.Unusable())
	require.NoError(t, store.Close())

	events := make([]byte, 4096)
	n, err := unix.Read(watcher, events)
	require.NoError(t, err)
	require.NoError(t, unix.Close(watcher))
	for slot := range 2 {
		require.NotContains(t, string(events[:n]), disk.SlotFile(slot)+"\x00")
	}
}
