package main

import (
	"os"
	"runtime"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/epochrelay/epochrelay/internal/testbed/worker"
)

var slowed sync.Once

// watchDisk makes this process's syncs wait as an agent's writes do, from the first time that the scenario slows its disk.
// etcd has no hook for that, so the kernel holds each fdatasync until it is told to go on.
func watchDisk(seat worker.Seat) {
	if seat.Conditions().SyncDelay == 0 {
		return
	}
	slowed.Do(func() {
		listener, err := interceptSyncs()
		if err != nil {
			seat.Loop().Stop(err)
			return
		}
		go func() {
			for {
				var call [10]uint64 // a struct seccomp_notif, which starts with its id
				if ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&call)) != nil {
					continue // a signal interrupted it, or the call
				}
				go func() {
					_ = seat.Write(func() error {
						answer := struct {
							id, value    uint64
							errno, flags uint32
						}{id: call[0], flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
						return ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&answer))
					})
				}()
			}
		}()
	})
}

func ioctl(fd, request uintptr, argument unsafe.Pointer) error {
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, fd, request, uintptr(argument)); errno != 0 {
		return errno
	}
	return nil
}

// interceptSyncs returns a descriptor that hears of each fdatasync of any thread.
func interceptSyncs() (uintptr, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return 0, os.NewSyscallError("prctl", err)
	}
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the call's number
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FDATASYNC, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_TSYNC | unix.SECCOMP_FILTER_FLAG_TSYNC_ESRCH |
		unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	fd, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return 0, os.NewSyscallError("seccomp", errno)
	}
	return fd, nil
}
