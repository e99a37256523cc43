package disk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/epochrelay/epochrelay/internal/files"
)

// killed is a server that was killed after two writes to its tail, with copies of its writer's files from before them.
type killed struct {
	server
	newest, older, noted string
	copies               map[string][]byte
}

// kill leaves one. With turns, the two writes go to the other file than the one that the copies have as their newest.
func kill(t *testing.T, turns bool) *killed {
	k := &killed{server: server{dir: t.TempDir(), say: func(string) {}}}
	k.boot()
	stands := fileClock() // so that a slow test starts no other file
	k.w.store.clock = func() int64 { return stands + int64(sealSlack) }
	k.write(0, "00")
	k.copies = slotsUnder(t, k.dir)
	k.noted = k.w.store.path(ProgressFile)
	k.copies["/writes/"+ProgressFile], _ = os.ReadFile(k.noted)
	if turns {
		k.w.store.tail.end = 0
	}
	k.write(0, "01")
	k.write(0, "02")
	number := k.w.store.number
	k.newest, k.older = k.w.store.path(SlotFile(SlotOf(number))), k.w.store.path(SlotFile(SlotOf(number+1)))
	k.end()
	return k
}

// lateWrite moves a file's times as a write does that is killed before it has copied anything.
func lateWrite(path string) error { return unix.Utimes(path, nil) }

func (k *killed) copyBack(path string) error {
	return os.WriteFile(path, k.copies[path[len(k.dir):]], 0o600)
}

// syncBack is `rsync -a --inplace`, which leaves a file alone that has not changed.
func (k *killed) syncBack(path string) error {
	return errors.Join(k.copyBack(path), os.Chtimes(path, time.Time{}, time.Now().Add(-time.Minute)))
}

func TestALateWriteIsToldFromACopyThatWasPutBack(t *testing.T) {
	cases := map[string]struct {
		turns, lost bool
		befall      func(*killed) error
	}{
		"a late write to the tail":       {befall: func(k *killed) error { return lateWrite(k.newest) }},
		"a late write to the other file": {befall: func(k *killed) error { return lateWrite(k.older) }},
		"a late write to each":           {befall: func(k *killed) error { return errors.Join(lateWrite(k.newest), lateWrite(k.older)) }},
		"a late note of progress":        {befall: func(k *killed) error { return lateWrite(k.noted) }},
		"a note that no sync has kept":   {befall: func(k *killed) error { return k.copyBack(k.noted) }},
		"the tail alone copied back":     {lost: true, befall: func(k *killed) error { return k.copyBack(k.newest) }},
		"all that differs copied back":   {lost: true, befall: func(k *killed) error { return errors.Join(k.copyBack(k.newest), k.copyBack(k.noted)) }},
		"the same, after a new slot":     {turns: true, lost: true, befall: func(k *killed) error { return errors.Join(k.copyBack(k.newest), k.copyBack(k.noted)) }},
		"both files copied back":         {lost: true, befall: func(k *killed) error { return errors.Join(k.copyBack(k.newest), k.copyBack(k.older)) }},
		"the tail synced back":           {lost: true, befall: func(k *killed) error { return k.syncBack(k.newest) }},
		"a whole new slot synced back":   {turns: true, lost: true, befall: func(k *killed) error { return k.syncBack(k.newest) }},
	}
	servers := map[string]*killed{}
	for name, c := range cases {
		servers[name] = kill(t, c.turns)
	}
	time.Sleep(2*sealSlack + sealSlack/10)
	for name, c := range cases {
		k := servers[name]
		require.NoError(t, c.befall(k), name)
		for range 3 { // the first is a backup's reading
			found, err := Read(k.folder(0))
			require.NoError(t, err, name)
			require.Equal(t, c.lost, found.Lost != nil, name)
			require.True(t, c.lost || string(found.Blob[:2]) == "02", name)
			k.boot()
			k.end()
		}
	}
}

func TestAWritersFileThatIsCutWithinItsSlotIsNoTornWrite(t *testing.T) {
	k := kill(t, true)
	require.NoError(t, os.Truncate(k.newest, sectorSize))
	found, err := Read(k.folder(0))
	require.NoError(t, err)
	require.Error(t, found.Lost)
}

func TestASlotThatTheDiskLastinglyFailsToReadIsKeptAndCountsAsLost(t *testing.T) {
	dir, newest := written(t)
	require.NoError(t, errors.Join(os.Remove(newest), os.Symlink("/proc/self/mem", newest))) // nothing is at address 0, which gives EIO
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		_, _, err := Open(dir)
		require.ErrorIs(t, err, files.ErrUnread)
		entries, err := os.ReadDir(dir)
		require.NoError(t, err)
		require.Len(t, entries, 3, "nothing is stored yet")

		var store *Store
		require.NoError(t, files.Patiently(func() (err error) {
			store, _, err = Open(dir)
			return err
		}))
		require.Equal(t, files.GiveUpAfter, time.Since(began))
		require.True(t, store.Doubt() != "" && store.Damaged())
		require.NoError(t, errors.Join(store.Write([]byte("recovered")), store.Close()))
	})
	_, err := os.Readlink(newest + files.UnreadableSuffix)
	require.NoError(t, err)
	blob, doubt := reopened(t, dir)
	require.Equal(t, []string{"recovered", ""}, []string{blob, doubt})
}

// mountLate has a server start on an empty folder, and then puts the real one in its place.
func mountLate(t *testing.T, k *killed, meanwhile func()) {
	require.NoError(t, os.Rename(k.dir, k.dir+".real"))
	k.boot()
	meanwhile()
	require.NoError(t, errors.Join(os.Rename(k.dir, k.dir+".hidden"), os.Rename(k.dir+".real", k.dir)))
}

func TestADiskThatIsMountedLateLosesNothing(t *testing.T) {
	k := kill(t, false)
	mountLate(t, k, func() {})
	require.ErrorIs(t, k.stores[0].Write([]byte("blank")), ErrAppeared)
	require.ErrorIs(t, k.stores[0].Tend(), ErrAppeared)
	for range 2 { // before the writer has seen the disk, and after
		k.restart(0)
		require.Empty(t, k.stores[0].Doubt())
		require.Equal(t, "02", string(k.stores[0].last[:2]))
		require.NoError(t, k.stores[1].Write([]byte("it has never had one")))
	}
	k.end()
}

func TestAnAgentThatHasRecoveredKeepsItsStateOverOneThatAppears(t *testing.T) {
	k := kill(t, false)
	mountLate(t, k, func() { k.write(0, "10") })
	require.NoError(t, k.stores[0].Tend())
	k.restart(0)
	require.Equal(t, []string{"10", ""}, []string{string(k.stores[0].last[:2]), k.stores[0].Doubt()})
	k.end()
}

func TestAReaderReadsAWritersFolderAgainOnlyForALaterWrite(t *testing.T) {
	inProcess(t, 2, func(p *process) {
		var r Reader
		read := func(store int) string {
			found, err := r.Read(p.folder(store))
			require.NoError(p, errors.Join(err, found.Lost))
			return string(found.Blob)
		}
		p.write(1, "1")
		require.Equal(p, "0", read(0))
		p.write(1, "2")
		require.Equal(p, "1", read(1))
		require.NoError(p, p.stores[1].Settle())
		require.Equal(p, "2", read(1))
	})
}

// putBackOneWrite has a node's own store write once more, and then puts back the one file that this has changed.
func putBackOneWrite(t *testing.T, keepTime bool) (doubt string) {
	dir, _ := written(t)
	path := filepath.Join(dir, SlotFile(0))
	old, err := os.ReadFile(path)
	require.NoError(t, err)
	judged(t, dir, true)
	time.Sleep(sealSlack + sealSlack/10)
	require.NoError(t, os.WriteFile(path, old, 0o600))
	if keepTime {
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-time.Minute)))
	}
	_, doubt = reopened(t, dir)
	return doubt
}

func TestACopyThatKeepsItsTimesIsNoticedThoughItIsOneWriteOld(t *testing.T) {
	require.NotEmpty(t, putBackOneWrite(t, true))
}

// In the slots, it leaves what a write does that is cut short.
func TestACopyOfANodesOwnSlotsThatIsOneWriteOldIsNoticed(t *testing.T) {
	require.NotEmpty(t, putBackOneWrite(t, false), "the copy is trusted")
}

func TestALateWriteToANodesOwnSlotsIsToldFromAWholeFolderThatWasPutBack(t *testing.T) {
	late, _ := written(t)
	copied, _ := written(t)
	old := map[string][]byte{}
	for _, name := range []string{SlotFile(0), ProgressFile} {
		old[name], _ = os.ReadFile(filepath.Join(copied, name))
	}
	judged(t, copied, true)
	time.Sleep(sealSlack + sealSlack/10)

	require.NoError(t, lateWrite(filepath.Join(late, SlotFile(0))))
	_, doubt := reopened(t, late)
	require.Empty(t, doubt)

	for name, content := range old {
		require.NoError(t, os.WriteFile(filepath.Join(copied, name), content, 0o600))
	}
	_, doubt = reopened(t, copied)
	require.NotEmpty(t, doubt)
}

func TestSlotsThatAreRemovedLeaveAnEmptyStore(t *testing.T) {
	dir, _ := written(t)
	require.NoError(t, errors.Join(os.Remove(filepath.Join(dir, SlotFile(0))), os.Remove(filepath.Join(dir, SlotFile(1)))))
	blob, doubt := reopened(t, dir)
	require.Empty(t, blob)
	require.Empty(t, doubt)
}
