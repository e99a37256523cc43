package control

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
	leader "github.com/epochrelay/epochrelay/internal/protocol/zone"
)

// Holds keep a feeder from restoring reclosing, by the rule in zone/crews.go. This file says so, and lets a supervisor override it.

// kept reports whether only holds keep the zone in the mode that it is bound for.
func (z *zone) kept() bool { return z.view != nil && z.view.Modes.Kept }

// askedMode is the mode that the zone's orders come to.
func (z *zone) askedMode() int {
	m := z.view.Modes
	if !m.Kept {
		return m.Ordered
	}
	return leader.Asked(z.plan, z.book, m.Ordered, m.Plain)
}

// crews returns the holds on the feeder and its relays.
func (z *zone) crews() []Hold {
	return slices.DeleteFunc(z.holds(), func(h Hold) bool { return h.Site != "" })
}

// keptByCrews says what a feeder in a mode waits for before it restores reclosing.
func (z *zone) keptByCrews(mode int) string {
	var each []string
	for _, h := range z.crews() {
		each = append(each, strings.TrimSuffix(h.String()+" at "+h.Relay, " at "))
	}
	return fmt.Sprintf("the feeder is held by %s, so it keeps %s until it is released, or a supervisor overrides that with despite_holds",
		listed(each, " and "), z.plan.OrderOf(mode))
}

// whyKept is keptByCrews for a zone that is kept.
func (z *zone) whyKept() string { return z.keptByCrews(z.view.Modes.Ordered) }

// holdsAgainst says whether holds would keep the zone from a mode, if that were ordered now.
func (z *zone) holdsAgainst(mode int) (why string, against bool) {
	present := z.view.Modes.Ordered
	return z.keptByCrews(present), leader.RestoresReclosing(z.plan, present, mode) && len(z.crews()) > 0
}

// lastEnded returns the standing order whose end a kept zone has yet to follow, unless an order with no ID has come since.
func (z *zone) lastEnded() (order wire.Note, found bool) {
	if !z.kept() {
		return order, false
	}
	plain, _ := z.book.LastMode()
	for _, note := range z.book.StandingOrders() {
		mode, _ := z.plan.Takes(note.Mode)
		if note.Started != 0 && mode == z.view.Modes.Ordered && note.Lifted > max(plain.Placed, order.Lifted) {
			order, found = note, true
		}
	}
	return order, found
}

// lingers reports whether the zone is kept in the mode of an order that has ended.
func (z *zone) lingers(k operator.Known) bool {
	order, found := z.lastEnded()
	return found && order.Edition == k.Edition
}

// keptNotices warns of a kept zone, unless an overdue order does.
func (z *zone) keptNotices() []Notice {
	if _, listed := z.lastEnded(); listed || !z.kept() {
		return nil
	}
	return []Notice{{"warning", z.plan.OrderOf(z.askedMode()) + " is ordered, but " + z.whyKept()}}
}

// override is a supervisor's word to restore reclosing despite holds. It follows the order that it comes with, and is not passed on.
type override struct {
	client *Client
	who    wire.Author
	// known numbers each zone's last deed when the request came. No later hold is overridden. It is empty in a request with no such word.
	known map[*zone]uint64
	// failed has the outcome in each zone that has not taken it. The client's lock guards it.
	failed map[string]Ordered
}

// overriding is called as a request comes.
func (d *Client) overriding(ctx context.Context, despiteHolds bool, who wire.Author, zones []*zone) override {
	o := override{d, who, map[*zone]uint64{}, map[string]Ordered{}}
	if !despiteHolds {
		return o
	}
	d.lookFirst(ctx, zones...)
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, z := range zones {
		if z.view != nil {
			o.known[z] = z.view.Began + z.view.Count
		}
	}
	return o
}

// giveAll is give for each zone that a standing order lists.
func (o override) giveAll(ctx context.Context, orders ...wire.Note) {
	zones := o.client.zonesWhere(func(z *zone) bool {
		listed := slices.ContainsFunc(orders, func(n wire.Note) bool { return n.Zones.Has(z.plan.Index) && z.hasLogged(n) })
		return listed && len(z.crews()) > 0 && !z.stale
	})
	inTurns(len(zones), func(i int) { o.give(ctx, zones[i]) })
}

// give is for a held zone that has logged the order. One that another order keeps in its mode is told too, so that it knows a repeat.
func (o override) give(ctx context.Context, z *zone) {
	d := o.client
	if o.known[z] == 0 {
		return
	}
	origin := d.originOf(ctx)
	if origin.Key != 0 {
		origin.Key = ^origin.Key // the log has the order itself under the key
	}
	view, err := d.order(WithOrigin(ctx, origin), z, wire.Ask{Despite: o.known[z], Author: o.who})
	if err == nil {
		d.reach(ctx, z, view.Certificate.Epoch)
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	outcome := z.failed(err)
	outcome.Why = "it has the order, but " + z.whyKept() + ". Of the override: " + outcome.Why
	if z.kept() {
		o.failed[z.plan.Name] = outcome
	}
}

// amend puts its failures among the order's outcomes.
func (o override) amend(outcomes []Ordered) {
	for i := range outcomes {
		if failure, failed := o.failed[outcomes[i].Zone]; failed {
			outcomes[i] = failure
		}
	}
}
