package service

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A folder's time of change is coarse, so one that has changed within settledAfter may have done so again with no sign.
	settledAfter = 3 * time.Second
	// After surePolls the nodes look for themselves, since a link to a file, or a mount, can change with no sign in the folder.
	surePolls = 60
)

// folderWatch lets thousands of nodes wait for a file to appear in one folder, for the cost of one. They take turns to watch it for all.
type folderWatch struct {
	dir string
	// turn is full while one of them watches, and seen and polls are then that one's.
	turn  chan struct{}
	seen  folderMark
	polls int

	mutex sync.Mutex
	// changed is closed when a file may have appeared.
	changed chan struct{}
}

type folderMark struct {
	inode   uint64
	changed unix.Timespec
}

func newFolderWatch(dir string) *folderWatch {
	return &folderWatch{dir: dir, turn: make(chan struct{}, 1), changed: make(chan struct{})}
}

// await returns once a file may have appeared, or the context has ended. beat gives the time of each look.
func (w *folderWatch) await(ctx context.Context, beat func() <-chan time.Time) {
	w.mutex.Lock()
	changed := w.changed
	w.mutex.Unlock()
	select {
	case <-ctx.Done():
		return
	case <-changed:
		return
	case w.turn <- struct{}{}:
	}
	defer func() { <-w.turn }()
	for {
		select {
		case <-ctx.Done():
			return
		case <-changed:
			return
		case <-beat():
			w.look()
		}
	}
}

func (w *folderWatch) look() {
	var stat unix.Stat_t
	err := unix.Stat(w.dir, &stat)
	mark := folderMark{stat.Ino, stat.Ctim}
	settled := err == nil && mark == w.seen && time.Since(time.Unix(stat.Ctim.Unix())) > settledAfter
	w.seen = mark
	w.polls++
	if settled && w.polls%surePolls != 0 {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	close(w.changed)
	w.changed = make(chan struct{})
}
