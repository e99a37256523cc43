// Package pipe joins two of the test bed's processes on one machine. It stands for copper: what
// is sent arrives, in order, whatever is done to the network, and neither end ever blocks.
package pipe

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// One read takes in between these.
const leastRoom, mostRoom = 512, 64 << 10

// retryAfter is how soon a backlog is offered again to an end that does not read.
const retryAfter = 5 * time.Millisecond

// Pipe is one end. It carries messages over a Unix stream socket, each with its length before it.
type Pipe struct {
	loop    *host.Loop
	fd      int
	in, out []byte
	scratch codec.Scratch
	retry   *host.Timer
	take    func(message []byte) error
	ended   func()
}

// Attach puts an end on a loop. take gets each message, and ended is called if the other end closes.
func Attach[Message any, Pointer interface {
	*Message
	codec.Value
}](loop *host.Loop, fd int, take func(*Message), ended func()) (*Pipe, error) {
	c := &Pipe{loop: loop, fd: fd, ended: ended}
	c.take = func(encoded []byte) error {
		message := new(Message)
		err := c.scratch.DecodeMessage(encoded, Pointer(message))
		if err == nil {
			take(message)
		}
		return err
	}
	c.retry = loop.NewTimer(c.flush)
	return c, loop.Watch(fd, c.read)
}

// Send queues a message. Those of one turn of the loop leave together, and wake the other end once.
func (c *Pipe) Send(message codec.Value) {
	backlog := len(c.out) > 0
	if c.out = c.scratch.AppendMessage(c.out, message); !backlog && c.fd >= 0 {
		c.retry.Set(0)
	}
}

func (c *Pipe) flush() {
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

func (c *Pipe) read() {
	// The room grows only at an end that fills it.
	c.in = slices.Grow(c.in, leastRoom)
	room := c.in[len(c.in):cap(c.in)]
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(c.fd), uintptr(unsafe.Pointer(&room[0])), uintptr(len(room)), unix.MSG_DONTWAIT, 0, 0)
	if errno == unix.EAGAIN {
		return
	}
	if errno != 0 || n == 0 {
		c.Close()
		c.ended()
		return
	}
	rest := c.in[:len(c.in)+int(n)]
	for c.fd >= 0 {
		size, prefix := binary.Uvarint(rest)
		if prefix <= 0 || size > uint64(len(rest)-prefix) {
			break
		}
		end := prefix + int(size)
		if err := c.take(rest[:end]); err != nil {
			c.loop.Stop(fmt.Errorf("test bed message: %w", err))
		}
		rest = rest[end:]
	}
	if c.in = append(c.in[:0], rest...); int(n) == len(room) {
		c.in = slices.Grow(c.in, min(2*len(room), mostRoom))
	}
}

// Close ends the pipe, and drops any backlog.
func (c *Pipe) Close() {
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

// Pairs is Pair for several pipes.
func Pairs(count int) (near, far []int, err error) {
	for range count {
		ends, err := Pair()
		if err != nil {
			CloseEnds(slices.Concat(near, far))
			return nil, nil, err
		}
		near, far = append(near, ends[0]), append(far, ends[1])
	}
	return near, far, nil
}

// CloseEnds closes ends that are on no loop.
func CloseEnds(ends []int) {
	for _, end := range ends {
		_ = unix.Close(end)
	}
}
