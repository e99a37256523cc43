package operator

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// leaderPatience is how long a leader has such an order to itself, and the least time between later repeats. Servers that are busy with the other zones take that long.
const leaderPatience = 500 * time.Millisecond

// OrderAmongMany is Order for one of many zones that share their machines. Asking all of their agents again and again
// would be most of those machines' work, and the delay would have followers give up their leaders. So it goes to the last leader
// alone, and hurries no heartbeat. Only if that one is silent does it go on as Order does.
func (o *Operator) OrderAmongMany(agents []node.ID, leader node.ID, order wire.Ask, done func(*wire.View)) *Request {
	r := o.order(agents, &order, done)
	unhurried, certified := order, r.Reply
	unhurried.Hurry = false
	askLeader := func(now node.Time) {
		o.link.Send(now, leader, &unhurried)
		r.repeatAt = now + leaderPatience
	}
	r.leastGap, r.opening = leaderPatience, askLeader
	r.Reply = func(now node.Time, from node.ID, body codec.Value) bool {
		if certified(now, from, body) {
			return true
		}
		// A leader answers once it has next heard from a majority, so this asks no faster than the zone works.
		if view, ok := body.(*wire.View); ok && view.Certificate != nil && view.Read == order.Read {
			leader = from
			askLeader(now)
		}
		return false
	}
	return r
}
