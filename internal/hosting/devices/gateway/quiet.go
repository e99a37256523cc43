package gateway

import (
	"io"
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// quietConn is a TCP connection whose calls, which never block, are raw ones. An ordinary
// call rouses the runtime's monitor thread, and that costs more than the poll of a device.
type quietConn struct {
	*net.TCPConn
	raw syscall.RawConn
}

func (c quietConn) Read(b []byte) (int, error) {
	n, err := transfer(c.raw.Read, unix.SYS_RECVFROM, b)
	if n == 0 && err == nil && len(b) > 0 {
		err = io.EOF
	}
	return n, err
}

func (c quietConn) Write(b []byte) (sent int, err error) {
	for sent < len(b) && err == nil {
		var n int
		n, err = transfer(c.raw.Write, unix.SYS_SENDTO, b[sent:])
		sent += n
	}
	return sent, err
}

// transfer makes a call, and has Go's poller wait whenever the socket is not ready for it.
func transfer(whenReady func(func(fd uintptr) bool) error, call uintptr, b []byte) (int, error) {
	var (
		count uintptr
		errno syscall.Errno
	)
	err := whenReady(func(fd uintptr) bool {
		count, _, errno = unix.RawSyscall6(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)), unix.MSG_NOSIGNAL, 0, 0)
		return errno != unix.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, errno
	}
	return int(count), nil
}
