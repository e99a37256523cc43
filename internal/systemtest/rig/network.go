package rig

import (
	"bytes"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Network is a lossy world in which nodes can also be cut off, and what they receive is counted.
type Network struct {
	*Lossy
	Counting       sync.Mutex
	cuts, received map[node.ID]int
	Severed        []Hop
	// Narrow has the nodes that no long datagram reaches.
	Narrow sync.Map
	// Ahead has how far the wall clocks of some APIs are.
	Ahead sync.Map
	// Lag has how much later some nodes receive all that is sent to them.
	Lag sync.Map
	// late has how much later all that goes over some hops arrives.
	late sync.Map
	// secondAPI gives a cluster in it one more.
	secondAPI bool
	// queues are those of HoldUp, and bound has the receiver at each address.
	queues []*queue
	bound  map[string]host.Arrive
}

// Hop is the way from a node to an address.
type Hop struct {
	From node.ID
	to   string
	// least is the size from which a severed hop loses datagrams.
	least int
}

func (n *Network) isSevered(from node.ID, to host.Address, size int) bool {
	n.Counting.Lock()
	defer n.Counting.Unlock()
	return slices.ContainsFunc(n.Severed, func(h Hop) bool { return h.From == from && h.to == string(to) && size >= h.least })
}

func NewNetwork(w host.World) *Network {
	return &Network{Lossy: NewLossy(w, 11), cuts: map[node.ID]int{}, received: map[node.ID]int{}, bound: map[string]host.Arrive{}}
}

// Cut cuts some nodes off until the result is called.
func (n *Network) Cut(ids ...node.ID) (heal func()) {
	add := func(step int) {
		n.Counting.Lock()
		defer n.Counting.Unlock()
		for _, id := range ids {
			n.cuts[id] += step
		}
	}
	add(1)
	return func() { add(-1) }
}

func (n *Network) Spoil(least, most time.Duration, loss float64) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.least, n.jitter, n.loss = least, most-least, loss
}

func (n *Network) BytesTo(id node.ID) int {
	n.Counting.Lock()
	defer n.Counting.Unlock()
	return n.received[id]
}

// attached is the network as one node has it.
type attached struct {
	*Network
	id node.ID
}

func (a attached) NewLoop() (*host.Loop, error) { return host.NewLoopOn(a), nil }

func (a attached) Wall() time.Time {
	ahead, _ := a.Ahead.LoadOrStore(a.id, time.Duration(0))
	return time.Now().Add(ahead.(time.Duration))
}

// passes reports whether the node is within reach, and counts what has come for it.
func (a attached) passes(received int) bool {
	a.Counting.Lock()
	defer a.Counting.Unlock()
	a.received[a.id] += received
	return a.cuts[a.id] == 0
}

func (a attached) Bind(address host.Address, arrive host.Arrive) (host.Port, error) {
	receive := func(datagram []byte, source netip.AddrPort) {
		if _, narrow := a.Narrow.Load(a.id); !a.passes(len(datagram)) || (narrow && len(datagram) >= 300) {
			return
		}
		if lag, lags := a.Lag.Load(a.id); lags {
			time.AfterFunc(lag.(time.Duration), func() { arrive(datagram, source) })
			return
		}
		arrive(datagram, source)
	}
	a.Counting.Lock()
	a.bound[string(address)] = receive
	a.Counting.Unlock()
	port, err := a.Lossy.Bind(address, receive)
	return cuttable{port, a}, err
}

type cuttable struct {
	host.Port
	from attached
}

func (p cuttable) Send(to host.Address, datagram []byte) error {
	if !p.from.passes(0) || p.from.isSevered(p.from.id, to, len(datagram)) || p.from.holdsUp(p.from.id, to, datagram) {
		return nil
	}
	if lag, lags := p.from.late.Load(Hop{From: p.from.id, to: string(to)}); lags {
		kept := bytes.Clone(datagram)
		time.AfterFunc(lag.(time.Duration), func() { _ = p.Port.Send(to, kept) })
		return nil
	}
	return p.Port.Send(to, datagram)
}
