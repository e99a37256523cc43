package live

import (
	"bytes"
	"cmp"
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
	wires []*wire
	dice  func(name ...any) dice
	// deaf and mute hold the nodes that receive nothing, and that send nothing.
	deaf, mute sync.Map
	// rough loses, delays and damages datagrams, and repeats some much later.
	rough atomic.Bool
	// word is what a listener looks for, and heard counts the datagrams that had it.
	word  atomic.Pointer[[]byte]
	heard atomic.Int64
}

// wire is one direction of one pair.
type wire struct {
	from, to string
	address  netip.AddrPort
	socket   *net.UDPConn
	// outside is the socket that a NAT sends from, if the sender is behind one, and inside the sender's own address.
	outside atomic.Pointer[net.UDPConn]
	inside  atomic.Pointer[netip.AddrPort]
	down    atomic.Bool
	mu      sync.Mutex
	// tape has the first datagrams that were put on it, greetings among them, and the latest.
	tape [][]byte
}

const tapeStart, tapeLength, longestDatagram = 20, 100, 2048

// link returns the address at which one node is to reach another, the same if it is asked again.
func (n *network) link(host netip.Addr, from, to string, address netip.AddrPort, nat bool) (string, error) {
	for _, w := range n.wires {
		if own := w.socket.LocalAddr().String(); w.from == from && w.to == to && (w.address == address || own == address.String()) {
			return own, nil
		}
	}
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: host.AsSlice()})
	if err != nil {
		return "", err
	}
	w := &wire{from: from, to: to, address: address, socket: socket}
	n.wires = append(n.wires, w)
	if nat {
		err = n.translate(w)
	}
	go n.carry(w)
	return socket.LocalAddr().String(), err
}

// translate gives a wire a new outside address, as a NAT that has forgotten it does. Only answers to that one get back in.
func (n *network) translate(w *wire) error {
	outside, err := net.ListenUDP("udp", &net.UDPAddr{IP: w.socket.LocalAddr().(*net.UDPAddr).IP})
	if err != nil {
		return err
	}
	if old := w.outside.Swap(outside); old != nil {
		_ = old.Close()
	}
	go func() {
		buffer := make([]byte, longestDatagram)
		for size, err := outside.Read(buffer); err == nil; size, err = outside.Read(buffer) {
			if inside := w.inside.Load(); inside != nil && !n.parts(w.to, w.from) && !w.down.Load() {
				_, _ = w.socket.WriteToUDPAddrPort(buffer[:size], *inside) // a loss like any other
			}
		}
	}()
	return nil
}

// parts reports whether a failure keeps one node's datagrams from another.
func (n *network) parts(from, to string) bool {
	_, mute := n.mute.Load(from)
	_, deaf := n.deaf.Load(to)
	return mute || deaf
}

func (n *network) carry(w *wire) {
	d := n.dice("wire", w.from, w.to)
	cut := func() bool { return n.parts(w.from, w.to) || w.down.Load() }
	send := func(datagram []byte) {
		if !cut() {
			w.deliver(datagram)
		}
	}
	for buffer := make([]byte, longestDatagram); ; {
		size, sender, err := w.socket.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		w.inside.Store(&sender)
		w.record(buffer[:size])
		if word := n.word.Load(); word != nil && bytes.Contains(buffer[:size], *word) {
			n.heard.Add(1)
		}
		if !n.rough.Load() {
			send(buffer[:size])
		} else if !cut() && size > 0 {
			mangle(d, slices.Clone(buffer[:size]), send)
		}
	}
}

// listen looks for a word in every datagram, until the function that it returns is asked how many had it.
func (n *network) listen(word string) (heard func() int) {
	text := []byte(word)
	n.word.Store(&text)
	return func() int {
		n.word.Store(nil)
		return int(n.heard.Swap(0))
	}
}

func (w *wire) deliver(datagrams ...[]byte) {
	for _, datagram := range datagrams {
		_, _ = cmp.Or(w.outside.Load(), w.socket).WriteToUDPAddrPort(datagram, w.address) // a loss like any other
	}
}

func (w *wire) record(datagram []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.tape = append(w.tape, slices.Clone(datagram)); len(w.tape) > tapeLength {
		w.tape = slices.Delete(w.tape, tapeStart, tapeStart+1)
	}
}

// copyTapes returns a function that delivers again what some wires have had so far, cut or not.
func copyTapes(wires []*wire) (play func()) {
	tapes := map[*wire][][]byte{}
	for _, w := range wires {
		w.mu.Lock()
		tapes[w] = slices.Clone(w.tape)
		w.mu.Unlock()
	}
	return func() {
		for w, tape := range tapes {
			w.deliver(tape...)
			time.Sleep(2 * time.Millisecond) // so that the receiver's buffer keeps up
		}
	}
}

func (n *network) choose(chosen func(*wire) bool) []*wire {
	return slices.DeleteFunc(slices.Clone(n.wires), func(w *wire) bool { return !chosen(w) })
}

func mangle(d dice, datagram []byte, send func([]byte)) {
	switch d.IntN(10) {
	case 0:
		return
	case 1:
		datagram[d.IntN(len(datagram))] ^= 1 << d.IntN(8)
	case 2:
		send(datagram[:d.IntN(len(datagram))])
	case 3, 4:
		time.AfterFunc(d.below(12*time.Second), func() { send(datagram) })
	}
	time.AfterFunc(d.below(60*time.Millisecond), func() { send(datagram) })
}

func (n *network) close() {
	for _, w := range n.wires {
		_ = w.socket.Close()
		if outside := w.outside.Load(); outside != nil {
			_ = outside.Close()
		}
	}
}
