package pagetest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A Tab also works in a testing/synctest bubble. The browser lives on the real clock, and a goroutine
// that waited for it in the kernel would stop the bubble's. So nothing here waits for longer than a glance.
const (
	glance = 2 * time.Millisecond
	// longestStride is all that a clock is told of a stall.
	longestStride = 10 * time.Millisecond
)

// pace has a bubble's clock follow the real one, as far as the machine keeps up. Outside a bubble it adds no wait.
type pace struct {
	real time.Duration
	own  time.Time
	// untold has passed in glances since the page was last told.
	untold time.Duration
}

func realClock() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now)
	return time.Duration(now.Nano())
}

// glanceAt waits a real moment for the descriptors, and then lets the bubble have the time that has passed.
func (p *pace) glanceAt(fds ...unix.PollFd) {
	_, _ = unix.Poll(fds, int(glance.Milliseconds()))
	now := realClock()
	stride := min(now-p.real, longestStride)
	time.Sleep(stride - time.Since(p.own))
	p.real, p.own, p.untold = now, time.Now(), p.untold+stride
}

// pacedPage has a page time its requests and marks by the pace, since the server behind a gate keeps no other time.
const pacedPage = `{
	let now = 0, pending = [];
	performance.now = () => now;
	AbortSignal.timeout = ms => {
		const controller = new AbortController();
		pending.push({ at: now + ms, controller });
		return controller.signal;
	};
	window.timePassed = ms => {
		now += ms;
		pending = pending.filter(p => p.at > now || p.controller.abort(new DOMException('signal timed out', 'TimeoutError')));
	};
}`

// tell returns a statement that gives such a page the time. A browser that was slow to answer has stalled too.
func (p *pace) tell() string {
	passed := min(p.untold, 10*longestStride)
	p.untold = 0
	return fmt.Sprintf("window.timePassed?.(%g);", passed.Seconds()*1000)
}

// polled is a descriptor that does not block. idle is called whenever it has nothing to give.
type polled struct {
	syscall.Conn
	idle func(fd int) error
}

func (p polled) try(call func(fd int) (int, error)) (n int, err error) {
	raw, err := p.SyscallConn()
	for err == nil {
		var own int
		if closed := raw.Control(func(fd uintptr) { own = int(fd); n, err = call(own) }); closed != nil {
			return 0, closed
		}
		if !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.EINTR) {
			break
		}
		err = p.idle(own)
	}
	return max(n, 0), err
}

func (p polled) Read(b []byte) (int, error) {
	n, err := p.try(func(fd int) (int, error) { return unix.Read(fd, b) })
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

func doze(int) error {
	time.Sleep(glance)
	return nil
}

// Gate returns a real address from which the browser reaches one that only dial can, such as one in a bubble.
func (tab *Tab) Gate(address string, dial func(ctx context.Context, network, address string) (net.Conn, error)) string {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(tab.t, err)
	tab.call("Page.addScriptToEvaluateOnNewDocument", map[string]any{"source": pacedPage})
	ctx := tab.t.Context()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	var passing sync.WaitGroup
	tab.t.Cleanup(passing.Wait)
	passing.Go(func() {
		for {
			fd, err := polled{listener, doze}.try(func(fd int) (int, error) {
				accepted, _, err := unix.Accept4(fd, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
				return accepted, err
			})
			if err != nil {
				return
			}
			_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1)
			near := os.NewFile(uintptr(fd), "browser")
			far, err := dial(ctx, "tcp", address)
			if err != nil {
				_ = near.Close()
				continue
			}
			cut := func() { _, _ = near.Close(), far.Close() }
			context.AfterFunc(ctx, cut)
			for to, from := range map[io.Writer]io.Reader{far: polled{near, doze}, near: far} {
				passing.Go(func() {
					_, _ = io.Copy(to, from)
					cut()
				})
			}
		}
	})
	return listener.Addr().String()
}
