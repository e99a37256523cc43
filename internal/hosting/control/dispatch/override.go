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

// IsFor reports whether the request has such a word for a zone.
func (o Override) IsFor(z *picture.Zone) bool { return o.known[z] != 0 }

// GiveAll is Give for each zone in which a standing order has started. A cancelling must be of the one whose mode the holds keep. key is that of the request's word in it.
func (o Override) GiveAll(ctx context.Context, key uint64, orders ...wire.Note) {
	zones := o.client.watcher.ZonesWhere(func(z *picture.Zone) bool {
		hadStarted := func(order wire.Note) bool {
			note, _ := z.Book.Edition(order.Edition)
			last, _ := z.LastEnded()
			keptForAnother := order.Cancelled() && z.Kept() && last.Edition != order.Edition
			return note.Started != 0 && z.HasLogged(order) && !keptForAnother
		}
		return slices.ContainsFunc(orders, hadStarted) && len(z.Crews()) > 0 && !z.Stale
	})
	isOwn := func(n wire.Note) bool { return n.Words.EndWith(key) }
	InTurns(len(zones), func(i int) { o.give(ctx, zones[i], isOwn) })
}

// Give is for a held zone that has logged an order with no ID, as its answer shows.
func (o Override) Give(ctx context.Context, z *picture.Zone, answer *wire.View) {
	if o.IsFor(z) && o.client.watcher.Reach(ctx, z, answer.Certificate.Epoch) {
		o.give(ctx, z, func(n wire.Note) bool { return n.Subject == wire.ModeOrder && n.Placed == answer.Noted })
	}
}

// give tells even a zone that another order keeps in its mode, so that it knows a repeat. isOwn picks the request's own deeds.
func (o Override) give(ctx context.Context, z *picture.Zone, isOwn func(wire.Note) bool) {
	d := o.client
	if !o.IsFor(z) {
		return
	}
	origin := d.OriginOf(ctx)
	if origin.Key != 0 {
		origin.Key = ^origin.Key // the log has the order itself under the key
	}
	err := o.send(WithOrigin(ctx, origin), z, isOwn)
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

// send refuses an override if this API has heard of a hold or of another order only since its ticket, whoever gave that. The request may
// have been held up on its way, and its supervisor can then have known nothing of it.
func (o Override) send(ctx context.Context, z *picture.Zone, isOwn func(wire.Note) bool) error {
	d := o.client
	follows, orderHeard := o.lastOrderHeard(z, isOwn)
	origin, heard := d.OriginOf(ctx).ByTicket(), max(o.lastHoldHeard(z), orderHeard)
	if heard > origin.CrossedBy() {
		return reply.Refuse(reply.Superseded, "%s may have had a hold or another order since the override was given; give it anew if it is still meant", z.Plan.Name)
	}
	if !origin.Renew(heard) {
		return reply.Refuse(reply.Late, "%s may have had a hold or another order since the ticket; if the override is still meant, repeat it with this answer's ticket", z.Plan.Name)
	}
	view, err := d.Order(ctx, z, wire.Ask{Despite: o.known[z], Follows: follows, Author: o.who})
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

// lastOrderHeard numbers the zone's last order for a mode, and says when this API first heard of the last that is not the request's own.
// That is Never if it came after the request, or after its order. The zone itself guards against any later one.
func (o Override) lastOrderHeard(z *picture.Zone, isOwn func(wire.Note) bool) (last uint64, heard node.Time) {
	d := o.client
	d.watcher.Lock()
	defer d.watcher.Unlock()
	began, latestAllowed := z.View.Began, o.known[z]
	own := slices.DeleteFunc(slices.Clone(z.Book), func(n wire.Note) bool { return !isOwn(n) })
	if len(own) > 0 {
		latestAllowed = min(latestAllowed, began+own.Count())
	}
	switch other := z.Book.LastOrdered(z.Plan.Index, own...); {
	case other == 0:
	case began+other > latestAllowed:
		heard = node.Never
	default:
		heard = d.lineOf(z).deeds.firstOf(began + other)
	}
	return began + z.Book.LastOrdered(z.Plan.Index), heard
}

// Amend puts its failures among the order's outcomes.
func (o Override) Amend(outcomes []reply.Ordered) {
	for i := range outcomes {
		if failure, failed := o.failed[outcomes[i].Zone]; failed {
			outcomes[i] = failure
		}
	}
}
