// Package rival does epochrelay's job the way that a user of etcd would, to be timed beside it. Each substation has an etcd
// cluster with a controller inside each member. The leader's controller saves sites' statuses and operators' orders in etcd, and
// calls relays and sites itself. These are its state machines; bench/etcd has the members, and docs/performance.md the terms.
package rival

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// order goes to a relay. With no Number it only tells of an epoch, and is not answered. With no Group it asks where the relay is.
type order struct {
	// Term is Raft's, and fences off a controller that has been replaced.
	Term, Number, Epoch uint64
	Group               plan.Group
}

func (m *order) Fields(c *codec.Codec) {
	codec.Whole(c, &m.Term)
	codec.Whole(c, &m.Number)
	codec.Whole(c, &m.Epoch)
	codec.Whole(c, &m.Group)
}

// report is a site's or a switch's whole state.
type report struct {
	node.Change
	// Number rises with each piece of news, and Falls with each fall of the wish, which voids earlier permits.
	Term, Number, Falls uint64
	// Cap is the most that it may be giving.
	Cap      plan.Level
	Position plan.Position
}

func (m *report) Fields(c *codec.Codec) {
	wire.Change(c, &m.Change)
	codec.Whole(c, &m.Term)
	codec.Whole(c, &m.Number)
	codec.Whole(c, &m.Falls)
	codec.Whole(c, &m.Cap)
	codec.Whole(c, &m.Position)
}

// grant answers the report with this Number and these Falls.
type grant struct {
	Term, Number, Falls, Saved, Epoch uint64
	Permit                            plan.Level
	// Close lets a switch close where its Saved status asks to be.
	Close bool
}

func (m *grant) Fields(c *codec.Codec) {
	codec.Whole(c, &m.Term)
	codec.Whole(c, &m.Number)
	codec.Whole(c, &m.Falls)
	codec.Whole(c, &m.Saved)
	codec.Whole(c, &m.Epoch)
	codec.Whole(c, &m.Permit)
	codec.Flags(c, &m.Close)
}

// retry says when to repeat what has not been answered.
type retry struct {
	at    node.Time
	tries int
}

// sent notes a try whose answer takes so many round trips, and a device's write.
func (r *retry) sent(now node.Time, trips int, trip time.Duration) {
	const slack, longest = 8 * time.Millisecond, 200 * time.Millisecond
	wait := time.Duration(trips)*trip + trip/2 + slack
	r.at, r.tries = now+max(wait, min(wait<<(r.tries/2), longest)), min(r.tries+1, 12)
}

// uplink is a field node's end of its talk with the controllers.
type uplink struct {
	*link.Link
	config      node.Config
	controllers []node.ID
	leader      node.ID
	term        uint64
	// heard is when the leader last spoke.
	heard   node.Time
	scratch codec.Scratch
}

func newUplink(now node.Time, config node.Config, zone, agents int) uplink {
	u := uplink{Link: link.New(config), config: config}
	for i := range agents {
		u.controllers = append(u.controllers, node.Agent(zone, i))
		u.Send(now, node.Agent(zone, i), nil)
	}
	return u
}

// take reads a datagram into v, and reports whether it is from the newest leader. term is v's.
func (u *uplink) take(now node.Time, datagram []byte, v codec.Value, term *uint64) bool {
	m, ok := u.Open(now, datagram)
	if !ok || m.From.Role() != node.RoleAgent || u.scratch.DecodeMessage(m.Body, v) != nil || *term < u.term {
		return false
	}
	u.leader, u.term, u.heard = m.From, *term, now
	return true
}
