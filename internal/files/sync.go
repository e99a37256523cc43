package files

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// FlushData returns once all that is needed to read a file again is on disk.
func FlushData(file *os.File) error {
	if err := syscall.Fdatasync(int(file.Fd())); err != nil {
		return &os.PathError{Op: "sync", Path: file.Name(), Err: err}
	}
	return nil
}

// SyncEach is Sync for those of some files and folders that are there.
func SyncEach(paths ...string) (err error) {
	for _, path := range paths {
		if failure := Sync(path); !errors.Is(failure, fs.ErrNotExist) {
			err = errors.Join(err, failure)
		}
	}
	return err
}

// SyncTree puts all that another program has copied into a folder on disk.
func SyncTree(dir string) error {
	var paths []string
	err := fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && (entry.IsDir() || entry.Type().IsRegular()) {
			paths = append(paths, filepath.Join(dir, name))
		}
		return err
	})
	return errors.Join(err, SyncEach(paths...))
}

// Remove takes a file or a folder away, if it is there, so that no power cut brings it back.
func Remove(path string) error {
	if absent(path) {
		return nil
	}
	if err := os.RemoveAll(path); err != nil {
		return err
	}
	return Sync(filepath.Dir(path))
}
