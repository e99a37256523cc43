package world

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	client "github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// This file has two operators place and lift crews' holds. Neither knows of the other's orders.

// Desks lists the nodes of those operators, if the scenario has holds. Only sim runs them.
func Desks(t *timeline.Timeline) []node.ID {
	if !t.Scenario.Has(scenario.Hold) {
		return nil
	}
	return []node.ID{node.Operator(0), node.Operator(1 + len(t.Stations))}
}

// holding is the work on holds.
type holding struct {
	desks []*desk
	// wanted has the events whose holds are to stand, by number, and orders counts those given.
	wanted map[int]bool
	orders int
}

// holdOrder places or lifts the hold of an event in one zone.
type holdOrder struct {
	timeline.Failure
	zone *plan.Zone
	// byID is set once a release by name has been refused, since its crew has several holds, or a person has been at the relay.
	byID bool
	// inspection is wire.Ask.Inspection.
	inspection uint64
}

// desk is an operator's node.
type desk struct {
	*client.Operator
	world *World
	id    node.ID
	// waiting has the orders that are yet to be sent, and busy the zones that have one of the desk's.
	waiting []holdOrder
	busy    map[*plan.Zone]bool
	// calls are those of wavering crews. seen has the last epoch that it knows of the other desk's calls.
	calls []call
	seen  map[*plan.Zone]uint64
	// deafUntil is until when, on its own clock, whatever is sent to it is lost.
	deafUntil node.Time
}

// NewOperator returns the machine of the Starter or of a desk, whose clock read 0 at origin.
func (w *World) NewOperator(config node.Config, origin time.Time) node.Machine {
	if config.ID == Starter(w.station) {
		return w.NewStarter(config, origin)
	}
	d := &desk{Operator: client.New(config, func(node.ID, time.Duration, codec.Value) {}), world: w, id: config.ID, busy: map[*plan.Zone]bool{}, seen: map[*plan.Zone]uint64{}}
	w.holding.desks, w.holding.wanted = append(w.holding.desks, d), map[int]bool{}
	return d
}

// orderHold has a hold placed or lifted, in each zone of its subject.
func (w *World) orderHold(f timeline.Failure) {
	w.holding.wanted[f.Number] = !f.End
	for _, zone := range w.station.Zones {
		has := f.Node.Zone() == zone.Index
		if f.Node.Role() == node.RoleSite {
			has = slices.ContainsFunc(zone.Sites, func(s plan.Site) bool { return s.Index == f.Node.Index() })
		}
		switch {
		case !has:
		case !f.Event.Wavers:
			w.handOver(holdOrder{Failure: f, zone: zone})
		case !f.End:
			w.waver(holdOrder{Failure: f, zone: zone})
		}
	}
}

// handOver gives an order to whichever operator takes the crew's call.
func (w *World) handOver(o holdOrder) {
	d := w.holding.desks[w.random.IntN(len(w.holding.desks))]
	d.waiting = append(d.waiting, o)
	w.driver.Obey(Order{Node: d.id, Verb: Wake})
}

func (d *desk) Receive(now node.Time, datagram []byte) {
	if !d.Deaf(now) {
		d.Operator.Receive(now, datagram)
	}
}

// Deaf reports whether the desk drops datagrams unread.
func (d *desk) Deaf(now node.Time) bool { return now < d.deafUntil }

func (d *desk) Step(now node.Time) node.Time {
	for i := 0; i < len(d.waiting); {
		if o := d.waiting[i]; d.busy[o.zone] {
			i++
		} else {
			d.waiting = slices.Delete(d.waiting, i, i+1)
			d.send(now, o)
		}
	}
	return min(d.sendCalls(now), d.Operator.Step(now))
}

func (d *desk) send(now node.Time, o holdOrder) {
	w := d.world
	w.holding.orders++
	ask := wire.Ask{Author: wire.Author{By: cmp.Or(o.Event.By, "a crew")}, Inspection: o.inspection}
	if o.Event.By == "" || !o.End || o.byID {
		ask.ID = fmt.Sprint("job-", o.Number)
	}
	if o.Event.Wordy {
		ask.Author.Reason = strings.Repeat("𠮷", 260) // as much as the API takes in a name and a reason
	}
	record := history.Record{At: w.now, Kind: history.Hold, Zone: o.zone.Index, Node: o.Node, ID: w.holding.orders, Text: cmp.Or(o.Event.By, ask.ID)}
	hold := []wire.Hold{{Subject: wire.OneRelay, Index: o.Node.Index()}}
	switch o.Node.Role() {
	case node.RoleSite:
		hold[0].Subject = wire.OneSite
	case node.RoleAgent:
		hold[0], record.Node = wire.Hold{Subject: wire.WholeZone}, 0
	default:
	}
	if ask.Place = hold; o.End {
		ask.Place, ask.Release, record.Kind = nil, hold, history.Lift
	}
	declares := o.Event.Mode == scenario.Abnormal
	if declares {
		record.Node = node.Agent(o.zone.Index, 0)
	}
	if declares && !o.End { // it is released as a hold on the feeder is
		hold[0].Subject = wire.Abnormal
	}
	w.Add(new(record))
	d.busy[o.zone], d.deafUntil = true, max(d.deafUntil, now+w.within(o.Event.Delay))
	request := d.Order(node.Agents(o.zone), ask, func(view *wire.View) {
		record.At, record.Kind = w.now, history.Answered
		if !o.End && slices.ContainsFunc(view.Sites, func(s wire.SiteView) bool { return s.Position == plan.Away }) {
			record.Position = plan.Away
		}
		w.Add(&record)
		d.busy[o.zone] = false
		mayBeVisited := ask.ID == "" && view.Outcome == wire.Needless && hold[0].Subject == wire.OneRelay && slices.Contains(view.Holds, hold[0])
		if view.Outcome == wire.Ambiguous || mayBeVisited {
			o.byID = true
			w.handOver(o)
		}
		if view.Outcome == wire.Unread {
			o.inspection = view.Noted
			w.handOver(o)
		}
		// The crew has left meanwhile, and its release may have come first.
		if !o.End && !w.holding.wanted[o.Number] {
			o.End = true
			w.handOver(o)
		}
	})
	// A hold is not answered while a switch may still close.
	certified := request.Reply
	request.Reply = func(now node.Time, from node.ID, body codec.Value) bool {
		view, ok := body.(*wire.View)
		waits := ok && !o.End && hold[0].Subject.IsCrews() && view.MayClose() && slices.Contains(view.Holds, hold[0])
		return !waits && certified(now, from, body)
	}
	d.Start(request)
}
