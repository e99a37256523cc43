package beat

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Bond is one node's end of an exchange of pledges with another. Each adds a Word to what it sends the other.
// The first word names a process, the second has a pledge, and the third has one in return.
type Bond struct {
	// Watch is on the other's pledge.
	Watch  *Watch
	peer   *token
	pledge *pledge
	// relied is the pledge of this node's that the other last said that it relies on.
	relied uint64
}

// Word is a Bond's part of a message.
type Word struct {
	// token is left out once the receiver relies on its pledge. relies is the receiver's that the sender relies on, or 0.
	token  *token
	relies uint64
}

// token names a process, and a pledge unless serial is 0. That stood when the list of ended ones had got as far as since.
type token struct {
	key           Key
	serial, since uint64
}

// Fields implements codec.Value.
func (w *Word) Fields(c *codec.Codec) {
	codec.Whole(c, &w.relies)
	codec.Optional(c, &w.token, func(c *codec.Codec, t *token) {
		codec.Fixed(c, t.key[:])
		codec.Whole(c, &t.serial)
		codec.Whole(c, &t.since)
	})
}

// Tell returns the word for a message to the other node. It pledges a claim, unless the last pledge stands.
// The process asks the claim between any two of the node's inputs, and the pledge ends for good once that is false.
func (b *Bond) Tell(m *Member, to node.ID, claim Claim) (w Word) {
	if m == nil {
		return w
	}
	b.pledge = m.give(b.pledge, to, b.peer, claim)
	if b.Watch.Vouched() {
		w.relies = b.Watch.serial
	}
	switch {
	case b.pledge == nil:
		w.token = &token{key: m.Loop.ownKey()}
	case b.relied != b.pledge.serial:
		w.token = &token{m.Loop.ownKey(), b.pledge.serial, b.pledge.pair.ends.upto}
	}
	return w
}

// Hear takes in the word of the other node's newest message. Its pledge is to be heard of every so often.
func (b *Bond) Hear(m *Member, from *link.Message, w Word, every time.Duration) {
	b.relied = w.relies
	if w.token != nil {
		b.peer, b.Watch = w.token, m.watch(b.Watch, from.From, w.token, every, max(0, from.Trip))
	}
}

// HasPledged reports whether this node's last pledge stands.
func (b *Bond) HasPledged() bool { return b.pledge.stands() }

// IsReliedOn reports whether this node's pledge stands, and the other has said that it relies on it.
func (b *Bond) IsReliedOn() bool { return b.pledge.stands() && b.relied == b.pledge.serial }

// End withdraws the pledge, and drops the watch.
func (b *Bond) End() {
	b.pledge.withdraw()
	b.Watch.Drop()
	*b = Bond{}
}
