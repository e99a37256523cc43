package service

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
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
	// profile is the relay's, whose timeout the driver may exceed.
	profile gateway.Device
	paired  bool
	note
	// Close ends the connection, and lets the relay's node start.
	Close func()
}

var _ relay.Bench = (*Bench)(nil)

// OpenBench connects to a node's relay. It holds the node's claim, so that the node cannot run meanwhile.
func OpenBench(c *nodeconfig.Config, modesAlone bool, log *slog.Logger) (*Bench, error) {
	switch why := c.Unleased(); {
	case c.Relay == nil || c.Device == nil:
		return nil, errors.New("it is not the configuration of a relay with a device")
	case why != "" && c.Relay.Leased() && !modesAlone:
		return nil, fmt.Errorf("the relay cannot be leased, because %s. With --modes its modes alone are tested", why)
	case (modesAlone || !c.Relay.Leased()) && c.Relay.Others == 0:
		return nil, relay.ErrNothingToTest
	}
	b := &Bench{answers: make(chan device.Answer, 1), profile: *c.Device, paired: c.Paired, note: noteOf(c, log)}
	profile := *c.Device
	if !c.Relay.Leased() {
		profile = profile.Patient()
	}
	driver, err := gateway.NewRelayDriver(gateway.Host{
		Now: host.Now, Post: func(input func(node.Time)) { input(host.Now()) }, Log: log, Path: c.Path, Commissioning: true, MustSelect: c.Paired,
	}, profile)
	if err != nil {
		return nil, err
	}
	claim, err := claimHere(c)
	if err != nil {
		return nil, fmt.Errorf("run this on the machine of %s, with that gateway stopped: %w", c.Node, err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	b.driver, b.Close = driver, func() {
		cancel()
		running.Wait()
		_ = claim.Close() // nothing was sent on it
	}
	running.Go(func() { driver.Run(ctx, b) })
	return b, nil
}

// claimHere is claimRelay, on the machine that has the node's address and no other.
func claimHere(c *nodeconfig.Config) (io.Closer, error) {
	name, _, err := splitAddress(c.Listen)
	if err != nil {
		return nil, err
	}
	port, err := net.ListenPacket("udp", net.JoinHostPort(name, "0"))
	if err != nil {
		return nil, err
	}
	_ = port.Close() // nothing was sent on it
	return claimRelay(c)
}

// CheckLink times some readings of a relay that is never leased, and names a timeout or a write bound that its link cannot meet.
func (b *Bench) CheckLink(writeBound time.Duration) error {
	return b.profile.CheckLink(writeBound, b.SleepUntil, b.Now, func() bool { return b.Do(device.Command{Op: device.Read}).Reading != nil })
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
	b.driver.Do(command)
	return <-b.answers
}

// Direct implements relay.Bench.
func (b *Bench) Direct() bool { return b.profile.Direct }

// Paired implements relay.Bench.
func (b *Bench) Paired() bool { return b.paired }

// Switches implements relay.Bench.
func (b *Bench) Switches() time.Duration { return b.profile.WriteBound() }

// CyclePower implements relay.Bench.
func (b *Bench) CyclePower() { b.Ask() }

// Answered implements device.RelayNode.
func (b *Bench) Answered(_ node.Time, answer device.Answer) { b.answers <- answer }

// Changed implements device.RelayNode. Commissioning reads at times of its own.
func (*Bench) Changed(node.Time) {}
