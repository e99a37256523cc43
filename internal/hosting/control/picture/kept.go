package picture

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
	leader "github.com/epochrelay/epochrelay/internal/protocol/zone"
)

// Holds keep a feeder from restoring reclosing, by the rule in zone/crews.go.

// Kept reports whether only holds keep the zone in the mode that it is bound for.
func (z *Zone) Kept() bool { return z.View != nil && z.View.Modes.Kept }

// AskedMode is the mode that the zone's orders come to.
func (z *Zone) AskedMode() int {
	m := z.View.Modes
	if !m.Kept {
		return m.Ordered
	}
	return leader.Asked(z.Plan, z.Book, m.Ordered, m.Plain)
}

// Crews returns the holds on the feeder and its relays, and their tags.
func (z *Zone) Crews() ledger.Book {
	return slices.DeleteFunc(z.Book.Standing(), func(n wire.Note) bool { return !n.Subject.KeepsMode() })
}

// Tagged names the relays that last showed a hot-line tag.
func (z *Zone) Tagged() []string { return z.relaysWith(wire.Note.IsShownTag) }

// TagsUnread names those that could not be read when the feeder was to restore reclosing, and have not been since.
func (z *Zone) TagsUnread() []string { return z.relaysWith(wire.Note.IsUnreadTag) }

func (z *Zone) relaysWith(fits func(wire.Note) bool) (names []string) {
	for _, note := range z.Crews() {
		if fits(note) {
			names = append(names, z.HoldOf(note).Relay)
		}
	}
	return names
}

// SparesNow reports whether the zone is at rest, and would let a relay be declared out.
func (z *Zone) SparesNow(r int) bool {
	m := z.View.Modes
	return z.AtRest() && m.In == z.Goal() && m.Serves == 0 && m.Out == 0 && leader.SparesAtRest(z.Plan, m.In, r)
}

// LastEnded returns the standing order whose end a kept zone has yet to follow, unless an order with no ID has come since.
func (z *Zone) LastEnded() (order wire.Note, found bool) {
	if !z.Kept() {
		return order, false
	}
	plain, _ := z.Book.LastMode()
	for _, note := range z.Book.StandingOrders() {
		mode, _ := z.Plan.Takes(note.Mode)
		if note.Started != 0 && mode == z.View.Modes.Ordered && note.Lifted > max(plain.Placed, order.Lifted) {
			order, found = note, true
		}
	}
	return order, found
}

// Lingers reports whether the zone is kept in the mode of an order that has ended.
func (z *Zone) Lingers(k operator.Known) bool {
	order, found := z.LastEnded()
	return found && order.Edition == k.Edition
}
