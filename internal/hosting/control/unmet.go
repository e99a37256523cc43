package control

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
	leader "github.com/epochrelay/epochrelay/internal/protocol/zone"
)

// This file says how a standing order stands in each zone. Its answer, the list of orders, the alarm and the metric all go by that.

// StandingOrders lists the orders that stand.
type StandingOrders struct {
	Orders []StandingOrder `json:"orders"`
	// Unheard names the zones whose logs could not be read.
	Unheard []string `json:"unheard"`
}

// OrderTerms are what a standing order says.
type OrderTerms struct {
	ID      string    `json:"id"`
	Mode    string    `json:"mode"`
	By      string    `json:"by"`
	Reason  string    `json:"reason"`
	GivenAt time.Time `json:"given_at"`
	At      time.Time `json:"at,omitzero"`
	Until   time.Time `json:"until,omitzero"`
	// ForRollout says that it is a waiver.
	ForRollout bool `json:"for_rollout,omitempty"`
}

// StandingOrder is one, with its list. State is the gravest that any of its feeders has.
type StandingOrder struct {
	OrderTerms
	State OrderState `json:"state"`
	// Saved is false while only this API has it, or its cancelling.
	Saved bool     `json:"saved"`
	Zones []string `json:"zones"`
	// Unmet has the feeders that are neither met nor scheduled.
	Unmet []OrderPart `json:"unmet"`
	// MeteredAgeS is the greatest that any of its feeders' summaries has.
	MeteredAgeS float64 `json:"metered_age_s,omitempty"`
}

// OrderPart says how an order stands in one feeder.
type OrderPart struct {
	Zone  string     `json:"zone"`
	State OrderState `json:"state"`
	Why   string     `json:"why,omitempty"`
}

// ZoneOrder is a standing order as one of its feeders shows it.
type ZoneOrder struct {
	OrderTerms
	OrderPart
	// Unsaved says that only this API has the order.
	Unsaved bool `json:"unsaved,omitempty"`
}

// OrderState is how a standing order stands.
type OrderState string

// The states. An overdue order is past its end or is cancelled, and the feeder is not known to have ended it.
const (
	OrderMet       OrderState = "met"
	OrderScheduled OrderState = "scheduled"
	OrderOverdue   OrderState = "overdue"
	OrderUnmet     OrderState = "unmet"
)

func (s OrderState) gravity() int {
	return slices.Index([]OrderState{OrderMet, OrderScheduled, OrderOverdue, OrderUnmet}, s)
}

func termsOf(n wire.Note) OrderTerms {
	return OrderTerms{n.ID, n.Mode, n.By, n.Reason, time.Unix(n.At, 0).UTC(), node.FromMillis(n.From), node.FromMillis(n.Until), n.Waives()}
}

// Orders asks every zone for its standing orders.
func (d *Client) Orders(ctx context.Context) StandingOrders {
	read := d.refresh(ctx, d.inService...)
	d.mu.Lock()
	defer d.mu.Unlock()
	all := StandingOrders{Orders: []StandingOrder{}, Unheard: d.unheard(read)}
	for _, k := range d.knownOrders().Sorted() {
		order := StandingOrder{OrderTerms: termsOf(k.Note), State: OrderMet, Unmet: []OrderPart{}}
		for _, z := range d.inService {
			if k.Concerns(z.plan.Index, z.book) || z.lingers(k) {
				order.add(z.partOf(k, read))
				order.MeteredAgeS = max(order.MeteredAgeS, z.meteredAgeS(time.Now()))
			} else if part, outside := z.outsideOf(k); outside {
				order.add(part)
			}
		}
		if len(order.Zones) > 0 {
			order.Saved = !k.Unsaved && (!k.Cancelled() || d.saved(k.Note))
			all.Orders = append(all.Orders, order)
		}
	}
	return all
}

func (o *StandingOrder) add(part OrderPart) {
	o.Zones = append(o.Zones, part.Zone)
	if part.State.gravity() > o.State.gravity() {
		o.State = part.State
	}
	if part.State.gravity() > OrderScheduled.gravity() {
		o.Unmet = append(o.Unmet, part)
	}
}

// ordersOf returns those that concern a zone. It needs the lock.
func (d *Client) ordersOf(z *zone, read uint64) (orders []ZoneOrder) {
	d.knownOrders()
	for _, k := range z.concerning {
		orders = append(orders, ZoneOrder{termsOf(k.Note), z.partOf(k, read), k.Unsaved})
	}
	if ended, lingers := z.lastEnded(); lingers && !among(z.concerning, ended) {
		orders = append(orders, ZoneOrder{termsOf(ended), z.partOf(d.register.known[ended.Edition], read), false})
	}
	for _, k := range d.register.forAll {
		if part, outside := z.outsideOf(k); outside {
			orders = append(orders, ZoneOrder{termsOf(k.Note), part, k.Unsaved})
		}
	}
	return orders
}

// outsideOf reports whether an order for every feeder misses the zone, which is newer, and no other order makes up for that.
func (z *zone) outsideOf(k operator.Known) (OrderPart, bool) {
	if !k.All || k.Ended() || k.Zones.Has(z.plan.Index) {
		return OrderPart{}, false
	}
	part := OrderPart{z.plan.Name, OrderUnmet, "the feeder was added after the order was given; give it an order of its own"}
	if k.From > time.Now().UnixMilli() {
		part.State = OrderScheduled
	}
	mode, takes := z.plan.Takes(k.Mode)
	ordered := slices.ContainsFunc(z.concerning, func(other operator.Known) bool { return other.Mode == k.Mode })
	ordered = ordered || z.view != nil && z.askedMode() == mode
	return part, takes && !ordered
}

// OrdersIn counts the zone's standing orders that are in a state.
func (s *Summary) OrdersIn(state OrderState) (count int) {
	for _, order := range s.Orders {
		if order.State == state {
			count++
		}
	}
	return count
}

// outlasted is why a Disputed order is overdue.
const outlasted = "it still stands, since its cancelling failed; cancel it again, or give it again if it is still meant"

func orderNotices(orders []ZoneOrder) []Notice {
	notices := []Notice{}
	for _, o := range orders {
		severity, grave := map[OrderState]string{OrderUnmet: "alarm", OrderOverdue: "warning"}[o.State]
		if o.Why == outlasted {
			severity = "alarm"
		}
		if grave {
			notices = append(notices, Notice{severity, fmt.Sprintf("the order %s for %s is %s: %s", o.ID, o.Mode, o.State, o.Why)})
		}
	}
	return notices
}

func (z *zone) partOf(k operator.Known, read uint64) OrderPart {
	now := time.Now()
	part, live := OrderPart{Zone: z.plan.Name, State: OrderOverdue}, z.state(now, read) == Live
	outcome, over := z.judgeOrder(k.Note, read), timeIsUp(k)
	note, _ := z.book.Edition(k.Edition)
	switch {
	case z.lingers(k) && !k.Concerns(z.plan.Index, z.book):
		part.Why = "it has ended, but " + z.whyKept()
	case k.Cancelled() && z.book.PutsOff(k.Note):
		part.Why = "it is cancelled, but a later order may have been lost with the zone's log; release " + ledger.Relearned.ID + ", or cancel it again"
	case k.Cancelled():
		part.Why = "it is cancelled, and the zone has yet to log that"
	case over && !live:
		part.Why = "its time is up, but no leader answers"
	case note.Started == 0 && k.From > now.UnixMilli() && k.Disputed:
		part.Why = outlasted
	case note.Started == 0 && k.From > now.UnixMilli():
		part.State, part.Why = OrderScheduled, outcome.Why
	case outcome.Outcome != finished:
		part.State, part.Why = OrderUnmet, outcome.Why
	case over && z.plan.LimitsReclosing(k.Mode) && len(z.crews()) > 0:
		part.Why = "its time is up, but " + z.keptByCrews(z.view.Modes.Ordered)
	case over && z.view.Unbriefed:
		part.Why = "its time is up, but the zone has been without a leader, out of reach or full, and waits for any orders that other zones have kept for it; mend those, or cancel it"
	case over:
		part.Why = "its time is up, but the zone's clocks do not agree on that; mend them, or cancel it"
	case k.Disputed:
		part.Why = outlasted
	default:
		part.State, part.Why = OrderMet, outcome.Why
	}
	return part
}

// lacking is the outcome in a zone that has not answered a reading, or whose log has yet to be told something.
func (z *zone) lacking(read uint64) Ordered {
	r := Ordered{Zone: z.plan.Name, Outcome: uncertified, Holds: z.holds()}
	switch now := time.Now(); {
	case z.state(now, read) == Live:
		r.Why, r.open = "it has yet to log that", true
	case z.unbegun(now):
		r.Why = "it has no log, and follows once it is begun"
	default:
		r.Why, r.open = "no leader answers; it follows once it has one", !z.stale
	}
	return r
}

// judgeOrder says how far the zone is with a standing order, as of a reading.
func (z *zone) judgeOrder(order wire.Note, read uint64) Ordered {
	number, takes := z.plan.Takes(order.Mode)
	if !takes {
		return z.leftOut(order.Mode)
	}
	r := Ordered{Zone: z.plan.Name, Outcome: unfinished, Holds: z.holds()}
	note, entered := z.book.Enter(order, z.plan.Index)
	switch {
	case z.state(time.Now(), read) != Live:
		return z.lacking(read)
	case entered == wire.NoRoom:
		r.Why = fmt.Sprintf("it has %d standing orders, and takes this one once another has ended", ledger.MostOrders)
	case entered == wire.Taken && z.book.MayHaveForgotten(order):
		r.Why = "its log lacks the order, and may have ended it long ago; repeat the order, or cancel it"
	case entered == wire.Taken:
		return z.lacking(read)
	default:
		r.Epoch = z.view.Certificate.Epoch
		z.followStanding(note, number, &r)
	}
	return r
}

// followStanding gives the outcome of an order for a mode that the log has.
func (z *zone) followStanding(note wire.Note, mode int, r *Ordered) {
	switch m := z.view.Modes; {
	case note.Lapsed:
		r.Outcome, r.Why = overruled, "the order's time is up"
	case note.Cancelled():
		r.Outcome, r.Why = overruled, strings.TrimSuffix("the order has been cancelled since, by "+note.Lifter.By, ", by ")
	case note.Started == 0 && note.From > time.Now().UnixMilli():
		r.Outcome = scheduled
	case note.Started == 0 && note.Waives():
		r.Why = "the waiver may have ended in the zone's lost log; give it again, or release " + ledger.Relearned.ID
	case note.Started == 0:
		r.Why, r.open = "the zone's clocks do not agree that its start has come", true
	case m.Unknown:
		r.Why, r.open = "its mode is unknown: "+z.change(time.Now()).waiting(), true
	case z.askedMode() != mode:
		r.Why = z.keeps(z.askedMode())
	default:
		z.followMoves(r)
	}
}

// keeps says which orders keep the zone in a mode.
func (z *zone) keeps(mode int) string {
	if z.book.Waived() {
		return "it is held in normal until its change of plan is over, by " + listed(z.describeFollowed(wire.Note.Waives), " and ")
	}
	name := z.plan.OrderOf(mode)
	orders := z.describeFollowed(func(n wire.Note) bool { return n.Mode == name })
	if z.view.Modes.LastPlain() == mode {
		orders = append(orders, "an order with no id, which only another such replaces")
	}
	return "it keeps " + name + ", for " + listed(orders, " and ")
}

func (z *zone) describeFollowed(fits func(wire.Note) bool) (orders []string) {
	for _, order := range z.book.Followed() {
		if _, takes := z.plan.Takes(order.Mode); takes && fits(order) {
			orders = append(orders, describe(order))
		}
	}
	return orders
}

// opposition names the standing orders that refuse one with no ID for a mode.
func (z *zone) opposition(mode string) string {
	orders := z.describeFollowed(func(n wire.Note) bool { return n.Mode != mode })
	if len(orders) == 0 {
		return "a standing order was against it"
	}
	why := "it follows " + listed(orders, " and ") + ", which only its cancelling or its end stops"
	number, _ := z.plan.Takes(mode)
	wouldWin := leader.Safest(z.plan, z.view.Modes.Ordered, append(leader.StandingModes(z.plan, z.book), number)...) == number
	if wouldWin && !z.book.Waived() {
		why += "; this order is safer, so give it an id and it will win"
	}
	return why
}

// judgeCancelling says how far the zone is with the end of some editions of an order, of which some others are spared.
func (z *zone) judgeCancelling(orders []wire.Note, spared []operator.Known, read uint64) Ordered {
	stands := func(order wire.Note) bool {
		note, _ := z.book.Edition(order.Edition)
		return note.Orders()
	}
	if slices.DeleteFunc(z.book.Lasting(), func(n wire.Note) bool { return among(spared, n) }).Outlasts(orders) {
		return Ordered{Zone: z.plan.Name, Outcome: overruled, Why: "the order has been given again since", Holds: z.holds()}
	}
	if z.state(time.Now(), read) != Live || slices.ContainsFunc(orders, stands) {
		return z.lacking(read)
	}
	r := Ordered{Zone: z.plan.Name, Outcome: finished, Epoch: z.view.Certificate.Epoch, Holds: z.holds()}
	switch m := z.view.Modes; {
	case m.Unknown:
		r.Why = "its mode is unknown, and it will stay in the one that it is found in"
	case m.Kept:
		r.Outcome, r.Why = unfinished, "it has the cancelling, but "+z.whyKept()
	case z.goal() != m.Ordered:
		r.Why = "it stays in " + z.plan.ModeName(z.goal()) + " while that switch needs it"
	case z.staysInFastTrip(m.Ordered):
		r.Why = "it stays in " + z.plan.ModeName(m.In) + ", since the plan " + noDirectChange.Why
	default:
		z.followMoves(&r)
		if r.Outcome == fallsShort { // of the order that is left, which no repeat would mend
			r.Outcome = finished
		}
		if m.Ordered != 0 {
			r.Why = strings.TrimSuffix(z.keeps(m.Ordered)+"; "+r.Why, "; ")
		}
	}
	return r
}

// orderDeeds returns the events of what has become of a standing order after a count.
func (z *zone) orderDeeds(order wire.Note, after uint64) (news []deed) {
	tell := func(count uint64, kind string, who wire.Author, text string) {
		if count > after && order.Zones.Has(z.plan.Index) {
			news = append(news, deed{Event{Kind: kind, Order: order.ID, By: who.By, Reason: who.Reason, Text: describe(order) + text}, count})
		} else if count > after {
			news = append(news, deed{count: count}) // the zone only keeps it for others
		}
	}
	if order.Placed != order.Lifted {
		tell(order.Placed, "ordered", order.Author, " stands"+window(order))
	}
	if order.Started != order.Placed {
		tell(order.Started, "started", wire.Author{}, " starts")
	}
	if !order.CancelledAgain() {
		tell(order.Repeated, "ordered", order.Author, " is given again")
	}
	if order.Lapsed {
		tell(order.Lifted, "ended", wire.Author{}, " has reached its end")
	} else {
		tell(order.Lifted, "cancelled", order.Lifter, " is cancelled")
	}
	if order.CancelledAgain() && order.Repeated > after {
		news = append(news, deed{count: order.Repeated}) // nothing has changed that people see
	}
	return news
}
