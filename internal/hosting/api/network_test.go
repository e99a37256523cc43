package api_test

import (
	"slices"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// network is a lossy world in which nodes can also be cut off, and what they receive is counted.
type network struct {
	*lossy
	counting       sync.Mutex
	cuts, received map[node.ID]int
	severed        []hop
	// narrow has the nodes that no long datagram reaches.
	narrow sync.Map
	// ahead has how far the wall clocks of some APIs are.
	ahead sync.Map
	// secondAPI gives a cluster in it one more.
	secondAPI bool
}

// hop is the way from a node to an address.
type hop struct {
	from node.ID
	to   string
}

func (n *network) isSevered(h hop) bool {
	n.counting.Lock()
	defer n.counting.Unlock()
	return slices.Contains(n.severed, h)
}

func newNetwork(w host.World) *network {
	return &network{lossy: newLossy(w, 11), cuts: map[node.ID]int{}, received: map[node.ID]int{}}
}

// cut cuts some nodes off until the result is called.
func (n *network) cut(ids ...node.ID) (heal func()) {
	add := func(step int) {
		n.counting.Lock()
		defer n.counting.Unlock()
		for _, id := range ids {
			n.cuts[id] += step
		}
	}
	add(1)
	return func() { add(-1) }
}

func (n *network) spoil(least, most time.Duration, loss float64) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.least, n.jitter, n.loss = least, most-least, loss
}

func (n *network) bytesTo(id node.ID) int {
	n.counting.Lock()
	defer n.counting.Unlock()
	return n.received[id]
}

// attached is the network as one node has it.
type attached struct {
	*network
	id node.ID
}

func (a attached) NewLoop() (*host.Loop, error) { return host.NewLoopOn(a), nil }

func (a attached) Wall() time.Time {
	ahead, _ := a.ahead.LoadOrStore(a.id, time.Duration(0))
	return time.Now().Add(ahead.(time.Duration))
}

// passes reports whether the node is within reach, and counts what has come for it.
func (a attached) passes(received int) bool {
	a.counting.Lock()
	defer a.counting.Unlock()
	a.received[a.id] += received
	return a.cuts[a.id] == 0
}

func (a attached) Bind(address host.Address, arrive func([]byte)) (host.Port, error) {
	port, err := a.lossy.Bind(address, func(datagram []byte) {
		if _, narrow := a.narrow.Load(a.id); a.passes(len(datagram)) && (!narrow || len(datagram) < 300) {
			arrive(datagram)
		}
	})
	return cuttable{port, a}, err
}

type cuttable struct {
	host.Port
	from attached
}

func (p cuttable) Send(to host.Address, datagram []byte) error {
	if !p.from.passes(0) || p.from.isSevered(hop{p.from.id, string(to)}) {
		return nil
	}
	return p.Port.Send(to, datagram)
}
