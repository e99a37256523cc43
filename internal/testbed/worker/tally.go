package worker

import (
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Tally is a node's counters. They lie in memory that it shares with the launcher, so they
// outlive a kill, and reading them wakes nobody.
type Tally struct {
	// Messages counts datagrams sent, and RelayBytes what a relay sent and received.
	Messages, RelayBytes atomic.Int64
	// A cache line each.
	_ [48]byte
}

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
