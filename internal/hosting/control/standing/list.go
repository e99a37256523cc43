package standing

import (
	"context"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/protocol/operator"
)

// This file says how a standing order stands in each zone. Its answer, the list of orders, the alarm and the metric all go by that.

// StandingOrders lists the orders that stand.
type StandingOrders struct {
	Orders []StandingOrder `json:"orders"`
	// Unheard names the zones whose logs could not be read.
	Unheard []string `json:"unheard"`
}

// StandingOrder is one, with its list. State is the gravest that any of its feeders has.
type StandingOrder struct {
	describe.OrderTerms
	State describe.OrderState `json:"state"`
	// Saved is false while only this API has it, or its cancelling.
	Saved bool     `json:"saved"`
	Zones []string `json:"zones"`
	// Unmet has the feeders that are neither met nor scheduled.
	Unmet []describe.OrderPart `json:"unmet"`
	// MeteredAgeS is the greatest that any of its feeders' summaries has.
	MeteredAgeS float64 `json:"metered_age_s,omitempty"`
}

// Orders asks every zone for its standing orders.
func (d *Client) Orders(ctx context.Context) StandingOrders {
	read := d.watcher.Survey(ctx)
	d.watcher.Lock()
	defer d.watcher.Unlock()
	all := StandingOrders{Orders: []StandingOrder{}, Unheard: d.watcher.Unheard(read)}
	for _, k := range d.knownOrders().Sorted() {
		order := StandingOrder{OrderTerms: describe.TermsOf(k.Note), State: describe.OrderMet, Unmet: []describe.OrderPart{}}
		for _, z := range d.watcher.InService {
			if k.Concerns(z.Plan.Index, z.Book) || z.Lingers(k) {
				order.add(describe.PartOf(z, time.Now(), k, read))
				order.MeteredAgeS = max(order.MeteredAgeS, z.MeteredAgeS(time.Now()))
			} else if part, outside := d.errandsOf(z).outsideOf(k); outside {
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

func (o *StandingOrder) add(part describe.OrderPart) {
	o.Zones = append(o.Zones, part.Zone)
	if part.State.Gravity() > o.State.Gravity() {
		o.State = part.State
	}
	if part.State.Gravity() > describe.OrderScheduled.Gravity() {
		o.Unmet = append(o.Unmet, part)
	}
}

// OrdersOf returns those that concern a zone. It needs the lock.
func (d *Client) OrdersOf(z *picture.Zone, read uint64) (orders []describe.ZoneOrder) {
	e := d.errandsToShow(z)
	for _, k := range e.concerning {
		orders = append(orders, describe.ZoneOrder{OrderTerms: describe.TermsOf(k.Note), OrderPart: describe.PartOf(z, time.Now(), k, read), Unsaved: k.Unsaved})
	}
	if ended, lingers := z.LastEnded(); lingers && !describe.Among(e.concerning, ended) {
		orders = append(orders, describe.ZoneOrder{OrderTerms: describe.TermsOf(ended), OrderPart: describe.PartOf(z, time.Now(), d.register.known[ended.Edition], read), Unsaved: false})
	}
	for _, k := range d.register.forAll {
		if part, outside := e.outsideOf(k); outside {
			orders = append(orders, describe.ZoneOrder{OrderTerms: describe.TermsOf(k.Note), OrderPart: part, Unsaved: k.Unsaved})
		}
	}
	return orders
}

// outsideOf reports whether an order for every feeder misses the zone, which is newer, and no other order makes up for that.
func (e *errands) outsideOf(k operator.Known) (describe.OrderPart, bool) {
	if !k.All || k.Ended() || k.Zones.Has(e.zone.Plan.Index) {
		return describe.OrderPart{}, false
	}
	part := describe.OrderPart{Zone: e.zone.Plan.Name, State: describe.OrderUnmet, Why: "the feeder was added after the order was given; give it an order of its own"}
	if k.From > time.Now().UnixMilli() {
		part.State = describe.OrderScheduled
	}
	mode, takes := e.zone.Plan.Takes(k.Mode)
	ordered := slices.ContainsFunc(e.concerning, func(other operator.Known) bool { return other.Mode == k.Mode })
	ordered = ordered || (e.zone.View != nil && e.zone.AskedMode() == mode)
	return part, takes && !ordered
}
