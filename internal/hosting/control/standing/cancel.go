package standing

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/files/words"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/dispatch"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// This file cancels standing orders. One ID may have several editions, so a cancelling first picks those that it means.

// CancelRequest asks for the end of a standing order.
type CancelRequest struct {
	ID string
	wire.Author
	// Anyones lets it be another person's. GivenAt, unless it is zero, picks one of the orders that have had the ID.
	Anyones bool
	GivenAt time.Time
	// DespiteHolds restores reclosing on held feeders too.
	DespiteHolds bool
	// May gives the caller's own refusal of an order's list.
	May func(feeders []string) error

	// age is how long ago a repeat was first given.
	age time.Duration
}

// CancelOrder ends a standing order, and waits until its feeders have the modes that are left to them.
func (d *Client) CancelOrder(ctx context.Context, request CancelRequest) (reply.Ordering, error) {
	read := d.watcher.LookFirst(ctx, d.watcher.Zones...)
	override := d.dispatcher.Overriding(ctx, request.DespiteHolds, request.Author, d.watcher.InService)
	if err := d.inTurn(ctx, request.ID, false); err != nil {
		return reply.Ordering{}, cmp.Or(d.lacksRight(request, read), err) // a repeat would not help someone with no right
	}
	request.age = d.dispatcher.AgeOf(ctx)
	if err := d.cancelUnknown(ctx, request, read); err != nil {
		return reply.Ordering{}, err
	}
	key := d.dispatcher.KeyOf(ctx)
	orders, spared, err := d.admitCancelling(request, key, read)
	if err != nil {
		return reply.Ordering{}, err
	}
	last := orders[len(orders)-1]
	result := reply.Ordering{Mode: last.Mode, ID: request.ID}
	for again := true; again; again = again && ctx.Err() == nil {
		result.Zones, again = d.cancelEditions(ctx, orders, spared, override, key, read)
	}
	override.Amend(result.Zones)
	opening := d.orderStands(last, read)
	d.watcher.Lock()
	defer d.watcher.Unlock()
	result.Message = strings.Join(slices.Concat([]string{opening}, d.stillStanding(spared), result.Remarks(nil)), ". ")
	return result, result.Failure()
}

// cancelUnknown refuses the cancelling of an ID that no log has. Some zones still log it, since the order may wait at another API.
func (d *Client) cancelUnknown(ctx context.Context, r CancelRequest, read uint64) error {
	d.watcher.Lock()
	editions, key := d.withID(r.ID), d.dispatcher.KeyOf(ctx)
	unknown := len(those(editions, operator.Known.Blank)) == len(editions) && (len(editions) > 0 || !d.cancellings.have(key))
	blank := wire.Note{Hold: wire.Hold{Subject: wire.StandingOrder}, Author: wire.Author{By: r.By}, ID: r.ID, Terms: wire.Terms{Edition: editionBy(key)}}
	blank, refusal := d.withWord(blank.Cancelling(r.Author), key, r.age), d.noSuchOrder(r.ID, read)
	d.watcher.Unlock()
	if !unknown {
		return nil
	}
	if reply.CodeOf(refusal) != reply.NotFound || !r.GivenAt.IsZero() || len(withKey(editions, key)) > 0 {
		return refusal
	}
	d.spread(ctx, blank, nil)
	d.watcher.Lock()
	defer d.watcher.Unlock()
	if !d.saved(blank) {
		return refusal
	}
	return reply.Adding(refusal, "If one of yours with that id still waits at another API, it may yet arrive, and `ctl orders` will then show it")
}

// admitCancelling returns what to send, and the other editions that are left alone on purpose.
func (d *Client) admitCancelling(r CancelRequest, key, read uint64) (orders []wire.Note, spared []operator.Known, err error) {
	d.watcher.Lock()
	defer d.watcher.Unlock()
	editions := slices.DeleteFunc(d.withID(r.ID), operator.Known.Blank)
	meant := withKey(editions, key)
	repeated := len(meant) > 0
	switch {
	case !repeated && d.cancellings.have(key), len(those(meant, operator.Known.Ended)) < len(meant):
		err = reply.Refuse(reply.Superseded, "that cancelling of %s has been overtaken by later orders; give it anew if it is still meant", r.ID)
	case !repeated:
		meant, err = d.meantBy(r, editions, read)
	}
	if err == nil {
		err = d.outsideZones(r, meant)
	}
	if err != nil {
		return nil, nil, err
	}
	anotherStands := slices.ContainsFunc(editions, func(k operator.Known) bool { return !describe.Among(meant, k.Note) && !k.Ended() })
	for _, k := range meant {
		order := cancelling(k, r.Author)
		if !repeated && r.mayEnd(k) {
			order = d.withWord(order, key, r.age)
		}
		if !r.GivenAt.IsZero() && (anotherStands || timeIsUp(k)) {
			order.Said = k.Said // so that it overrules no other edition
		}
		d.remember(order)
		orders = append(orders, order)
	}
	spared = those(editions, func(k operator.Known) bool {
		return !describe.Among(meant, k.Note) && (timeIsUp(k) || !r.GivenAt.IsZero() || !r.mayEnd(k))
	})
	return orders, spared, nil
}

// lacksRight gives the refusal of a cancelling whose author may not end the order, if that is so.
func (d *Client) lacksRight(r CancelRequest, read uint64) error {
	d.watcher.Lock()
	defer d.watcher.Unlock()
	meant, err := d.meantBy(r, slices.DeleteFunc(d.withID(r.ID), operator.Known.Blank), read)
	if reply.CodeOf(err) == reply.AnothersOrder {
		return err
	}
	return d.outsideZones(r, meant)
}

func (d *Client) outsideZones(r CancelRequest, meant []operator.Known) error {
	for _, k := range meant {
		if err := r.May(d.names.NamesOf(slices.Collect(k.Zones.All()))); err != nil {
			return err
		}
	}
	return nil
}

func (r CancelRequest) mayEnd(k operator.Known) bool {
	return ledger.MayEnd(k.Note, r.Author, r.Anyones)
}

// meantBy picks the editions that a new cancelling is about. One whose time is up may be guarding a crew, so it is not
// meant once the ID has passed to a later order. If none stands, the end of the last is repeated. It needs the lock.
func (d *Client) meantBy(r CancelRequest, editions []operator.Known, read uint64) ([]operator.Known, error) {
	editions = those(editions, func(k operator.Known) bool { return r.GivenAt.IsZero() || k.At == r.GivenAt.Unix() })
	if len(editions) == 0 {
		return nil, d.noSuchOrder(r.ID, read)
	}
	open := those(editions, func(k operator.Known) bool { return len(d.concerned(k)) > 0 })
	own, last := those(open, r.mayEnd), editions[len(editions)-1]
	overdue := those(own, func(k operator.Known) bool { return timeIsUp(k) && !k.Cancelled() })
	replaced := those(overdue, func(old operator.Known) bool {
		return slices.ContainsFunc(editions, func(k operator.Known) bool {
			return r.mayEnd(k) && k.Said > old.Said && k.Until != old.Until
		})
	})
	switch meant := those(own, func(k operator.Known) bool { return !describe.Among(replaced, k.Note) }); {
	case len(meant) > 0:
		return meant, nil
	case len(own) > 0 && !r.GivenAt.IsZero(): // both are from one second, so nothing else can name it
		return own, nil
	case len(own) > 0:
		return nil, reply.Refuse(reply.WhichOrder, "the last order %s has ended already, and nothing more is cancelled. %s", r.ID, strings.Join(d.stillStanding(own), ". "))
	case len(open) > 0:
		last = open[len(open)-1]
	case last.Cancelled() || r.mayEnd(last):
		return []operator.Known{last}, nil
	}
	return nil, reply.Refuse(reply.AnothersOrder, "nothing is cancelled, since %s is another person's; to cancel it all the same, add anyones", reply.NameOrder(last.Note))
}

// concerned names the zones that follow an order, or are to. It needs the lock.
func (d *Client) concerned(k operator.Known) (names []string) {
	for _, z := range d.watcher.InService {
		if k.Concerns(z.Plan.Index, z.Book) {
			names = append(names, z.Plan.Name)
		}
	}
	return names
}

// stillStanding says where each of some editions does, and how to end it. It needs the lock.
func (d *Client) stillStanding(editions []operator.Known) (remarks []string) {
	for _, k := range editions {
		if names := d.concerned(k); len(names) > 0 && !k.Cancelled() {
			remarks = append(remarks, fmt.Sprintf("Under the same id, %s STILL STANDS on %s; to cancel that, add its given_at, %s", reply.NameOrder(k.Note), reply.Listed(names, ", "), reply.Instant(1000*k.At)))
		}
	}
	return remarks
}

// cancelling keeps the name of whoever was first.
func cancelling(k operator.Known, who wire.Author) wire.Note {
	if k.Cancelled() {
		return k.Note
	}
	return k.Cancelling(who)
}

// cancelEditions sends the cancellings of one ID, of which two APIs may each have drawn an edition. Every listed zone must
// log them, even one that never had the order, since a copy may be on its way. So if one that was missed is back, that is to be done again.
func (d *Client) cancelEditions(ctx context.Context, orders []wire.Note, spared []operator.Known, override dispatch.Override, key, read uint64) (outcomes []reply.Ordered, again bool) {
	var missed []*picture.Zone
	for _, order := range orders {
		missed = append(missed, d.spread(ctx, order, d.watcher.ZonesWhere(func(z *picture.Zone) bool { return lacksCancelling(z, order) }))...)
	}
	override.GiveAll(ctx, key, orders...)
	listing := func(z *picture.Zone) []wire.Note {
		return slices.DeleteFunc(slices.Clone(orders), func(n wire.Note) bool { return !n.Zones.Has(z.Plan.Index) })
	}
	zones := d.watcher.ZonesWhere(func(z *picture.Zone) bool { return len(listing(z)) > 0 && !z.Plan.Retired })
	outcomes = d.awaitOutcomes(ctx, orders[len(orders)-1], zones, func(z *picture.Zone) reply.Ordered {
		if !slices.ContainsFunc(listing(z), func(n wire.Note) bool { return lacksCancelling(z, n) }) || !slices.Contains(missed, z) {
			return describe.JudgeCancelling(z, time.Now(), listing(z), spared, read)
		}
		outcome := describe.OutcomeLacking(z, time.Now(), read)
		if z.State(time.Now(), 0) == picture.Live {
			outcome.Open, again = false, true
		}
		return outcome
	})
	return outcomes, again
}

// lacksCancelling reports whether the zone has yet to log one, though it has the order or is on its list.
func lacksCancelling(z *picture.Zone, order wire.Note) bool {
	note, has := z.Book.Edition(order.Edition)
	return note.Orders() || (order.Zones.Has(z.Plan.Index) && (!has || note.Said < order.Said))
}

func (d *Client) noSuchOrder(id string, read uint64) error {
	unheard, code := d.watcher.Unheard(read), reply.NotFound
	if len(unheard) == 0 {
		return reply.Refuse(code, "no order %q stands", id)
	}
	if len(unheard) >= min(leastLogs, len(d.watcher.InService)) {
		code = reply.Unreachable
	}
	return reply.Refuse(code, "no zone that answers has an order %q; nothing is known of %s: %s", id, words.Count(len(unheard), "zone"), reply.Listed(unheard, ", "))
}
