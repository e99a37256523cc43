package standing

import (
	"context"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/dispatch"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// chooseKeepers returns the zones that are to keep an order or its cancelling, and whether enough have it already. It needs the lock.
func (d *Client) chooseKeepers(order wire.Note) (chosen []*picture.Zone, enough bool) {
	now, wanted := time.Now(), min(leastLogs, len(d.watcher.InService))
	var able []*picture.Zone
	for _, z := range d.watcher.Zones {
		switch _, outcome := z.Book.Enter(order, z.Plan.Index); {
		case z.State(now, 0) != picture.Live || z.Plan.Retired || outcome == wire.NoRoom:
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

// FindKeepers has more zones keep an order that was given while too few had a leader. It waits for a second look,
// so that an API that was cut off hears of any cancelling first. It needs the lock.
func (d *Client) FindKeepers() {
	for edition, waited := range d.unkept {
		k, known := d.knownOrders()[edition]
		keepers, enough := d.chooseKeepers(k.Note)
		if !known || enough || k.Cancelled() || timeIsUp(k) {
			delete(d.unkept, edition)
			continue
		}
		d.unkept[edition] = len(keepers) > 0 && !waited
		if waited {
			go dispatch.InTurns(len(keepers), func(i int) {
				d.deliver(context.Background(), keepers[i], wire.Ask{Owed: []wire.Note{k.Note}}, len(keepers))
			})
		}
	}
}
