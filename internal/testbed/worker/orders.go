package worker

import (
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/world"
)

// take carries out an order, once its node's earlier ones are done.
func (p *process) take(o *Order) {
	if queued, busy := p.queued[o.Node]; busy {
		p.queued[o.Node] = append(queued, o)
	} else if err := p.obey(o); err != nil {
		p.Stop(err)
	}
}

// meanwhile waits for something off the loop. A node's next orders wait for that, and its neighbours do not.
func (p *process) meanwhile(id node.ID, wait func() error) {
	p.queued[id] = nil
	go func() {
		err := wait()
		p.Post(func() {
			if err != nil {
				p.Stop(err)
				return
			}
			queued := p.queued[id]
			delete(p.queued, id)
			for _, o := range queued {
				p.take(o)
			}
		})
	}()
}

func (p *process) obey(o *Order) error {
	if p.brief.Packed {
		p.log.Note(o.Verb, o.Node)
	} else if o.Verb == world.Start && !p.brief.Served {
		service.RunAlone(o.Node.Role())
	}
	switch m := p.members[o.Node]; {
	case o.Verb == world.Start && p.rival != nil:
		return p.rival(o.Node, func(id node.ID) (Seat, error) { return p.newMember(id, o).seat() })
	case o.Verb == world.Start:
		p.newMember(o.Node, o).start()
	case o.Disk != nil:
		p.meanwhile(o.Node, o.Disk.Install)
	case m == nil:
	case o.Reply != nil && (o.Sent == 0 || o.Sent == m.sent):
		if o.Sent != 0 {
			m.noteDue("its device's answer", o.Sent)
		}
		m.Give(func(now node.Time) { m.field.Take(now, *o.Reply) })
	case o.Verb == world.Kill:
		m.kill()
	case o.Verb == world.Pause:
		host.Suspend(m.Node.Node)
	case o.Verb == world.Resume:
		m.Resume()
	case o.Verb == world.Recondition:
		m.recondition(o.Conditions)
		p.transit.reconsider()
		m.Wake() // Its timers may now run at another rate.
	case o.Verb == world.Rekey:
		p.meanwhile(o.Node, func() error { return p.runner.Reload(o.Node) })
	}
	return nil
}
