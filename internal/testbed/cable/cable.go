// Package cable joins two of the test bed's processes on one machine. It stands for copper: what
// is sent arrives, in order, whatever is done to the network, and neither end ever blocks.
package cable

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// retryAfter is how soon a backlog is offered again to an end that does not read.
const retryAfter = 5 * time.Millisecond

// Cable is one end. It carries JSON Lines over a Unix stream socket.
type Cable struct {
	loop    *host.Loop
	fd      int
	in, out []byte
	retry   *host.Timer
	take    func(line []byte) error
	ended   func()
}

// Attach puts an end on a loop. take gets each message, and ended is called if the other end closes.
func Attach[Message any](loop *host.Loop, fd int, take func(*Message), ended func()) (*Cable, error) {
	c := &Cable{loop: loop, fd: fd, ended: ended, take: func(line []byte) error {
		var message Message
		err := json.Unmarshal(line, &message)
		if err == nil {
			take(&message)
		}
		return err
	}}
	c.retry = loop.NewTimer(c.flush)
	return c, loop.Watch(fd, func() { c.read() })
}

// Send queues a message, and passes it on at once unless the other end has stopped reading.
func (c *Cable) Send(message any) {
	line, err := json.Marshal(message)
	if err != nil {
		c.loop.Stop(fmt.Errorf("test bed message: %w", err))
		return
	}
	backlog := len(c.out) > 0
	if c.out = append(append(c.out, line...), '\n'); !backlog {
		c.flush()
	}
}

func (c *Cable) flush() {
	n, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(c.fd), uintptr(unsafe.Pointer(&c.out[0])), uintptr(len(c.out)),
		unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	switch errno {
	case 0:
		c.out = append(c.out[:0], c.out[n:]...)
	case unix.EAGAIN:
	default:
		c.out = nil // The other end is gone, as read will find.
	}
	if len(c.out) > 0 {
		c.retry.Set(host.Now() + retryAfter)
	}
}

// Drain takes in all that has arrived, without waiting for the loop. take must not call it.
func (c *Cable) Drain() {
	for more := c.fd >= 0; more; {
		more = c.read() && c.fd >= 0
	}
}

// read takes in one buffer, and reports whether it was full.
func (c *Cable) read() bool {
	var buffer [2048]byte
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(c.fd), uintptr(unsafe.Pointer(&buffer)), uintptr(len(buffer)), unix.MSG_DONTWAIT, 0, 0)
	if errno == unix.EAGAIN {
		return false
	}
	if errno != 0 || n == 0 {
		c.Close()
		c.ended()
		return false
	}
	for piece := range bytes.Lines(buffer[:n]) {
		if c.in = append(c.in, piece...); piece[len(piece)-1] != '\n' || c.fd < 0 {
			break
		}
		if err := c.take(c.in); err != nil {
			c.loop.Stop(fmt.Errorf("test bed message: %w", err))
		}
		c.in = c.in[:0]
	}
	return int(n) == len(buffer)
}

// Close ends the cable, and drops any backlog.
func (c *Cable) Close() {
	if c.fd >= 0 {
		c.retry.Set(node.Never)
		c.loop.Unwatch(c.fd)
		_ = unix.Close(c.fd)
		c.fd, c.out = -1, nil
	}
}

// Pair returns two joined ends.
func Pair() ([2]int, error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	return ends, os.NewSyscallError("socketpair", err)
}

// Listen calls accept with an end for each Dial of a path, which it takes over.
func Listen(loop *host.Loop, path string, accept func(fd int)) error {
	listener, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err == nil {
		_ = unix.Unlink(path)
		err = unix.Bind(listener, &unix.SockaddrUnix{Name: path})
	}
	if err == nil {
		err = unix.Listen(listener, unix.SOMAXCONN)
	}
	if err != nil {
		return &os.PathError{Op: "listen", Path: path, Err: err}
	}
	return loop.Watch(listener, func() {
		if fd, _, err := unix.Accept4(listener, unix.SOCK_CLOEXEC); err == nil {
			accept(fd)
		} else if err != unix.EAGAIN {
			loop.Stop(&os.PathError{Op: "accept", Path: path, Err: err})
		}
	})
}

// Dial returns an end that is joined to a listener.
func Dial(path string) (int, error) {
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err == nil {
		err = unix.Connect(fd, &unix.SockaddrUnix{Name: path})
	}
	if err != nil {
		return -1, &os.PathError{Op: "connect", Path: path, Err: err}
	}
	return fd, nil
}
