package zone

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// admit judges the open order by the log's precedents, and reports whether it is to be carried out. If not, it has its outcome.
func (d *desk) admit(ask *wire.Ask) bool {
	if ask.Dating == nil {
		return true
	}
	if first, repeated := d.precedents.WithKey(ask.Dating.Key); repeated {
		d.taking.Outcome, d.taking.Noted = wire.Needless, first.Noted
		return false
	}
	if first := ask.Dating.First; first != nil && d.outdated(ask, *first) {
		d.taking.Outcome = wire.Outdated
		return false
	}
	var rival uint64
	for _, topic := range d.topicsAgainst(ask) {
		rival = max(rival, d.precedents.LastRival(d.taking.From, topic))
	}
	if rival > ask.Dating.Seen {
		d.taking.Outcome, d.taking.Noted = wire.Overtaken, rival
		return false
	}
	return true
}

// topicsAgainst lists those on which a later order stops one. A standing order stops only one that would restore reclosing.
func (d *desk) topicsAgainst(ask *wire.Ask) []ledger.Topic {
	if ask.Mode != nil && !Protects(d.zone, ask) {
		return []ledger.Topic{ledger.TopicOf(ask), ledger.Guarding}
	}
	return []ledger.Topic{ledger.TopicOf(ask)}
}

// outdated reports whether a repeat that the log does not know could undo a later order, which a lost log may have had.
func (d *desk) outdated(ask *wire.Ask, first wire.Giving) bool {
	if ask.Mode != nil && *ask.Mode == d.modes.plain && !d.modes.unknown() {
		return false
	}
	lostSince := d.log.saved.Began > first.Epoch && !Protects(d.zone, ask)
	return lostSince || slices.ContainsFunc(d.topicsAgainst(ask), func(topic ledger.Topic) bool { return d.precedents.Outdate(topic, first) })
}

// Protects reports whether an order is a hold, or limits reclosing. No doubt keeps such a one out.
func Protects(zone *plan.Zone, ask *wire.Ask) bool {
	forFire := ask.Mode != nil && *ask.Mode <= len(zone.Modes) && zone.LimitsReclosing(zone.OrderOf(*ask.Mode))
	return forFire || len(ask.Place) > 0
}

// setPrecedent logs the open order. One that changed nothing counts too, since its client is told that it is so.
func (d *desk) setPrecedent(ask *wire.Ask) {
	if ask.Dating == nil || d.taking.Outcome.Refused() {
		return
	}
	d.addPrecedent(ledger.Precedent{Topic: ledger.TopicOf(ask), Key: ask.Dating.Key, Noted: d.taking.Noted})
}

// setGuard logs a precedent for a standing order that the open order has brought, if that limits the zone's reclosing.
func (d *desk) setGuard(order wire.Note) {
	if order.Orders() && order.Zones.Has(d.zone.Index) && d.zone.LimitsReclosing(order.Mode) {
		d.addPrecedent(ledger.Precedent{Topic: ledger.Guarding})
	}
}

func (d *desk) addPrecedent(p ledger.Precedent) {
	p.From, p.Epoch = d.taking.From, d.log.nextEpoch()
	d.precedents, d.newPrecedents = d.precedents.With(p), append(d.newPrecedents, p)
}
