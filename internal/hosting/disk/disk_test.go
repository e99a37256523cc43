package disk

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// **An agent's slot, and each of its sectors,** have a version in their headers. `state.outdated` has none, since the agent's
// next write removes it. It is empty, or has a backup's time in RFC 3339.
func TestStoredSample(t *testing.T) {
	slot, err := hex.DecodeString("4552534c0d70dd17000000050000000100000000000000077374617465")
	require.NoError(t, err)
	require.Equal(t, hex.EncodeToString(slot), hex.EncodeToString(Encode(7, []byte("state"))))
	blob, number, err := Newest([2][]byte{nil, slot})
	require.NoError(t, err)
	require.Equal(t, "state", string(blob))
	require.EqualValues(t, 7, number)
}

// An agent locks its folder until it closes, so a second agent cannot start there.
func TestCloseUnlocksThoughAChildSharesTheDescriptor(t *testing.T) {
	dir := t.TempDir()
	store, _, err := Open(dir)
	require.NoError(t, err)
	shared, err := unix.Dup(int(store.folder.Fd()))
	require.NoError(t, err)
	defer func() { _ = unix.Close(shared) }()
	require.NoError(t, store.Close())
	store, _, err = Open(dir)
	require.NoError(t, err)
	require.NoError(t, store.Close())
}

func TestTornOrCorruptSlotGivesTheOther(t *testing.T) {
	oldest, kept, last := Encode(1, []byte("first, and long")), Encode(2, []byte("second")), Encode(3, []byte("third"))
	for i := range last {
		torn := append(bytes.Clone(last[:i]), oldest[i:]...)
		flipped := bytes.Clone(last)
		flipped[i] ^= 0x10
		for _, damaged := range [][]byte{torn, flipped, last[:i]} {
			blob, _, err := Newest([2][]byte{kept, damaged})
			require.NoError(t, err)
			require.Equal(t, "second", string(blob))
		}
		blob, _, err := Newest([2][]byte{nil, flipped})
		require.NoError(t, err)
		require.Nil(t, blob)
	}
}

// An intact slot or log of a newer version stops an agent's start.
func TestOtherVersionIsRefused(t *testing.T) {
	slot := Encode(1, []byte("state"))
	binary.BigEndian.PutUint32(slot[versionAt:], 2)
	binary.BigEndian.PutUint32(slot[sumAt:], checksum(slot))
	_, _, err := Newest([2][]byte{nil, slot})
	require.ErrorContains(t, err, "version 2")
}

// An agent's `state.0` and `state.1` are slots of 64 KiB, which it writes in turn and syncs. Each has a version, the write's
// number, a CRC-32C and the whole state. At a start the agent takes the later intact one. With none, it catches up from the
// others.
func TestStoreAcrossRestarts(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "a0.0")
	reopen := func(want []byte) *Store {
		store, blob, err := Open(dir)
		require.NoError(t, err)
		require.Equal(t, want, blob)
		return store
	}
	large, small := bytes.Repeat([]byte{7}, 3*reserved), []byte("small")
	store := reopen(nil)
	_, _, err := Open(dir)
	require.ErrorContains(t, err, "another agent")
	require.NoError(t, store.Write(small))
	require.NoError(t, store.Write(large))
	require.NoError(t, store.Close())

	store = reopen(large)
	require.NoError(t, store.Write([]byte("lost")))
	require.NoError(t, store.Close())
	require.NoError(t, os.Truncate(filepath.Join(dir, SlotFile(SlotOf(3))), int64(blobAt+1)))

	store = reopen(large)
	require.NoError(t, store.slots[SlotOf(3)].Close())
	require.Error(t, store.Write(small))
	require.Error(t, store.Write(small), "a retry must not go to the good slot")
	_ = store.Close()
	require.NoError(t, reopen(large).Close())
}

func FuzzNewest(f *testing.F) {
	f.Add(Encode(2, []byte("a")), Encode(3, []byte("b")))
	f.Fuzz(func(t *testing.T, a, b []byte) {
		slots := [2][]byte{a, b}
		if blob, number, err := Newest(slots); err == nil && number > 0 {
			require.True(t, bytes.HasPrefix(slots[SlotOf(number)], Encode(number, blob)))
		}
	})
}

func BenchmarkWrite(b *testing.B) {
	store, _, err := Open(b.TempDir())
	require.NoError(b, err)
	blob := make([]byte, 3000)
	for b.Loop() {
		require.NoError(b, store.Write(blob))
	}
	require.NoError(b, store.Close())
}

// An agent that is stopped in mid-write must not write on under its successor.
func TestNoWriteOutlastsTheClosing(t *testing.T) {
	dir := t.TempDir()
	for round := range 50 {
		store, _, err := Open(dir)
		require.NoError(t, err)
		require.NoError(t, store.Write([]byte("before")))
		written := make(chan error)
		go func() { written <- store.Write([]byte("during")) }()
		time.Sleep(time.Duration(round) * 10 * time.Microsecond)
		require.NoError(t, store.Close())
		next, blob, err := Open(dir)
		require.NoError(t, err)
		require.Equal(t, <-written == nil, string(blob) == "during")
		require.NoError(t, next.Close())
	}
}
