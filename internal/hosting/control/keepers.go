package control

import (
	"context"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// chooseKeepers returns the zones that are to keep an order or its cancelling, and whether enough have it already. It needs the lock.
func (d *Client) chooseKeepers(order wire.Note) (chosen []*zone, enough bool) {
	now, wanted := time.Now(), min(leastLogs, len(d.inService))
	var able []*zone
	for _, z := range d.zones {
		switch _, outcome := z.book.Enter(order, z.plan.Index); {
		case z.state(now, 0) != Live || z.plan.Retired || outcome == wire.NoRoom:
		case outcome == wire.Taken:
			able = append(able, z)
		default:
			wanted--
		}
	}
	// They are far apart in the plan, since neighbours share their machines.
	wanted, enough = min(wanted, len(able)), wanted <= 0
	for i := range wanted {
		chosen = append(chosen, able[(int(order.Edition%uint64(len(able)))+i*len(able)/wanted)%len(able)])
	}
	return chosen, enough
}

// findKeepers has more zones keep an order that was given while too few had a leader. It waits for a second look,
// so that an API that was cut off hears of any cancelling first. It needs the lock.
func (d *Client) findKeepers() {
	for edition, waited := range d.unkept {
		k, known := d.knownOrders()[edition]
		keepers, enough := d.chooseKeepers(k.Note)
		if !known || enough || k.Cancelled() || timeIsUp(k) {
			delete(d.unkept, edition)
			continue
		}
		d.unkept[edition] = len(keepers) > 0 && !waited
		if waited {
			go inTurns(len(keepers), func(i int) {
				d.deliver(context.Background(), keepers[i], wire.Ask{Owed: []wire.Note{k.Note}}, len(keepers))
			})
		}
	}
}
