package rival

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
)

// Relay is a relay's node: a node.Machine and a device.RelayNode.
type Relay struct {
	uplink
	spec   relay.Spec
	device device.Relay

	// held is the newest order. Its Group is cleared once the device shows it.
	held  order
	epoch uint64
	owes  bool

	reading device.Reading
	// command is the last given, at sent.
	command        device.Command
	sent           node.Time
	pending, stale bool
	// writing is a group that may yet come into force, until writtenBy. No other is selected before restUntil.
	writing                      plan.Group
	writtenBy, restUntil, pulsed node.Time
}

// NewRelay returns a node that has just started beside its device.
func NewRelay(now node.Time, config node.Config, spec relay.Spec, d device.Relay) *Relay {
	return &Relay{uplink: newUplink(now, config, config.ID.Zone(), spec.Agents), spec: spec, device: d, stale: true}
}

// Receive implements node.Machine.
func (r *Relay) Receive(now node.Time, datagram []byte) {
	var o order
	if !r.take(now, datagram, &o, &o.Term) {
		return
	}
	if o.Epoch > r.epoch {
		r.epoch = o.Epoch
		r.config.Outside.Emit(node.Adopted{Epoch: o.Epoch})
	}
	if o.Number > 0 && (o.Term > r.held.Term || o.Number > r.held.Number) {
		r.held = o
	}
	r.owes = r.owes || o.Number > 0
}

// Changed implements device.RelayNode.
func (r *Relay) Changed(node.Time) { r.stale = true }

// Answered implements device.RelayNode.
func (r *Relay) Answered(now node.Time, a device.Answer) {
	r.pending = false
	if r.command.Op == device.Select && a.Outcome != device.Refused {
		r.writing, r.writtenBy = r.command.Group, now+r.spec.WriteBound
	}
	if r.command.Op != device.Read && a.Outcome == device.Done {
		r.pulsed = r.sent
	}
	if a.Reading == nil {
		r.reading = device.Reading{}
		return
	}
	if a.Reading.Group != r.reading.Group {
		r.owes, r.restUntil = true, now+r.spec.SwitchTime
	}
	if r.reading = *a.Reading; r.reading.Group == r.writing || r.command.Op == device.Read && r.sent >= r.writtenBy {
		r.writing = plan.Inactive
	}
}

// Step implements node.Machine.
func (r *Relay) Step(now node.Time) node.Time {
	selecting := r.writing != plan.Inactive || r.pending && r.command.Op == device.Select
	if !selecting && r.reading.Group == r.held.Group {
		r.held.Group = plan.Inactive
	}
	if r.owes && !selecting && r.held.Group == plan.Inactive && r.held.Term == r.term && r.reading.Group != plan.Inactive {
		r.owes = false
		r.Insist(now, r.leader, &order{Term: r.term, Number: r.held.Number, Epoch: r.epoch, Group: r.reading.Group})
	}
	if r.pending {
		return node.Never
	}
	command, due := r.next(now)
	if now < due {
		return due
	}
	r.command, r.sent, r.pending, r.stale = command, now, true, false
	r.device.Do(command)
	return node.Never
}

// next is the device's next command, and when it is due.
func (r *Relay) next(now node.Time) (device.Command, node.Time) {
	by, read := now+r.spec.WriteBound, node.Never
	switch {
	case r.stale:
		read = now
	case r.reading.Group == plan.Inactive:
		read = r.sent + r.spec.WriteBound
	case r.writing != plan.Inactive:
		read = r.writtenBy
	}
	if r.held.Group != plan.Inactive && r.writing == plan.Inactive && r.reading.Group != plan.Inactive && !r.reading.PickedUp {
		return device.Command{Op: device.Select, Group: r.held.Group, By: by}, r.restUntil
	}
	// A pulse must not keep the group for longer than a lease after the controller's last word.
	leased := r.reading.Group != plan.Inactive && r.reading.Group < r.spec.Default
	if pulse := max(r.pulsed+r.spec.Timeout/3, r.sent+r.spec.Timeout/20); leased && pulse < read && max(now, pulse)+r.spec.Timeout < r.heard+r.spec.Lease {
		return device.Command{Op: device.Pulse, By: by}, pulse
	}
	return device.Command{}, read
}
