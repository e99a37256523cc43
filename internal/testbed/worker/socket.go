package worker

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
)

// socket is a member's, which the other nodes of its port share.
type socket struct {
	fd, poller int
	receive    func()
}

// Attached has the kernel note when each packet reaches the socket, since its delay runs from then.
func (m *member) Attached(s host.Socket, poller int, receive func()) {
	m.process.transit.rouse()
	m.socket = socket{int(s), poller, receive}
	_ = unix.SetsockoptInt(int(s), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
}

// wakeOn says which of the socket's events wake the loop. Its errors always do.
func (s *socket) wakeOn(events uint32) {
	_ = unix.EpollCtl(s.poller, unix.EPOLL_CTL_MOD, s.fd, &unix.EpollEvent{Events: events, Fd: int32(s.fd)})
}

// inbox is a host.Intake that also reads the kernel's stamps.
type inbox struct {
	*host.Inbox
	stamps [len(host.Inbox{}.Headers)]struct {
		unix.Cmsghdr
		wall unix.Timespec
	}
	// count is the size of the last batch, and read its time by the machine's clock. wall is no later, so that no packet seems older than it is.
	count int
	read  time.Duration
	wall  time.Time
	// dealt is the place of the packet that is being dealt.
	dealt int
}

// inboxOf returns a loop's inbox, which it puts in place of the plain one if need be.
func inboxOf(loop *host.Loop) *inbox {
	if plain, is := loop.Intake.(*host.Inbox); is {
		in := &inbox{Inbox: plain, count: len(plain.Headers)}
		for i := range in.stamps {
			in.Headers[i].Control = (*byte)(unsafe.Pointer(&in.stamps[i]))
		}
		loop.Intake = in
	}
	return loop.Intake.(*inbox)
}

func (in *inbox) Fill(s host.Socket) (int, time.Duration) {
	for i := range in.count {
		in.Headers[i].SetControllen(int(unsafe.Sizeof(in.stamps[i])))
	}
	if in.count = in.Read(s); in.count > 0 {
		in.wall, in.read = time.Now(), host.Now()
	}
	return in.count, in.read
}

func (in *inbox) Datagram(i int) []byte {
	in.dealt = i
	return in.Inbox.Datagram(i)
}

// reached returns when a datagram that was read at a time came to its socket. One that the host made itself has no stamp.
func (in *inbox) reached(read time.Duration) time.Duration {
	if in.count == 0 || read != in.read || in.Headers[in.dealt].Controllen == 0 {
		return read
	}
	return read - max(0, time.Duration(in.wall.UnixNano()-in.stamps[in.dealt].wall.Nano()))
}
