package files

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"
)

// Staging is the folder, inside a set's own, in which its next version is written.
const Staging = partial

// ErrBusy says that a folder has another writer.
var ErrBusy = errors.New("another command is writing there")

// ReplaceSet replaces files that belong together, all or none. write fills an empty folder, by any
// means, and what it leaves there appears in dir, which is made if need be.
//
// members are names or patterns of files and folders in dir. Whatever they match and write did not
// write is stale, and goes in the same step. If one is an input, write is not called.
func ReplaceSet(dir string, members []string, write func(stage string) error) error {
	return swap(dir).alone(members, write, func(s swap, name string) error { return spareOld(s.at(name)) })
}

// EditSet is ReplaceSet with a stage that starts out holding the members. They are second names
// of the same files, so edit may remove, rename or Replace them, but must not write into one.
func EditSet(dir string, members []string, edit func(stage string) error) error {
	return swap(dir).alone(members, edit, swap.borrow)
}

// alone replaces the set while it holds the folder's lock. start is called for each old member.
func (s swap) alone(members []string, write func(stage string) error, start func(swap, string) error) error {
	dir := string(s)
	if dir == "" {
		return errors.New("the output folder has no name")
	}
	_, missing := os.Stat(dir)
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	if missing != nil {
		defer func() { _ = os.Remove(dir) }() // only if nothing came of it
	}
	return Locked(dir, func() error {
		if err := s.settle(); err != nil {
			return err
		}
		err := s.replace(members, write, start)
		if err != nil {
			err = unstaged{err}
		}
		return errors.Join(err, s.settle())
	})
}

// Settle tidies up after a writer of a set that was interrupted. One that still runs is left to do that itself.
func Settle(dir string) error {
	if absent(swap(dir).in()) {
		return nil
	}
	if err := Locked(dir, swap(dir).settle); !errors.Is(err, ErrBusy) {
		return err
	}
	return nil
}

// Locked works on a folder while no other command can change its set.
func Locked(dir string, work func() error) error {
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer func() { _ = folder.Close() }()
	if err := syscall.Flock(int(folder.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); errors.Is(err, syscall.EWOULDBLOCK) {
		return fmt.Errorf("%s: %w", dir, ErrBusy)
	}
	defer func() { _ = syscall.Flock(int(folder.Fd()), syscall.LOCK_UN) }() // a child may share the descriptor
	return work()
}

// unstaged names files as the user knows them.
type unstaged struct{ error }

func (e unstaged) Error() string {
	return strings.ReplaceAll(e.error.Error(), filepath.Join(Staging, after)+"/", "")
}

func (e unstaged) Unwrap() error { return e.error }

func (s swap) replace(members []string, write func(stage string) error, start func(swap, string) error) error {
	old, err := s.existing(members)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(s.in(after), 0o755); err != nil {
		return err
	}
	if err := SideBySide(len(old), func(i int) error { return start(s, old[i]) }); err != nil {
		return err
	}
	if err := write(s.in(after)); err != nil {
		return err
	}
	fresh, err := list(s.in(after), ".")
	if err != nil {
		return err
	}
	changed := sift(union(old, fresh), func(name string) bool {
		was, _ := os.Stat(s.at(name))
		is, _ := os.Stat(s.in(after, name))
		return !os.SameFile(was, is)
	})
	for _, name := range changed {
		if err := s.prepare(name); err != nil {
			return err
		}
	}
	return s.commit(changed)
}

// sift keeps some of many names, in their order.
func sift(names []string, keep func(name string) bool) []string {
	_ = SideBySide(len(names), func(i int) error {
		if !keep(names[i]) {
			names[i] = ""
		}
		return nil
	})
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}

// SideBySide works on each of many files, by its index, and returns the first one's error.
// Each processor takes a run of them, so that they seldom wait for the same folder.
func SideBySide(count int, work func(i int) error) error {
	var workers sync.WaitGroup
	failures := make([]error, min(count, runtime.GOMAXPROCS(0)))
	for run := range failures {
		workers.Go(func() {
			for i := run * count / len(failures); i < (run+1)*count/len(failures) && failures[run] == nil; i++ {
				failures[run] = work(i)
			}
		})
	}
	workers.Wait()
	return cmp.Or(failures...)
}

// existing lists the files that the members match.
func (s swap) existing(members []string) (names []string, err error) {
	matched := make([][]string, len(members))
	badPattern := SideBySide(len(members), func(i int) (err error) {
		matched[i], err = fs.Glob(os.DirFS(string(s)), members[i])
		return err
	})
	matches := slices.Concat(matched...)
	found := make([][]string, len(matches))
	err = SideBySide(len(matches), func(i int) (err error) {
		found[i], err = list(string(s), matches[i])
		return err
	})
	return union(slices.Concat(found...), nil), cmp.Or(badPattern, err)
}

// borrow gives a member a second name in the stage.
func (s swap) borrow(name string) error {
	if err := copyFolder(string(s), s.in(after), filepath.Dir(name)); err != nil {
		return err
	}
	if _, err := os.Readlink(s.at(name)); err != nil {
		return os.Link(s.at(name), s.in(after, name))
	}
	link, err := filepath.Abs(s.at(name)) // the user's own link may be relative
	if err != nil {
		return err
	}
	return os.Symlink(link, s.in(after, name))
}

// prepare checks that a name can be replaced, and carries over the mode that the user gave it.
func (s swap) prepare(name string) error {
	was, err := os.Lstat(s.at(name))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case was.IsDir():
		return &fs.PathError{Op: "write", Path: s.at(name), Err: syscall.EISDIR}
	}
	if is, err := os.Lstat(s.in(after, name)); err == nil && was.Mode().IsRegular() && is.Mode().Perm() != Secret {
		_ = os.Chmod(s.in(after, name), was.Mode().Perm()) // where the file system keeps one
	}
	return spareOld(s.at(name))
}

// list names what is not a folder, at or under root/name.
func list(root, name string) (names []string, err error) {
	err = fs.WalkDir(os.DirFS(root), name, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case errors.Is(err, fs.ErrNotExist):
			return nil
		case err != nil:
			return err
		case path == Staging:
			return fs.SkipDir
		case !entry.IsDir():
			names = append(names, path)
		}
		return nil
	})
	return names, err
}

func union(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// syncAll puts files under a root on disk, with the folders that lead to them. Done side by side,
// thousands of them share a few writes of the file system's journal.
func syncAll(root string, names []string, contents bool) error {
	paths := map[string]bool{".": true}
	for _, name := range names {
		if contents {
			paths[name] = true
		}
		for name = filepath.Dir(name); !paths[name]; name = filepath.Dir(name) {
			paths[name] = true
		}
	}
	var group errgroup.Group
	group.SetLimit(64)
	for name := range maps.Keys(paths) {
		group.Go(func() error {
			if err := Sync(filepath.Join(root, name)); !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			return nil
		})
	}
	return group.Wait()
}
