package control

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// This file gives standing orders.

// ModeRequest is an order for a mode. With an ID it stands.
type ModeRequest struct {
	Mode string
	// Zones are names, or nil for every feeder that has the mode.
	Zones []string
	wire.Author
	ID          string
	From, Until time.Time
	// Turn and Change are as in wire.Terms.
	Turn   int
	Change uint64
	// DespiteHolds restores reclosing on held feeders too.
	DespiteHolds bool
	// Barred says why each of some zones is not to be given an order with no ID.
	Barred map[string]string
}

func millis(t time.Time) int64 {
	if t.IsZero() {
		return 0
	}
	return max(1, t.UnixMilli())
}

// note is the standing order as a log has it, in a new edition. A client's key gives the same one at every API.
func (r ModeRequest) note(list orderList, key uint64) wire.Note {
	var zones []int
	for _, z := range list.all() {
		zones = append(zones, z.plan.Index)
	}
	return wire.Note{
		Hold: wire.Hold{Subject: wire.StandingOrder}, Author: r.Author, ID: r.ID,
		Terms: wire.Terms{Edition: editionBy(key), Mode: r.Mode, Zones: wire.SetOf(zones...), All: r.Zones == nil, From: millis(r.From), Until: millis(r.Until), Turn: r.Turn, Change: r.Change},
	}
}

// editionBy is the edition of an order that a request is the first to give. An earlier version kept no more of its key.
func editionBy(key uint64) uint64 { return 1 + key%wire.MaxBase }

// GiveOrder gives an order that stands. It waits for the feeders that can follow it now, and the rest do so by themselves.
func (d *Client) GiveOrder(ctx context.Context, request ModeRequest) (Ordering, error) {
	list, err := d.listFor(request)
	if err != nil {
		return Ordering{}, err
	}
	key, override := d.keyOf(ctx), d.overriding(ctx, request.DespiteHolds, request.Author, list.zones)
	order, err := d.admitOrder(ctx, request.note(list, key), key, list)
	if err != nil {
		return Ordering{}, err
	}
	zones, read, sent := list.all(), d.next(), time.Now()
	missed := d.spread(ctx, order, zones)
	override.giveAll(ctx, order)
	result := Ordering{Mode: order.Mode, ID: order.ID}
	result.Zones = d.awaitOutcomes(ctx, order, zones, func(z *zone) Ordered { return z.judgeOrder(order, read) })
	override.amend(result.Zones)
	result.Zones = append(result.Zones, list.bad...)
	full := d.zonesWhere(func(z *zone) bool { return len(z.crowdedOut) > 0 && order.Zones.Has(z.plan.Index) })
	d.awaitWarnings(ctx, append(missed, full...), sent)
	return result, result.conclude(d.orderStands(order, read), nil)
}

// admitOrder returns the edition that is to be given: the one that stands already, if this is its repeat.
func (d *Client) admitOrder(ctx context.Context, order wire.Note, key uint64, list orderList) (wire.Note, error) {
	d.mu.Lock()
	inUse := len(d.withID(order.ID)) > 0 // another API may have cancelled it just now
	d.mu.Unlock()
	d.lookFirst(ctx, d.zonesWhere(func(z *zone) bool { return inUse || z.unread() })...)
	if err := d.inTurn(ctx, order.ID, true); err != nil {
		return order, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	given := withKey(d.withID(order.ID), key)
	if len(given) > 0 && !given[0].Cancelled() {
		return given[0].Note, nil // the same request again is no new word
	}
	if len(given) > 0 || d.cancellings.have(key) {
		return order, Refuse(Superseded, "the order %s was given, and has been cancelled since; give it anew if it is still meant", order.ID)
	}
	if origin := d.originOf(ctx).asFirstGiven(); origin.First != nil && d.cancelledSince(order, origin.crossedBy()) {
		return order, Refuse(Superseded, "the order %s may have been cancelled since this request was first given; give it anew if it is still meant", order.ID)
	}
	order, err := d.editionOf(order, list)
	if err == nil {
		order = d.withWord(order, key, 0)
		d.remember(order)
	}
	return order, err
}

// cancelledSince reports whether a cancelling overrules an order that was given at an instant.
// One that may be forgotten counts too, unless the order is for fire. It needs the lock.
func (d *Client) cancelledSince(order wire.Note, given node.Time) bool {
	order.Said = d.date().Add(given - d.node.Now()).UnixMilli()
	forgets := func(z *zone) bool { return z.book.ForgetsEndsSince(order.Said / 1000) }
	if !plan.ForFire(order.Mode) && slices.ContainsFunc(d.zones, forgets) {
		return true
	}
	return slices.ContainsFunc(d.withID(order.ID), func(k operator.Known) bool { return k.Overrules(order) })
}

// editionOf needs the lock.
func (d *Client) editionOf(order wire.Note, list orderList) (wire.Note, error) {
	var refusal error
	for _, old := range d.withID(order.ID) {
		terms := order.Terms
		terms.Edition, terms.All = old.Edition, old.All
		if d.remaining(old.Zones) == terms.Zones {
			terms.Zones = old.Zones
		}
		switch {
		case old.Cancelled() || timeIsUp(old):
		case old.Terms == terms && old.By == order.By:
			if old.Unsaved {
				old.At = order.At
			}
			return old.Note, nil
		default:
			refusal = Refuse(AnothersOrder, "nothing is ordered, since %s has that id, with another owner, mode, list or time; give a new id, and then cancel the old one", describe(old.Note))
		}
	}
	hasRoom := func(z *zone) bool {
		_, outcome := z.book.Enter(order, z.plan.Index)
		return outcome != wire.NoRoom
	}
	unsaved := slices.DeleteFunc(d.knownOrders().Sorted(), func(k operator.Known) bool { return !k.Unsaved })
	switch {
	case refusal != nil:
	case !slices.ContainsFunc(list.zones, hasRoom):
		refusal = Refuse(TooManyOrders, "nothing is ordered, since each of those feeders has %d standing orders; cancel one", ledger.MostOrders)
	case len(unsaved) >= ledger.MostOrders && !slices.ContainsFunc(d.zones, func(z *zone) bool { return !z.stale }):
		refusal = Refuse(TooManyOrders, "nothing is ordered, since no zone has a leader, and %d orders wait for one already", len(unsaved))
	}
	return order, refusal
}

// remaining is a list less the feeders that have been removed since.
func (d *Client) remaining(list wire.ZoneSet) wire.ZoneSet {
	removed := func(zone int) bool { return zone < len(d.zones) && d.zones[zone].plan.Retired }
	return wire.SetOf(slices.DeleteFunc(slices.Collect(list.All()), removed)...)
}

// withID returns the editions that have had an ID, oldest first. It needs the lock.
func (d *Client) withID(id string) []operator.Known {
	return slices.DeleteFunc(d.knownOrders().Sorted(), func(k operator.Known) bool { return k.ID != id })
}

// withKey returns those of some editions that a request has been about.
func withKey(editions []operator.Known, key uint64) []operator.Known {
	return those(editions, func(k operator.Known) bool { return k.Words.Has(key) || k.Edition == editionBy(key) })
}

func those(editions []operator.Known, fits func(operator.Known) bool) []operator.Known {
	return slices.DeleteFunc(slices.Clone(editions), func(k operator.Known) bool { return !fits(k) })
}

// timeIsUp goes by any zone's clock, or this API's. It ends nothing.
func timeIsUp(k operator.Known) bool {
	return k.Over || k.Until != 0 && k.Until <= time.Now().UnixMilli()
}

// saved reports whether any zone's log has an order, or its cancelling if it is that. It needs the lock.
func (d *Client) saved(order wire.Note) bool {
	return slices.ContainsFunc(d.zones, func(z *zone) bool { return z.hasLogged(order) })
}

// overruled reports whether the client has given up an order that no log has, for a later cancelling. It needs the lock.
func (d *Client) overruled(order wire.Note) bool {
	return !d.saved(order) && slices.ContainsFunc(d.zones, func(z *zone) bool {
		_, overruled := z.book.Overrules(order)
		return overruled
	})
}

func (z *zone) hasLogged(order wire.Note) bool {
	note, has := z.book.Edition(order.Edition)
	return has && (order.Lifted == 0 || note.Lifted != 0)
}

const notSaved = "is in NO zone's log yet. This API goes on trying until it stops, so repeat it"

// orderStands begins the answer to a standing order, or to its cancelling. Only a log that has answered since a reading can vouch for either.
func (d *Client) orderStands(order wire.Note, read uint64) string {
	d.mu.Lock()
	defer d.mu.Unlock()
	vouches := func(z *zone) bool { return z.hasLogged(order) && z.state(time.Now(), read) == Live }
	switch saved := d.saved(order); {
	case d.overruled(order):
		return "the order " + order.ID + " is cancelled"
	case order.Cancelled() && !saved:
		return fmt.Sprintf("the cancelling of %s %s", order.ID, notSaved)
	case !saved:
		return fmt.Sprintf("the order %s %s", order.ID, notSaved)
	case !slices.ContainsFunc(d.zones, vouches):
		return "it is NOT known whether the order " + order.ID + " still stands, since no zone that had it answers. Repeat the command"
	case d.knownOrders()[order.Edition].Cancelled():
		return "the order " + order.ID + " is cancelled"
	}
	return "the order " + order.ID + " stands" + window(order)
}

// awaitOutcomes judges some zones until waiting can bring none of them further.
func (d *Client) awaitOutcomes(ctx context.Context, order wire.Note, zones []*zone, judge func(*zone) Ordered) []Ordered {
	outcomes := make([]Ordered, len(zones))
	d.awaitZones(ctx, func() (open []*zone) {
		unsaved := !d.saved(order) && !d.overruled(order)
		for i, z := range zones {
			outcomes[i] = judge(z)
			if outcomes[i].open || unsaved {
				open = append(open, z)
			}
		}
		return open
	})
	return outcomes
}

// unread reports whether the client has only just started, and has yet to hear what orders the zone's log has.
func (z *zone) unread() bool { return z.view == nil && !z.stale && !z.unbegun(time.Now()) }

func (d *Client) zonesWhere(fits func(*zone) bool) []*zone {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(d.zones), func(z *zone) bool { return !fits(z) })
}

// unheard names the zones that have not answered a reading. It needs the lock.
func (d *Client) unheard(read uint64) []string {
	names := []string{}
	for _, z := range d.inService {
		if z.state(time.Now(), read) != Live {
			names = append(names, z.plan.Name)
		}
	}
	return names
}

// describe names a standing order for people.
func describe(order wire.Note) string {
	return fmt.Sprintf("the order %s for %s by %s", order.ID, order.Mode, cmp.Or(order.By, "someone who gave no name"))
}

func window(order wire.Note) (text string) {
	if order.From != 0 {
		text = " from " + instant(order.From)
	}
	if order.Waives() {
		return " until the change of plan is over"
	}
	if order.Until != 0 {
		return text + " until " + instant(order.Until)
	}
	return text + " until it is cancelled"
}

func instant(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339) }
