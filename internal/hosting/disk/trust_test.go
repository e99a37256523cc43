package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"syscall"
	"testing"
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

// A slot records its inode and the time of its write. If it is a copy, or was changed over 1 s later, it may be old and counts
// as lost. `chown`, `chmod` and `tar --atime-preserve` do that too, if the agent is stopped.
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
			return spread(Encode(3, seal(inode, fileClock()-int64(time.Hour))), len(b))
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
//
// Each sector of 512 bytes has a CRC too. So a write that a power cut tore is told from damage, and needs nobody's attention.
func TestATornWriteIsNoDamageButAFlippedBitInItIs(t *testing.T) {
	const sectors = 5
	blob := func(fill byte) []byte { return bytes.Repeat([]byte{fill}, (sectors-1)*sectorData) }
	dir := t.TempDir()
	path := filepath.Join(dir, SlotFile(1))
	store, _, err := Open(dir)
	require.NoError(t, err)
	store.clock = func() int64 { return math.MaxInt64 / 2 } // so that the test's own writes break no seal
	var before, after, noted []byte
	for fill := range byte(3) {
		noted, _ = os.ReadFile(store.path(ProgressFile))
		require.NoError(t, store.Write(blob(fill)))
		before = after
		after, err = os.ReadFile(path)
		require.NoError(t, err)
	}
	require.NoError(t, store.Close())
	require.NoError(t, os.WriteFile(store.path(ProgressFile), noted, 0o600)) // only a whole write is noted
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

func reopened(t *testing.T, dir string) (blob, doubt string) {
	store, stored, err := Open(dir)
	require.NoError(t, err)
	require.NoError(t, store.Close())
	return string(stored), store.Doubt()
}

// After each write, and every 2 s, an agent checks that no other program has removed or changed its slots. If one has, it
// writes them anew.
func TestARunningStoreWritesAnewWhatAnotherProgramHasTouched(t *testing.T) {
	slot := func(dir string, i int) string { return filepath.Join(dir, SlotFile(i)) }
	touches := map[string]func(dir string) error{
		"both removed":       func(dir string) error { return errors.Join(os.Remove(slot(dir, 0)), os.Remove(slot(dir, 1))) },
		"the folder removed": os.RemoveAll,
		"the folder moved":   func(dir string) error { return os.Rename(dir, dir+".old") },
		"the folder replaced by a copy": func(dir string) error {
			return errors.Join(os.Rename(dir, dir+".old"), os.CopyFS(dir, os.DirFS(dir+".old")))
		},
	}
	for i := range 2 {
		touches[fmt.Sprint("removed ", i)] = func(dir string) error { return os.Remove(slot(dir, i)) }
		touches[fmt.Sprint("emptied ", i)] = func(dir string) error { return os.Truncate(slot(dir, i), 0) }
	}
	for name, touch := range touches {
		for want, act := range map[string]func(*Store) error{"three": (*Store).Tend, "four": func(s *Store) error { return s.Write([]byte("four")) }} {
			dir, _ := written(t)
			store, _, err := Open(dir)
			require.NoError(t, err)
			require.NoError(t, errors.Join(touch(dir), act(store), store.Close()), name)
			blob, doubt := reopened(t, dir)
			require.Equal(t, []string{want, ""}, []string{blob, doubt}, name)
		}
	}
}

func TestABackupThatMovesTheTimeOfChangeBreaksNoSealForLong(t *testing.T) {
	tended, _ := written(t)
	stopped, _ := written(t)
	store, _, err := Open(tended)
	require.NoError(t, err)
	require.NoError(t, store.Tend())
	require.EqualValues(t, 3, store.number, "slots that nobody has touched need no write")
	time.Sleep(sealSlack + sealSlack/10)
	for _, dir := range []string{tended, stopped} {
		require.NoError(t, os.Chtimes(filepath.Join(dir, SlotFile(1)), time.Now(), time.Time{}))
	}
	require.NoError(t, errors.Join(store.Tend(), store.Close()))
	blob, doubt := reopened(t, tended)
	require.Equal(t, []string{"three", ""}, []string{blob, doubt})
	_, doubt = reopened(t, stopped)
	require.NotEmpty(t, doubt)
}

func TestTendingEndsNoDoubt(t *testing.T) {
	for name, foundOld := range map[string]bool{"at the start": true, "later": false} {
		dir, newest := written(t)
		if foundOld {
			require.NoError(t, os.WriteFile(filepath.Join(dir, outdatedFile), nil, 0o600))
		}
		store, _, err := Open(dir)
		require.NoError(t, err)
		if !foundOld {
			require.NoError(t, store.Outdate())
		}
		require.NoError(t, errors.Join(os.Remove(newest), store.Tend(), store.Close()))
		_, doubt := reopened(t, dir)
		require.NotEmpty(t, doubt, name)
	}
}

func TestAStoreThatCannotBeUsedOpensAndWorksOnceItIsMended(t *testing.T) {
	for name, obstruct := range map[string]func(dir, slot string) (obstacle string, err error){
		"a file for a folder": func(dir, _ string) (string, error) {
			return dir, errors.Join(os.RemoveAll(dir), os.WriteFile(dir, nil, 0o600))
		},
		"a folder for a slot": func(_, slot string) (string, error) { return slot, errors.Join(os.Remove(slot), os.Mkdir(slot, 0o700)) },
		"a pipe for a slot": func(_, slot string) (string, error) {
			return slot, errors.Join(os.Remove(slot), syscall.Mkfifo(slot, 0o600))
		},
	} {
		dir, newest := written(t)
		obstacle, err := obstruct(dir, newest)
		require.NoError(t, err)
		store, _, err := Open(dir)
		require.NoError(t, err, name)
		require.True(t, store.Doubt() != "" && store.Damaged(), name)
		require.Error(t, store.Write([]byte("lost")), name)
		require.NoError(t, errors.Join(os.Remove(obstacle), store.Write([]byte("kept")), store.Close()), name)
		blob, doubt := reopened(t, dir)
		require.Equal(t, []string{"kept", ""}, []string{blob, doubt}, name)
	}
}

func TestARestoredStateIsNotCalledDamaged(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, PutBack(dir, []byte("old"), time.Now()))
	store, _, err := Open(dir)
	require.NoError(t, err)
	require.Equal(t, "it was restored from a backup", store.Doubt())
	require.NoError(t, store.Close())
}
