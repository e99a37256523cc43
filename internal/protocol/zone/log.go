package zone

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// log is the zone's log as its leader has it.
type log struct {
	// saved is the state as certified; flight is the entry on its way, if any.
	saved, flight *ledger.Entry
	certificate   *node.Certificate
	// flown is when the entry in flight was proposed.
	flown node.Time
	// yields is set if it changes nothing but sites' statuses. flying counts it, and any such entry that it has overtaken.
	yields bool
	flying uint64
	// proof has the certificate, and the vouchers for its notices.
	proof *wire.Proof
	// ordered is the last epoch of this term with an operator's deed.
	ordered uint64
	// regrouped has the last epoch of this term that gave each relay another group.
	regrouped []uint64
}

// proposed begins an entry's flight. One with a countdown must keep its place, since endsLeases goes by it.
func (g *log) proposed(now node.Time, entry *ledger.Entry, idle bool) {
	g.flight, g.flown = entry, now
	g.yields = idle && entry.Countdowns == ledger.Countdowns{}
	g.flying++
}

// fold saves the entry in flight, once it is certified.
func (g *log) fold() { g.saved.Fold(g.flight) }

// certified ends its flight.
func (g *log) certified(proof *wire.Proof) {
	if len(g.flight.Notes) > 0 {
		g.ordered = proof.Certificate.Epoch
	}
	g.noteGroups(&proof.Certificate)
	g.proof, g.certificate, g.flight = proof, &proof.Certificate, nil
	g.yields, g.flying = false, 0
}

func (g *log) noteGroups(c *node.Certificate) {
	if g.certificate == nil {
		g.regrouped = make([]uint64, len(c.Groups))
		return
	}
	for r, group := range c.Groups {
		if group != g.certificate.Groups[r] {
			g.regrouped[r] = c.Epoch
		}
	}
}

// regroups reports whether the epoch in flight names other groups than the last.
func (g *log) regroups() bool {
	return g.flight != nil && !slices.Equal(g.flight.Groups, g.saved.Groups)
}

// nextEpoch is that of the next entry to be proposed.
func (g *log) nextEpoch() uint64 { return g.certificate.Epoch + g.flying + 1 }

// endsLeases reports whether a later leader may find an entry by which no more lease is granted.
func (g *log) endsLeases() bool {
	return g.saved.Countdowns.Leases.Set || g.flight != nil && g.flight.Countdowns.Leases.Set
}
