package disk

import (
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/epochrelay/epochrelay/internal/files"
)

// The calls of a write, in order. It goes past the page cache where the file system allows that, which is cheaper.
const (
	callDirect = iota
	callWrite
	callCached
	callSync
	callStat
	callCount = callStat + 2
)

// Scribe makes a store's ordinary writes for an event loop, one at a time, and only its Close waits for the disk.
// Whatever is out of the ordinary is left to Store.Write. It belongs to one goroutine.
type Scribe struct {
	errands *files.Errands
	calls   [callCount]files.Call
	room    room
	paths   [2][]byte
	stats   [2]unix.Statx_t

	// store is set, and locked, while a write is under way.
	store  *Store
	blob   []byte
	sealed int64
}

// NewScribe returns one that keeps a thread until it is closed.
func NewScribe() (*Scribe, error) {
	w := new(Scribe)
	errands, err := files.StartErrands(w.calls[:])
	if err != nil {
		return nil, err
	}
	w.errands = errands
	return w, nil
}

// FD is readable once it is time for End.
func (w *Scribe) FD() int { return w.errands.FD() }

// Begin reports whether it has begun to write the blob, which it keeps until End.
func (w *Scribe) Begin(s *Store, blob []byte) bool {
	if !s.writing.TryLock() {
		return false
	}
	slot, now := SlotOf(s.number+1), s.clock()
	ordinary := s.folder != nil && s.doubt == "" && now >= s.dated[slot]
	if !ordinary {
		s.writing.Unlock()
		return false
	}
	w.store, w.blob, w.sealed = s, blob, now
	s.layOut(&w.room, slot, now, blob)
	fd, here := s.slots[slot].Fd(), unix.AT_FDCWD
	w.plan(callDirect, unix.SYS_FCNTL, fd, unix.F_SETFL, unix.O_DIRECT)
	w.plan(callWrite, unix.SYS_PWRITE64, fd, address(&w.room.file[0]), uintptr(len(w.room.file)))
	w.plan(callCached, unix.SYS_FCNTL, fd, unix.F_SETFL)
	w.plan(callSync, unix.SYS_FDATASYNC, fd)
	for i := range w.paths {
		w.paths[i] = append(append(w.paths[i][:0], s.dir...), slotEndings[i]...)
		w.plan(callStat+i, unix.SYS_STATX, uintptr(here), address(&w.paths[i][0]), 0, unix.STATX_BASIC_STATS, address(&w.stats[i]))
	}
	w.errands.Run()
	return true
}

// slotEndings turn a folder's path into a slot's, as the kernel takes it.
var slotEndings = [2]string{"/" + SlotFile(0) + "\x00", "/" + SlotFile(1) + "\x00"}

func address[T any](value *T) uintptr { return uintptr(unsafe.Pointer(value)) }

func (w *Scribe) plan(call int, number uintptr, args ...uintptr) {
	w.calls[call] = files.Call{Number: number}
	copy(w.calls[call].Args[:], args)
}

// End reports whether the write has ended, and whether it is as good as a Store.Write that has worked. If it is not, make one.
func (w *Scribe) End() (ended, worked bool) {
	if !w.errands.Ran() {
		return false, false
	}
	return true, w.conclude()
}

func (w *Scribe) conclude() (worked bool) {
	s := w.store
	defer s.writing.Unlock()
	w.store = nil
	slot := SlotOf(s.number + 1)
	s.dated[slot] = w.sealed
	synced := w.calls[callWrite].Result == uintptr(len(w.room.file)) && w.calls[callSync].Errno == 0
	if !synced {
		return false
	}
	for i := range w.stats {
		found := &w.stats[i]
		file := unix.Stat_t{Ino: found.Ino, Size: int64(found.Size), Ctim: unix.NsecToTimespec(found.Ctime.Sec*1e9 + int64(found.Ctime.Nsec))}
		if w.calls[callStat+i].Errno != 0 || !s.asLeft(i, &file) {
			return false
		}
	}
	s.wrote(slot, w.sealed, w.blob)
	return true
}

// Close waits for a write that is under way.
func (w *Scribe) Close() {
	w.errands.Close()
	if w.store != nil {
		w.conclude()
	}
}
