package world

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

// This file has a crew that goes from one operator to the other, as a client does whose API fails.

// call is one of such a crew's orders, on its way through a desk.
type call struct {
	zone *plan.Zone
	ask  wire.Ask
	// lag is how long the desk keeps it back. due is the end of that on the desk's clock, once the desk has seen it.
	lag time.Duration
	due node.Time
	// givenUp says that the crew no longer waits, so the desk cannot give it a new date.
	givenUp bool
	then    func()
}

// wavering is the crew's work on one site in one zone.
type wavering struct {
	*World
	zone *plan.Zone
	site node.ID
	name string
	// first and second are its desks. keptFor bounds how long the first keeps an order that has been given up.
	first, second *desk
	keptFor       time.Duration
}

// waver has a crew give up one release, and repeat another at the other desk. Neither may lift a hold that it is given meanwhile.
func (w *World) waver(o holdOrder) {
	first := w.random.IntN(2)
	c := &wavering{w, o.zone, o.Node, fmt.Sprint("crew-of-", o.Number), w.holding.desks[first], w.holding.desks[1-first], o.Event.Delay}
	tidy := func() { c.order(c.first, c.release("a"), func() { c.order(c.second, c.release("b"), func() {}) }) }
	c.order(c.first, c.place("a"), func() { c.giveUpRelease(func() { c.repeatRelease(tidy) }) })
}

// giveUpRelease keeps the release out of the history, so that the checker allows it no effect.
func (c *wavering) giveUpRelease(then func()) {
	release := c.release("")
	release.Dating = &wire.Dating{Seen: c.first.seen[c.zone]}
	c.order(c.second, c.place("a"), func() {
		c.first.take(call{zone: c.zone, ask: release, lag: c.within(c.keptFor), givenUp: true, then: then})
	})
}

// repeatRelease loses the first answer.
func (c *wavering) repeatRelease(then func()) {
	release := c.release("")
	answered := c.record(&release, then)
	c.first.take(call{zone: c.zone, ask: release, then: func() {
		c.order(c.first, c.place("b"), func() { c.second.take(call{zone: c.zone, ask: release, then: answered}) })
	}})
}

func (c *wavering) place(id string) wire.Ask {
	return wire.Ask{Place: []wire.Hold{{Subject: wire.OneSite, Index: c.site.Index()}}, Author: wire.Author{By: c.name}, ID: c.name + id}
}

// release goes by the crew's name if it has no ID.
func (c *wavering) release(id string) wire.Ask {
	ask := c.place(id)
	ask.Place, ask.Release = nil, ask.Place
	if id == "" {
		ask.ID = ""
	}
	return ask
}

func (c *wavering) order(d *desk, ask wire.Ask, then func()) {
	answered := c.record(&ask, then)
	d.take(call{zone: c.zone, ask: ask, then: answered})
}

// record puts an order into the history, and gives it a key. What it returns does so for the answer.
func (c *wavering) record(ask *wire.Ask, then func()) (answered func()) {
	c.holding.orders++
	r := history.Record{At: c.now, Kind: history.Hold, Zone: c.zone.Index, Node: c.site, ID: c.holding.orders, Text: c.name}
	if ask.Release != nil {
		r.Kind = history.Lift
	}
	c.Add(new(r))
	ask.Dating = &wire.Dating{Key: uint64(r.ID)}
	return func() {
		r.At, r.Kind = c.now, history.Answered
		c.Add(&r)
		then()
	}
}

func (d *desk) take(c call) {
	d.calls = append(d.calls, c)
	d.world.driver.Obey(Order{Node: d.id, Verb: Wake})
}

// sendCalls sends those that are due to zones that are free, and returns when the next is due.
func (d *desk) sendCalls(now node.Time) node.Time {
	next := node.Never
	for i := 0; i < len(d.calls); i++ {
		c := &d.calls[i]
		if c.due == 0 {
			c.due = now + c.lag
		}
		if now < c.due {
			next = min(next, c.due)
		} else if !d.busy[c.zone] {
			d.sendCall(*c)
			d.calls = slices.Delete(d.calls, i, i+1)
			i--
		}
	}
	return next
}

func (d *desk) sendCall(c call) {
	d.busy[c.zone] = true
	d.Start(d.Order(node.Agents(c.zone), c.ask, func(view *wire.View) {
		d.busy[c.zone], d.seen[c.zone] = false, view.Rivals.Ordered
		if view.Outcome != wire.Overtaken || c.givenUp {
			c.then()
			return
		}
		c.ask.Dating = &wire.Dating{Seen: view.Rivals.Ordered, Key: c.ask.Dating.Key}
		d.take(c)
	}))
}
