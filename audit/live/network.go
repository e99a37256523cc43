package live

import (
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// network carries every datagram between nodes, over one loopback socket for each direction of
// each pair.
type network struct {
	sockets []*net.UDPConn
	// deaf and mute hold the nodes that receive nothing, and that send nothing.
	deaf, mute sync.Map
	// rough loses, delays and damages datagrams, and repeats some much later.
	rough atomic.Bool
}

// link returns the address at which one node is to reach another.
func (n *network) link(host netip.Addr, from, to string, address netip.AddrPort) (string, error) {
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: host.AsSlice()})
	if err != nil {
		return "", err
	}
	n.sockets = append(n.sockets, socket)
	cut := func() bool {
		_, mute := n.mute.Load(from)
		_, deaf := n.deaf.Load(to)
		return mute || deaf
	}
	send := func(datagram []byte) {
		if !cut() {
			_, _ = socket.WriteToUDPAddrPort(datagram, address) // a loss like any other
		}
	}
	go func() {
		for buffer := make([]byte, 2048); ; {
			size, err := socket.Read(buffer)
			switch {
			case err != nil:
				return
			case !n.rough.Load():
				send(buffer[:size])
			case !cut() && size > 0:
				mangle(slices.Clone(buffer[:size]), send)
			}
		}
	}()
	return socket.LocalAddr().String(), nil
}

func mangle(datagram []byte, send func([]byte)) {
	switch rand.N(10) {
	case 0:
		return
	case 1:
		datagram[rand.N(len(datagram))] ^= 1 << rand.N(8)
	case 2:
		send(datagram[:rand.N(len(datagram))])
	case 3, 4:
		time.AfterFunc(rand.N(12*time.Second), func() { send(datagram) })
	}
	time.AfterFunc(rand.N(60*time.Millisecond), func() { send(datagram) })
}

func (n *network) close() {
	for _, socket := range n.sockets {
		_ = socket.Close()
	}
}
