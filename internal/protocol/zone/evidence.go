package zone

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// hearEvidence hands the record an earlier leader's certificate that a relay has moved under. Each relay has one to give.
func (l *Leader) hearEvidence(body codec.Value) {
	m, ok := body.(*wire.MovedUnder)
	if !ok || len(l.recalled) >= len(l.leases.relays) || slices.Contains(l.recalled, m.Certificate.Epoch) {
		return
	}
	if c := &m.Certificate; c.Term < l.term && c.Verify(l.cfg.Keys, l.cfg.Plan, l.zone.Index, l.zone.Agents) {
		l.recalled = append(l.recalled, c.Epoch)
		l.cfg.Outside.Emit(node.Recalled{Certificate: *c})
	}
}
