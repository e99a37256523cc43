package disk

import (
	"bytes"
	"encoding/binary"
	"io"
	"math"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
)

// written returns a folder whose newest write, the third, is in slot 1.
func written(t *testing.T) (dir, newest string) {
	dir = t.TempDir()
	store, _, err := Open(dir)
	require.NoError(t, err)
	for _, blob := range []string{"one", "two", "three"} {
		require.NoError(t, store.Write([]byte(blob)))
	}
	require.NoError(t, store.Close())
	return dir, filepath.Join(dir, SlotFile(1))
}

// judged opens a store, and writes to it if asked.
func judged(t *testing.T, dir string, write bool) (doubted, damaged bool) {
	store, _, err := Open(dir)
	require.NoError(t, err)
	doubted, damaged = store.Doubt() != "", store.Damaged()
	if write {
		require.NoError(t, store.Write([]byte("recovered")))
	}
	require.NoError(t, store.Close())
	return doubted, damaged
}

func TestASlotThatIsNotAsItWasWrittenIsDoubtedUntilTheNextWrite(t *testing.T) {
	edit := func(change func([]byte) []byte) func(string) error {
		return func(path string) error {
			text, err := os.ReadFile(path)
			require.NoError(t, err)
			return os.WriteFile(path, change(text), 0o600)
		}
	}
	for name, c := range map[string]struct {
		spoil            func(path string) error
		doubted, damaged bool
	}{
		"left alone":            {func(string) error { return nil }, false, false},
		"flipped":               {edit(func(b []byte) []byte { b[len(heading)+blobAt] ^= 1; return b }), true, true},
		"zeroed":                {edit(func(b []byte) []byte { clear(b); return b }), true, true},
		"emptied":               {edit(func([]byte) []byte { return nil }), true, true},
		"removed":               {os.Remove, true, true},
		"of an earlier release": {edit(func([]byte) []byte { return Encode(3, []byte("three")) }), false, false},
		"overwritten with a copy that is an hour old": {edit(func(b []byte) []byte {
			slot, _ := gather(b)
			inode := binary.BigEndian.Uint64(slot[blobAt:])
			return spread(Encode(3, seal(inode, fileClock()-int64(time.Hour))), len(b), sectorSize)
		}), true, false},
		"replaced by a copy": {func(path string) error {
			text, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path+".copy", text, 0o600))
			return os.Rename(path+".copy", path)
		}, true, false},
	} {
		dir, newest := written(t)
		require.NoError(t, c.spoil(newest))
		for _, write := range []bool{false, true} {
			doubted, damaged := judged(t, dir, write)
			require.Equal(t, []bool{c.doubted, c.damaged}, []bool{doubted, damaged}, name)
		}
		doubted, damaged := judged(t, dir, false)
		require.Equal(t, []bool{false, c.damaged}, []bool{doubted, damaged}, "%s, and then written", name)
	}
}

func TestAStoreThatWasNeverWrittenIsSound(t *testing.T) {
	dir := t.TempDir()
	for range 2 {
		doubted, damaged := judged(t, dir, false)
		require.False(t, doubted || damaged)
	}
}

// Each mix of the sectors of two writes is what a power cut may leave.
func TestATornWriteIsNoDamageButAFlippedBitInItIs(t *testing.T) {
	const sectors = 5
	blob := func(fill byte) []byte { return bytes.Repeat([]byte{fill}, (sectors-1)*sectorData) }
	dir := t.TempDir()
	path := filepath.Join(dir, SlotFile(1))
	store, _, err := Open(dir)
	require.NoError(t, err)
	store.clock = func() int64 { return math.MaxInt64 / 2 } // so that the test's own writes break no seal
	var before, after []byte
	for fill := range byte(3) {
		require.NoError(t, store.Write(blob(fill)))
		before = after
		after, err = os.ReadFile(path)
		require.NoError(t, err)
	}
	require.NoError(t, store.Close())
	for reached := range 1<<sectors - 1 {
		torn := bytes.Clone(before)
		for i := range sectors {
			if reached>>i&1 == 1 {
				copy(torn[i*sectorSize:][:sectorSize], after[i*sectorSize:])
			}
		}
		require.NoError(t, os.WriteFile(path, torn, 0o600))
		store, kept, err := Open(dir)
		require.NoError(t, err)
		require.Equal(t, blob(1), kept)
		require.False(t, store.Doubt() != "" || store.Damaged(), "sectors %05b", reached)
		require.NoError(t, store.Close())
	}
	after[2*sectorSize] ^= 1
	require.NoError(t, os.WriteFile(path, after, 0o600))
	doubted, damaged := judged(t, dir, false)
	require.True(t, doubted && damaged)
}

func TestAWriteThatWasHeldUpKeepsItsSeal(t *testing.T) {
	dir := t.TempDir()
	store, _, err := Open(dir)
	require.NoError(t, err)
	paused := time.Hour
	store.clock = func() int64 {
		defer func() { paused = 0 }()
		return fileClock() - int64(paused)
	}
	require.NoError(t, store.Write([]byte("late")))
	require.NoError(t, store.Close())
	doubted, _ := judged(t, dir, false)
	require.False(t, doubted)
}

func TestSlotsOfAnEarlierReleaseBecomeSectorsThatItRefuses(t *testing.T) {
	dir := t.TempDir()
	for number := uint64(1); number <= 2; number++ {
		require.NoError(t, os.WriteFile(filepath.Join(dir, SlotFile(SlotOf(number))), Encode(number, []byte("old")), 0o600))
	}
	doubted, damaged := judged(t, dir, true)
	require.False(t, doubted || damaged)
	file, err := os.ReadFile(filepath.Join(dir, SlotFile(1)))
	require.NoError(t, err)
	require.True(t, sound(file))
	_, _, err = Newest([2][]byte{nil, file})
	require.ErrorContains(t, err, "version 2")
}

func TestASlotWithABadSectorIsReadAsADamagedOne(t *testing.T) {
	dir, newest := written(t)
	text, err := os.ReadFile(newest)
	require.NoError(t, err)
	bad := io.MultiReader(bytes.NewReader(text[:sectorSize]), iotest.ErrReader(syscall.EIO))
	require.NoError(t, os.WriteFile(newest, readAll(bad, reserved), 0o600))
	doubted, damaged := judged(t, dir, true)
	require.True(t, doubted && damaged)
}
