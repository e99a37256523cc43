// Package dispatch gives a zone its orders one at a time, and sees that none which is stale or repeated follows a later one.
package dispatch

import (
	"context"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
	leader "github.com/epochrelay/epochrelay/internal/protocol/zone"
)

const (
	// orderedAtOnce bounds the zones that one order is waiting for, while all goes well. Up to fewZones are hurried.
	orderedAtOnce, fewZones = 240, 60
	// A larger utility has larger servers, so its order takes no more than mostTurns. The first zones' moves would hold up any later one.
	mostTurns = 4
	// turnLength is how long they may all keep the next waiting.
	turnLength = 200 * time.Millisecond
	// BulkPause is about what a step of a beginning takes. Where many zones have one, asking sooner only brings more views to read.
	BulkPause = 100 * time.Millisecond
	// repeatWithin is how soon after an order the same one is its repeat.
	repeatWithin = 10 * time.Second
)

// Client gives each zone its orders, one at a time, and dates them. The watcher's lock guards it.
type Client struct {
	watcher  *picture.Watcher
	node     picture.Loop
	lines    []*line
	arrivals arrivals
	// owedBefore returns the standing orders that a zone must be sent with an order.
	owedBefore func(z *picture.Zone, order *wire.Ask) []wire.Note
}

// line is the way to one zone.
type line struct {
	zone *picture.Zone
	// ordering is full while the zone is being given an order.
	// queueing is full while an order that is about no mode has ordering, or is next in line for it.
	ordering, queueing chan struct{}
	unconfirmed        *unconfirmed
	// rivals are the other APIs' orders, as this client has heard of them. taken has the times of everyone's.
	rivals sightings
	taken  chronicle
	// deeds are all that the log has, as this client has heard of them.
	deeds sightings
}

// New returns one that has given no order yet. owedBefore is called with the lock held.
func New(w *picture.Watcher, owedBefore func(z *picture.Zone, order *wire.Ask) []wire.Note) *Client {
	d := &Client{watcher: w, node: w.Node, owedBefore: owedBefore}
	for _, z := range w.Zones {
		d.lines = append(d.lines, &line{zone: z, ordering: make(chan struct{}, 1), queueing: make(chan struct{}, 1)})
	}
	return d
}

func (d *Client) lineOf(z *picture.Zone) *line { return d.lines[z.Plan.Index] }

// Sight notes which orders a view shows to have been taken by now. It needs the lock.
func (d *Client) Sight(z *picture.Zone, view *wire.View) {
	d.lineOf(z).rivals.note(d.node.Now(), view.Rivals.Ordered)
	d.lineOf(z).deeds.note(d.node.Now(), view.Began+view.Count)
	d.lineOf(z).taken.note(d.node.Now(), view)
}

// Forget drops what was sighted of a zone whose log will use those epochs again. It needs the lock.
func (d *Client) Forget(z *picture.Zone) {
	l := d.lineOf(z)
	l.rivals, l.deeds, l.taken = nil, nil, chronicle{}
}

// unconfirmed is the last order that a zone was given, while it is not known to be certified.
type unconfirmed struct {
	wire.Ask
	asked node.Time
}

// wordsOf is an order less what differs between its repeats.
func wordsOf(order wire.Ask) wire.Ask {
	order.Number, order.Given, order.Author.At, order.Dating = 0, 0, 0, nil
	return order
}

// standsFor reports whether an order has the same words, and no other key that the log must have. A new order for a mode
// has every relay read again, so only its key shows it to be a repeat.
func (u *unconfirmed) standsFor(order wire.Ask, key uint64) bool {
	sameKey := u.Dating == nil || u.Dating.Key == key
	if key == 0 {
		sameKey = order.Mode == nil
	}
	return sameKey && reflect.DeepEqual(wordsOf(u.Ask), wordsOf(order))
}

// Many reports whether hurrying so many zones would slow them.
func Many(zones int) bool { return zones > fewZones }

// InTurns does count things side by side, but not all at once. While any of them ends, the rest are only slow, and
// more would slow them further. Once none does, they wait for something else, and give up their places.
func InTurns(count int, do func(i int)) { inTurns(count, orderedAtOnce, do) }

// OrderInTurns is InTurns for an order that moves relays.
func OrderInTurns(count int, do func(i int)) { inTurns(count, max(orderedAtOnce, count/mostTurns), do) }

func inTurns(count, atOnce int, do func(i int)) {
	var doing sync.WaitGroup
	places := make(chan struct{}, atOnce)
	for i := range count {
		select {
		case places <- struct{}{}:
		case <-time.After(turnLength):
			places = make(chan struct{}, atOnce)
			places <- struct{}{}
		}
		taken := places
		doing.Go(func() {
			defer func() { <-taken }()
			do(i)
		})
	}
	doing.Wait()
}

// takeTurn waits until the zone has no other order, and returns what ends the turn, or nil if the context ends first.
// Orders about anything but the mode come to the line one at a time, so at most one of them is ahead of an order for a mode.
func (l *line) takeTurn(ctx context.Context, aboutMode bool) (end func()) {
	lines := []chan struct{}{l.queueing, l.ordering}
	if aboutMode {
		lines = lines[1:]
	}
	leave := func(lines []chan struct{}) {
		for _, line := range slices.Backward(lines) {
			<-line
		}
	}
	for i, line := range lines {
		select {
		case line <- struct{}{}:
		case <-ctx.Done():
			leave(lines[:i])
			return nil
		}
	}
	return func() { leave(lines) }
}

// give runs a request once the zone has no other order, and reports whether it was done. The client is
// proved outside the zone's turn, so that one on a bad link holds up no other.
func (d *Client) give(ctx context.Context, z *picture.Zone, aboutMode bool, build func(now node.Time) *operator.Request) (done bool) {
	w, admitted := wantedOf(ctx), false
	for !admitted && w.Prove(z.Plan.Name) {
		endTurn := d.lineOf(z).takeTurn(ctx, aboutMode)
		if endTurn == nil {
			return false
		}
		admitted = w.Admit(z.Plan.Name)
		done = admitted && d.watcher.Await(ctx, build)
		endTurn()
	}
	return done
}

// Order returns the view of an epoch in which a zone has dealt with an order. The zone is asked for that until it has.
func (d *Client) Order(ctx context.Context, z *picture.Zone, order wire.Ask) (*wire.View, error) {
	return d.OrderAmong(ctx, z, order, 1)
}

// OrderAmong is order for one of so many zones that are given theirs together.
func (d *Client) OrderAmong(ctx context.Context, z *picture.Zone, order wire.Ask, zones int) (*wire.View, error) {
	origin := d.OriginOf(ctx)
	if b := order.Bypass; b != nil && *b == (wire.Bypass{Relay: b.Relay}) {
		origin.Key = 0 // a reinstatement is several orders, and the first has its key
	}
	for {
		view, err := d.orderOnce(ctx, z, order, origin, zones)
		if err == nil && view.Outcome == wire.Outdated {
			return nil, reply.Refuse(reply.Superseded, "%s may have had a later order since this one was first given, and has turned its repeat down; give it anew if it is still meant", z.Plan.Name)
		}
		if err != nil || view.Outcome != wire.Overtaken {
			return view, err
		}
		d.watcher.Lock()
		sighted := d.lineOf(z).rivals.firstOf(view.Noted)
		mayBeOlder := d.lineOf(z).taken.epochAt(origin.CrossedBy(), true) >= view.Noted
		d.watcher.Unlock()
		rivalBy := sighted
		if mayBeOlder && leader.Protects(z.Plan, &order) { // no doubt keeps protection out, if its client still wants it
			rivalBy = min(sighted, origin.CrossedBy())
		}
		if err := judged(z, origin, &order, view).Follow(z.Plan.Name, rivalBy, sighted); err != nil {
			return nil, err
		}
	}
}

// judged is an order's origin, by its ticket alone if it could undo a hold or a mode for fire that a view has.
func judged(z *picture.Zone, origin Origin, order *wire.Ask, view *wire.View) Origin {
	weakens := order.Mode != nil && !leader.Protects(z.Plan, order) && view != nil && z.Plan.LimitsReclosing(z.Plan.OrderOf(view.Modes.Ordered))
	if weakens || order.Unholds() {
		return origin.ByTicket()
	}
	return origin
}

// orderOnce sends an order with the date that it has now.
func (d *Client) orderOnce(ctx context.Context, z *picture.Zone, order wire.Ask, origin Origin, zones int) (view *wire.View, err error) {
	order.Given = d.given(ctx)
	given, repeated, l := order, false, d.lineOf(z)
	if !d.give(ctx, z, order.Mode != nil || given.AboutStanding(), func(now node.Time) *operator.Request {
		order.Owed = d.owedBefore(z, &given)
		// A repeat of an order that has just timed out goes on waiting for that one.
		if last := l.unconfirmed; last != nil && now-last.asked < repeatWithin && last.standsFor(order, origin.Key) {
			order, repeated = last.Ask, true
		} else {
			order.Number = d.watcher.Operator.Next()
			order.Dating = &wire.Dating{Seen: l.rivals.seenBy(judged(z, origin, &order, z.View).Waited()), Key: origin.Key, First: l.firstGiving(now, &order, origin)}
		}
		if given.AboutStanding() {
			order.Dating = nil // its words have its key, and come to the same in any order
		}
		l.unconfirmed = &unconfirmed{order, now}
		z.NotePasses(&order)
		d.watcher.AsReading(z, &order, true) // so that each order has its event
		done := func(v *wire.View) {
			d.watcher.Lock()
			defer d.watcher.Unlock()
			view, l.unconfirmed = v, nil
			z.OrderAnswered()
			l.rivals.note(d.node.Now(), v.Rivals.Ordered)
			l.taken.noteRepeat(&order, origin, v)
		}
		if Many(zones) {
			return d.watcher.Operator.OrderAmongMany(z.IDs, z.LastLeader(), order, done)
		}
		return d.watcher.Operator.Order(z.IDs, order, done)
	}) {
		return nil, reply.Refuse(reply.NotCertified, "%s has not certified the order; it may yet, so repeat it or its opposite", z.Plan.Name)
	}
	// The first may have been refused for a cause that has gone, or undone through another API, before this request began.
	if repeated && order.Dating != nil && (view.Declined || view.Rivals.Ordered > order.Dating.Seen) {
		return d.orderOnce(ctx, z, given, origin, zones)
	}
	repeated = repeated || view.Outcome == wire.Needless
	revoked := func(p wire.Pass) bool {
		return p.Digest != 0 && p.Relay < len(view.Relays) && view.Relays[p.Relay].Revoked
	}
	if repeated && slices.ContainsFunc(order.Passes, revoked) {
		return nil, reply.Refuse(reply.Superseded, "%s logged the pass when it was first given, and has since revoked it; commission the relay again", z.Plan.Name)
	}
	changed := func(p wire.Pass) bool { return p.Relay < len(view.Relays) && view.Relays[p.Relay].Pass != p.Digest }
	if repeated && slices.ContainsFunc(order.Passes, changed) {
		return nil, reply.Refuse(reply.Superseded, "%s took that order when it was first given, and a later one has changed the pass since", z.Plan.Name)
	}
	return view, nil
}
