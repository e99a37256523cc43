package files

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type tree = map[string]string

func fill(dir string, with tree) error {
	for name, text := range with {
		path := filepath.Join(dir, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), Replace(path, []byte(text), Public)); err != nil {
			return err
		}
	}
	return nil
}

// read gives what a reader of the folder finds.
func read(t *testing.T, dir string) tree {
	t.Helper()
	names, err := list(dir, ".")
	require.NoError(t, err)
	found := tree{}
	for _, name := range names {
		if text, err := os.ReadFile(filepath.Join(dir, name)); !errors.Is(err, fs.ErrNotExist) {
			found[name] = string(text)
		}
	}
	return found
}

func requireTidy(t *testing.T, dir string) {
	t.Helper()
	require.NoError(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		require.NotContains(t, path, partial)
		require.Zero(t, entry.Type()&fs.ModeSymlink, path)
		return err
	}))
}

// An output gets its name only once it is whole and on disk, so old and new files need room side by side. Work in progress has
// a name that ends in `.epochrelay-partial`.
func TestAFailedWriteLeavesTheOldFile(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, fill(dir, tree{"a": "old"}))
	require.ErrorIs(t, Stream(filepath.Join(dir, "a"), Public, func(w io.Writer) error {
		_, _ = w.Write(make([]byte, 1<<20))
		return syscall.ENOSPC
	}), syscall.ENOSPC)
	require.Equal(t, tree{"a": "old"}, read(t, dir))
}

func TestALeftoverIsClearedAndLendsNoMode(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, fill(dir, tree{".key" + partial: "half of a long one"}))
	require.NoError(t, Replace(filepath.Join(dir, "key"), []byte("new"), Secret))
	require.Equal(t, tree{"key": "new"}, read(t, dir))
	info, err := os.Stat(filepath.Join(dir, "key"))
	require.NoError(t, err)
	require.Equal(t, Secret, info.Mode())
}

func TestWritersOfOneFileTakeTurns(t *testing.T) {
	dir := t.TempDir()
	var writers sync.WaitGroup
	for _, letter := range "abcdefgh" {
		writers.Go(func() { assert.NoError(t, fill(dir, tree{"f": strings.Repeat(string(letter), 200_000)})) })
	}
	writers.Wait()
	found := read(t, dir)
	require.Equal(t, tree{"f": strings.Repeat(found["f"][:1], 200_000)}, found)
}

func TestLinksAndDevicesAreWrittenThrough(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, fill(dir, tree{"a": "old"}))
	require.NoError(t, os.Symlink("a", filepath.Join(dir, "b")))
	require.NoError(t, fill(dir, tree{"b": "new"}))
	require.Equal(t, tree{"a": "new", "b": "new"}, read(t, dir))
	require.ErrorIs(t, Replace("/dev/full", []byte("x"), Public), syscall.ENOSPC)
}

// No command replaces a file that it has read, by any name, link or include. It stops with exit status 2.
func TestNoSpellingOfAnInputIsReplaced(t *testing.T) {
	dir := t.TempDir()
	t.Chdir(dir)
	require.NoError(t, fill(".", tree{"in/grid": "mine"}))
	require.NoError(t, errors.Join(os.Symlink("in/grid", "soft"), os.Link("in/grid", "hard"), os.Symlink("in", "alias")))
	defer ProtectInputs()()
	_, err := ReadText("soft")
	require.NoError(t, err)
	for _, path := range []string{"in/grid", "in/../in/grid", dir + "/in/grid", "soft", "hard", "alias/grid"} {
		require.ErrorIs(t, Replace(path, nil, Public), ErrInput, path)
		folder, name := filepath.Dir(path), filepath.Base(path)
		require.ErrorIs(t, ReplaceSet(folder, []string{name}, nil), ErrInput, "as a stale member, before any work")
		require.ErrorIs(t, ReplaceSet(folder, nil, func(stage string) error { return fill(stage, tree{name: "x"}) }), ErrInput)
	}
	require.Equal(t, tree{"grid": "mine"}, read(t, "in"))
}

// At the moment of a change, a folder's files are symbolic links into `.epochrelay-partial`. After a kill they stay so until
// the next command writes there, so do not delete that folder. On a file system without links, such as FAT, a kill can leave
// some files old and some new.
func TestASetIsAllOldOrAllNewWhereverItStops(t *testing.T) {
	old := tree{"plan": "1", "groups": "1", "history/0": "1", "history/1": "1", "gone/deep/x": "1", "notes": "mine"}
	written := tree{"plan": "2", "page": "2", "history/0": "2", "fresh/deep/x": "2"}
	fresh := tree{"plan": "2", "page": "2", "history/0": "2", "fresh/deep/x": "2", "notes": "mine"}
	replace := func(dir string) error {
		return ReplaceSet(dir, []string{"p*", "groups", "history", "gone"}, func(stage string) error { return fill(stage, written) })
	}
	proceed := interrupt
	defer func() { interrupt = proceed }()
	for _, killed := range []bool{true, false} {
		sawOld, sawNew := false, false
		for stop := 1; ; stop++ {
			dir, step := t.TempDir(), 0
			require.NoError(t, fill(dir, old))
			interrupt = func() error {
				if step++; step == stop || killed && step > stop {
					return syscall.ENOSPC
				}
				return nil
			}
			if replace(dir) == nil {
				break
			}
			interrupt = proceed
			found := read(t, dir)
			require.Contains(t, []tree{old, fresh}, found, "step %d", stop)
			sawOld, sawNew = sawOld || found["plan"] == "1", sawNew || found["plan"] == "2"
			require.NoError(t, replace(dir))
			require.Equal(t, fresh, read(t, dir))
			require.NoDirExists(t, filepath.Join(dir, "gone"))
			requireTidy(t, dir)
		}
		require.True(t, sawOld && sawNew)
	}
}

// A second command that would write the same folder at the same time is refused.
func TestASetHasOneWriterAndAFailureLeavesNothing(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "out")
	require.ErrorIs(t, ReplaceSet(dir, nil, func(stage string) error {
		require.NoError(t, fill(stage, tree{"a": "1"}))
		return ReplaceSet(dir, nil, nil)
	}), ErrBusy)
	require.NoDirExists(t, dir)
}

func TestAnEditTouchesOnlyWhatItChanges(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, fill(dir, tree{"m/plan": "1", "m/key": "1", "m/stale": "1", "vault": "secret"}))
	require.NoError(t, os.Symlink("../vault", filepath.Join(dir, "m/token")))
	defer ProtectInputs()()
	_, err := ReadText(filepath.Join(dir, "m/plan"))
	require.NoError(t, err)
	require.NoError(t, EditSet(dir, []string{"m"}, func(stage string) error {
		require.Equal(t, "secret", read(t, stage)["m/token"])
		return errors.Join(fill(stage, tree{"m/key": "2"}), os.Remove(filepath.Join(stage, "m/stale")))
	}))
	require.Equal(t, tree{"m/plan": "1", "m/key": "2", "m/token": "secret", "vault": "secret"}, read(t, dir))
	require.ErrorIs(t, EditSet(dir, []string{"m"}, func(stage string) error { return os.Remove(filepath.Join(stage, "m/plan")) }), ErrInput)
}

// No command replaces a file that you have made read-only.
func TestAReadOnlyFileIsNotReplaced(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "plan"), []byte("approved"), 0o444))
	require.ErrorIs(t, fill(dir, tree{"plan": "draft"}), fs.ErrPermission)
	require.ErrorIs(t, ReplaceSet(dir, []string{"plan"}, nil), fs.ErrPermission)
	require.Equal(t, tree{"plan": "approved"}, read(t, dir))
}
