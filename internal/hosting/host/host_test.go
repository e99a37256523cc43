package host

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/epochrelay/epochrelay/internal/hosting/host/hosttest"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// probe is a machine that notes what happens to it.
type probe struct {
	received []string
	steps    int
	next     node.Time
	onStep   func()
}

func (p *probe) Receive(_ node.Time, datagram []byte) {
	p.received = append(p.received, string(datagram))
}

func (p *probe) Step(node.Time) node.Time {
	if p.steps++; p.onStep != nil {
		p.onStep()
	}
	return p.next
}

func newLoop(t *testing.T) *Loop {
	loop, err := NewLoop()
	require.NoError(t, err)
	t.Cleanup(loop.Close)
	loop.At(Now()+20*time.Second, func() { loop.Stop(errors.New("stuck")) })
	return loop
}

var peer = node.Site(1)

// pair returns a node that can send to another, which runs machine.
func pair(t *testing.T, loop *Loop, ip string, machine node.Machine, surroundings Surroundings) (from, to *Node) {
	anyPort := netip.AddrPortFrom(netip.MustParseAddr(ip), 0)
	to, err := loop.Listen(peer, anyPort, surroundings)
	if errors.Is(err, unix.EADDRNOTAVAIL) || errors.Is(err, unix.EAFNOSUPPORT) {
		t.Skip("this machine has no", ip)
	}
	require.NoError(t, err)
	t.Cleanup(to.Close)
	require.NoError(t, to.Start(machine))
	var port int
	switch name, _ := unix.Getsockname(int(to.port.socket)); name := name.(type) {
	case *unix.SockaddrInet4:
		port = name.Port
	case *unix.SockaddrInet6:
		port = name.Port
	}
	from, err = loop.Listen(node.Agent(0, 0), anyPort, nil)
	require.NoError(t, err)
	require.NoError(t, from.SetPeer(peer, netip.AddrPortFrom(anyPort.Addr(), uint16(port))))
	t.Cleanup(from.Close)
	return from, to
}

func TestWaitingDatagramsShareAStep(t *testing.T) {
	for name, ip := range map[string]string{"IPv4": hosttest.Subnet(t) + "1", "IPv6": "::1"} {
		t.Run(name, func(t *testing.T) {
			loop, machine := newLoop(t), &probe{next: node.Never}
			from, _ := pair(t, loop, ip, machine, nil)
			from.Send(peer, make([]byte, node.MaxDatagram+1))
			from.Send(node.Site(2), []byte("to a stranger"))
			for range 3 * batch {
				from.Send(peer, []byte("x"))
			}
			machine.onStep = func() { loop.Stop(nil) }
			require.NoError(t, loop.Run())
			require.Len(t, machine.received, 3*batch)
			require.Equal(t, 2, machine.steps, "one at the start, and one for the batch")
		})
	}
}

func TestTimersKeepOrderAndAreNeverEarly(t *testing.T) {
	loop := newLoop(t)
	start := Now()
	var order []int
	for i, after := range []time.Duration{3, 1, 1, -5} {
		at := start + after*time.Millisecond
		loop.At(at, func() {
			require.GreaterOrEqual(t, Now(), at)
			order = append(order, i)
		})
	}
	cleared := loop.NewTimer(func() { t.Error("a cleared timer fired") })
	cleared.Set(start)
	cleared.Set(node.Never)
	loop.At(start+4*time.Millisecond, func() { loop.Stop(nil) })
	require.NoError(t, loop.Run())
	require.Equal(t, []int{3, 1, 2, 0}, order)
}

func TestBusyNodeStarvesNoOne(t *testing.T) {
	loop, busy := newLoop(t), &probe{next: 0}
	_, to := pair(t, loop, hosttest.Subnet(t)+"1", busy, nil)
	loop.At(Now()+time.Millisecond, func() { go to.Post(func(node.Time) { loop.Stop(nil) }) })
	require.NoError(t, loop.Run())
	require.Greater(t, busy.steps, 1)
}

func TestSuspendedNodeTakesItsInputsOnResume(t *testing.T) {
	loop, machine := newLoop(t), &probe{next: 0}
	from, to := pair(t, loop, hosttest.Subnet(t)+"1", machine, nil)
	Suspend(to)
	from.Send(peer, []byte("queued"))
	to.Deliver(to.Now(), []byte("delayed"), netip.AddrPort{})
	loop.At(Now()+5*time.Millisecond, func() {
		require.Equal(t, 1, machine.steps)
		require.Empty(t, machine.received)
		to.Resume()
	})
	machine.onStep = func() {
		if len(machine.received) == 2 {
			loop.Stop(nil)
		}
	}
	require.NoError(t, loop.Run())
	require.Equal(t, []string{"delayed", "queued"}, machine.received)

	to.Close()
	to.Do(func(node.Time) { t.Error("a closed node took an input") })
}

// fastAndDeaf is a clock at double speed, and a network that delivers only "kept".
type fastAndDeaf struct{}

func (fastAndDeaf) Apart() bool { return false }

func (fastAndDeaf) Local(host time.Duration) node.Time { return 2 * host }
func (fastAndDeaf) Host(local node.Time) time.Duration { return (local + 1) / 2 }

func (fastAndDeaf) Attached(Socket, int, func()) {}

func (fastAndDeaf) Receiving(datagram []byte, _ time.Duration) []byte {
	if string(datagram) != "kept" {
		return nil
	}
	return datagram
}

func TestFaultsRuleClockAndNetwork(t *testing.T) {
	loop := newLoop(t)
	machine := &probe{next: 2*Now() + 10*time.Millisecond}
	from, to := pair(t, loop, hosttest.Subnet(t)+"1", machine, fastAndDeaf{})
	from.Send(peer, []byte("lost"))
	from.Send(peer, []byte("kept"))
	machine.onStep = func() {
		if to.Now() >= machine.next {
			loop.Stop(nil)
		}
	}
	require.NoError(t, loop.Run())
	require.Equal(t, []string{"kept"}, machine.received)
}
