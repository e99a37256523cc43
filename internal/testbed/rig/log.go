package rig

import (
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// Log is one process's raw history. Each record is with the kernel before Add returns, and so
// before anything that follows from it leaves the process: SIGKILL loses nothing that others saw.
type Log struct {
	loop *host.Loop
	fd   int
	line []byte
}

// CreateLog starts a new file. A failed write stops the loop, since the run could not be judged.
func CreateLog(loop *host.Loop, path string) (*Log, error) {
	fd, err := unix.Open(path, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return nil, &os.PathError{Op: "create", Path: path, Err: err}
	}
	return &Log{loop: loop, fd: fd}, nil
}

// Add writes a record.
func (l *Log) Add(r *history.Record) {
	var err error
	l.line, err = history.Append(l.line[:0], r)
	for rest := l.line; err == nil && len(rest) > 0; {
		if n, _, errno := unix.RawSyscall(unix.SYS_WRITE, uintptr(l.fd), uintptr(unsafe.Pointer(&rest[0])), uintptr(len(rest))); errno == 0 {
			rest = rest[n:]
		} else {
			err = errno
		}
	}
	if err != nil {
		l.loop.Stop(fmt.Errorf("writing the history: %w", err))
	}
}

// Note records that a node is about to be started, killed, paused or resumed. Other verbs leave
// no record of their own.
func (l *Log) Note(verb timeline.Verb, id node.ID) {
	kinds := map[timeline.Verb]history.Kind{
		timeline.Start: history.Start, timeline.Kill: history.Down, timeline.Pause: history.Pause, timeline.Resume: history.Resume,
	}
	if kind, ok := kinds[verb]; ok {
		l.Add(&history.Record{At: host.Now(), Kind: kind, Node: id})
	}
}

// Close closes the file.
func (l *Log) Close() { _ = unix.Close(l.fd) }
