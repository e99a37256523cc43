// Package files is how every layer reads and writes files. An output is replaced in one step and
// never over an input, and an input is read under limits.
package files

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// Modes of files.
const (
	Public fs.FileMode = 0o644
	// Secret is for keys and tokens.
	Secret fs.FileMode = 0o600
)

// Replace writes a file in one step, so that a reader, a kill, a full disk or a power cut finds
// the old one or the new.
func Replace(path string, content []byte, mode fs.FileMode) error {
	return Stream(path, mode, func(w io.Writer) error {
		_, err := w.Write(content)
		return err
	})
}

// Refresh is Replace, but leaves a file that is right already. Comparing costs far less than writing and syncing.
func Refresh(path string, content []byte, mode fs.FileMode) error {
	info, err := os.Lstat(path)
	mayStay := err == nil && info.Mode().IsRegular() && info.Size() == int64(len(content)) && (mode == Public || info.Mode().Perm() == mode)
	if mayStay {
		if held, err := os.ReadFile(path); err == nil && bytes.Equal(held, content) {
			return nil
		}
	}
	return Replace(path, content, mode)
}

// Stream is Replace for content that is written bit by bit. The writer is buffered, and its first
// error is returned even if write ignores it.
func Stream(path string, mode fs.FileMode, write func(io.Writer) error) error {
	out, err := Create(path, mode)
	if err != nil {
		return err
	}
	defer out.Discard()
	if err := write(out); err != nil {
		return err
	}
	return out.Commit()
}

// Output is a file that takes its name only at Commit.
type Output struct {
	*bufio.Writer

	file *os.File
	path string // empty for a device or a pipe, which is written directly
}

// Create starts a file, for a writer that outlives one call of Stream. End it with Commit or Discard.
func Create(path string, mode fs.FileMode) (*Output, error) {
	if err := spareOld(path); err != nil {
		return nil, err
	}
	old, err := os.Stat(path)
	if err == nil && !old.Mode().IsRegular() {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		return &Output{Writer: bufio.NewWriter(file), file: file}, err
	}
	if target, err := filepath.EvalSymlinks(path); err == nil && !staged(path) {
		path = target
	}
	folder, name := filepath.Split(path)
	file, err := claim(folder+"."+name+partial, mode)
	if err != nil {
		return nil, &fs.PathError{Op: "write", Path: path, Err: cause(err)}
	}
	if old != nil && mode == Public {
		_ = file.Chmod(old.Mode().Perm()) // the user's choice, where the file system keeps one
	}
	return &Output{bufio.NewWriterSize(file, 64<<10), file, path}, nil
}

// partial ends the name of whatever is still being written. The name is fixed, so that a retry
// clears what a kill left.
const partial = ".epochrelay-partial"

// claim creates a file and holds its lock, after waiting for any live writer of that name.
func claim(path string, mode fs.FileMode) (*os.File, error) {
	for {
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
		leftover := errors.Is(err, fs.ErrExist)
		if leftover {
			if file, err = os.OpenFile(path, os.O_RDONLY|syscall.O_NOFOLLOW, 0); errors.Is(err, fs.ErrNotExist) {
				continue
			}
		}
		if err != nil {
			return nil, err
		}
		_ = syscall.Flock(int(file.Fd()), syscall.LOCK_EX) // not every file system has locks
		held, _ := file.Stat()
		if named, _ := os.Lstat(path); os.SameFile(held, named) {
			if !leftover {
				return file, nil
			}
			err = os.Remove(path)
		}
		if err := errors.Join(err, file.Close()); err != nil {
			return nil, err
		}
	}
}

// File is the one that is being written.
func (o *Output) File() *os.File { return o.file }

// Commit puts the file on disk under its name.
func (o *Output) Commit() error {
	defer o.Discard()
	err := o.Flush()
	if o.path == "" {
		return err
	}
	path, durable := o.path, !staged(o.path) // a set is synced as a whole
	if err == nil && durable {
		err = o.file.Sync()
	}
	if err == nil {
		err = os.Rename(o.file.Name(), path)
	}
	if err != nil {
		return &fs.PathError{Op: "write", Path: path, Err: cause(err)}
	}
	if o.path = ""; durable {
		return Sync(filepath.Dir(path))
	}
	return nil
}

// Discard leaves the old file as it was. After Commit it does nothing.
func (o *Output) Discard() {
	if o.path != "" {
		_ = os.Remove(o.file.Name()) // or else the next writer does
		o.path = ""
	}
	_ = o.file.Close()
}

// cause drops the name of a partial file from an error.
func cause(err error) error {
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return errno
	}
	return err
}

// staged reports whether a path is in a set that is being written.
func staged(path string) bool { return strings.Contains(path, Staging+"/") }

// Sync puts a file, or a folder's list of files, on disk.
func Sync(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	if err = file.Sync(); errors.Is(err, syscall.EINVAL) { // some file systems cannot sync a folder
		err = nil
	}
	return errors.Join(err, file.Close())
}
