package files

import (
	"errors"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Call is a system call, and then its outcome. What its arguments point to must be on the heap, and be kept until it has been made.
type Call struct {
	Number uintptr
	Args   [5]uintptr
	Result uintptr
	Errno  syscall.Errno
}

// Errands is a thread that makes calls which may block, for an event loop that must not. To Go's runtime it is
// in one endless system call, so an errand hands no processor over and does not wake the runtime's monitor.
// Those cost a process that mostly sleeps more than a synced write does. See journal/a-lone-store.md.
type Errands struct {
	calls      []Call
	asked, ran int
	ended      chan struct{}
}

// What the thread can be asked. An eventfd adds them up.
const (
	askRun uint64 = 1 << iota
	askEnd
)

// StartErrands starts a thread that makes all of these calls at each Run, as they then stand, whatever fails.
func StartErrands(calls []Call) (*Errands, error) {
	asked, askedErr := unix.Eventfd(0, unix.EFD_CLOEXEC)
	ran, ranErr := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err := errors.Join(askedErr, ranErr); err != nil {
		_, _ = unix.Close(asked), unix.Close(ran)
		return nil, os.NewSyscallError("eventfd", err)
	}
	e := &Errands{calls: calls, asked: asked, ran: ran, ended: make(chan struct{})}
	go func() {
		defer close(e.ended)
		e.serve(new(uint64))
	}()
	return e, nil
}

// serve runs with no processor, so it may not allocate, grow its stack or store a pointer.
//
//go:nosplit
//go:norace
func (e *Errands) serve(count *uint64) {
	entersyscallblock()
	for asked := uint64(0); asked&askEnd == 0; {
		*count = 0
		transfer(syscall.SYS_READ, e.asked, count)
		asked = *count
		if asked&askRun == 0 {
			continue
		}
		for i := range e.calls {
			c := &e.calls[i]
			c.Result, _, c.Errno = syscall.RawSyscall6(c.Number, c.Args[0], c.Args[1], c.Args[2], c.Args[3], c.Args[4], 0)
		}
		transfer(syscall.SYS_WRITE, e.ran, count)
	}
	exitsyscall()
}

// transfer reads or writes an eventfd. A read that fails leaves the count alone, and a write cannot fail.
//
//go:nosplit
//go:norace
func transfer(call uintptr, fd int, count *uint64) {
	_, _, _ = syscall.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(count)), unsafe.Sizeof(*count), 0, 0, 0)
}

func (e *Errands) ask(what uint64) { transfer(syscall.SYS_WRITE, e.asked, &what) }

// Run does not wait. The calls are the thread's until Ran has said so.
func (e *Errands) Run() { e.ask(askRun) }

// FD is readable while Ran would report true.
func (e *Errands) FD() int { return e.ran }

// Ran reports, once for each Run, that the calls have been made.
func (e *Errands) Ran() bool {
	var count uint64
	transfer(syscall.SYS_READ, e.ran, &count)
	return count != 0
}

// Close waits for a Run that is under way, and ends the thread.
func (e *Errands) Close() {
	e.ask(askEnd)
	<-e.ended
	_, _ = unix.Close(e.asked), unix.Close(e.ran)
}

// Go promises to keep these two functions (go.dev/issue/67401).

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()
