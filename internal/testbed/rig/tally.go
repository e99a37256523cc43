package rig

import (
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// Tally is a node's counters. They lie in memory that it shares with the launcher, so they
// outlive a kill, and reading them wakes nobody.
type Tally struct {
	// Messages counts datagrams sent, and RelayBytes what a relay sent and received.
	Messages, RelayBytes atomic.Int64
	// Epoch is the last that a relay adopted.
	Epoch atomic.Uint64
	// Paused and Resumed are when the last pause began and ended, since a process cannot tell one
	// from a long wait for a core.
	Paused, Resumed atomic.Int64
	// Late counts the deadlines that a relay missed by more than Late.
	Late atomic.Int64
	// A cache line each.
	_ [16]byte
}

// Note follows Log.Note of the same order.
func (t *Tally) Note(verb timeline.Verb) {
	switch verb {
	case timeline.Pause:
		if !t.Frozen() {
			t.Paused.Store(int64(host.Now()))
		}
	case timeline.Resume, timeline.Start:
		t.Resumed.Store(int64(host.Now()))
	default:
	}
}

// Frozen reports whether the node is in a pause.
func (t *Tally) Frozen() bool { return t.Paused.Load() > t.Resumed.Load() }

// Tallies has a Tally for each of a machine's nodes.
type Tallies struct {
	Slots  []Tally
	FD     int
	memory []byte
}

// NewTallies makes the shared memory.
func NewTallies(nodes int) (*Tallies, error) {
	fd, err := unix.MemfdCreate("epochrelay-tallies", unix.MFD_CLOEXEC)
	if err == nil {
		err = unix.Ftruncate(fd, int64(max(1, nodes))*int64(unsafe.Sizeof(Tally{})))
	}
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	return mapTallies(fd)
}

func mapTallies(fd int) (*Tallies, error) {
	var stat unix.Stat_t
	if err := unix.Fstat(fd, &stat); err != nil {
		return nil, os.NewSyscallError("fstat", err)
	}
	memory, err := unix.Mmap(fd, 0, int(stat.Size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	slots := unsafe.Slice((*Tally)(unsafe.Pointer(&memory[0])), len(memory)/int(unsafe.Sizeof(Tally{})))
	return &Tallies{Slots: slots, FD: fd, memory: memory}, nil
}

// Close frees the memory.
func (t *Tallies) Close() { _, _ = unix.Munmap(t.memory), unix.Close(t.FD) }
