// Package standing gives and cancels the orders that stand, passes them on to the zones that have missed them, and lists them.
package standing

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/dispatch"
	"github.com/epochrelay/epochrelay/internal/hosting/control/folder"
	"github.com/epochrelay/epochrelay/internal/hosting/control/lookup"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

const (
	// passOnAfter leaves an order to the request that gives it, and lets an API that has just started, or was cut off, hear of any cancelling.
	passOnAfter = time.Second
	// keepersWait is how long a zone that had no leader is left unbriefed for the sake of others, which may keep its orders, and are unheard.
	keepersWait = 10 * time.Second
	// leastLogs is how many zones that have a leader are given an order, though its list has fewer.
	leastLogs = 3
)

// Client gives and cancels standing orders, and sees that each zone learns of them. The watcher's lock guards it.
type Client struct {
	// UnderWay reports whether the change of plan that a waiver is for still is. It is set before the client runs, and may block.
	UnderWay func(wire.Terms) bool

	watcher    *picture.Watcher
	dispatcher *dispatch.Client
	node       picture.Loop
	names      *lookup.Names
	self       node.ID
	folder     folder.Folder

	register    register
	cancellings cancellings
	errands     []*errands
	// dated is set once any zone has given its time of day.
	dated bool
	// guessed is the API's own time of day, as it first dated something before then.
	guessed daytime
	// unkept has the editions that this client was given, until enough logs have them. Each is true once it has waited.
	unkept map[uint64]bool
}

// New returns one that knows of no order yet. self is the API's own node.
func New(w *picture.Watcher, orders *dispatch.Client, self node.ID, data folder.Folder) *Client {
	d := &Client{
		watcher: w, dispatcher: orders, node: w.Node, names: w.Names, self: self, folder: data,
		register: register{known: operator.Register{}}, cancellings: newCancellings(), unkept: map[uint64]bool{},
	}
	for _, z := range w.Zones {
		d.errands = append(d.errands, &errands{zone: z})
	}
	return d
}

func (d *Client) errandsOf(z *picture.Zone) *errands { return d.errands[z.Plan.Index] }

// HearBook takes in that a zone's has changed. It needs the lock.
func (d *Client) HearBook(z *picture.Zone) {
	d.errandsOf(z).outdated = true
	if d.register.known.Lacks(z.Book) {
		d.register.lag = lacksNews
	}
	d.register.lag = max(d.register.lag, lacksCopies)
}

// lag is what the register has yet to read.
type lag uint8

const (
	current lag = iota
	// With lacksCopies, books have changed, but only to say what it has from others.
	lacksCopies
	lacksNews
)

// register is what the zones' books say of standing orders.
type register struct {
	known operator.Register
	lag   lag
	// sighted is when the client first knew of each order, and of its cancelling.
	sighted map[news]node.Time
	// forAll are the orders that stand, and were meant for every feeder.
	forAll []operator.Known
}

// lacks reports whether a warning is of a giving that the client has not heard of.
func (r *register) lacks(order wire.MissedOrder) bool {
	known := r.known[order.Edition]
	return known.Edition == 0 || known.Said < order.Said
}

type news struct {
	edition, key uint64
	cancelled    bool
}

// newsOf lists the order itself, and each of its words.
func newsOf(k operator.Known) []news {
	all := []news{{k.Edition, 0, k.Cancelled()}}
	for _, word := range k.Words {
		if word.Ended == k.Cancelled() {
			all = append(all, news{k.Edition, word.Key, k.Cancelled()})
		}
	}
	return all
}

// errands are a zone's part of that.
type errands struct {
	zone *picture.Zone
	// listed are the register's orders that have it on their lists. outdated says that its book has changed since the rest was worked out.
	listed   []operator.Known
	outdated bool
	// concerning are the orders that it follows or is to. owed are those that its log has lacked since owedSince.
	concerning []operator.Known
	owed       []wire.Note
	owedSince  time.Time
	// crowdedOut is the protection that its log has no room for.
	crowdedOut []wire.Note
	passingOn  bool
	warning    warning
	daytime    daytime
	// warnedOf are the orders that its nodes may have a warning of.
	warnedOf []wire.MissedOrder
	// givenUp is set from when an order's request stops waiting for it, until it is owed no protection.
	givenUp bool
}

// knownOrders brings the register up to date, and each zone's errands too. It needs the lock.
func (d *Client) knownOrders() operator.Register {
	if d.register.lag == current {
		return d.register.known
	}
	before := d.register
	d.register = register{known: before.known.Read(d.books()...), sighted: map[news]node.Time{}}
	d.exchangeCancellings()
	sorted := d.register.known.Sorted()
	for _, k := range sorted {
		for _, key := range newsOf(k) {
			d.register.sighted[key] = cmp.Or(before.sighted[key], d.node.Now())
		}
	}
	// Most of the register may have ended long ago, so each zone is asked only about its own.
	listing := make([][]operator.Known, len(d.watcher.Zones))
	for _, k := range sorted {
		if k.Ended() && !k.Unsaved {
			continue
		}
		if k.All && !k.Ended() {
			d.register.forAll = append(d.register.forAll, k)
		}
		for index := range k.Zones.All() {
			if index < len(listing) {
				listing[index] = append(listing[index], k)
			}
		}
	}
	for i, z := range d.watcher.Zones {
		d.errandsOf(z).listed = listing[i]
		d.errandsOf(z).takeErrands(d.register.known)
	}
	return d.register.known
}

// errandsToShow is for a reader who goes through all zones. An order changes every book, and reading them all again for each would hold it up. It needs the lock.
func (d *Client) errandsToShow(z *picture.Zone) *errands {
	e := d.errandsOf(z)
	if d.register.lag == lacksNews {
		d.knownOrders()
	} else if e.outdated {
		e.takeErrands(d.register.known)
	}
	return e
}

func (d *Client) books() []ledger.Book {
	books := make([]ledger.Book, len(d.watcher.Zones))
	for i, z := range d.watcher.Zones {
		books[i] = z.Book
	}
	return books
}

// withWord returns an order, or its cancelling, with the word of a request of some age. It needs the lock.
func (d *Client) withWord(order wire.Note, key uint64, age time.Duration) wire.Note {
	order.Said = d.knownOrders().Said(order.ID, d.date().Add(-age).UnixMilli(), d.books()...)
	order.Words = order.Words.With(wire.Word{Key: key, From: d.self, Said: order.Said, Ended: order.Cancelled()})
	return order
}

func (e *errands) takeErrands(known operator.Register) {
	if !e.isOwed() {
		e.owedSince = time.Now()
	}
	e.concerning, e.owed, e.crowdedOut, e.outdated = nil, nil, nil, false
	for _, order := range append(slices.Clip(e.listed), known.Lingering(e.zone.Book)...) {
		if order.Concerns(e.zone.Plan.Index, e.zone.Book) {
			e.concerning = append(e.concerning, order)
		}
		if order.OwedTo(e.zone.Plan.Index, e.zone.Book) {
			e.owed = append(e.owed, order.Note)
		}
	}
	if len(e.concerning) > ledger.MostOrders {
		for _, k := range e.concerning {
			if _, outcome := e.zone.Book.Enter(k.Note, e.zone.Plan.Index); outcome == wire.NoRoom && e.zone.Plan.LimitsReclosing(k.Mode) {
				e.crowdedOut = append(e.crowdedOut, k.Note)
			}
		}
	}
}

// inTurn refuses a request about an ID if its client may have given it up, and then have had another API give an order of that ID or, if cancelled is set, cancel one.
func (d *Client) inTurn(ctx context.Context, id string, cancelled bool) error {
	var rival node.Time
	d.watcher.Lock()
	for _, k := range d.withID(id) {
		for _, key := range newsOf(k) {
			if key.cancelled == cancelled {
				rival = max(rival, d.register.sighted[key])
			}
		}
	}
	d.watcher.Unlock()
	origin := d.dispatcher.OriginOf(ctx)
	if !cancelled {
		origin = origin.AsFirstGiven().ByTicket()
	}
	// A new ticket does not make a cancelling newer: it may have acted already, in zones that this API does not hear.
	predates := !cancelled && rival > origin.CrossedBy()
	if rival > origin.Waited() || predates {
		if err := origin.Follow("a feeder of "+id, rival, rival); err != nil {
			return err
		}
	}
	if !dispatch.StillWanted(ctx) {
		return dispatch.Unwanted("the order " + id)
	}
	return nil
}

// remember puts an order that this client is given, or its cancelling, into the register.
func (d *Client) remember(order wire.Note) {
	known, logged := d.knownOrders()[order.Edition]
	known.Unsaved, d.unkept[order.Edition] = known.Unsaved || !logged, false
	d.register.known[order.Edition], d.register.lag = known.Joined(&order), lacksNews
	d.knownOrders()
}

// PassOn gives each zone that has a leader all that it is owed. It needs the lock.
func (d *Client) PassOn(now time.Time) {
	d.knownOrders()
	unheard := len(d.watcher.Unheard(0))
	var zones []*picture.Zone
	var asks []wire.Ask
	for _, z := range d.watcher.Zones {
		e := d.errandsOf(z)
		if z.State(now, 0) != picture.Live || !e.isOwed() {
			e.owedSince = now
			continue
		}
		waited := now.Sub(e.owedSince)
		keptElsewhere := slices.ContainsFunc(z.View.Lacks, d.register.lacks)
		knowsAll := unheard == 0 || (waited >= keepersWait && 2*unheard < len(d.watcher.InService) && !keptElsewhere)
		ask := wire.Ask{Owed: e.owed}
		if z.View.Unbriefed && knowsAll {
			ask.Briefs = z.View.Certificate.Epoch
		}
		due := waited >= passOnAfter && z.Heard.After(e.owedSince) // or a cancelling may be unheard
		if due && ask.AboutStanding() && !e.passingOn {
			e.passingOn, zones, asks = true, append(zones, z), append(asks, ask)
		}
	}
	go dispatch.InTurns(len(zones), func(i int) {
		d.deliver(context.Background(), zones[i], asks[i], len(zones))
		d.watcher.Lock()
		defer d.watcher.Unlock()
		d.errandsOf(zones[i]).passingOn = false
	})
}

func (e *errands) isOwed() bool {
	return len(e.owed) > 0 || (e.zone.View != nil && e.zone.View.Unbriefed)
}

// OwedBefore returns the protection that the zone is owed, if an order could take away what that is to replace. It needs the lock.
func (d *Client) OwedBefore(z *picture.Zone, order *wire.Ask) []wire.Note {
	e := d.errandsOf(z)
	cancels := order.Standing != nil && order.Standing.Cancelled()
	weakens := order.Mode != nil && e.zone.Plan.Guard(*order.Mode) != plan.TripsFast
	owed := order.Owed
	if cancels || weakens || order.Unholds() {
		owed = e.owedProtection()
	}
	if makesRoom := cancels || order.Briefs != 0 || slices.ContainsFunc(owed, wire.Note.Cancelled); !makesRoom {
		return owed
	}
	soonest := func(a, b wire.Note) int { return cmp.Compare(a.From, b.From) }
	return slices.Concat(owed, slices.SortedStableFunc(slices.Values(e.crowdedOut), soonest))
}

// deliver gives one of so many zones standing orders or their cancellings, for as long as it has a leader. It reports whether the zone has answered.
func (d *Client) deliver(ctx context.Context, z *picture.Zone, ask wire.Ask, zones int) bool {
	ctx = dispatch.AlwaysWanted(ctx) // the zone knows which is the later word
	for ask.AboutStanding() && ctx.Err() == nil && d.watcher.Hears(z) {
		attempt, cancel := context.WithTimeout(ctx, picture.StaleAfter)
		view, err := d.dispatcher.OrderAmong(attempt, z, ask, zones)
		logged := err == nil && d.watcher.Reach(attempt, z, view.Certificate.Epoch)
		cancel()
		if logged {
			return true
		}
		ask.Briefs = 0 // it may be true no longer, so PassOn works it out afresh
	}
	return false
}

// spread delivers an order or its cancelling to some zones, and returns those that it missed. Others then keep it too, if it would be in too few logs.
func (d *Client) spread(ctx context.Context, order wire.Note, zones []*picture.Zone) (missed []*picture.Zone) {
	if dispatch.Many(len(zones)) {
		d.watcher.ExpectOrders(zones)
	}
	dispatch.OrderInTurns(len(zones), func(i int) {
		if !d.deliver(ctx, zones[i], wire.Ask{Standing: &order}, len(zones)) {
			d.watcher.Lock()
			defer d.watcher.Unlock()
			missed = append(missed, zones[i])
		}
	})
	d.watcher.Lock()
	keepers, _ := d.chooseKeepers(order)
	d.watcher.Unlock()
	dispatch.InTurns(len(keepers), func(i int) { d.deliver(ctx, keepers[i], wire.Ask{Standing: &order}, len(keepers)) })
	return missed
}

// Carried is what a new log of a zone starts with. It needs the lock.
func (d *Client) Carried(z *picture.Zone) []wire.Note {
	d.knownOrders()
	return slices.Concat(z.Book.Lasting(), d.errandsOf(z).owed, z.Book.LastModes())
}
