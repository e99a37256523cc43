package gateway

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/modbus"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/sunspec"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
)

// pacer is sunspec.Registers at a limited rate, from one connection to the next. A write does not
// wait, since an owner could set a limit between it and the read before. The next read waits for both.
type pacer struct {
	gap    time.Duration
	ended  <-chan struct{}
	next   time.Time
	client *modbus.Client
	// givesWay, if set, says when a read should leave its turn to another.
	givesWay func() bool
	// resting says when the inverter must be sent nothing.
	resting func() bool
	// silent is called if a request has gone unanswered for device.AwayFor. missed is then set, until the node has another reading.
	silent func()
	missed bool
	// took is how long the last two requests took.
	took [2]time.Duration
}

var (
	errGaveWay = errors.New("the read gave way")
	errResting = fmt.Errorf("%w: the inverter is being left to its timer", sunspec.ErrUnsent)
)

// savedUp is how much idle time counts towards later requests. A device that takes hundreds a second so gets
// those of one reading or limit back to back, and a slow one notices nothing.
const savedUp = 10 * time.Millisecond

// count comes just before each request.
func (p *pacer) count() error {
	if p.resting() {
		return errResting
	}
	p.next = time.Now().Add(max(-savedUp, time.Until(p.next)) + p.gap)
	return nil
}

// watch covers one request, until its result is called. So a long timeout hides no silence.
func (p *pacer) watch() (answered func()) {
	told, began := make(chan struct{}), time.Now()
	timer := time.AfterFunc(device.AwayFor, func() {
		defer close(told)
		p.silent()
	})
	return func() {
		p.took = [2]time.Duration{time.Since(began), p.took[0]}
		if !timer.Stop() {
			<-told
			p.missed = true
		}
	}
}

func (p *pacer) usualAnswer() time.Duration { return min(p.took[0], p.took[1]) }

func (p *pacer) waitUntil(t time.Time) error {
	if time.Until(t) <= 0 {
		return nil // if the driver has ended, its connection is being closed
	}
	select {
	case <-p.ended:
		return context.Canceled
	case <-time.After(time.Until(t)):
		return nil
	}
}

func (p *pacer) Read(table modbus.Table, address uint16, count int) ([]uint16, error) {
	if err := p.waitUntil(p.next); err != nil {
		return nil, err
	}
	if p.givesWay != nil && p.givesWay() {
		return nil, errGaveWay
	}
	if err := p.count(); err != nil {
		return nil, err
	}
	defer p.watch()()
	return p.client.Read(table, address, count)
}

func (p *pacer) WriteRegister(address, value uint16) error {
	if err := p.count(); err != nil {
		return err
	}
	defer p.watch()()
	return p.client.WriteRegister(address, value)
}

func (p *pacer) WriteRegisters(address uint16, values ...uint16) error {
	if err := p.count(); err != nil {
		return err
	}
	defer p.watch()()
	return p.client.WriteRegisters(address, values...)
}
