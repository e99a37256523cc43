package files

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// swap is a folder whose set of files is being replaced. No call renames several files at once, so
// for a moment each is a symbolic link through one more link, which a single rename turns:
//
//	plan.json.gz -> STAGING/current/plan.json.gz
//	STAGING/current -> before, and then -> after
//
// Whoever reads the folder, at any point and after any kill, finds all of one version.
type swap string

// What the staging folder holds.
const (
	before  = "before"
	after   = "after"
	current = "current"
)

// interrupt lets a test stop at each step.
var interrupt = func() error { return nil }

func (s swap) at(name string) string { return filepath.Join(string(s), name) }

func (s swap) in(names ...string) string {
	return filepath.Join(string(s), Staging, filepath.Join(names...))
}

// commit makes the staged version the current one. It is left to settle to tidy up.
func (s swap) commit(names []string) error {
	if err := syncAll(s.in(after), names, true); err != nil {
		return err
	}
	err := s.keep(names)
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EPERM) {
		return s.renameEach(names)
	}
	if err == nil {
		err = syncAll(s.in(before), names, false)
	}
	if err == nil {
		err = syncAll(string(s), []string{filepath.Join(Staging, current)}, false)
	}
	if err != nil {
		return err
	}
	for _, name := range names {
		if err := s.redirect(name); err != nil {
			return err
		}
	}
	if err := syncAll(string(s), names, false); err != nil {
		return err
	}
	if err := s.point(s.in(current), after); err != nil {
		return err
	}
	return Sync(s.in())
}

// keep gives the old files a second name, and makes them the current version.
func (s swap) keep(names []string) error {
	for _, name := range names {
		if err := os.MkdirAll(filepath.Dir(s.in(before, name)), 0o755); err != nil {
			return err
		}
		if err := os.Link(s.at(name), s.in(before, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return s.point(s.in(current), before)
}

// redirect turns a name into a link to its current version.
func (s swap) redirect(name string) error {
	if err := copyFolder(s.in(after), string(s), filepath.Dir(name)); err != nil {
		return err
	}
	return s.point(s.at(name), strings.Repeat("../", strings.Count(name, "/"))+filepath.Join(Staging, current, name))
}

// copyFolder gives one tree a folder of another, empty and with the same mode, unless it has it.
func copyFolder(from, to, name string) error {
	path := filepath.Join(to, name)
	if info, err := os.Lstat(path); err == nil {
		if name != "." && !info.IsDir() {
			return &fs.PathError{Op: "write into", Path: path, Err: errors.New("it must be a folder, and not a link to one")}
		}
		return nil
	}
	info, err := os.Stat(filepath.Join(from, name))
	if err == nil {
		err = copyFolder(from, to, filepath.Dir(name))
	}
	if err != nil {
		return err
	}
	return os.MkdirAll(path, info.Mode().Perm()) // another of its files may have made it meanwhile
}

// point makes path a symbolic link, in one step.
func (s swap) point(path, target string) error {
	if err := interrupt(); err != nil {
		return err
	}
	if err := os.Symlink(target, s.in("link")); err != nil {
		return err
	}
	return os.Rename(s.in("link"), path)
}

// renameEach is for a file system without links. Each file is whole, but a kill can part them.
func (s swap) renameEach(names []string) error {
	for _, name := range names {
		if err := copyFolder(s.in(after), string(s), filepath.Dir(name)); err != nil {
			return err
		}
		if err := s.install(after, name); err != nil {
			return err
		}
	}
	return syncAll(string(s), names, false)
}

// install moves a version of a file to its name. If it has none, the name goes.
func (s swap) install(version, name string) error {
	if err := interrupt(); err != nil {
		return err
	}
	err := os.Rename(s.in(version, name), s.at(name))
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return os.Remove(s.at(name))
}

// settle turns links back into files of the current version, old or new, and clears the staging
// folder. It needs no free space.
func (s swap) settle() error {
	old, oldErr := list(s.in(before), ".")
	fresh, freshErr := list(s.in(after), ".")
	if err := errors.Join(oldErr, freshErr); err != nil {
		return err
	}
	var settled []string
	for _, name := range sift(union(old, fresh), func(name string) bool { return !isRegular(s.at(name)) }) {
		if target, _ := os.Readlink(s.at(name)); strings.HasSuffix(target, filepath.Join(Staging, current, name)) {
			if err := s.install(current, name); err != nil {
				return err
			}
			settled = append(settled, name)
		}
		// A folder goes with its last file.
		for gone := name; gone != "." && absent(s.at(gone)); gone = filepath.Dir(gone) {
			if folder := filepath.Dir(gone); folder != "." {
				_ = syscall.Rmdir(s.at(folder))
			}
		}
	}
	if len(settled) > 0 {
		if err := syncAll(string(s), settled, false); err != nil {
			return err
		}
	}
	_ = SideBySide(len(fresh), func(i int) error { return os.Remove(s.in(after, fresh[i])) }) // Remove meets any failure again
	return Remove(s.in())
}

func isRegular(path string) bool {
	info, err := os.Lstat(path)
	return err == nil && info.Mode().IsRegular()
}

func absent(path string) bool {
	_, err := os.Lstat(path)
	return errors.Is(err, fs.ErrNotExist)
}
