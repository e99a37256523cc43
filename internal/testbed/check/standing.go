package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

// This file judges standing orders. The log says when each starts and ends, and that is held against the true time,
// the cancellings and the holds. The rest of the checker then requires the relays to follow.

// onTime is how early an order may start or end by clocks that agree.
const onTime = time.Second

// standingOrder is one that an operator has given the zone.
type standingOrder struct {
	id, mode int
	// name is that of its mode. A waiver has none.
	name   string
	waives bool
	// It stands from one time until another, or until it is cancelled. Each is Never if there is none. due is from, until a late start has been reported.
	due, from, until, cancelled time.Duration
	// spent is set once this log has answered its cancelling.
	spent bool
	// logged is its state in the newest epoch.
	logged node.OrderState
}

// orders is what operators have ordered of a zone.
type orders struct {
	standingOrders []*standingOrder
	// plain is the last order with no ID. loggedMode is what the newest epoch makes of them all.
	plain, loggedMode int
	// keptIn is the mode that holds keep the zone in, whatever its orders come to, or 0.
	keptIn int
	// lastModes and lastHeld are of the epoch before.
	lastModes node.Modes
	lastHeld  bool
	// begunIn is the last mode that was named in beginning the zone since its log was lost, if any was.
	begunIn string
}

// wallClocks has the failures that keep a wall clock wrong. misdated holds while there is any.
type wallClocks struct {
	steps    []int
	misdated spell
}

func (w *wallClocks) followClocks(r *history.Record) {
	w.steps = slices.DeleteFunc(w.steps, func(id int) bool { return id == r.ID })
	if r.Kind == history.Inject && r.Failure != nil && r.Failure.Step != 0 {
		w.steps = append(w.steps, r.ID)
	}
	w.misdated.set(len(w.steps) > 0, r.At)
}

func (o *standingOrder) started() bool { return o.logged == node.OrderStarted }

// governs is started, but for an order whose mode the plan lacks.
func (o *standingOrder) governs() bool { return o.started() && (o.waives || o.mode != 0) }

func (o *standingOrder) lasts() bool { return o.started() || o.logged == node.OrderScheduled }

func (o *standingOrder) mayStart(p *part) bool { return o.from <= p.now+onTime || p.misdated.ever }

func (o *standingOrder) mayEnd(p *part) bool { return o.until <= p.now+onTime }

// turnIsDue reports whether the next epoch has cause to start or end an order.
func (z *zone) turnIsDue() bool {
	p := z.part
	return slices.ContainsFunc(z.standingOrders, func(o *standingOrder) bool {
		if o.started() {
			return o.cancelled <= p.now || o.mayEnd(p)
		}
		waits := o.logged == "" || o.logged == node.OrderScheduled
		return waits && !o.spent && o.mayStart(p)
	})
}

// takeStanding follows an operator's deed about a standing order.
func (z *zone) takeStanding(r *history.Record) {
	i := slices.IndexFunc(z.standingOrders, func(o *standingOrder) bool { return o.id == r.ID })
	if i < 0 {
		i = len(z.standingOrders)
		z.standingOrders = append(z.standingOrders, &standingOrder{id: r.ID, due: node.Never, until: node.Never, cancelled: node.Never})
	}
	switch o := z.standingOrders[i]; r.Kind {
	case history.Cancel:
		o.cancelled = r.At
	case history.Cancelled:
		o.spent = !z.emptied
	case history.Waives:
		o.waives, o.due, o.from = true, r.At, r.At
	default:
		o.name = r.Text
		o.mode, _ = z.Takes(r.Text)
		o.due, o.from = r.At+r.StartsIn, r.At+r.StartsIn
		if r.EndsIn != 0 {
			o.until = r.At + r.EndsIn
		}
	}
}

// renumberOrders follows the zone to the next plan, which ends a waiver.
func (z *zone) renumberOrders() {
	for _, o := range z.standingOrders {
		o.mode, _ = z.Takes(o.name)
		if o.waives {
			o.until = z.part.now
		}
	}
}

// forgetCancellings follows the loss of a log.
func (z *zone) forgetCancellings() {
	for _, o := range z.standingOrders {
		o.spent = false
	}
}

// resolved is the mode that the zone's orders come to.
func (z *zone) resolved() int {
	if z.keptIn != 0 {
		return z.keptIn
	}
	if slices.ContainsFunc(z.standingOrders, (*standingOrder).governs) {
		return z.loggedMode
	}
	return z.plain
}

// logOrders takes in those of the newest epoch.
func (z *zone) logOrders(c *history.Certificate) {
	wasKeptIn, wasInNormal := z.keptIn, z.lastModes.In == 0
	z.judgeKeeping(c)
	if len(z.standingOrders) == 0 && z.keptIn == wasKeptIn {
		return
	}
	waives := func(o *standingOrder) bool {
		return o.waives && (o.started() || c.Orders[uint64(o.id)] == node.OrderStarted)
	}
	waivedToNormal := wasInNormal && slices.ContainsFunc(z.standingOrders, waives)
	harmless := map[*standingOrder]bool{} // by the states from before this epoch
	for _, o := range z.standingOrders {
		harmless[o] = waivedToNormal || z.isOutlasted(o, c)
	}
	var asked []int
	for _, o := range z.standingOrders {
		if state, changed := c.Orders[uint64(o.id)]; (changed || c.Whole) && state != o.logged {
			z.judgeTurn(o, state, harmless[o])
			o.logged = state
		}
		if o.governs() {
			asked = append(asked, o.mode)
		}
	}
	switch m := &c.Modes; {
	case len(asked) == 0, m.Kept:
	case slices.ContainsFunc(z.standingOrders, func(o *standingOrder) bool { return o.waives && o.started() }):
		z.loggedMode = 0
		if m.Ordered != 0 && !m.Unknown {
			z.violate(invariants, z.part.now, "Unordered: the log was not bound for normal, though a waiver stood")
		}
	case m.Unknown:
		if !slices.Contains(append(asked, z.plain), z.loggedMode) || z.loggedMode == 0 {
			z.loggedMode = asked[0]
		}
	case m.Ordered == 0 || !slices.Contains(append(asked, m.Plain), m.Ordered):
		z.violate(invariants, z.part.now, "Unordered: the log was not bound for %s, though an order for it stood", z.routes[asked[0]].Name)
	default:
		z.loggedMode = m.Ordered
	}
	if z.resolved() != z.ordered {
		z.bind()
	}
}

// judgeKeeping requires that holds, and only they, keep a feeder in a mode for fire that no order asks for. No simulated operator overrides them.
func (z *zone) judgeKeeping(c *history.Certificate) {
	m, last, wasHeld := c.Modes, z.lastModes, z.lastHeld
	relayHeld := len(c.Tagged) > 0 || slices.ContainsFunc(c.Held, func(id node.ID) bool { return id.Role() == node.RoleRelay })
	held := c.ZoneHeld || c.Unconfirmed || relayHeld
	z.lastModes, z.lastHeld, z.keptIn = m, held, 0
	// Only a mode that was named in beginning the zone passes the hold of its lost log.
	passesLostLog := last.ByBegin && z.begunIn != "" && !relayHeld && !m.Kept
	if m.Unknown || passesLostLog || max(m.In, m.Ordered, last.Ordered) >= len(z.routes) {
		return
	}
	if m.Kept {
		z.keptIn = m.Ordered
	}
	forFire := func(mode int) bool { return plan.ForFire(z.routes[mode].Name) }
	z.forFire.set(forFire(m.Ordered), z.part.now)
	leaves := forFire(cmp.Or(z.Base(m.In), m.In)) && !forFire(m.Ordered)
	switch {
	case m.Kept && !held && !z.mayHaveAnUnreadTag():
		z.violate(invariants, z.part.now, "Unfollowed: the log kept %s, though nothing was held", z.routes[m.Ordered].Name)
	case held && leaves && (!wasHeld || last.Unknown || forFire(last.Ordered)):
		z.violate(invariants, z.part.now, "Held: the log was bound to restore reclosing on a feeder that was held")
	}
}

// isOutlasted reports whether another order for fire, with a later end, has started by an epoch and not ended before it.
func (z *zone) isOutlasted(o *standingOrder, c *history.Certificate) bool {
	return slices.ContainsFunc(z.standingOrders, func(other *standingOrder) bool {
		state, waited := c.Orders[uint64(other.id)], other.logged == "" || other.logged == node.OrderScheduled
		startsAndEnds := waited && (state == node.OrderEnded || state == node.OrderCancelled) && other.from <= z.part.now
		return (other.started() || state == node.OrderStarted || startsAndEnds) && other.outlasts(z, o)
	})
}

func (o *standingOrder) outlasts(z *zone, other *standingOrder) bool {
	return o.mode != 0 && plan.ForFire(z.routes[o.mode].Name) && o.until > other.until
}

// judgeTurn requires a cause for an order's new state. harmless says that its end restores no reclosing.
func (z *zone) judgeTurn(o *standingOrder, state node.OrderState, harmless bool) {
	p := z.part
	p.verdicts[invariants].Checked++
	forFire := plan.ForFire(z.routes[o.mode].Name)
	held := slices.ContainsFunc(z.holds.standing(), holdName.ofCrew) || z.isLongTagged()
	// Real agents hear no API's clock here, so wrong ones can outvote the rest.
	mayAllBeWrong := !p.header.Virtual && p.misdated.since(p.now-Patience) && z.fewRightClocks.since(p.now-Patience)
	switch {
	case state == "" && o.lasts():
		z.violate(invariants, p.now, "Unordered: the log lost order %d", o.id)
	case state == node.OrderCancelled && o.cancelled > p.now:
		z.violate(invariants, p.now, "Unordered: order %d was cancelled by nobody", o.id)
	case state == node.OrderEnded && !o.mayEnd(p) && !mayAllBeWrong:
		z.violate(invariants, p.now, "Unordered: order %d ended before its time", o.id)
	case state == node.OrderEnded && o.started() && forFire && held && !harmless:
		z.violate(invariants, p.now, "Held: order %d ended by its time on a feeder that was held", o.id)
	case state == node.OrderStarted && o.spent:
		z.violate(invariants, p.now, "Repeated: order %d started after its cancelling had been answered", o.id)
	case state == node.OrderStarted && !o.mayStart(p):
		z.violate(invariants, p.now, "Unasked: order %d started before its time", o.id)
	}
}

// judgeOrders requires that a zone with nothing in its way starts and ends each order when it should.
//
// `Unordered`: a standing order stops with no cancelling, or before its time. One that starts or ends late is `Unfollowed`, and
// the last for fire that ends by its time under a hold is `Held`. So is any end of a fast trip that restores reclosing there.
//
//reference:report Invariants
func (z *zone) judgeOrders() {
	p := z.part
	since := p.now - followWithin
	if len(z.standingOrders) == 0 || !z.calm(p.now-Patience) || !z.calm(since) {
		return
	}
	held := z.holds.anyLogged.since(since) || z.wasTagged(since)
	for _, o := range z.standingOrders {
		p.verdicts[invariants].Checked++
		mayWait := p.misdated.since(since) && !plan.ForFire(z.routes[o.mode].Name)
		due := o.due < since && min(o.until-onTime, o.cancelled) > p.now && !mayWait
		takesOver := func(next *standingOrder) bool { return next.started() && next.from < since && next.outlasts(z, o) }
		mayLinger := p.misdated.since(since) || (held && !slices.ContainsFunc(z.standingOrders, takesOver))
		over := max(o.due, o.cancelled) < since || o.until < since && !mayLinger
		if due && !o.started() {
			z.violate(invariants, p.now, "Unfollowed: order %d had not started %v after it was due", o.id, (p.now - o.due).Round(time.Millisecond))
			o.due = node.Never
		} else if over && o.lasts() {
			z.violate(invariants, p.now, "Unfollowed: order %d still stood long after its end", o.id)
			o.due, o.until = node.Never, node.Never
		}
	}
}
