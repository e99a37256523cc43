package zone

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A standing order's start and its end are each logged, so no later leader's clock can undo either. The zone
// takes it like any order for a mode: a switch that it serves comes first.

// calendarEvery is the longest that a leader goes without the time of day while an order waits for one, since that may step.
const calendarEvery = time.Second

// takeStanding logs all the standing orders and cancellings that a message has, and only then works out the mode.
func (d *desk) takeStanding(now node.Time, ask *wire.Ask) {
	if ask.Standing != nil {
		d.decide(d.book.Enter(*ask.Standing, d.zone.Index))
		if ask.Standing.Zones.Has(d.zone.Index) {
			d.modes.awaitReadings()
		}
		if ask.Standing.Orders() {
			d.confirmWaiver(ask.Standing.Edition)
		}
	}
	waiting := d.takeOwed(ask.Owed)
	if ask.Briefs {
		d.resume(now)
	}
	for _, order := range waiting { // an end may have made room
		d.enterOwed(order)
	}
	d.timeOrders(now)
}

// resume ends the orders that are overdue, now that the zone has missed nothing.
func (d *desk) resume(now node.Time) {
	d.unbriefed, d.resumed, d.ordersDue = false, wire.Point{}, 0
	d.startAndEnd(now, d.cfg.Calendar(), true)
}

// watchOrders starts and ends the standing orders whose time has come.
func (d *desk) watchOrders(now node.Time) {
	d.noteGap(now, d.log.certificate.Epoch)
	d.led = max(d.elected, d.replica.Confirmed())
	if !d.unbriefed && now-max(d.elected, d.company.last) > aloneAfter {
		d.company.alone = slices.ContainsFunc(d.book, d.mayLetReclose)
	}
	if d.unbriefed && d.inquiry.clears(now, d.tenure, d.resumed, d.company.isSteady(now)) {
		d.resume(now)
	}
	if d.reached(now, d.ordersDue) {
		d.timeOrders(now)
	}
}

func (d *desk) timeOrders(now node.Time) {
	d.ordersDue = node.Never
	d.callBack()
	var day node.TimeOfDay // one for all, so that no order ends before the next starts at the same time
	if slices.ContainsFunc(d.book, d.goesByTheClock) {
		day = d.cfg.Calendar()
	}
	d.startAndEnd(now, day, d.callForOrders(now, day))
	before := d.modes.ordered
	d.modes.follow(StandingModes(d.zone, d.book))
	if d.zone.Crosses(before, d.modes.ordered) {
		d.modes.awaitReadings()
	}
}

// startAndEnd goes by a time of day. complete says that the zone is known to have missed no order.
func (d *desk) startAndEnd(now node.Time, day node.TimeOfDay, complete bool) {
	for _, order := range d.book {
		if order.Orders() {
			d.timeOrder(now, order, day, complete)
		}
	}
}

// callBack has an order stand again if a hold comes after its timed end, and before the relays are back in normal, as in a stalled change or an island.
func (d *desk) callBack() {
	present := cmp.Or(d.zone.Base(d.modes.in), d.modes.in)
	limits := func(mode int) bool { return d.zone.LimitsReclosing(d.zone.OrderOf(mode)) }
	stillAsked := present == d.modes.ordered || slices.Contains(d.modes.standing, present)
	diverted := d.log.saved.Diverted
	if stillAsked || !limits(present) && diverted == 0 || d.book.Waived() {
		return
	}
	lapsed := endedByTheClock(d.book, d.guardsACrew)
	if !limits(present) {
		lapsed = ledger.Book(lapsed).Since(diverted - 1)
	}
	i := slices.IndexFunc(lapsed, func(order wire.Note) bool { return order.Mode == d.zone.OrderOf(present) })
	if len(lapsed) == 0 || i < 0 && limits(d.modes.ordered) {
		return
	}
	order := lapsed[max(0, i)]
	order.Started, order.Lifted, order.Lapsed, order.Lifter = d.book.Count()+1, 0, false, wire.Author{}
	d.write(order)
}

// endedByTheClock returns the orders that would guard a crew, and that have run out since a person last ended any, newest first.
func endedByTheClock(book ledger.Book, guardsACrew func(wire.Note) bool) (lapsed []wire.Note) {
	var since uint64
	for _, n := range slices.Backward(book) {
		switch {
		case n.Subject == wire.ModeOrder:
			return lapsed
		case !guardsACrew(n):
		case n.Cancelled():
			since = max(since, n.Lifted)
		case n.CancelledAgain():
			since = max(since, n.Started)
		case n.Lifted > since:
			lapsed = append(lapsed, n)
		}
	}
	return lapsed
}

// clockMayEnd reports whether an order may end just because its time is up.
func (d *desk) clockMayEnd(order wire.Note, complete bool) bool {
	return (complete || !d.mayBeReplaced(order)) && !d.guardsACrew(order)
}

func (d *desk) guardsACrew(order wire.Note) bool {
	return order.Started != 0 && d.anyRelayHeld() && d.zone.LimitsReclosing(order.Mode)
}

func (d *desk) hasYetToStart(order wire.Note) bool {
	return order.Started == 0 && order.Zones.Has(d.zone.Index)
}

func (d *desk) goesByTheClock(order wire.Note) bool {
	return order.Orders() && (order.Until != 0 || order.From != 0 && d.hasYetToStart(order))
}

func (d *desk) timeOrder(now node.Time, order wire.Note, day node.TimeOfDay, complete bool) {
	// Doubt errs towards protection: any clock can start a fast trip, and only clocks that agree can end one.
	startsBy := day.Sure
	if plan.ForFire(order.Mode) {
		startsBy = day.Latest
	}
	over := d.isOver(now, order, day)
	switch {
	case order.Waives() && d.cfg.Turn >= order.Turn:
		d.lapse(order, d.cfg.Calendar().Latest)
	case over && d.clockMayEnd(order, complete):
		d.lapse(order, day.Sure)
	case d.hasYetToStart(order) && d.mayBeSpent(order, d.modes.ordered):
		d.ordersDue = min(d.ordersDue, now+calendarEvery)
	case d.hasYetToStart(order) && (order.From == 0 || d.hasCome(now, order.From, startsBy)):
		d.start(order)
	}
}

func (d *desk) start(order wire.Note) {
	order.Started = d.book.Count() + 1
	d.write(order)
}

func (d *desk) isOver(now node.Time, order wire.Note, day node.TimeOfDay) bool {
	return order.Until != 0 && d.hasCome(now, order.Until, day.Sure)
}

func (d *desk) lapse(order wire.Note, at time.Time) {
	order.Lifted, order.Lapsed, order.Lifter = d.book.Count()+1, true, wire.Author{At: at.Unix()}
	d.write(order)
}

// hasCome reports whether a clock has reached a time in milliseconds, and has the orders looked at again.
func (d *desk) hasCome(now node.Time, ms int64, clock time.Time) bool {
	rest := time.UnixMilli(ms).Sub(clock)
	d.ordersDue = min(d.ordersDue, now+calendarEvery)
	if rest > 0 {
		d.ordersDue = min(d.ordersDue, now+min(rest, calendarEvery)+time.Millisecond)
	}
	return rest <= 0
}

// StandingModes returns the modes that the orders which a zone follows ask of it, oldest first.
func StandingModes(zone *plan.Zone, book ledger.Book) (modes []int) {
	if book.Waived() {
		return []int{0}
	}
	for _, order := range book.Followed() {
		if mode, has := zone.Takes(order.Mode); has {
			modes = append(modes, mode)
		}
	}
	return modes
}

// Opposes reports whether standing orders for some modes refuse an order with no ID.
func Opposes(zone *plan.Zone, standing []int, mode int) bool {
	outranks := func(other int) bool { return safety(zone, other) > safety(zone, mode) }
	return len(standing) > 0 && (!slices.Contains(standing, mode) || slices.ContainsFunc(standing, outranks))
}

// Safest returns the mode that wins among some that are ordered. Of two that are as safe, the first does. But a zone
// keeps the present one if that is for fire, since the way to another could stall.
func Safest(zone *plan.Zone, present int, modes ...int) int {
	best := slices.MaxFunc(modes, func(a, b int) int { return safety(zone, a) - safety(zone, b) })
	stays := slices.Contains(modes, present) && safety(zone, present) == safety(zone, best)
	if stays && zone.Guard(present) != plan.Unguarded {
		return present
	}
	return best
}

// safety ranks normal lowest, then the modes that are not for fire.
func safety(zone *plan.Zone, mode int) int {
	if mode == 0 {
		return 0
	}
	return 1 + slices.Index([]plan.Guard{plan.Unguarded, plan.StopsReclosing, plan.TripsFast}, zone.Guard(mode))
}

// follow takes the modes that standing orders ask for. A zone whose mode is unknown finds that first.
func (mo *modes) follow(standing []int) {
	mo.standing = standing
	switch {
	case mo.unknown():
	case mo.desk.book.Waived():
		mo.ordered = 0
	default:
		mo.ordered = Safest(mo.zone, mo.ordered, append(slices.Clip(standing), mo.plain)...)
	}
}

// listOrders puts into an event those of some notes that order the zone into a mode.
func (d *desk) listOrders(event *node.Certified, notes ledger.Book) {
	event.Unbriefed = d.log.saved.Unbriefed
	for _, n := range notes {
		order := node.Order{Began: d.log.saved.Began, Count: n.Changed(), State: stateOf(n), Given: n.Deed()}
		switch {
		case n.Subject == wire.ModeOrder && n.Index <= len(d.zone.Modes):
			order.Mode = d.zone.OrderOf(n.Index)
		case n.Zones.Has(d.zone.Index):
			order.ID, order.Edition, order.Mode, order.From, order.Until = n.ID, n.Edition, n.Mode, node.FromMillis(n.From), node.FromMillis(n.Until)
		default:
			continue
		}
		if n.Cancelled() {
			order.Cancelled = n.Lifter.Deed()
		}
		event.Orders = append(event.Orders, order)
	}
}

func stateOf(order wire.Note) node.OrderState {
	switch {
	case order.Subject != wire.StandingOrder:
		return node.OrderPlain
	case order.Lapsed:
		return node.OrderEnded
	case order.Lifted != 0:
		return node.OrderCancelled
	case order.Started != 0:
		return node.OrderStarted
	}
	return node.OrderScheduled
}
