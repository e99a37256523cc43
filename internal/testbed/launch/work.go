package launch

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/worker"
)

const (
	// WorkFolder is where a share works, under its output folder.
	WorkFolder = "work"
	rawFolder  = "raw"
	// outputFile takes what the processes print. It stays when the work folder goes.
	outputFile = "nodes.log"
	// lockFile also marks the folder as ours to delete.
	lockFile = "epochrelay.lock"
)

// Work is the folder of a share at play: its nodes' files and its raw history.
type Work struct {
	Dir          string
	lock, output *os.File
	logs         atomic.Int64
}

// OpenWork locks the work folder under out. With fresh set, it drops what an earlier run left.
func OpenWork(out string, fresh bool) (_ *Work, err error) {
	w := new(Work)
	if w.Dir, err = filepath.Abs(filepath.Join(out, WorkFolder)); err != nil {
		return nil, err
	}
	entries, _ := os.ReadDir(w.Dir)
	if _, err := os.Stat(filepath.Join(w.Dir, lockFile)); len(entries) > 0 && errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s %w", w.Dir, history.ErrInTheWay)
	}
	if err := os.MkdirAll(w.Dir, 0o700); err != nil {
		return nil, err
	}
	if w.lock, err = os.OpenFile(filepath.Join(w.Dir, lockFile), os.O_CREATE|os.O_WRONLY, 0o600); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			w.Close()
		}
	}()
	if unix.Flock(int(w.lock.Fd()), unix.LOCK_EX|unix.LOCK_NB) != nil {
		return nil, fmt.Errorf("another run is using %s", out)
	}
	flags := os.O_CREATE | os.O_RDWR | os.O_APPEND
	if fresh {
		flags |= os.O_TRUNC
		if err := os.RemoveAll(filepath.Join(w.Dir, rawFolder)); err != nil {
			return nil, err
		}
	}
	if err := os.MkdirAll(filepath.Join(w.Dir, rawFolder), 0o700); err != nil {
		return nil, err
	}
	logs, err := w.Logs()
	if err != nil {
		return nil, err
	}
	for _, log := range logs {
		var number int64
		_, _ = fmt.Sscanf(filepath.Base(log), "%d", &number)
		w.logs.Store(max(w.logs.Load(), number))
	}
	w.output, err = os.OpenFile(filepath.Join(out, outputFile), flags, 0o600)
	return w, err
}

// newLog names a raw file that no process has had, from within the work folder.
func (w *Work) newLog() string {
	return filepath.Join(rawFolder, fmt.Sprintf("%07d.jsonl", w.logs.Add(1)))
}

// Logs makes the raw files readable, and lists them, oldest first. None may have a writer.
func (w *Work) Logs() ([]string, error) {
	entries, err := os.ReadDir(filepath.Join(w.Dir, rawFolder))
	paths := make([]string, len(entries))
	for i, entry := range entries {
		paths[i] = filepath.Join(w.Dir, rawFolder, entry.Name())
		if err := worker.TrimLog(paths[i]); err != nil {
			return nil, err
		}
	}
	return paths, err
}

// lastOutput returns the end of what the processes printed.
func (w *Work) lastOutput() string {
	const most = 3000
	size, _ := w.output.Seek(0, io.SeekEnd)
	text := make([]byte, min(size, most))
	n, _ := w.output.ReadAt(text, size-int64(len(text)))
	return strings.TrimSpace(string(text[:n])) + "\n(all of it is in " + w.output.Name() + ")"
}

// Remove deletes the folder, with the nodes' keys, once its history is safe elsewhere.
// The lock goes last, since it marks what is left as ours.
func (w *Work) Remove() error {
	entries, err := os.ReadDir(w.Dir)
	for _, entry := range entries {
		if entry.Name() != lockFile {
			err = errors.Join(err, os.RemoveAll(filepath.Join(w.Dir, entry.Name())))
		}
	}
	if err != nil {
		return err
	}
	return os.RemoveAll(w.Dir)
}

// Close unlocks the folder.
func (w *Work) Close() { _, _ = w.lock.Close(), w.output.Close() }
