// Package gateway puts real relays and inverters behind the relay and site state machines.
//
// A machine assumes that its device obeys at once and for as long as it says. A real device
// obeys late, or not at all, and outlives its gateway. So a gateway holds back everything
// that its machine sends until the device has been seen to bear it out, by its own timer.
// A zone then meets nothing worse than delay and loss, which it already allows for.
//
// The same timers keep the promises of a gateway's previous life. A gateway that starts
// leaves its device alone, and is silent, until they have run out.
package gateway

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Host is what a gateway needs from the driver of its machine. Now and Wake are called from
// the gateway's own goroutine.
type Host struct {
	// Now reads the machine's clock.
	Now func() node.Time
	// Wake asks for a call of Step, and does not wait for it.
	Wake func()
	Log  *slog.Logger
}

// mostHeld bounds the datagrams that wait for a device. Each carries whole state, so the
// oldest can go.
const mostHeld = 32

type datagram struct {
	to   node.ID
	data []byte
	// claims is the latest deadline that it can speak of, or Never until that is known.
	claims node.Time
}

// outbox passes events on, and keeps datagrams until they are released.
type outbox struct {
	node.Outside
	held []datagram
}

func (o *outbox) Send(to node.ID, data []byte) {
	if len(o.held) == mostHeld {
		o.held = slices.Delete(o.held, 0, 1)
	}
	o.held = append(o.held, datagram{to, slices.Clone(data), node.Never})
}

// claim notes the deadline under which the newest datagrams were written.
func (o *outbox) claim(deadline node.Time) {
	for i := range o.held {
		o.held[i].claims = min(o.held[i].claims, deadline)
	}
}

// release sends, in order, the datagrams that claim no more than a deadline.
func (o *outbox) release(deadline node.Time) {
	sent := 0
	for ; sent < len(o.held) && o.held[sent].claims <= deadline; sent++ {
		o.Outside.Send(o.held[sent].to, o.held[sent].data)
	}
	o.held = slices.Delete(o.held, 0, sent)
}

func (o *outbox) discard() { o.held = slices.Delete(o.held, 0, len(o.held)) }

const (
	// redial is the pause before a lost device is tried again.
	redial = 100 * time.Millisecond
	// reminder is how often a failure that lasts is logged.
	reminder = 10 * time.Second
)

// poller paces the goroutine that talks to a device.
type poller struct {
	log    *slog.Logger
	period time.Duration
	poked  chan struct{}
	// reached is set once an exchange has worked, and complained when one last failed aloud.
	reached    bool
	complained time.Time
}

func newPoller(host Host, device Device) poller {
	return poller{
		log:    host.Log.With("device", device.Address),
		period: time.Duration(device.PollMS) * time.Millisecond,
		poked:  make(chan struct{}, 1),
	}
}

// poke cuts the wait for the next poll short.
func (p *poller) poke() {
	select {
	case p.poked <- struct{}{}:
	default:
	}
}

// repeat runs one connection after another until the context ends.
func (p *poller) repeat(ctx context.Context, connection func() error) {
	for {
		if err := connection(); err != nil && (p.reached || time.Since(p.complained) >= reminder) {
			p.reached, p.complained = false, time.Now()
			p.log.Error("device lost", "error", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(redial):
		}
	}
}

// poll runs exchanges until one fails or the context ends.
func (p *poller) poll(ctx context.Context, exchange func() error) error {
	ticker := time.NewTicker(p.period)
	defer ticker.Stop()
	for {
		if err := exchange(); err != nil {
			return err
		}
		if !p.reached {
			p.reached = true
			p.log.Info("device reached")
		}
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		case <-p.poked:
		}
	}
}
