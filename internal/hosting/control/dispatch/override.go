package dispatch

import (
	"context"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Override is a supervisor's word to restore reclosing despite holds. It follows the order that it comes with, and is not passed on.
type Override struct {
	client *Client
	who    wire.Author
	// known numbers each zone's last deed when the request came. No later hold is overridden. It is empty in a request with no such word.
	known map[*picture.Zone]uint64
	// failed has the outcome in each zone that has not taken it. The watcher's lock guards it.
	failed map[string]reply.Ordered
}

// Overriding is called as a request comes.
func (d *Client) Overriding(ctx context.Context, despiteHolds bool, who wire.Author, zones []*picture.Zone) Override {
	o := Override{d, who, map[*picture.Zone]uint64{}, map[string]reply.Ordered{}}
	if !despiteHolds {
		return o
	}
	d.watcher.LookFirst(ctx, zones...)
	d.watcher.Lock()
	defer d.watcher.Unlock()
	for _, z := range zones {
		if z.View != nil {
			o.known[z] = z.View.Began + z.View.Count
		}
	}
	return o
}

// GiveAll is give for each zone that a standing order lists.
func (o Override) GiveAll(ctx context.Context, orders ...wire.Note) {
	zones := o.client.watcher.ZonesWhere(func(z *picture.Zone) bool {
		listed := slices.ContainsFunc(orders, func(n wire.Note) bool { return n.Zones.Has(z.Plan.Index) && z.HasLogged(n) })
		return listed && len(z.Crews()) > 0 && !z.Stale
	})
	InTurns(len(zones), func(i int) { o.Give(ctx, zones[i]) })
}

// Give is for a held zone that has logged the order. One that another order keeps in its mode is told too, so that it knows a repeat.
func (o Override) Give(ctx context.Context, z *picture.Zone) {
	d := o.client
	if o.known[z] == 0 {
		return
	}
	origin := d.OriginOf(ctx)
	if origin.Key != 0 {
		origin.Key = ^origin.Key // the log has the order itself under the key
	}
	err := o.send(WithOrigin(ctx, origin), z)
	if err == nil {
		return
	}
	d.watcher.Lock()
	defer d.watcher.Unlock()
	outcome := describe.OutcomeOfError(z, time.Now(), err)
	outcome.Why = "it has the order, but " + describe.WhyKept(z) + ". Of the override: " + outcome.Why
	if z.Kept() {
		o.failed[z.Plan.Name] = outcome
	}
}

// send refuses an override if this API has heard of a hold only since its ticket, whoever placed that. The request may
// have been held up on its way, and its supervisor can then have known nothing of the hold.
func (o Override) send(ctx context.Context, z *picture.Zone) error {
	d := o.client
	origin, heard := d.OriginOf(ctx).ByTicket(), o.lastHoldHeard(z)
	if heard > origin.CrossedBy() {
		return reply.Refuse(reply.Superseded, "%s may have been held since the override was given; give it anew if it is still meant", z.Plan.Name)
	}
	if !origin.Renew(heard) {
		return reply.Refuse(reply.Late, "%s may have been held since the ticket; if the override is still meant, repeat it with this answer's ticket", z.Plan.Name)
	}
	view, err := d.Order(ctx, z, wire.Ask{Despite: o.known[z], Author: o.who})
	if err == nil {
		d.watcher.Reach(ctx, z, view.Certificate.Epoch)
	}
	return err
}

// lastHoldHeard is when this API first heard of the newest hold that would be overridden, or 0. The zone itself guards any later one.
func (o Override) lastHoldHeard(z *picture.Zone) (heard node.Time) {
	d := o.client
	d.watcher.Lock()
	defer d.watcher.Unlock()
	for _, note := range z.Book.Standing() {
		if number := z.View.Began + note.Placed; note.Subject.KeepsMode() && number <= o.known[z] {
			heard = max(heard, d.lineOf(z).deeds.firstOf(number))
		}
	}
	return heard
}

// Amend puts its failures among the order's outcomes.
func (o Override) Amend(outcomes []reply.Ordered) {
	for i := range outcomes {
		if failure, failed := o.failed[outcomes[i].Zone]; failed {
			outcomes[i] = failure
		}
	}
}
