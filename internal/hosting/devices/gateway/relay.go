package gateway

import (
	"context"
	"sync"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
)

// Leaseholder is a relay's state machine.
type Leaseholder interface {
	node.Machine
	// Deadline is when its lease ends.
	Deadline() node.Time
}

// Relay is a relay's machine and the real relay that it governs. It is a node.Machine to its
// driver, and a relay.Device to the machine inside it.
//
// The relay's watchdog is kept counting down to the lease's deadline, and no report leaves
// before it is. So the relay falls back when the zone expects, whatever becomes of the gateway.
type Relay struct {
	machine Leaseholder
	outbox  outbox
	keeper  *keeper

	// view is the device as of the start of this call, so that the machine sees one state.
	view relay.State
	// selected is a Select not yet handed to the keeper.
	selected plan.Group
}

// mailbox passes orders to the keeper's goroutine, and what it saw back.
type mailbox struct {
	sync.Mutex
	order    plan.Group
	deadline node.Time
	seen     sighting
}

// sighting is what the keeper knows of the device. Group is Inactive if it knows nothing.
type sighting struct {
	relay.State
	// armed is the deadline that the watchdog counts down to.
	armed node.Time
}

// NewRelay builds a machine for a relay whose ladder ends at top. Run must be started too.
func NewRelay(host Host, device Device, top plan.Group, build func(node.Outside, relay.Device) Leaseholder) (*Relay, error) {
	keeper, err := newKeeper(host, device.withDefaults(), top)
	if err != nil {
		return nil, err
	}
	r := &Relay{outbox: outbox{Outside: host.Outside}, keeper: keeper}
	r.look()
	r.machine = build(&r.outbox, r)
	return r, nil
}

// Run talks to the device until the context ends.
func (r *Relay) Run(ctx context.Context) { r.keeper.run(ctx) }

// State implements relay.Device.
func (r *Relay) State(node.Time) relay.State { return r.view }

// Select implements relay.Device. A real relay cannot be made inactive: it stays on its
// group, under its watchdog, which keeps any promise from before a restart.
func (r *Relay) Select(_ node.Time, group plan.Group) {
	if group != plan.Inactive {
		r.selected, r.view.Pending = group, true
	}
}

func (r *Relay) look() (armed node.Time) {
	box := &r.keeper.box
	box.Lock()
	defer box.Unlock()
	r.view = box.seen.State
	r.view.Pending = r.view.Pending || box.order != plan.Inactive || r.selected != plan.Inactive
	return box.seen.armed
}

// Receive implements node.Machine.
func (r *Relay) Receive(now node.Time, datagram []byte) {
	r.look()
	r.machine.Receive(now, datagram)
}

// Step implements node.Machine.
func (r *Relay) Step(now node.Time) node.Time {
	armed := r.look()
	next := r.machine.Step(now)
	deadline := r.machine.Deadline()
	r.keeper.instruct(r.selected, deadline)
	r.selected = plan.Inactive
	switch {
	case r.view.Group == plan.Inactive:
		// The relay is out of sight, not out of service. Only silence says so.
		r.outbox.discard()
	case armed == deadline || deadline <= now || !r.keeper.hasWatchdog():
		r.outbox.release()
	}
	return next
}
