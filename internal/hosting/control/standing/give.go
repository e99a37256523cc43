package standing

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/dispatch"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

func millis(t time.Time) int64 {
	if t.IsZero() {
		return 0
	}
	return max(1, t.UnixMilli())
}

// noteOf is the standing order as a log has it, in a new edition. A client's key gives the same one at every API.
func noteOf(r dispatch.ModeRequest, list dispatch.OrderList, key uint64) wire.Note {
	var zones []int
	for _, z := range list.All() {
		zones = append(zones, z.Plan.Index)
	}
	return wire.Note{
		Hold: wire.Hold{Subject: wire.StandingOrder}, Author: r.Author, ID: r.ID,
		Terms: wire.Terms{Edition: editionBy(key), Mode: r.Mode, Zones: wire.SetOf(zones...), All: r.Zones == nil, From: millis(r.From), Until: millis(r.Until), Turn: r.Turn, Change: r.Change},
	}
}

// editionBy is the edition of an order that a request is the first to give. An earlier version kept no more of its key.
func editionBy(key uint64) uint64 { return 1 + key%wire.MaxBase }

// GiveOrder gives an order that stands. It waits for the feeders that can follow it now, and the rest do so by themselves.
func (d *Client) GiveOrder(ctx context.Context, request dispatch.ModeRequest) (reply.Ordering, error) {
	list, err := d.dispatcher.ListFor(request)
	if err != nil {
		return reply.Ordering{}, err
	}
	key, override := d.dispatcher.KeyOf(ctx), d.dispatcher.Overriding(ctx, request.DespiteHolds, request.Author, list.Zones)
	order, err := d.admitOrder(ctx, noteOf(request, list, key), key, list)
	if err != nil {
		return reply.Ordering{}, err
	}
	zones, read, sent := list.All(), d.watcher.Next(), time.Now()
	missed := d.spread(ctx, order, zones)
	override.GiveAll(ctx, key, order)
	result := reply.Ordering{Mode: order.Mode, ID: order.ID}
	result.Zones = d.awaitOutcomes(ctx, order, zones, func(z *picture.Zone) reply.Ordered { return describe.JudgeOrder(z, time.Now(), order, read) })
	override.Amend(result.Zones)
	result.Zones = append(result.Zones, list.Bad...)
	full := d.watcher.ZonesWhere(func(z *picture.Zone) bool { return len(d.errandsOf(z).crowdedOut) > 0 && order.Zones.Has(z.Plan.Index) })
	d.awaitWarnings(ctx, append(missed, full...), sent)
	return result, result.Conclude(d.orderStands(order, read), nil)
}

// admitOrder returns the edition that is to be given: the one that stands already, if this is its repeat.
func (d *Client) admitOrder(ctx context.Context, order wire.Note, key uint64, list dispatch.OrderList) (wire.Note, error) {
	d.watcher.Lock()
	inUse := len(d.withID(order.ID)) > 0 // another API may have cancelled it just now
	d.watcher.Unlock()
	d.watcher.LookFirst(ctx, d.watcher.ZonesWhere(func(z *picture.Zone) bool { return inUse || z.Unread() })...)
	if err := d.inTurn(ctx, order.ID, true); err != nil {
		return order, err
	}
	d.watcher.Lock()
	defer d.watcher.Unlock()
	given := withKey(d.withID(order.ID), key)
	if len(given) > 0 && !given[0].Cancelled() {
		return given[0].Note, nil // the same request again is no new word
	}
	if len(given) > 0 || d.cancellings.have(key) {
		return order, reply.Refuse(reply.Superseded, "the order %s was given, and has been cancelled since; give it anew if it is still meant", order.ID)
	}
	if origin := d.dispatcher.OriginOf(ctx).AsFirstGiven(); origin.First != nil && d.cancelledSince(order, origin.CrossedBy()) {
		return order, reply.Refuse(reply.Superseded, "the order %s may have been cancelled since this request was first given; give it anew if it is still meant", order.ID)
	}
	order, err := d.editionOf(order, list)
	if err == nil {
		order = d.withWord(order, key, d.dispatcher.AgeOf(ctx))
		d.remember(order)
	}
	return order, err
}

// cancelledSince reports whether a cancelling overrules an order that was given at an instant.
// One that may be forgotten counts too, unless the order is for fire. It needs the lock.
func (d *Client) cancelledSince(order wire.Note, given node.Time) bool {
	order.Said = d.date().Add(given - d.node.Now()).UnixMilli()
	forgets := func(z *picture.Zone) bool { return z.Book.ForgetsEndsSince(order.Said / 1000) }
	if !plan.ForFire(order.Mode) && slices.ContainsFunc(d.watcher.Zones, forgets) {
		return true
	}
	return slices.ContainsFunc(d.withID(order.ID), func(k operator.Known) bool { return k.Overrules(order) })
}

// Foresee returns the refusal that an order would get for its ID, or for want of room. It needs the lock.
func (d *Client) Foresee(request dispatch.ModeRequest, list dispatch.OrderList) error {
	_, err := d.editionOf(noteOf(request, list, 0), list)
	return err
}

// editionOf needs the lock.
func (d *Client) editionOf(order wire.Note, list dispatch.OrderList) (wire.Note, error) {
	var refusal error
	for _, old := range d.withID(order.ID) {
		terms := order.Terms
		terms.Edition, terms.All = old.Edition, old.All
		if d.remaining(old.Zones) == terms.Zones {
			terms.Zones = old.Zones
		}
		switch {
		case old.Cancelled() || timeIsUp(old):
		case old.Terms == terms && old.Is(order.Author):
			if old.Unsaved {
				old.At = order.At
			}
			return old.Note, nil
		default:
			refusal = reply.Refuse(reply.AnothersOrder, "nothing is ordered, since %s has that id, with another owner, mode, list or time; give a new id, and then cancel the old one", reply.NameOrder(old.Note))
		}
	}
	hasRoom := func(z *picture.Zone) bool {
		_, outcome := z.Book.Enter(order, z.Plan.Index)
		return outcome != wire.NoRoom
	}
	unsaved := slices.DeleteFunc(d.knownOrders().Sorted(), func(k operator.Known) bool { return !k.Unsaved })
	switch {
	case refusal != nil:
	case !slices.ContainsFunc(list.Zones, hasRoom):
		refusal = reply.Refuse(reply.TooManyOrders, "nothing is ordered, since each of those feeders has %d standing orders; cancel one", ledger.MostOrders)
	case len(unsaved) >= ledger.MostOrders && !slices.ContainsFunc(d.watcher.Zones, func(z *picture.Zone) bool { return !z.Stale }):
		refusal = reply.Refuse(reply.TooManyOrders, "nothing is ordered, since no zone has a leader, and %d orders wait for one already", len(unsaved))
	}
	return order, refusal
}

// remaining is a list less the feeders that have been removed since.
func (d *Client) remaining(list wire.ZoneSet) wire.ZoneSet {
	removed := func(zone int) bool { return zone < len(d.watcher.Zones) && d.watcher.Zones[zone].Plan.Retired }
	return wire.SetOf(slices.DeleteFunc(slices.Collect(list.All()), removed)...)
}

// withID returns the editions that have had an ID, oldest first. It needs the lock.
func (d *Client) withID(id string) []operator.Known {
	return d.knownOrders().WithID(id)
}

// withKey returns those of some editions that a request has been about.
func withKey(editions []operator.Known, key uint64) []operator.Known {
	return those(editions, func(k operator.Known) bool { return k.Words.Has(key) || k.Edition == editionBy(key) })
}

func those(editions []operator.Known, fits func(operator.Known) bool) []operator.Known {
	return slices.DeleteFunc(slices.Clone(editions), func(k operator.Known) bool { return !fits(k) })
}

// timeIsUp ends nothing.
func timeIsUp(k operator.Known) bool { return describe.TimeIsUp(k, time.Now()) }

// saved reports whether any zone's log has an order, or its cancelling if it is that. It needs the lock.
func (d *Client) saved(order wire.Note) bool {
	return slices.ContainsFunc(d.watcher.Zones, func(z *picture.Zone) bool { return z.HasLogged(order) })
}

// overruled reports whether the client has given up an order that no log has, for a later cancelling. It needs the lock.
func (d *Client) overruled(order wire.Note) bool {
	return !d.saved(order) && slices.ContainsFunc(d.watcher.Zones, func(z *picture.Zone) bool {
		_, overruled := z.Book.Overrules(order)
		return overruled
	})
}

const notSaved = "is in NO zone's log yet. This API goes on trying until it stops, so repeat it"

// orderStands begins the answer to a standing order, or to its cancelling. Only a log that has answered since a reading can vouch for either.
func (d *Client) orderStands(order wire.Note, read uint64) string {
	d.watcher.Lock()
	defer d.watcher.Unlock()
	vouches := func(z *picture.Zone) bool { return z.HasLogged(order) && z.State(time.Now(), read) == picture.Live }
	switch saved := d.saved(order); {
	case d.overruled(order):
		return "the order " + order.ID + " is cancelled"
	case order.Cancelled() && !saved:
		return fmt.Sprintf("the cancelling of %s %s", order.ID, notSaved)
	case !saved:
		return fmt.Sprintf("the order %s %s", order.ID, notSaved)
	case !slices.ContainsFunc(d.watcher.Zones, vouches):
		return "it is NOT known whether the order " + order.ID + " still stands, since no zone that had it answers. Repeat the command"
	case d.knownOrders()[order.Edition].Cancelled():
		return "the order " + order.ID + " is cancelled"
	}
	return "the order " + order.ID + " stands" + reply.Window(order)
}

// awaitOutcomes judges some zones until waiting can bring none of them further.
func (d *Client) awaitOutcomes(ctx context.Context, order wire.Note, zones []*picture.Zone, judge func(*picture.Zone) reply.Ordered) []reply.Ordered {
	outcomes := make([]reply.Ordered, len(zones))
	d.watcher.AwaitZones(ctx, func() (open []*picture.Zone) {
		unsaved := !d.saved(order) && !d.overruled(order)
		for i, z := range zones {
			outcomes[i] = judge(z)
			if outcomes[i].Open || unsaved {
				open = append(open, z)
			}
		}
		return open
	})
	return outcomes
}
