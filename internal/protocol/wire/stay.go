package wire

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Stay is a time for which a node watched its relay on one group. Its times are how long ago, on the node's clock.
type Stay struct {
	// Number counts the stays of a boot, from 1. It never falls, but skips to the next run when the node begins a stint.
	Number uint64
	Group  plan.Group
	// Epoch is the one that the node held when the relay came onto the group.
	Epoch uint64
	// Since is the likeliest time of that. The node vouches for the group only between From and Until.
	Since, From, Until time.Duration
	Mover              node.Mover
}

// staysInRun is more stays than a node can see in one stint.
const staysInRun = 1 << 32

// EndOfRun is the number after which a node's next run of stays begins.
func EndOfRun(last uint64) uint64 { return (last + staysInRun - 1) / staysInRun * staysInRun }

// OpensRun reports whether the node knows nothing of what came before this move.
func (m *Move) OpensRun() bool { return m.Stay%staysInRun == 1 }

// Stays lays out a list of stays.
func Stays(c *codec.Codec, stays *[]Stay) {
	codec.List(c, stays, func(c *codec.Codec, s *Stay) {
		codec.Whole(c, &s.Number)
		codec.Whole(c, &s.Group)
		codec.Whole(c, &s.Epoch)
		codec.Whole(c, &s.Since)
		codec.Whole(c, &s.From)
		codec.Whole(c, &s.Until)
		codec.Whole(c, &s.Mover)
	})
}
