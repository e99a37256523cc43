package ledger

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// An API keeps its own orders in sequence, and knows nothing of another's. So the log remembers each order's topic and epoch,
// and an order says which epoch its API had seen while its client still wanted it. No clock takes part.

// matter is a kind of order.
type matter uint8

const (
	modeMatter matter = iota
	placing
	releasing
	bypassMatter
	passMatter
	guardMatter
	matters
)

// Topic is what an order is about.
type Topic struct {
	matter matter
	// thing is nil if it is about every thing.
	thing *wire.Pick
}

// Guarding is the topic of a standing order that limits reclosing. No precedent stops such an order.
var Guarding = Topic{matter: guardMatter}

// TopicOf returns an order's topic.
func TopicOf(ask *wire.Ask) Topic {
	hold := func(m matter, on []wire.Hold) Topic {
		if len(on) > 1 {
			return Topic{matter: m}
		}
		topic := Topic{m, &wire.Pick{On: on[0].Thing(), ID: ask.ID}}
		if topic.picksByAuthor() {
			topic.thing.By = ask.Author.By
		}
		return topic
	}
	switch {
	case len(ask.Release) > 0:
		return hold(releasing, ask.Release)
	case ask.Despite != 0:
		return Topic{matter: releasing}
	case len(ask.Place) > 0:
		return hold(placing, ask.Place)
	case ask.Bypass != nil:
		return Topic{matter: bypassMatter}
	case len(ask.Passes) == 1:
		return Topic{passMatter, &wire.Pick{On: wire.Hold{Subject: wire.OneRelay, Index: ask.Passes[0].Relay}}}
	case len(ask.Passes) > 1:
		return Topic{matter: passMatter}
	}
	return Topic{matter: modeMatter}
}

// Crosses reports whether an order on one topic could undo an order on the other.
func (t Topic) Crosses(other Topic) bool {
	opposed := t.matter == other.matter
	if t.matter == placing || other.matter == placing {
		opposed = t.matter == releasing || other.matter == releasing
	}
	if !opposed || t.thing == nil || other.thing == nil {
		return opposed
	}
	sameAuthor := t.picksByAuthor() && other.picksByAuthor() && wire.Author{By: t.thing.By}.Is(wire.Author{By: other.thing.By})
	return t.thing.On == other.thing.On && (t.thing.ID == other.thing.ID || sameAuthor)
}

// picksByAuthor is false for a release that names its hold.
func (t Topic) picksByAuthor() bool { return t.matter == placing || t.thing.ID == "" }

// Precedent is an order that a zone has taken.
type Precedent struct {
	Topic
	From  node.ID
	Epoch uint64
	// Key is as in its wire.Dating, and Noted as in its Order.
	Key, Noted uint64
}

// Precedents are in the order in which they were taken. The list is never written to, so it can be shared.
type Precedents []Precedent

// With returns the list after some later orders. It keeps the last KeptPast of each matter. Of those
// before them, each operator's newest stands for the rest, and so is about every thing.
func (ps Precedents) With(later ...Precedent) (kept Precedents) {
	if len(later) == 0 {
		return ps
	}
	var counts [matters]int
	var summed [matters][]node.ID
	for _, p := range slices.Backward(slices.Concat(ps, later)) {
		counts[p.matter]++
		if counts[p.matter] > KeptPast {
			if slices.Contains(summed[p.matter], p.From) {
				continue
			}
			summed[p.matter], p.thing = append(summed[p.matter], p.From), nil
		}
		kept = append(kept, p)
	}
	slices.Reverse(kept)
	return kept
}

// LastRival is the epoch of the last order by another operator that crosses a topic, or 0.
func (ps Precedents) LastRival(of node.ID, topic Topic) uint64 {
	for _, p := range slices.Backward(ps) {
		if p.From != of && p.Crosses(topic) {
			return p.Epoch
		}
	}
	return 0
}

// Outdate reports whether an order that crosses a topic has been taken since a repeat was first given. One from about
// the same time does not count, unless the repeat may have been taken before it, and forgotten.
func (ps Precedents) Outdate(topic Topic, first wire.Giving) bool {
	since := slices.DeleteFunc(slices.Clone(ps), func(p Precedent) bool { return p.matter != topic.matter || p.Epoch <= first.Epoch })
	if len(since) > KeptPast {
		return ps.LastRival(0, topic) > first.Epoch
	}
	return ps.LastRival(0, topic) > first.Crossed
}

// WithKey returns the order that a client has numbered so, if it is remembered.
func (ps Precedents) WithKey(key uint64) (Precedent, bool) {
	i := slices.IndexFunc(ps, func(p Precedent) bool { return p.Key == key })
	if key == 0 || i < 0 {
		return Precedent{}, false
	}
	return ps[i], true
}

// KeyOf returns the key of the order that made a note, or else lifted it. It is 0 if that had none, or is forgotten.
func (ps Precedents) KeyOf(note wire.Note, lifting bool) uint64 {
	i := slices.IndexFunc(ps, func(p Precedent) bool { return p.Noted == note.Placed && (p.matter == releasing) == lifting })
	if i < 0 {
		return 0
	}
	return ps[i].Key
}

// Rivals sums up the orders of all operators but one.
func (ps Precedents) Rivals(of node.ID) (rivals wire.Rivals) {
	for _, p := range ps {
		if p.From == of {
			continue
		}
		rivals.Ordered = p.Epoch
		if p.matter == passMatter {
			rivals.Passed = p.Epoch
		}
	}
	return rivals
}

func precedentFields(c *codec.Codec, p *Precedent) {
	p.fields(c, func() { codec.Optional(c, &p.thing, wire.PickFields) })
}

// summedPrecedentFields reads one of an earlier release, which has two checksums for its thing. It counts as about every thing.
func summedPrecedentFields(c *codec.Codec, p *Precedent) {
	p.fields(c, func() {
		codec.Whole(c, new(uint32))
		codec.Whole(c, new(uint32))
	})
}

func (p *Precedent) fields(c *codec.Codec, thing func()) {
	codec.Whole(c, &p.matter)
	c.Require(p.matter < matters)
	thing()
	codec.Whole(c, &p.From)
	codec.Whole(c, &p.Epoch)
	codec.Whole(c, &p.Key)
	codec.Whole(c, &p.Noted)
}
