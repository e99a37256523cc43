package picture

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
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

// Crews returns the holds on the feeder and its relays.
func (z *Zone) Crews() []reply.Hold {
	return slices.DeleteFunc(z.Holds(), func(h reply.Hold) bool { return h.Site != "" })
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
