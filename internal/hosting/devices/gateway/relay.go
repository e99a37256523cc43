// Package gateway carries a node's commands to a real relay, inverter or switchgear, and carries back its
// answers and reports. It decides nothing.
package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// switchPoll is how often a polled relay is read just after a selection that it does not show yet.
const switchPoll = 2 * time.Millisecond

// RelayDriver is a device.Relay with a real relay behind it.
type RelayDriver struct {
	dialer
	host     Host
	open     relayOpener
	commands chan device.Command

	node device.RelayNode
	// told is the reading that the node last had cause to know, if there is one.
	told *device.Reading
}

// NewRelayDriver returns a driver that is not yet connected. Run must be started too.
func NewRelayDriver(host Host, d Device) (*RelayDriver, error) {
	open, err := d.relayOpener()
	return &RelayDriver{dialer: newDialer(host, d), host: host, open: open, commands: make(chan device.Command, 1)}, err
}

// Do implements device.Relay.
func (r *RelayDriver) Do(command device.Command) {
	node.Assert(len(r.commands) == 0, "a node has one command at a time")
	r.commands <- command
}

// Run talks to the relay for a node until the context ends.
func (r *RelayDriver) Run(ctx context.Context, to device.RelayNode) {
	r.node = to
	r.repeat(ctx, func(conn connection) error { return r.serve(ctx, conn) }, r.lost)
}

func (r *RelayDriver) serve(ctx context.Context, conn connection) error {
	reported, lost := make(chan struct{}, 1), make(chan error, 1)
	port, err := r.open(conn, func(cause error) {
		if cause != nil {
			signal(lost, cause)
		} else {
			signal(reported, struct{}{})
		}
	})
	if err != nil {
		return err
	}
	period := milliseconds(r.device.PollMS, 20)
	poll := time.NewTimer(0) // even a relay that reports is read once, which tells the node of the connection
	defer poll.Stop()
	var hurryUntil time.Time
	for err == nil {
		select {
		case <-ctx.Done():
			return nil
		case err = <-lost:
		case <-reported:
			r.host.Post(r.node.Changed)
		case <-poll.C:
			before := r.told
			if err = r.read(port); r.told != nil && (before == nil || *before != *r.told) {
				hurryUntil = time.Time{}
				r.host.Post(r.node.Changed)
			}
		case command := <-r.commands:
			var answer device.Answer
			answer, err = r.carry(conn, port, command)
			if command.Op == device.Select && answer.Outcome == device.Done && (answer.Reading == nil || answer.Reading.Group != command.Group) {
				hurryUntil = time.Now().Add(period)
			}
			r.answer(answer)
		}
		switch {
		case r.device.reports() && r.told != nil:
			poll.Stop()
		case time.Now().Before(hurryUntil):
			poll.Reset(switchPoll)
		default:
			poll.Reset(period)
		}
	}
	return err
}

// carry has reset the connection if it returns an error, so a write is over before the node hears of it.
func (r *RelayDriver) carry(conn connection, port relayPort, command device.Command) (answer device.Answer, err error) {
	if command.Op != device.Read {
		answer.Outcome, err = r.write(conn, port, command)
	}
	if err == nil {
		err = r.read(port)
	}
	if err != nil {
		_ = conn.Close() // the reason for leaving is the one to log
		return answer, err
	}
	if r.told != nil {
		answer.Reading = new(*r.told)
		if command.Op == device.Read {
			answer.Outcome = device.Done
		}
	}
	return answer, nil
}

func (r *RelayDriver) write(conn connection, port relayPort, command device.Command) (device.Outcome, error) {
	err := conn.write(func() error {
		switch {
		case r.host.Now() > command.By:
			return refusal{errors.New("it was too late to send")}
		case command.Op == device.Pulse:
			return port.pulse()
		}
		return port.choose(command.Group)
	})
	return r.outcome(err)
}

// read sets told. A relay that is between two groups gives no reading, and no error.
func (r *RelayDriver) read(port relayPort) error {
	reading, err := port.read()
	if err == nil {
		r.told = reading
		r.reached()
	}
	return err
}

func (r *RelayDriver) answer(answer device.Answer) {
	r.host.Post(func(now node.Time) { r.node.Answered(now, answer) })
}

// lost ends a command that found no connection. Nothing of it was sent.
func (r *RelayDriver) lost() {
	select {
	case command := <-r.commands:
		if command.Op == device.Read {
			r.answer(device.Answer{Outcome: device.Unknown})
		} else {
			r.answer(device.Answer{Outcome: device.Refused})
		}
	default:
	}
	if r.told != nil {
		r.told = nil
		r.host.Post(r.node.Changed)
	}
}
