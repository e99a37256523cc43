package query

import (
	"cmp"
	"encoding/json"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A feeder can be under an order for fire that its log is not bound for: it lacks the mode, a waiver comes first, or the order has yet to reach it.

// takeOwed notes since when each standing order for fire of a line had been in force.
func (r *reading) takeOwed(e *record.Entry) {
	orders := e.Orders
	if e.Act != nil {
		orders = []node.Order{e.Act.Missed}
	}
	for _, o := range orders {
		if o.ID == "" || !plan.ForFire(o.Mode) {
			continue
		}
		// The log dates an order to its second.
		during := within(later(o.Given.At, o.From).Add(time.Second), e.At)
		for _, end := range []time.Time{o.Until, o.Cancelled.At} {
			if !end.IsZero() {
				during[1] = min(during[1], end.UnixMilli())
			}
		}
		text, _ := json.Marshal(record.Order{ID: o.ID, Edition: o.Edition, Mode: o.Mode, Until: o.Until, Given: o.Given}) // it was read from JSON
		if !o.Given.At.IsZero() {
			r.add(claim{Kind: owed, Text: string(text)}, during)
		}
	}
}

func owedIn(facts []*fact) (orders []record.Order) {
	for _, f := range facts {
		var order record.Order
		if f.Kind == owed && !f.Unsigned && json.Unmarshal([]byte(f.Text), &order) == nil {
			orders = append(orders, order)
		}
	}
	slices.SortFunc(orders, func(a, b record.Order) int {
		return cmp.Or(a.Given.At.Compare(b.Given.At), cmp.Compare(a.Edition, b.Edition))
	})
	return orders
}

// addUnfollowed adds the orders that the log had yet to get. One that asks for more than the log was bound for is what was ordered.
func (p *Period) addUnfollowed(owed []record.Order) {
	logged := len(p.Orders)
	for _, order := range owed {
		if !slices.ContainsFunc(p.Orders, func(o record.Order) bool { return o.Edition == order.Edition }) {
			p.Orders = append(slices.Clip(p.Orders), order)
		}
	}
	waived := slices.ContainsFunc(p.Orders, func(o record.Order) bool { return o.ID != "" && o.Mode == plan.Normal })
	for i, order := range p.Orders {
		if demand(order.Mode) <= demand(p.Ordered) {
			continue
		}
		shortfall := achieved.Shortfall{Code: achieved.NotFollowed}
		switch {
		case i >= logged:
			shortfall.Text = "the order " + order.ID + " had yet to reach it, or to start there"
		case waived:
			shortfall.Text = "a waiver came before the order " + order.ID
		case p.Ordered == record.ModeUnknown:
			continue
		default:
			shortfall.Code, shortfall.Text = achieved.NoFastTrip, "it had no "+order.Mode+" for the order "+order.ID
		}
		p.Ordered, p.Exceptions = order.Mode, append(slices.Clip(p.Exceptions), shortfall)
	}
}

// demand ranks an order by what it asks against fire.
func demand(mode string) int {
	switch {
	case achieved.IsFastTrip(mode):
		return 2
	case plan.ForFire(mode):
		return 1
	}
	return 0
}
