package dispatch

import (
	"context"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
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
	view, err := d.Order(WithOrigin(ctx, origin), z, wire.Ask{Despite: o.known[z], Author: o.who})
	if err == nil {
		d.watcher.Reach(ctx, z, view.Certificate.Epoch)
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

// Amend puts its failures among the order's outcomes.
func (o Override) Amend(outcomes []reply.Ordered) {
	for i := range outcomes {
		if failure, failed := o.failed[outcomes[i].Zone]; failed {
			outcomes[i] = failure
		}
	}
}
