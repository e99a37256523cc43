package standing

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// WaiverRounds is how many rounds pass between looks at the waivers.
const WaiverRounds = 5

// ReviewWaivers cancels each waiver whose change of plan is no longer under way. A zone that has the new plan has ended it already,
// but not one whose change was abandoned, nor one that only keeps it for others. It needs the lock.
func (d *Client) ReviewWaivers() {
	for edition, k := range d.knownOrders() {
		if k.Waives() && !k.Cancelled() && (!k.Over || d.lingers(edition)) {
			go d.reviewWaiver(k.Note)
		}
	}
}

func (d *Client) lingers(edition uint64) bool {
	return slices.ContainsFunc(d.watcher.Zones, func(z *picture.Zone) bool {
		note, _ := z.Book.Edition(edition)
		return note.Orders()
	})
}

func (d *Client) reviewWaiver(waiver wire.Note) {
	if d.UnderWay(waiver.Terms) {
		return
	}
	d.watcher.Lock()
	defer d.watcher.Unlock()
	d.remember(waiver.Cancelling(wire.Author{Reason: "its change of plan is not under way, as the folder of " + d.self.String() + " shows", At: time.Now().Unix()}))
}
