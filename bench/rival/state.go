package rival

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Lanes is how many writes a controller may have in flight. Each lane has a key of its own, so that a write which is overtaken
// replaces nothing newer. Changes are merged while all are taken.
const Lanes = 8

// Store is etcd, for one term. Its first write takes the substation over, and the others fail once another controller has.
type Store interface {
	// Write calls done, on the controller's loop, if the value is committed.
	Write(lane int, value []byte, done func(now node.Time))
}

// state is the value of each write: all that a substation must not forget.
type state struct {
	epoch uint64
	sites []node.Change
	zones []modes
}

// modes has the mode that the operator's order of this number asks for, and the one on whose moves the relays stand.
type modes struct {
	number      uint64
	ordered, in int
}

func (s *state) Fields(c *codec.Codec) {
	codec.Whole(c, &s.epoch)
	codec.Plain(c, &s.sites, wire.Change)
	codec.Plain(c, &s.zones, func(c *codec.Codec, m *modes) {
		codec.Whole(c, &m.number)
		codec.Whole(c, &m.ordered)
		codec.Whole(c, &m.in)
	})
}

func (s *state) clone() state { return state{s.epoch, slices.Clone(s.sites), slices.Clone(s.zones)} }

// resume takes up a stored state, and keeps whatever newer has been overheard.
func (s *state) resume(stored *state) {
	s.epoch = stored.epoch
	for i, site := range stored.sites {
		if site.Seq > s.sites[i].Seq {
			s.sites[i] = site
		}
	}
	for i, zone := range stored.zones {
		if s.zones[i].in = zone.in; zone.number > s.zones[i].number {
			s.zones[i] = zone
		}
	}
}
