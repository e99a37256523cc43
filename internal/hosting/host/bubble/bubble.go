// Package bubble is a host.World in memory, on the virtual clock of testing/synctest, for tests. Time
// stands still while any goroutine works or waits for the disk, so a busy machine cannot make a node late.
package bubble

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
)

// latency makes an effect come later than its cause, and lets the clock move while nodes talk.
const latency = 100 * time.Microsecond

// World is one test's clock and network.
type World struct {
	booted time.Time

	mutex     sync.Mutex
	ports     map[string]host.Arrive
	listeners map[netip.AddrPort]*listener
	lastPort  uint16
}

// Test runs a test in a world of its own. It fails if any goroutine outlives the test.
func Test(t *testing.T, test func(*testing.T, *World)) {
	synctest.Test(t, func(t *testing.T) {
		// A bubble starts in 2000, which tests take for the distant past.
		time.Sleep(time.Until(time.Date(2026, 6, 1, 12, 0, 0, 0, time.UTC)))
		// The clock stops after the last cleanup, so this lets sleepers end.
		t.Cleanup(func() { time.Sleep(time.Minute) })
		test(t, &World{booted: time.Now().Add(-time.Hour), ports: map[string]host.Arrive{}, listeners: map[netip.AddrPort]*listener{}, lastPort: 32768})
	})
}

// Now implements host.Medium.
func (w *World) Now() time.Duration { return time.Since(w.booted) }

// NewLoop implements host.World.
func (w *World) NewLoop() (*host.Loop, error) { return host.NewLoopOn(w), nil }

// Wall implements host.World.
func (*World) Wall() time.Time { return time.Now() }

// LookUp implements host.World, which here has no names.
func (*World) LookUp(_ context.Context, name string) ([]netip.Addr, error) {
	return nil, &net.DNSError{Err: "no such host", Name: name, IsNotFound: true}
}

// Bind implements host.Medium.
func (w *World) Bind(address host.Address, arrive host.Arrive) (host.Port, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.ports[string(address)] != nil {
		return nil, syscall.EADDRINUSE
	}
	w.ports[string(address)] = arrive
	return &port{World: w, address: string(address)}, nil
}

type port struct {
	*World
	address string
	// onTheWay keeps datagrams in order, which timers of one instant would not.
	onTheWay []func()
}

func (p *port) Send(to host.Address, datagram []byte) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	datagram = bytes.Clone(datagram)
	p.onTheWay = append(p.onTheWay, func() {
		if arrive := p.ports[string(to)]; arrive != nil {
			arrive(datagram, host.Address(p.address).AddrPort())
		}
	})
	time.AfterFunc(latency, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.onTheWay[0]()
		p.onTheWay = p.onTheWay[1:]
	})
	return nil
}

func (p *port) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.ports, p.address)
}
