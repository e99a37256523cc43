package host

import (
	"golang.org/x/sys/unix"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// MostLoops is the largest team.
const MostLoops = 64

// Zones go to loops in blocks of four, which is a usual substation, so that they still share datagrams. Each block goes a golden
// section further round the loops than the last, which spreads any regular pattern of blocks evenly, such as those that a server leads.
// Servers with the same number of loops agree, so a bundle from one loop is all for one loop.
const (
	// An ID has its zone in 14 bits, above 10 of its place there.
	blockShift, blockMask = 12, 1<<12 - 1
	zoneShift, zoneMask   = 10, 1<<14 - 1
	golden                = 0x9E3779B9
)

// Division is how a process's nodes are divided among its loops.
type Division struct {
	Loops int
	// ByZone deals zones out one by one, and not in blocks. It is for a substation's few large feeders.
	ByZone bool
}

// LoopOf says which loop a node belongs to. All the agents and relays of a zone have the same.
func (d Division) LoopOf(id node.ID) int {
	if d.ByZone {
		return int(uint32(id)>>zoneShift&zoneMask) % d.Loops
	}
	return int(SpotOf(id) * uint32(d.Loops) >> 16)
}

// filter is LoopOf for the kernel, given a packet that starts with a label.
func (d Division) filter() []unix.SockFilter {
	const alu = unix.BPF_ALU | unix.BPF_K
	load := unix.SockFilter{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}
	if d.ByZone {
		return []unix.SockFilter{
			load,
			{Code: alu | unix.BPF_RSH, K: zoneShift},
			{Code: alu | unix.BPF_AND, K: zoneMask},
			{Code: alu | unix.BPF_MOD, K: uint32(d.Loops)},
		}
	}
	return []unix.SockFilter{
		load,
		{Code: alu | unix.BPF_RSH, K: blockShift},
		{Code: alu | unix.BPF_AND, K: blockMask},
		{Code: alu | unix.BPF_MUL, K: golden},
		{Code: alu | unix.BPF_RSH, K: 16},
		{Code: alu | unix.BPF_MUL, K: uint32(d.Loops)},
		{Code: alu | unix.BPF_RSH, K: 16},
	}
}

// SpotOf is how far round the loops a node lies, in 16 bits. Each loop has an equal stretch.
func SpotOf(id node.ID) uint32 {
	block := uint32(id) >> blockShift & blockMask
	return block * golden >> 16
}

// steer has the kernel work LoopOf out for the first label of each packet, and choose that loop's socket. loops has the loop
// of each socket at the address. Without it, or for a loop with no socket, the kernel chooses by the sender's address.
func (s Socket) steer(loops []int, d Division) {
	const anySocket = MostLoops * 2
	program := d.filter()
	for socket, loop := range loops {
		program = append(program,
			unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: uint32(loop), Jf: 1},
			unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: uint32(socket)})
	}
	program = append(program, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: anySocket})
	// It is refused while the socket is alone, and then needless.
	_ = unix.SetsockoptSockFprog(int(s), unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
}

// bindInTeam opens a socket whose address the team's others may share.
func bindInTeam(address Address, first bool) (Socket, error) {
	share := func(s Socket) { _ = unix.SetsockoptInt(int(s), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) }
	if !first {
		return bind(address, share)
	}
	s, err := Bind(address)
	if err == nil {
		share(s)
	}
	return s, err
}
