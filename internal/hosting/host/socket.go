package host

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	// datagramRoom is the most that a node takes in; longer datagrams are dropped.
	datagramRoom = node.MaxDatagram
	// batch is how many datagrams one system call takes in.
	batch = 16
	// socketBuffer lets a burst wait while the node is busy. The kernel caps it, and charges only
	// for what is queued.
	socketBuffer = 2 << 20
)

// Socket is a datagram socket that never blocks.
type Socket int

// Address is a socket's address in the kernel's form, so that sending allocates nothing.
type Address []byte

// NewAddress returns where to send from a socket that is bound to local.
func NewAddress(to, local netip.AddrPort) (Address, error) {
	family, ip := uint16(unix.AF_INET), to.Addr().Unmap()
	if !local.Addr().Is4() {
		family = unix.AF_INET6
	} else if !ip.Is4() {
		return nil, fmt.Errorf("%s cannot be reached from the IPv4 address %s", to, local)
	}
	head := binary.BigEndian.AppendUint16(binary.NativeEndian.AppendUint16(nil, family), to.Port())
	if family == unix.AF_INET {
		raw := ip.As4()
		return append(append(head, raw[:]...), 0, 0, 0, 0, 0, 0, 0, 0), nil
	}
	raw := ip.As16()
	return append(append(append(head, 0, 0, 0, 0), raw[:]...), 0, 0, 0, 0), nil
}

// Bind opens a UDP socket.
func Bind(address Address) (Socket, error) { return bind(address, func(Socket) {}) }

// twin opens a second socket at the same address. No other can come between, since only a twin asks to share one.
func (s Socket) twin() (Socket, error) {
	address := make(Address, unix.SizeofSockaddrInet6)
	size := uint32(len(address))
	if _, _, errno := unix.RawSyscall(unix.SYS_GETSOCKNAME, uintptr(s), uintptr(unsafe.Pointer(&address[0])), uintptr(unsafe.Pointer(&size))); errno != 0 {
		return -1, errno
	}
	s.shareAddress(1)
	defer s.shareAddress(0)
	twin, err := bind(address[:size], func(twin Socket) { twin.shareAddress(1) })
	if err == nil {
		twin.shareAddress(0)
	}
	return twin, err
}

func (s Socket) shareAddress(shared int) {
	_ = unix.SetsockoptInt(int(s), unix.SOL_SOCKET, unix.SO_REUSEADDR, shared)
}

func bind(address Address, prepare func(Socket)) (Socket, error) {
	family := int(binary.NativeEndian.Uint16(address))
	fd, err := unix.Socket(family, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return -1, err
	}
	if family == unix.AF_INET6 {
		// It reaches IPv4 peers too, whatever the system's default. That can fail only once it is bound.
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, 0)
	}
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, socketBuffer)
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, socketBuffer)
	prepare(Socket(fd))
	if _, _, errno := unix.RawSyscall(unix.SYS_BIND, uintptr(fd), uintptr(unsafe.Pointer(&address[0])), uintptr(len(address))); errno != 0 {
		_ = unix.Close(fd)
		return -1, errno
	}
	return Socket(fd), nil
}

// Send hands one datagram to the kernel.
func (s Socket) Send(to Address, datagram []byte) error {
	_, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(s), uintptr(unsafe.Pointer(unsafe.SliceData(datagram))), uintptr(len(datagram)),
		0, uintptr(unsafe.Pointer(&to[0])), uintptr(len(to)))
	if errno != 0 {
		return errno
	}
	return nil
}

// message is the kernel's mmsghdr.
type message struct {
	unix.Msghdr
	length uint32
}

// sender is room for the arguments of one system call that sends many packets.
type sender struct {
	vectors  []unix.Iovec
	messages []message
}

// send returns how many of the parcels the kernel took, or why it refused the first.
func (m *sender) send(s Socket, parcels []*parcel) (int, error) {
	if len(m.messages) < len(parcels) {
		m.vectors, m.messages = make([]unix.Iovec, len(parcels)), make([]message, len(parcels))
	}
	for i, p := range parcels {
		to := p.routes[0].address
		m.vectors[i].Base = &p.bytes[0]
		m.vectors[i].SetLen(len(p.bytes))
		m.messages[i].Msghdr = unix.Msghdr{Name: &to[0], Namelen: uint32(len(to)), Iov: &m.vectors[i], Iovlen: 1}
	}
	sent, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, uintptr(s), uintptr(unsafe.Pointer(&m.messages[0])), uintptr(len(parcels)), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(sent), nil
}

// Close closes the socket.
func (s Socket) Close() { _ = unix.Close(int(s)) }

// Inbox is room for a batch of datagrams, which the sockets of one loop share.
type Inbox struct {
	room    int
	bytes   []byte
	vectors [batch]unix.Iovec
	// Headers are what the kernel is given, and fills in.
	Headers [batch]message
	sources [batch][unix.SizeofSockaddrInet6]byte
	// filled is the size of the last batch.
	filled int
}

// NewInbox returns an inbox for datagrams of up to room bytes.
func NewInbox(room int) *Inbox {
	in := &Inbox{room: room, bytes: make([]byte, batch*room), filled: batch}
	for i := range batch {
		in.vectors[i].Base = &in.bytes[i*room]
		in.vectors[i].SetLen(room)
		in.Headers[i].Iov = &in.vectors[i]
		in.Headers[i].SetIovlen(1)
		in.Headers[i].Name = &in.sources[i][0]
	}
	return in
}

// Fill is Read, with the time of a batch that is not empty.
func (in *Inbox) Fill(s Socket) (int, time.Duration) {
	if count := in.Read(s); count > 0 {
		return count, Now()
	}
	return 0, 0
}

// Read takes in a batch from a socket and returns its size.
func (in *Inbox) Read(s Socket) int {
	for i := range in.filled {
		in.Headers[i].Namelen = unix.SizeofSockaddrInet6
	}
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(s), uintptr(unsafe.Pointer(&in.Headers)), batch, 0, 0, 0)
	if in.filled = int(n); errno != 0 {
		in.filled = 0
	}
	return in.filled
}

// Source is where one of the last batch came from.
func (in *Inbox) Source(i int) netip.AddrPort { return Address(in.sources[i][:]).AddrPort() }

// AddrPort undoes NewAddress.
func (a Address) AddrPort() netip.AddrPort {
	raw := []byte(a)
	port := binary.BigEndian.Uint16(raw[2:])
	if binary.NativeEndian.Uint16(raw) == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(raw[4:])), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte(raw[8:])).Unmap(), port)
}

// Datagram returns one of the last batch, or nothing if it was too long.
func (in *Inbox) Datagram(i int) []byte {
	if in.Headers[i].Flags&unix.MSG_TRUNC != 0 {
		return nil
	}
	return in.bytes[i*in.room:][:in.Headers[i].length]
}
