package zone

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/pace"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A standing order's start and its end are each logged, so no later leader's clock can undo either. The zone
// takes it like any order for a mode: a switch that it serves comes first.

// calendarEvery is the longest that a leader goes without the time of day while an order waits for one, since that may step.
const calendarEvery = time.Second

// clocksWait is how long a new leader is given to hear the other agents' clocks.
const clocksWait = time.Second

// timetable starts and ends the standing orders.
type timetable struct {
	*tenure
	log      *log
	modes    *modes
	desk     *desk
	briefing *briefing

	// ordersDue is when one may next start or end.
	ordersDue node.Time
}

// takeStanding logs all the standing orders and cancellings that a message has, and only then works out the mode.
func (tt *timetable) takeStanding(m *link.Message, ask *wire.Ask) {
	if ask.Standing != nil {
		note, outcome := tt.desk.book.Enter(*ask.Standing, tt.zone.Index)
		tt.desk.decide(note, outcome)
		if outcome == wire.Taken {
			tt.desk.setGuard(note)
		}
		if ask.Standing.Zones.Has(tt.zone.Index) {
			tt.modes.awaitReadings()
		}
		if ask.Standing.Orders() {
			tt.confirmWaiver(ask.Standing.Edition)
		}
	}
	waiting := tt.takeOwed(ask.Owed)
	if ask.Briefs != 0 {
		tt.resume(m, ask.Briefs)
	}
	for _, order := range waiting { // an end may have made room
		tt.enterOwed(order)
	}
	tt.timeOrders(m.Arrived)
}

// resume ends the orders that are overdue, if a briefing shows that the zone has missed nothing. Its API had seen an epoch.
func (tt *timetable) resume(m *link.Message, seen uint64) {
	if !tt.briefing.awaits(m.Arrived, seen) {
		return
	}
	tt.briefing.end(m.Arrived)
	tt.ordersDue = 0
	// An order may have been given while a briefing was held up. The last call would find its warning.
	tt.startAndEnd(m.Arrived, tt.cfg.Calendar(), tt.briefing.isRecent(m))
}

// watchOrders starts and ends the standing orders whose time has come.
func (tt *timetable) watchOrders(now node.Time) {
	cleared := tt.briefing.watch(now)
	if cleared {
		tt.ordersDue = 0
	}
	if now >= tt.ordersDue {
		tt.timeOrders(now)
	}
	tt.reached(now, tt.ordersDue)
}

func (tt *timetable) reviewOrdersAt(at node.Time) { tt.ordersDue = min(tt.ordersDue, at) }

func (tt *timetable) timeOrders(now node.Time) {
	tt.ordersDue = node.Never
	var day node.TimeOfDay // one for all, so that no order ends before the next starts at the same time
	if slices.ContainsFunc(tt.desk.book, tt.goesByTheClock) {
		day = tt.cfg.Calendar()
	}
	if day.Sure.IsZero() && tt.briefing.company.alone { // a leader that has just started need not listen for APIs that have gone
		day.Sure = day.ByAgents
	}
	tt.startAndEnd(now, day, tt.briefing.callForOrders(now, day))
	before := tt.modes.ordered
	tt.modes.follow(StandingModes(tt.zone, tt.desk.book))
	if tt.zone.Crosses(before, tt.modes.ordered) {
		tt.modes.awaitReadings()
	}
}

// startAndEnd goes by a time of day. complete says that the zone is known to have missed no order.
func (tt *timetable) startAndEnd(now node.Time, day node.TimeOfDay, complete bool) {
	for _, waivers := range []bool{false, true} { // an order whose time ran out under a waiver ends before that does
		for _, order := range tt.desk.book {
			if order.Orders() && order.Waives() == waivers {
				tt.timeOrder(now, order, day, complete)
			}
		}
	}
}

// clockMayEnd reports whether an order may end just because its time is up. One that guards a crew stands until the
// release, since its last call must come just before reclosing does.
func (tt *timetable) clockMayEnd(order wire.Note, complete bool) bool {
	return (complete || !tt.mayBeReplaced(order)) && !tt.guardsACrew(order)
}

// waivedToNormal reports whether a waiver has taken the relays out of every mode, so that no end can restore reclosing.
func (tt *timetable) waivedToNormal() bool {
	return tt.modes.in == 0 && tt.modes.ordered == 0 && !tt.modes.unknown() && tt.desk.book.Waived()
}

// mayBeOver reports whether a new leader has yet to hear the other clocks, and its own has passed an order's end.
// To go by that alone would put the feeder into a mode that is no longer ordered.
func (tt *timetable) mayBeOver(now node.Time, order wire.Note, day node.TimeOfDay) bool {
	passed := order.Orders() && order.Zones.Has(tt.zone.Index) && order.Until != 0 && order.Until <= day.Latest.UnixMilli()
	return passed && day.Sure.IsZero() && now < tt.elected+clocksWait
}

// guardsACrew is true only of the last order to end. Any other leaves the feeder to that, and so restores no reclosing.
func (tt *timetable) guardsACrew(order wire.Note) bool {
	outlasts := func(other wire.Note) bool {
		_, takes := tt.zone.Takes(other.Mode)
		return takes && plan.ForFire(other.Mode) && (other.Until == 0 || other.Until > order.Until)
	}
	return order.Started != 0 && tt.modes.crews.guard(order.Mode) && !slices.ContainsFunc(tt.desk.book.Followed(), outlasts)
}

// endOverdue ends the orders that stand only for a crew, at a supervisor's order for a mode that nothing else opposes.
// The holds still keep the mode, until they are overridden.
func (tt *timetable) endOverdue(now node.Time, mode int) {
	day, rest := tt.cfg.Calendar(), slices.Clone(tt.desk.book)
	isOverdue := func(order wire.Note) bool {
		return order.Orders() && order.Started != 0 && tt.modes.crews.guard(order.Mode) && tt.isOver(now, order, day)
	}
	if tt.briefing.unbriefed || Opposes(tt.zone, StandingModes(tt.zone, slices.DeleteFunc(rest, isOverdue)), mode) {
		return
	}
	for _, order := range tt.desk.book {
		if isOverdue(order) {
			tt.lapse(order, day.Sure)
		}
	}
	tt.modes.follow(StandingModes(tt.zone, tt.desk.book))
}

func (tt *timetable) hasYetToStart(order wire.Note) bool {
	return order.Started == 0 && order.Zones.Has(tt.zone.Index)
}

func (tt *timetable) goesByTheClock(order wire.Note) bool {
	return order.Orders() && (order.Until != 0 || order.From != 0 && tt.hasYetToStart(order))
}

func (tt *timetable) timeOrder(now node.Time, order wire.Note, day node.TimeOfDay, complete bool) {
	// Doubt errs towards protection: any clock can start a fast trip, and only clocks that agree can end one.
	startsBy := day.Sure
	if plan.ForFire(order.Mode) {
		startsBy = day.Latest
	}
	over := tt.isOver(now, order, day)
	mayBeOver := func(order wire.Note) bool { return tt.mayBeOver(now, order, day) }
	waiverIsDone := order.Waives() && tt.cfg.Turn >= order.Turn
	switch {
	case (waiverIsDone && slices.ContainsFunc(tt.desk.book, mayBeOver)) || (order.Started == 0 && mayBeOver(order)):
		tt.reviewOrdersAt(now + clocksWait/10)
	case waiverIsDone:
		tt.lapse(order, tt.cfg.Calendar().Latest)
	case over && (tt.waivedToNormal() || tt.clockMayEnd(order, complete)):
		tt.lapse(order, day.Sure)
	case tt.hasYetToStart(order) && tt.mayBeSpent(order, tt.modes.ordered):
		tt.lookAgain(now)
	case tt.hasYetToStart(order) && (order.From == 0 || tt.hasCome(now, order.From, startsBy)):
		tt.start(order)
	}
}

func (tt *timetable) start(order wire.Note) {
	order.Started = tt.desk.book.Count() + 1
	tt.desk.write(order)
	tt.reviewOrdersAt(0) // one that guards a crew may now end
}

func (tt *timetable) isOver(now node.Time, order wire.Note, day node.TimeOfDay) bool {
	return order.Until != 0 && tt.hasCome(now, order.Until, day.Sure)
}

func (tt *timetable) lapse(order wire.Note, at time.Time) {
	order.Lifted, order.Lapsed, order.Lifter = tt.desk.book.Count()+1, true, wire.Author{At: at.Unix()}
	tt.desk.write(order)
}

func (tt *timetable) lookAgain(now node.Time) {
	tt.reviewOrdersAt(pace.Round(now+calendarEvery, tt.zone.Index))
}

// hasCome reports whether a clock has reached a time in milliseconds, and has the orders looked at again.
func (tt *timetable) hasCome(now node.Time, ms int64, clock time.Time) bool {
	rest := time.UnixMilli(ms).Sub(clock)
	tt.lookAgain(now)
	if 0 < rest && rest < calendarEvery {
		tt.reviewOrdersAt(now + rest + time.Millisecond)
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
	if !mo.unknown() {
		mo.crews.hearOrders(Asked(mo.zone, mo.desk.book, mo.ordered, mo.plain))
		mo.ordered = mo.crews.allowed()
	}
}

// Asked returns the mode that a zone's orders come to, given the one that it is bound for, and the last order with no ID.
func Asked(zone *plan.Zone, book ledger.Book, present, plain int) int {
	if book.Waived() {
		return 0
	}
	return Safest(zone, present, append(StandingModes(zone, book), plain)...)
}

// listOrders puts into an event those of some notes that order the zone into a mode.
func (tt *timetable) listOrders(event *node.Certified, notes ledger.Book) {
	event.Unbriefed = tt.log.saved.Unbriefed
	if m := event.Modes; m.Kept {
		event.Asked = Asked(tt.zone, tt.log.saved.Notes, m.Ordered, m.Plain)
	}
	for _, n := range notes {
		order := node.Order{Began: tt.log.saved.Began, Count: n.Changed(), State: stateOf(n), Given: n.Deed()}
		switch {
		case n.Subject == wire.ModeOrder && n.Index <= len(tt.zone.Modes):
			order.Mode, order.Key = tt.zone.OrderOf(n.Index), tt.log.saved.Precedents.KeyOf(n, false)
		case n.Zones.Has(tt.zone.Index):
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
