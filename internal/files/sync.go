package files

import (
	"os"
	"syscall"
	_ "unsafe" // for linkname
)

// Flush is os.File.Sync, but other goroutines go on meanwhile even if the process has one processor.
func Flush(file *os.File) error { return flush(file, syscall.SYS_FSYNC) }

// FlushData is Flush for only what is needed to read the file again.
func FlushData(file *os.File) error { return flush(file, syscall.SYS_FDATASYNC) }

func flush(file *os.File, call uintptr) error {
	raw, err := file.SyscallConn()
	errno := syscall.EINTR
	for err == nil && errno == syscall.EINTR {
		err = raw.Control(func(fd uintptr) { errno = callAside(call, fd) })
	}
	if err == nil && errno != 0 {
		err = errno
	}
	if err != nil {
		return &os.PathError{Op: "sync", Path: file.Name(), Err: err}
	}
	return nil
}

// callAside gives up the processor, and then makes a system call. An ordinary call keeps it until the
// runtime's monitor notices, which can take 20 ms. Go promises to keep these two functions (go.dev/issue/67401).
//
//go:nosplit
//go:norace
func callAside(call, fd uintptr) syscall.Errno {
	entersyscallblock()
	_, _, errno := syscall.RawSyscall(call, fd, 0, 0)
	exitsyscall()
	return errno
}

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()
