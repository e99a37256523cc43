package feeder

import (
	"context"
	"os"
	"sync"

	"github.com/epochrelay/epochrelay/internal/hosting/daemon"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
	"github.com/epochrelay/epochrelay/internal/testbed/equipment"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

// member is a deployed node, and the device behind it.
type member struct {
	id   node.ID
	port *emulate.Port
	// A relay has these.
	relay    *emulate.Relay
	elements *elements
	top      plan.Group
	// A site has both of these, and a transfer the source alone.
	inverter *emulate.Inverter
	source   *source

	file   string
	daemon *daemon.Daemon
	// stop is nil while the node is dead.
	stop func()
	// struck is set while a mishap has it.
	struck bool
	// adopted and recovered belong to the world.
	adopted, recovered bool
	// A process has these.
	disk  string
	order func(byte)
}

// start runs a node from its machine's folder. An agent gets an empty disk.
func (y *yard) start(m *member) error {
	if y.Program != nil && (m.source == nil || m.inverter != nil) {
		return y.spawn(m)
	}
	c, err := service.Load(m.file)
	if err != nil {
		return err
	}
	if c.Data != "" {
		if c.Data, err = os.MkdirTemp(y.scratch, "disk"); err != nil {
			return err
		}
	}
	d, err := daemon.Open(c, y.log)
	if err != nil {
		return err
	}
	d.Node.Observe(func(event node.Event) { y.world.enter(func() { y.observe(m, event) }) })
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { y.fail(d.Run(ctx)) })
	m.daemon, m.stop = d, func() {
		cancel()
		running.Wait()
		m.stop = nil
	}
	return nil
}

// observe records what a node says, but takes no gateway's word for what its device does.
func (y *yard) observe(m *member, event node.Event) {
	switch e := event.(type) {
	case node.Switched:
		return
	case node.Limited:
		if m.inverter == nil {
			m.source.limited(e.Level)
		}
		return
	case node.Adopted:
		m.adopted = true
	}
	if record, kept := history.FromEvent(0, m.id, event); kept {
		y.world.note(record)
	}
}

// offer gives a site its next status: an inverter as the weather would, and a transfer as an
// operator would.
func (y *yard) offer(f equipment.Feed) {
	m := y.members[f.Node]
	took := func() { y.world.enter(func() { m.source.took(f.Seq) }) }
	if m.inverter != nil {
		m.inverter.Offer(f.Status)
		took()
		return
	}
	d := m.daemon
	d.Node.Post(func(now node.Time) {
		d.Site.Set(now, f.Status)
		took()
	})
}

// reload has every running node take its new keys and peers.
func (y *yard) reload(members ...*member) {
	for _, m := range members {
		switch {
		case m.stop == nil:
		case m.order != nil:
			m.order(orderReload)
		default:
			m.daemon.Reload(m.file)
		}
	}
}
