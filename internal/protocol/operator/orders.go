package operator

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// This file says how an order is sent, and which orders take several steps. The API and the simulated operator
// both go by it, so that the search and the benchmark play what a control room does.

// Order returns a request that gives a zone an order, and calls done with the first view in which
// it is certified. A zone must be given one order at a time: it drops one that another has overtaken.
//
// Every agent is asked from the start. The last leader may be dead, and an order for a mode has its followers look for that.
func (o *Operator) Order(agents []node.ID, order wire.Ask, done func(*wire.View)) *Request {
	return o.order(agents, &order, done)
}

// order is Order, and leaves its numbers in the order.
func (o *Operator) order(agents []node.ID, order *wire.Ask, done func(*wire.View)) *Request {
	if order.Number == 0 { // or else it is the last one again
		order.Number = o.Next()
	}
	order.Read, order.Hurry = o.Next(), true // so that the answer comes from a leader that a majority still follows
	return &Request{To: agents, Message: order, Until: node.Never, urgent: order.Mode != nil || order.Standing != nil, Reply: func(_ node.Time, _ node.ID, body codec.Value) bool {
		view, ok := body.(*wire.View)
		certified := ok && view.Certificate != nil && view.Ordered == order.Number
		if certified {
			done(view)
		}
		return certified
	}}
}

// HandBackWait is the longest that the release of a relay waits for HandedBack. It outlasts a node's readings of a relay that a person has.
const HandBackWait = 1500 * time.Millisecond

// HandedBack reports whether a zone has heard that no person has a relay. A release that comes before that is void.
func HandedBack(view *wire.View, relay int) bool { return !view.Relays[relay].InControl }

// Reinstatement takes a bypassed relay back. Its first order has the relay set, and the zone lets one that is
// out back in only on a second, which is given once it is there. So one that is given up before then leaves it out.
type Reinstatement struct {
	Relay  node.ID
	Author wire.Author
	// first is the answer to the first order.
	first *wire.View
}

// Progress is how far a Reinstatement has got.
type Progress uint8

// The steps.
const (
	NoPlace Progress = iota // the zone has refused the first order
	Setting                 // the relay is not known to be on its group, so look again
	InPlace                 // give the last word
	Back                    // its bypass may come off
)

// Prepare is the first order.
func (r *Reinstatement) Prepare() wire.Ask {
	return wire.Ask{Bypass: &wire.Bypass{Relay: r.Relay.Index(), Prepare: true}, Author: r.Author}
}

// LastWord is the second.
func (r *Reinstatement) LastWord() wire.Ask {
	return wire.Ask{Bypass: &wire.Bypass{Relay: r.Relay.Index()}, Author: r.Author}
}

// Prepared takes in the answer to the first order.
func (r *Reinstatement) Prepared(view *wire.View) { r.first = view }

// Progress judges that answer, or a later view that a majority has confirmed.
func (r *Reinstatement) Progress(view *wire.View) Progress {
	out, wasOut := view.Modes.Out == r.Relay, r.first.Modes.Out == r.Relay
	switch set := view.Relays[r.Relay.Index()].InPlace; {
	case r.first.Declined:
		return NoPlace
	case view.Began != r.first.Began: // a new log knows nothing of it, which is no word that it has been set
		return Setting
	case !out && (wasOut || set):
		return Back
	case set:
		return InPlace
	}
	return Setting
}
