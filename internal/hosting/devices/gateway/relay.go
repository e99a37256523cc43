package gateway

import (
	"context"
	"sync"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
)

// Relay is a relay's machine and the real relay that it governs. It is a node.Machine to its
// driver, and a relay.Device to the machine inside it.
//
// The relay's watchdog is kept counting down to the lease's deadline, and no report leaves
// before it is. So the relay falls back when the zone expects, whatever becomes of the gateway.
type Relay struct {
	machine *relay.Relay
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
	// order is a selection not yet dealt with, and wanted the last one.
	order, wanted plan.Group
	deadline      node.Time
	seen          sighting
}

// sighting is what the keeper knows of the device. Group is Inactive if it knows nothing.
type sighting struct {
	relay.State
	// armed is the deadline that the watchdog counts down to.
	armed node.Time
}

// NewRelay returns a gateway that has just started. Run must be started too.
func NewRelay(host Host, cfg node.Config, spec relay.Spec, device Device) (*Relay, error) {
	keeper, err := newKeeper(host, device.withDefaults(), spec.Default)
	if err != nil {
		return nil, err
	}
	r := &Relay{outbox: outbox{Outside: cfg.Outside}, keeper: keeper}
	// A real relay cannot be inactive. The keeper sits out the last life's lease instead.
	cfg.Outside, spec.Primary = &r.outbox, false
	r.machine = relay.New(host.Now(), cfg, spec, r)
	return r, nil
}

// Run talks to the device until the context ends.
func (r *Relay) Run(ctx context.Context) { r.keeper.run(ctx) }

// State implements relay.Device.
func (r *Relay) State(node.Time) relay.State { return r.view }

// Select implements relay.Device.
func (r *Relay) Select(_ node.Time, group plan.Group) {
	r.selected, r.view.Pending = group, true
}

func (r *Relay) look() (armed node.Time) {
	box := &r.keeper.box
	box.Lock()
	defer box.Unlock()
	if box.seen.Group != r.view.Group {
		r.outbox.discard() // what waits there names the old group
	}
	r.view = box.seen.State
	r.view.Pending = r.view.Pending || r.view.Group == plan.Inactive || box.order != plan.Inactive || r.selected != plan.Inactive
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
	r.outbox.claim(deadline)
	switch {
	case r.view.Group == plan.Inactive:
		// The relay is out of sight, not out of service. Only silence says so.
		r.outbox.discard()
	case r.keeper.hasWatchdog():
		r.outbox.release(max(armed, now))
	default:
		r.outbox.release(node.Never)
	}
	return next
}
