package worker

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/world"
)

// Log is one process's raw history. Each record is in the kernel's page cache before Add returns,
// and so before anything that follows from it leaves the process: SIGKILL loses nothing that others saw.
//
// It writes through a mapping, a window at a time. A write(2) for each record would now and then wait
// for the file system's journal, and that wait would be counted against the node.
type Log struct {
	loop *host.Loop
	file *os.File
	size int64
	// free is the unwritten end of the window.
	window, free []byte
	line         []byte
}

// A window grows with its file up to mostPages, since unmapping one interrupts all of the process's loops.
const leastPages, mostPages = 4, 64

func windowSize(file int64) int {
	page := os.Getpagesize()
	return page * int(min(max(leastPages, file/int64(page)), mostPages))
}

// CreateLog starts a new file. A failed write stops the loop, since the run could not be judged.
// With no path, the log keeps nothing.
func CreateLog(loop *host.Loop, path string) (*Log, error) {
	if path == "" {
		return new(Log), nil
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	l := &Log{loop: loop, file: file}
	return l, l.extend()
}

// Add writes a record.
func (l *Log) Add(r *history.Record) {
	if l.file == nil {
		return
	}
	var err error
	l.line, err = history.Append(l.line[:0], r)
	for rest := l.line; err == nil && len(rest) > 0; {
		n := copy(l.free, rest)
		if l.free, rest = l.free[n:], rest[n:]; len(l.free) == 0 {
			err = l.extend()
		}
	}
	if err != nil {
		l.loop.Stop(fmt.Errorf("writing the history: %w", err))
	}
}

// extend maps the next window. Writing its zeros first makes a full disk an error, not a SIGBUS.
func (l *Log) extend() (err error) {
	_ = unix.Munmap(l.window)
	size := windowSize(l.size)
	if _, err = l.file.WriteAt(make([]byte, size), l.size); err == nil {
		l.window, err = unix.Mmap(int(l.file.Fd()), l.size, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	if err != nil {
		l.window = nil
	}
	l.free, l.size = l.window, l.size+int64(len(l.window))
	return err
}

// TrimLog cuts the file of a process that has ended back to what it wrote.
func TrimLog(path string) (err error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	tail := make([]byte, min(size, int64(windowSize(size))))
	from := size - int64(len(tail))
	if _, err := file.ReadAt(tail, from); err != nil {
		return err
	}
	// From the first zero, because a copy that a kill cut short may have left a hole.
	if end := bytes.IndexByte(tail, 0); end >= 0 {
		return file.Truncate(from + int64(end))
	}
	return nil
}

// Note records that a node is about to be started, killed, paused or resumed. Other verbs leave
// no record of their own.
func (l *Log) Note(verb world.Verb, id node.ID) {
	if r, ok := (world.Order{Node: id, Verb: verb}).Record(0); ok {
		r.At = host.Now()
		l.Add(&r)
	}
}

// Close closes the file.
func (l *Log) Close() { _, _ = unix.Munmap(l.window), l.file.Close() }
