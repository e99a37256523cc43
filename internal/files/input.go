package files

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"syscall"
)

// ErrInput says that an output would take the place of a file that the command has read.
var ErrInput = errors.New("choose another place for the output")

// identity is the same for every name of a file. The time tells it from a later file that
// is given the same inode.
type identity struct {
	device, inode uint64
	modified      int64
}

func identify(info fs.FileInfo) identity {
	stat, _ := info.Sys().(*syscall.Stat_t)
	return identity{stat.Dev, stat.Ino, info.ModTime().UnixNano()}
}

// inputs belongs to the process, so that no reader, however deep, can forget to pass it on.
var inputs struct {
	sync.Mutex
	paths map[identity]string // nil outside a command
}

// ProtectInputs starts a command. Until end is called, no file that Open has opened is replaced or removed.
func ProtectInputs() (end func()) {
	reset := func(paths map[identity]string) {
		inputs.Lock()
		defer inputs.Unlock()
		inputs.paths = paths
	}
	reset(map[identity]string{})
	return func() { reset(nil) }
}

// Open opens an input of the command.
func Open(path string) (*os.File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
		inputs.Lock()
		defer inputs.Unlock()
		if inputs.paths != nil {
			inputs.paths[identify(info)] = path
		}
	}
	return file, nil
}

// Release lets the command replace a file that it has read, and is itself to bring up to date.
func Release(path string) {
	if info, err := os.Stat(path); err == nil {
		inputs.Lock()
		defer inputs.Unlock()
		delete(inputs.paths, identify(info))
	}
}

// spare returns ErrInput for an input.
func spare(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return nil //nolint:nilerr // what cannot be reached was not read
	}
	inputs.Lock()
	defer inputs.Unlock()
	if input, read := inputs.paths[identify(info)]; read {
		return fmt.Errorf("writing %s would overwrite an input, %s: %w", path, input, ErrInput)
	}
	return nil
}

// spareOld is spare, and also refuses a file that its owner has made read-only. A key may be so, and still be replaced.
func spareOld(path string) error {
	if info, err := os.Stat(path); err == nil && info.Mode().Perm()&0o222 == 0 && info.Mode().Perm()&0o077 != 0 {
		return &fs.PathError{Op: "replace the read-only file", Path: path, Err: fs.ErrPermission}
	}
	return spare(path)
}
