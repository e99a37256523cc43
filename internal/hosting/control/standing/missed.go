package standing

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// An order that has ended is passed on to no zone. One that never got it would have no trace of it in its record.

// Misses finds those orders, each once for each zone. The zero value has looked at none.
type Misses struct {
	// unchecked has, for each order for fire that has ended, the zones on its list that have not been heard since.
	unchecked map[uint64][]int
}

// Find tells of each that is new. It needs the lock.
func (m *Misses) Find(d *Client, now time.Time, tell func(*picture.Zone, node.Order)) {
	unchecked := map[uint64][]int{}
	for edition, k := range d.knownOrders() {
		if !k.Ended() || !plan.ForFire(k.Mode) {
			continue
		}
		zones, seen := m.unchecked[edition]
		if !seen {
			zones = slices.Collect(k.Zones.All())
		}
		unchecked[edition] = slices.DeleteFunc(zones, func(index int) bool {
			if index >= len(d.watcher.Zones) {
				return true
			}
			z := d.watcher.Zones[index]
			_, has := z.Book.Edition(edition)
			heard := z.State(now, 0) == picture.Live
			if heard && !has && !z.Book.MayHaveForgotten(k.Note) {
				tell(z, missedOrder(k.Note))
			}
			return heard || has
		})
	}
	m.unchecked = unchecked
}

func missedOrder(n wire.Note) node.Order {
	order := node.Order{ID: n.ID, Edition: n.Edition, Mode: n.Mode, State: node.OrderEnded, From: node.FromMillis(n.From), Until: node.FromMillis(n.Until), Given: n.Deed()}
	if n.Cancelled() {
		order.State, order.Cancelled = node.OrderCancelled, n.Lifter.Deed()
	}
	return order
}
