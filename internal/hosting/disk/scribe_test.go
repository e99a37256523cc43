package disk

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func openScribed(t *testing.T) (*Store, *Scribe) {
	store, _, err := OpenSmall(filepath.Join(t.TempDir(), "store"))
	require.NoError(t, err)
	require.NoError(t, store.Write([]byte("first")))
	scribe, err := NewScribe()
	require.NoError(t, err)
	return store, scribe
}

func scribed(scribe *Scribe, store *Store, blob []byte) (worked bool) {
	for ended := !scribe.Begin(store, blob); !ended; ended, worked = scribe.End() {
		_, _ = unix.Poll([]unix.PollFd{{Fd: int32(scribe.FD()), Events: unix.POLLIN}}, -1)
	}
	return worked
}

func requireHolds(t *testing.T, store *Store, blob []byte) {
	found, err := Read(store.dir)
	require.NoError(t, err)
	require.Equal(t, blob, found.Blob)
	require.False(t, found.Damaged() || found.Copied())
}

func TestAScribesWritesMixWithTheStoresOwn(t *testing.T) {
	store, scribe := openScribed(t)
	defer scribe.Close()
	for i, size := range []int{1, 400, 5000, 3, 40000, 9000, 70000, 2, 4000} {
		blob := bytes.Repeat([]byte{byte(i)}, size)
		if i%3 == 2 {
			require.NoError(t, store.Write(blob))
		} else {
			require.True(t, scribed(scribe, store, blob))
		}
		requireHolds(t, store, blob)
	}
	require.True(t, scribed(scribe, store, []byte("last")))
	require.NoError(t, os.RemoveAll(store.dir))
	require.NoError(t, store.Tend())
	requireHolds(t, store, []byte("last"))
	require.NoError(t, store.Close())
}

func TestAScribeConfirmsNothingThatARestartWouldMissOrDoubt(t *testing.T) {
	swap := func(s *Store, path string, flags int) error {
		fd, err := unix.Open(path, flags|unix.O_CLOEXEC, 0)
		require.NoError(t, err)
		defer unix.Close(fd) //nolint:errcheck // nothing is kept there
		return unix.Dup3(fd, int(s.slots[0].Fd()), unix.O_CLOEXEC)
	}
	setBack := func(s *Store) error {
		s.clock = func() int64 { return fileClock() - int64(time.Hour) }
		return nil
	}
	for name, spoil := range map[string]func(*Store) error{
		"the write fails":           func(s *Store) error { return swap(s, s.path(SlotFile(0)), unix.O_RDONLY) },
		"the sync fails":            func(s *Store) error { return swap(s, os.DevNull, unix.O_WRONLY) },
		"its slot is removed":       func(s *Store) error { return os.Remove(s.path(SlotFile(0))) },
		"the other slot is emptied": func(s *Store) error { return os.Truncate(s.path(SlotFile(1)), 0) },
		"it is outdated":            (*Store).Outdate,
		"it is closed":              (*Store).Close,
		"the clock is set back":     func(s *Store) error { s.dated[0] += int64(time.Hour); return nil }, //nolint:unparam // the others can fail
		"it is held up":             func(s *Store) error { s.dated[0] = 0; return setBack(s) },
	} {
		store, scribe := openScribed(t)
		require.True(t, scribed(scribe, store, []byte("second")) && scribed(scribe, store, []byte("third")))
		require.NoError(t, spoil(store), name)
		require.False(t, scribed(scribe, store, []byte("fourth")), name)
		require.EqualValues(t, 3, store.number, "%s: a retry must not go to the good slot", name)
		scribe.Close()
		require.NoError(t, store.Close())
	}
}

func TestClosingAScribeFinishesItsWrite(t *testing.T) {
	store, scribe := openScribed(t)
	require.True(t, scribe.Begin(store, []byte("last")))
	scribe.Close()
	requireHolds(t, store, []byte("last"))
	require.NoError(t, store.Close())
}
