package model

import (
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Driver stands between a node and a relay that has a Path, where a deployment has a protocol's driver. What is believed
// is decided by the same device.Filter. It lives as long as its node.
type Driver struct {
	filter device.Filter
	// inParts and reports are as in the relay's path.
	inParts, reports bool
	memory           *node.Memory
	now              func() node.Time
	relay            device.Relay

	// command is the one under way, whose reading was asked for at asked. written is its answer, while it is read again.
	command device.Command
	asked   node.Time
	written *device.Answer
}

// NewDriver returns one for a relay whose profile gives an ageing. now reads its node's clock.
func NewDriver(spec RelaySpec, ageing device.Ageing, memory *node.Memory, now func() node.Time, relay device.Relay) *Driver {
	d := &Driver{inParts: spec.Path.Parts > 0, reports: spec.Path.Events, memory: memory, now: now, relay: relay}
	d.filter.Profile = device.Profile{Ageing: ageing, SwitchTime: spec.WriteBound, Unvouched: ageing.Lag > 0 || spec.Path.Unvouched, Leased: spec.Heartbeat > 0}
	d.filter.Unpack(now(), memory.Get(device.UnshownFact))
	return d
}

// Do implements device.Relay.
func (d *Driver) Do(command device.Command) {
	d.command, d.asked = command, d.now()
	d.relay.Do(command)
}

// Answered takes the relay's answer, and gives the node's. There is none yet if the relay is being read again.
func (d *Driver) Answered(raw device.Answer) (answer device.Answer, done bool) {
	if d.written == nil {
		d.written = new(d.outcomeOf(raw))
	}
	d.filter.Hear(raw.Events)
	if raw.Reading != nil {
		d.filter.Glimpse(*raw.Reading)
	}
	if raw.Reading != nil && d.inParts && d.filter.Torn(*raw.Reading) {
		d.relay.Do(device.Command{Op: device.Read})
		return answer, false
	}
	answer, d.written = *d.written, nil
	if raw.Reading == nil {
		d.filter.Lose()
		answer.Doubt, answer.Events = raw.Doubt, d.filter.TakeEvents()
	} else {
		d.filter.See(d.now(), device.Sample{Reading: *raw.Reading, AsOf: d.asked, Reported: d.reports})
		d.filter.Tell(&answer)
		answer.Flagged = answer.Unmoved
	}
	if d.filter.Unvouched {
		d.memory.Set(device.UnshownFact, d.filter.Pack())
	}
	return answer, true
}

// outcomeOf says what became of the command. A refusal that comes through a front end may be only that of its repeat.
func (d *Driver) outcomeOf(raw device.Answer) device.Answer {
	answer := device.Answer{Outcome: raw.Outcome, AcceptedAt: raw.AcceptedAt, Unfenced: raw.Unfenced}
	if raw.Outcome == device.Refused && raw.Reading != nil && d.filter.Unvouched {
		answer.Outcome, answer.TurnedDown = device.Unknown, true
	}
	if d.command.Op == device.Select {
		d.filter.Selected(d.now(), d.command.Group, answer.Outcome)
	}
	return answer
}
