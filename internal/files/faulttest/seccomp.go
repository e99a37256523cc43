package faulttest

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

var errNoSeccomp = errors.New("this kernel does not hand a child's system calls to its parent")

// call is a kind of system call. Its first argument is a descriptor, and if it is byPath its second is a path from there.
type call struct {
	name   string
	byPath bool
}

var watched = map[int32]call{
	unix.SYS_OPENAT: {"open", true}, unix.SYS_NEWFSTATAT: {"stat", true}, unix.SYS_MKDIRAT: {"mkdir", true},
	unix.SYS_RENAMEAT: {"rename", true}, unix.SYS_RENAMEAT2: {"rename", true}, unix.SYS_UNLINKAT: {"unlink", true},
	unix.SYS_READ: {name: "read"}, unix.SYS_PREAD64: {name: "read"}, unix.SYS_WRITE: {name: "write"}, unix.SYS_PWRITE64: {name: "write"},
	unix.SYS_FSYNC: {name: "sync"}, unix.SYS_FDATASYNC: {name: "sync"}, unix.SYS_FSTAT: {name: "fstat"}, unix.SYS_FSTATFS: {name: "statfs"},
	unix.SYS_FLOCK: {name: "lock"}, unix.SYS_FALLOCATE: {name: "allocate"}, unix.SYS_GETDENTS64: {name: "list"},
}

// handOverCalls has each watched call of this process wait for a listener, and sends that through a socket.
func handOverCalls(socket int) error {
	filter := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}} // the call's number comes first
	for number := range watched {
		filter = append(filter,
			unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, Jf: 1, K: uint32(number)},
			unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF})
	}
	filter = append(filter, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW})
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	const onAllThreads = unix.SECCOMP_FILTER_FLAG_TSYNC | unix.SECCOMP_FILTER_FLAG_TSYNC_ESRCH
	// Raw calls keep the runtime from needing a watched one before the test listens.
	listener, _, errno := unix.RawSyscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, onAllThreads|unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return errno
	}
	return errors.Join(unix.Sendmsg(socket, []byte{0}, unix.UnixRights(int(listener)), nil, 0), unix.Close(int(listener)))
}

// notice and verdict are the kernel's seccomp_notif and seccomp_notif_resp.
type notice struct {
	id        uint64
	thread, _ uint32
	number    int32
	_         uint32
	_         uint64
	arguments [6]uint64
}

type verdict struct {
	id    uint64
	_     int64
	errno int32
	flags uint32
}

// watcher decides on the calls of one child.
type watcher struct {
	dir   string
	child *os.Process
	fault Fault
	at    int
	// calls are those in dir so far.
	calls  []string
	killed bool
}

// watch returns once the child has ended.
func (w *watcher) watch(socket int) error {
	listener, err := receiveDescriptor(socket)
	if err != nil {
		return err
	}
	defer unix.Close(listener) //nolint:errcheck // nothing is buffered
	for {
		ready := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if _, err := unix.Poll(ready, -1); err != nil && !errors.Is(err, unix.EINTR) {
			return err
		}
		if ready[0].Revents&unix.POLLHUP != 0 {
			return nil
		}
		var n notice
		if ready[0].Revents&unix.POLLIN == 0 || control(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&n)) != 0 {
			continue // the caller has been killed, or this call interrupted
		}
		v := w.decide(&n)
		for !w.killed && control(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&v)) == unix.EINTR {
			continue
		}
	}
}

func control(listener int, request uintptr, argument unsafe.Pointer) unix.Errno {
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(listener), request, uintptr(argument))
	return errno
}

func receiveDescriptor(socket int) (int, error) {
	room := make([]byte, unix.CmsgSpace(4))
	_, size, _, _, err := unix.Recvmsg(socket, []byte{0}, room, unix.MSG_CMSG_CLOEXEC)
	messages, _ := unix.ParseSocketControlMessage(room[:size]) // a bad one is none
	if err != nil || len(messages) == 0 {
		return 0, errors.Join(errors.New("the child has sent no listener"), err)
	}
	descriptors, err := unix.ParseUnixRights(&messages[0])
	if err != nil {
		return 0, err
	}
	return descriptors[0], nil
}

func (w *watcher) decide(n *notice) verdict {
	goOn := verdict{id: n.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
	path, inside := strings.CutPrefix(pathOf(n), w.dir)
	if !inside {
		return goOn
	}
	name, since := watched[n.number].name, len(w.calls)-w.at
	w.calls = append(w.calls, name+" "+path)
	switch begun := w.at >= 0 && since >= 0; {
	case begun && w.fault.Errno == 0:
		w.killed = true
		_ = w.child.Kill() // it may have been already
	case begun && since < w.fault.Calls:
		return verdict{id: n.id, errno: -int32(w.fault.Errno)}
	case name == "sync": // it would only take time, since no power is lost
		return verdict{id: n.id}
	}
	return goOn
}

// pathOf returns the file that a call is about, or nothing if its thread has ended.
func pathOf(n *notice) string {
	from, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", n.thread, int32(n.arguments[0])))
	if !watched[n.number].byPath {
		return from
	}
	text := make([]byte, unix.PathMax)
	local := unix.Iovec{Base: &text[0]}
	local.SetLen(len(text))
	_, _ = unix.ProcessVMReadv(int(n.thread), []unix.Iovec{local}, []unix.RemoteIovec{{Base: uintptr(n.arguments[1]), Len: len(text)}}, 0)
	path, _, _ := bytes.Cut(text, []byte{0})
	if bytes.HasPrefix(path, []byte("/")) {
		return string(path)
	}
	return from + "/" + string(path)
}
