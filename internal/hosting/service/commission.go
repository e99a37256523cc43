package service

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
)

// Bench is a bypassed relay, reached through the driver that its node will use. It is a relay.Bench.
type Bench struct {
	// Ask is called when the person is to cycle the relay's power.
	Ask func()

	driver  *gateway.RelayDriver
	answers chan device.Answer
	calls   *calls
	// doubted is set if the last answer with no reading came from the relay itself, or its converter.
	doubted bool
	// tells is set if the relay's protocol tells of a restart. untold lasts from asking for one until it does.
	tells  bool
	untold atomic.Bool
	// relayed is set if an answer since then was in doubt, and taken is how many more of such pulses were accepted than not.
	// A converter answers so for a dead relay, whose pulses it cannot pass on.
	relayed bool
	taken   int
	// asking is set from then until an answer has no reading.
	asking bool
	note
	// witness is given up at giveWayAt, unless the relay has been read by then. It may take only one connection.
	witness   *witness
	giveWayAt node.Time
	// Close ends the connection, and lets the relay's node start.
	Close func()
}

var _ relay.Bench = (*Bench)(nil)

// OpenBench connects to a node's relay. It holds the node's port, so that the node cannot run meanwhile.
func OpenBench(c *Config, log *slog.Logger) (*Bench, error) {
	switch why := c.Unleased(); {
	case c.Relay == nil || c.Device == nil:
		return nil, errors.New("it is not the configuration of a relay with a device")
	case why != "":
		return nil, fmt.Errorf("the relay stays on its default, because %s", why)
	case !c.Relay.Leased():
		return nil, errors.New("the plan never leases this relay, so it needs no commissioning")
	}
	b := &Bench{
		calls: &calls{patience: longestCall}, answers: make(chan device.Answer, 1), tells: c.Device.Protocol == gateway.DNP3,
		note: noteOf(c, log),
	}
	driver, err := gateway.NewRelayDriver(gateway.Host{
		Now: host.Now, Post: func(input func(node.Time)) { input(host.Now()) }, Log: log, Dial: b.calls.dial, Eager: true,
		Restarted: func() { b.untold.Store(false) },
	}, *c.Device)
	if err != nil {
		return nil, err
	}
	port, err := net.ListenPacket("udp", c.Listen)
	if err != nil {
		return nil, fmt.Errorf("run this on the machine of %s, with that gateway stopped: %w", c.Node, err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	b.driver, b.witness = driver, newWitness(c.Device.Address, time.Second)
	b.giveWayAt, b.Close = host.Now()+time.Second, func() {
		cancel()
		running.Wait()
		b.witness.close()
		_ = port.Close() // nothing was sent on it
	}
	running.Go(func() { driver.Run(ctx, b) })
	return b, nil
}

// Now implements relay.Bench.
func (*Bench) Now() node.Time { return host.Now() }

// SleepUntil implements relay.Bench. Go's timers follow another clock, so it looks at ours again.
func (*Bench) SleepUntil(at node.Time) {
	for left := at - host.Now(); left > 0; left = at - host.Now() {
		time.Sleep(min(left, 50*time.Millisecond))
	}
}

// Do implements relay.Bench.
func (b *Bench) Do(command device.Command) device.Answer {
	answer := b.do(command)
	if b.asking = b.asking && answer.Reading != nil; b.asking {
		b.witness = b.witness.renewed(renewedWithin)
	}
	if answer.Reading != nil || b.doubted {
		b.giveWayAt = node.Never
	} else if host.Now() >= b.giveWayAt && command.Op == device.Read {
		b.giveWayAt = node.Never
		// The witness may have had the only place, which a port can be slow to free.
		for end, held := host.Now()+freedWithin, b.witness.close(); held && answer.Reading == nil && !b.doubted && host.Now() < end; answer = b.do(command) {
			time.Sleep(shortestCall)
		}
		b.witness = nil
	}
	return answer
}

func (b *Bench) do(command device.Command) device.Answer {
	b.driver.Do(command)
	answer := <-b.answers
	if answer.Reading == nil {
		b.doubted = answer.Doubt != device.NoDoubt
		if b.relayed = b.relayed || b.doubted; b.doubted && command.Op == device.Pulse {
			b.taken += map[bool]int{true: 1, false: -1}[answer.Outcome == device.Done]
		}
	}
	return answer
}

// AwayAt implements relay.Bench.
func (b *Bench) AwayAt(given node.Time) node.Time {
	if b.doubted {
		return given
	}
	return node.Time(b.calls.failed.Load())
}

// CyclePower implements relay.Bench.
func (b *Bench) CyclePower() {
	b.calls.unreached.Store(0)
	b.untold.Store(b.tells)
	b.relayed, b.taken = false, 0
	b.witness, b.asking = b.witness.renewed(renewedWithin), true
	b.Ask()
}

// StayedUp implements relay.Bench. If every call was answered, the far end may be a converter with a supply of its own.
func (b *Bench) StayedUp() bool {
	unreached := node.Time(b.calls.unreached.Load())
	return b.untold.Load() && (!b.relayed || b.taken > 0) || unreached != 0 && b.witness.outlived(unreached)
}

// Answered implements device.RelayNode.
func (b *Bench) Answered(_ node.Time, answer device.Answer) { b.answers <- answer }

// Changed implements device.RelayNode. Commissioning reads at times of its own.
func (*Bench) Changed(node.Time) {}

const freedWithin = 30 * time.Second

// A bench waits between these for a connection.
const shortestCall, longestCall = 100 * time.Millisecond, 10 * time.Second

// calls makes a bench's connections. A relay with no power may say nothing, so once it is known how long one
// takes, none is waited for much longer: the relay's timer runs from its boot.
type calls struct {
	patience time.Duration
	// began is when the last attempt began, and failed when the one before it did.
	began  node.Time
	failed atomic.Int64
	// unreached is when the first attempt that nothing answered was given up, or 0.
	unreached atomic.Int64
}

func (c *calls) dial(ctx context.Context, network, address string) (net.Conn, error) {
	c.failed.Store(int64(c.began))
	c.began = host.Now()
	conn, err := (&net.Dialer{Timeout: c.patience}).DialContext(ctx, network, address)
	if err == nil {
		c.patience = min(c.patience, max(shortestCall, 3*(host.Now()-c.began)))
	} else if !errors.Is(err, syscall.ECONNREFUSED) {
		c.unreached.CompareAndSwap(0, int64(host.Now()))
	}
	return conn, err
}
