package disk

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// A record starts on a sector, so that rewriting a page cannot tear the one before it.
	sector = 512
	// ownerSize is the length of the random name that goes before each record's slot.
	ownerSize = 26
)

// logSize is where the shared log starts again.
var logSize int64 = 256 << 20

// shared is a log that the stores in one parent folder append to, so that one sync serves all who
// wait. Their own slots are written without a sync, and flushed before the log starts again.
type shared struct {
	// log's lock is held to append, and marks' to sync.
	log, marks *os.File
	owner      []byte
	memory     []byte
	at         *marks
}

// marks count bytes since the log was made. They need not outlive the machine.
type marks struct {
	written, synced atomic.Int64
	// syncs is the futex on which stores wait for another's sync.
	syncs atomic.Uint32
}

func locked(file *os.File, work func() error) error {
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX); err != nil {
		return err
	}
	return errors.Join(work(), unix.Flock(int(file.Fd()), unix.LOCK_UN))
}

// openShared returns the log, and the store's newest slot in it.
func openShared(dir string) (s *shared, newest []byte, err error) {
	s = new(shared)
	if s.log, err = os.OpenFile(filepath.Join(filepath.Dir(dir), "shared.log"), os.O_RDWR|os.O_CREATE, 0o600); err != nil {
		return nil, nil, err
	}
	if s.marks, err = os.OpenFile(filepath.Join(filepath.Dir(dir), "shared.marks"), os.O_RDWR|os.O_CREATE, 0o600); err != nil {
		return nil, nil, err
	}
	if err = errors.Join(s.marks.Truncate(sector), locked(s.log, s.reserve)); err != nil {
		return nil, nil, err
	}
	if s.memory, err = unix.Mmap(int(s.marks.Fd()), 0, sector, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err != nil {
		return nil, nil, err
	}
	s.at = (*marks)(unsafe.Pointer(&s.memory[0]))
	// An emptied folder gets a new name, and so none of the old records.
	name := filepath.Join(dir, "owner")
	if s.owner, err = os.ReadFile(name); errors.Is(err, fs.ErrNotExist) || err == nil && len(s.owner) != ownerSize {
		s.owner = []byte(rand.Text()[:ownerSize])
		file, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_SYNC, 0o600)
		if err != nil {
			return nil, nil, err
		}
		_, err = file.Write(s.owner)
		return s, nil, errors.Join(err, file.Close())
	} else if err != nil {
		return nil, nil, err
	}
	newest, err = s.scan()
	return s, newest, err
}

func (s *shared) reserve() error {
	info, err := s.log.Stat()
	if err != nil || info.Size() >= logSize {
		return err
	}
	// In small writes, since the cache would otherwise keep large pages, and flush them whole.
	zeros := make([]byte, os.Getpagesize())
	for at := info.Size(); at < logSize && err == nil; at += int64(len(zeros)) {
		_, err = s.log.WriteAt(zeros, at)
	}
	return errors.Join(err, s.log.Sync())
}

func (s *shared) scan() (newest []byte, err error) {
	all, err := unix.Mmap(int(s.log.Fd()), 0, int(logSize), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	for at := 0; at < len(all); at += sector {
		if rest, ours := bytes.CutPrefix(all[at:], s.owner); ours {
			if slot := intact(rest); slot != nil && (newest == nil || bytes.Compare(slot[numberAt:blobAt], newest[numberAt:blobAt]) >= 0) {
				newest = bytes.Clone(slot)
			}
		}
	}
	return newest, errors.Join(unix.Munmap(all), s.log.Sync())
}

// write returns once a slot's content is on disk.
func (s *shared) write(slot []byte) error {
	record := append(bytes.Clone(s.owner), slot...)
	record = append(record, make([]byte, -len(record)&(sector-1))...)
	var end int64
	err := locked(s.log, func() error {
		at := s.at.written.Load()
		if at%logSize+int64(len(record)) >= logSize {
			if err := unix.Syncfs(int(s.log.Fd())); err != nil {
				return err
			}
			at += logSize - at%logSize
		}
		_, err := s.log.WriteAt(record, at%logSize)
		end = at + int64(len(record))
		s.at.written.Store(end)
		return err
	})
	for err == nil {
		syncs := s.at.syncs.Load()
		if s.at.synced.Load() >= end {
			break
		}
		if unix.Flock(int(s.marks.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil {
			err = s.sync()
		} else {
			// Not for ever, since the one that syncs may be killed.
			s.futex(futexWait, syncs, &unix.Timespec{Nsec: 20e6})
		}
	}
	return err
}

const futexWait, futexWake = 0, 1

func (s *shared) futex(operation uintptr, value uint32, timeout *unix.Timespec) {
	_, _, _ = unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&s.at.syncs)), operation, uintptr(value), uintptr(unsafe.Pointer(timeout)), 0, 0)
}

// sync flushes all that has been appended, and gives up the lock on marks.
func (s *shared) sync() error {
	covered := s.at.written.Load()
	err := unix.Fdatasync(int(s.log.Fd()))
	if err == nil {
		s.at.synced.Store(covered)
	}
	err = errors.Join(err, unix.Flock(int(s.marks.Fd()), unix.LOCK_UN))
	s.at.syncs.Add(1)
	s.futex(futexWake, math.MaxInt32, nil)
	return err
}

func (s *shared) close() error {
	if s == nil {
		return nil
	}
	return errors.Join(unix.Munmap(s.memory), s.log.Close(), s.marks.Close())
}
