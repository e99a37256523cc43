package live

import (
	"bytes"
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
	down     atomic.Bool
	mu       sync.Mutex
	// tape has the first datagrams that were put on it, greetings among them, and the latest.
	tape [][]byte
}

const tapeStart, tapeLength = 20, 100

// link returns the address at which one node is to reach another, the same if it is asked again.
func (n *network) link(host netip.Addr, from, to string, address netip.AddrPort) (string, error) {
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
	go n.carry(w)
	return socket.LocalAddr().String(), nil
}

func (n *network) carry(w *wire) {
	d := n.dice("wire", w.from, w.to)
	cut := func() bool {
		_, mute := n.mute.Load(w.from)
		_, deaf := n.deaf.Load(w.to)
		return mute || deaf || w.down.Load()
	}
	send := func(datagram []byte) {
		if !cut() {
			w.deliver(datagram)
		}
	}
	for buffer := make([]byte, 2048); ; {
		size, err := w.socket.Read(buffer)
		if err != nil {
			return
		}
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
		_, _ = w.socket.WriteToUDPAddrPort(datagram, w.address) // a loss like any other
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
	}
}
