// Package control is the control room's desk: it watches every zone through an operator node, and
// carries operators' orders to sites and agents. It keeps nothing that it cannot ask for again.
package control

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

const (
	// Each leader is asked once a round. A round has slots, so that the answers do not come at once.
	slotTime = 10 * time.Millisecond
	slots    = 30
	// followerRounds is how many rounds pass between questions to the agents that do not lead.
	followerRounds = 4
	// staleAfter is how long a leader may go unheard before its zone's picture is stale.
	staleAfter = 1500 * time.Millisecond
	// absentAfter is the same for any agent's health.
	absentAfter = 4 * time.Second
)

// Desk is a node.Machine. Its other methods may be called from any goroutine.
type Desk struct {
	Plan   *plan.Plan
	Grid   *grid.Grid
	Events *Log

	names
	node     *service.Node
	operator *operator.Operator
	number   atomic.Uint64
	slot     int
	slotAt   node.Time

	mu    sync.Mutex
	zones []*zone
}

// New returns a desk that has heard nothing yet. The plan must fit the grid.
func New(n *service.Node, g *grid.Grid, p *plan.Plan) *Desk {
	d := &Desk{Plan: p, Grid: g, Events: newLog(len(p.Zones)), names: newNames(p), node: n}
	d.operator = operator.New(n.Setup, d.observe)
	for _, planned := range p.Zones {
		d.zones = append(d.zones, newZone(planned, d.Events, time.Now()))
	}
	n.Observe(func(event node.Event) {
		if e, ok := event.(node.Refused); ok && e.Peer.Role() == node.RoleAgent {
			d.Note(e.Peer.Zone(), "refused", "agent "+e.Peer.String()+" is refused: "+e.Reason)
		}
	})
	return d
}

// Receive implements node.Machine.
func (d *Desk) Receive(now node.Time, datagram []byte) { d.operator.Receive(now, datagram) }

// Step implements node.Machine.
func (d *Desk) Step(now node.Time) node.Time {
	if now >= d.slotAt {
		// A desk that was held up catches up by a few slots at a time.
		d.slotAt = max(d.slotAt, now-slots/3*slotTime) + slotTime
		d.poll(now)
	}
	return min(d.slotAt, d.operator.Step(now))
}

func (d *Desk) poll(now node.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	wall, round := time.Now(), d.slot/slots
	for i := d.slot % slots; i < len(d.zones); i += slots {
		z := d.zones[i]
		z.age(wall)
		everyone := (round+i/slots)%followerRounds == 0 || z.view == nil || wall.Sub(z.heard) > 3*slots*slotTime/2
		for a, id := range z.ids {
			if everyone || a == z.view.Certificate.Leader {
				d.operator.Send(now, id, &wire.Ask{})
			}
		}
	}
	d.slot++
}

func (d *Desk) observe(from node.ID, delay time.Duration, body codec.Value) {
	if view, ok := body.(*wire.View); ok && from.Role() == node.RoleAgent {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.zones[from.Zone()].hear(time.Now(), delay, from.Index(), view)
	}
}

// Note adds an event that the desk cannot see for itself.
func (d *Desk) Note(zone int, kind, text string) {
	d.zones[zone].notable(Event{At: time.Now(), Kind: kind, Text: text})
}

// ask repeats a message until a reply of type T satisfies done, or the context ends.
// done is never called after ask returns.
func ask[T any](ctx context.Context, d *Desk, message codec.Value, done func(*T) bool, to ...node.ID) {
	var replying sync.Mutex
	ctx, finish := context.WithCancel(ctx)
	defer finish()
	request := &operator.Request{To: to, Message: message, Until: node.Never, Reply: func(_ node.ID, body codec.Value) bool {
		replying.Lock()
		defer replying.Unlock()
		if reply, ok := any(body).(*T); ok && ctx.Err() == nil && done(reply) {
			finish()
		}
		return ctx.Err() != nil
	}}
	d.node.Post(func(node.Time) { d.operator.Start(request) })
	<-ctx.Done()
	replying.Lock() // waits for a call of done that is under way
	defer replying.Unlock()
	d.node.Post(func(node.Time) { request.Until = 0 })
}

// askLeader is ask for the views of a zone's newest leader.
func (d *Desk) askLeader(ctx context.Context, z *zone, message *wire.Ask, done func(*wire.View) bool) {
	ask(ctx, d, message, func(view *wire.View) bool {
		d.mu.Lock()
		defer d.mu.Unlock()
		return view == z.view && done(view)
	}, z.ids...)
}
