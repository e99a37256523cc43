package emulate

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
)

// InMemory is an address for a port that needs no socket, and that only Dial reaches.
const InMemory = "memory:0"

var (
	memoryPorts sync.Map
	lastPort    atomic.Int64
)

func init() {
	listen = func(network, address string) (net.Listener, error) {
		if address != InMemory {
			return net.Listen(network, address)
		}
		p := &memoryPort{address: fmt.Sprint("memory:", lastPort.Add(1)), conns: make(chan net.Conn), closed: make(chan struct{})}
		memoryPorts.Store(p.address, p)
		return p, nil
	}
}

// Dial connects to a port, in memory or not.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	found, inMemory := memoryPorts.Load(address)
	if !inMemory {
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	p := found.(*memoryPort)
	near, nearWire := net.Pipe()
	far, farWire := net.Pipe()
	select {
	case p.conns <- far:
		go carry(farWire, nearWire)
		go carry(nearWire, farWire)
		return near, nil
	case <-p.closed:
		return nil, syscall.ECONNREFUSED
	}
}

// carry buffers as a socket does. On a bare pipe, two ends that both write would wait for each other.
func carry(to, from net.Conn) {
	const segments, segmentSize = 64, 1460
	queue := make(chan []byte, segments)
	go func() {
		for segment := range queue {
			_, _ = to.Write(segment) // lost, if the other end has gone
		}
		_ = to.Close()
	}()
	defer close(queue)
	for {
		segment := make([]byte, segmentSize)
		n, err := from.Read(segment)
		if err != nil {
			return
		}
		queue <- segment[:n]
	}
}

// memoryPort is a net.Listener, and its own net.Addr.
type memoryPort struct {
	address string
	conns   chan net.Conn
	closed  chan struct{}
}

func (p *memoryPort) Accept() (net.Conn, error) {
	select {
	case conn := <-p.conns:
		return conn, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

func (p *memoryPort) Close() error {
	close(p.closed)
	return nil
}

func (p *memoryPort) Addr() net.Addr { return p }
func (*memoryPort) Network() string  { return "memory" }
func (p *memoryPort) String() string { return p.address }
