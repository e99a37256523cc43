package wire

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Subject is what an operator's hold applies to.
type Subject uint8

// The subjects.
const (
	// WholeZone keeps every relay of the zone on its default.
	WholeZone Subject = iota
	// OneRelay keeps a relay, by its index in the zone, on its default.
	OneRelay
	// OneSite counts a site, by its index in the plan, at nameplate whatever it reports.
	OneSite
)

// Hold takes something out of adaptive service.
type Hold struct {
	Subject Subject
	Index   int
}

// Holds lays out a list of holds.
func Holds(c *codec.Codec, holds *[]Hold) {
	codec.List(c, holds, func(c *codec.Codec, h *Hold) {
		codec.Whole(c, &h.Subject)
		codec.Whole(c, &h.Index)
	})
}

// Ask is an operator's request for a View, with any holds to place or release. It is
// repeated until a view confirms them.
type Ask struct {
	// Number rises with each order of an operator's boot, and is 0 in a mere question.
	Number         uint64
	Place, Release []Hold
}

// Fields implements codec.Value.
func (m *Ask) Fields(c *codec.Codec) {
	kindAsk.fields(c)
	codec.Whole(c, &m.Number)
	Holds(c, &m.Place)
	Holds(c, &m.Release)
}

// View is an agent's picture of its zone. Only a leader with a certificate fills in more
// than its own health.
type View struct {
	Term                   uint64
	Recovered, DiskFailing bool
	Certificate            *node.Certificate
	// Holds, and each site's Saved, are as certified.
	Holds []Hold
	// Changing says that other holds are on their way to being certified.
	Changing bool
	// Ordered is the Number of the asker's latest order, once an epoch proposed after it is certified.
	Ordered uint64
	// Now is the agent's clock.
	Now    node.Time
	Relays []RelayView
	Sites  []SiteView
}

// RelayView is what the leader last heard from a relay.
type RelayView struct {
	Group                plan.Group
	Epoch                uint64
	Lease, RoundTrip     time.Duration
	Silent, Busy, Pinned bool
	// Settled says that no grant on its way can have moved it since.
	Settled bool
	// Moved is when it came onto the group, by the leader's clock.
	Moved node.Time
}

// SiteView is what the leader knows of a site.
type SiteView struct {
	Saved node.Change
	// Cap is the level that the zone is prepared for.
	Cap     plan.Level
	Promise time.Duration
}

// Fields implements codec.Value.
func (m *View) Fields(c *codec.Codec) {
	kindView.fields(c)
	codec.Whole(c, &m.Term)
	codec.Flags(c, &m.Recovered, &m.DiskFailing, &m.Changing)
	codec.Whole(c, &m.Now)
	codec.Optional(c, &m.Certificate, certificate)
	Holds(c, &m.Holds)
	codec.Whole(c, &m.Ordered)
	codec.List(c, &m.Relays, func(c *codec.Codec, r *RelayView) {
		codec.Whole(c, &r.Group)
		codec.Whole(c, &r.Epoch)
		codec.Whole(c, &r.Lease)
		codec.Whole(c, &r.RoundTrip)
		codec.Whole(c, &r.Moved)
		codec.Flags(c, &r.Silent, &r.Busy, &r.Pinned, &r.Settled)
	})
	codec.List(c, &m.Sites, func(c *codec.Codec, s *SiteView) {
		Change(c, &s.Saved)
		codec.Whole(c, &s.Cap)
		codec.Whole(c, &s.Promise)
	})
}
