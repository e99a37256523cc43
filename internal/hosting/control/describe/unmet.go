package describe

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
	leader "github.com/epochrelay/epochrelay/internal/protocol/zone"
)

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
	// CancelledBy is nil unless it is cancelled.
	CancelledBy *string `json:"cancelled_by,omitempty"`
}

// OrderPart says how an order stands in one feeder.
type OrderPart struct {
	Zone  string     `json:"zone"`
	State OrderState `json:"state"`
	Why   string     `json:"why,omitempty"`
	// Ended says that the feeder has ended the order, and that only holds keep its mode.
	Ended bool `json:"ended,omitempty"`
}

// ZoneOrder is a standing order as one of its feeders shows it.
type ZoneOrder struct {
	OrderTerms
	OrderPart
	// Unsaved says that only this API has the order.
	Unsaved bool `json:"unsaved,omitempty"`
}

// IsDue reports whether it is to start within the hour, which allows for a machine that is slow to come back.
func (o ZoneOrder) IsDue(now time.Time) bool {
	return o.State == OrderScheduled && o.At.Sub(now) <= time.Hour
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

// Gravity ranks the states, from met to unmet.
func (s OrderState) Gravity() int {
	return slices.Index([]OrderState{OrderMet, OrderScheduled, OrderOverdue, OrderUnmet}, s)
}

// TermsOf gives what a standing order says.
func TermsOf(n wire.Note) OrderTerms {
	terms := OrderTerms{n.ID, n.Mode, n.By, n.Reason, time.Unix(n.At, 0).UTC(), node.FromMillis(n.From), node.FromMillis(n.Until), n.Waives(), nil}
	if n.Cancelled() {
		terms.CancelledBy = &n.Lifter.By
	}
	return terms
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
const outlasted = "it still stands, but its cancelling failed, or may have been forgotten; cancel it again, or give it again if it is still meant"

func orderNotices(orders []ZoneOrder) []reply.Notice {
	notices := []reply.Notice{}
	for _, o := range orders {
		severity, grave := map[OrderState]string{OrderUnmet: "alarm", OrderOverdue: "warning"}[o.State]
		if o.Why == outlasted {
			severity = "alarm"
		}
		if grave {
			notices = append(notices, reply.Notice{Severity: severity, Text: fmt.Sprintf("the order %s for %s is %s: %s", o.ID, o.Mode, o.State, o.Why)})
		}
	}
	return notices
}

// PartOf says how a standing order stands in a zone, as of a reading.
func PartOf(z *picture.Zone, now time.Time, k operator.Known, read uint64) OrderPart {
	part, live := OrderPart{Zone: z.Plan.Name, State: OrderOverdue}, z.State(now, read) == picture.Live
	outcome, over := JudgeOrder(z, now, k.Note, read), TimeIsUp(k, now)
	note, _ := z.Book.Edition(k.Edition)
	switch {
	case z.Lingers(k) && !k.Concerns(z.Plan.Index, z.Book):
		part.Why, part.Ended = "it has ended, but "+WhyKept(z), true
	case k.Cancelled() && z.Book.PutsOff(k.Note):
		part.Why = "it is cancelled, but a later order may have been lost with the zone's log; release " + ledger.Relearned.ID + ", or cancel it again"
	case k.Cancelled():
		part.Why = "it is cancelled, and the zone has yet to log that"
	case over && !live:
		part.Why = "its time is up, but no leader answers"
	case note.Started == 0 && k.From > now.UnixMilli() && k.Disputed:
		part.Why = outlasted
	case note.Started == 0 && k.From > now.UnixMilli():
		part.State, part.Why = OrderScheduled, outcome.Why
	case over && z.Plan.LimitsReclosing(k.Mode) && len(z.Crews()) > 0:
		part.Why = "its time is up, but " + keptByCrews(z, z.View.Modes.Ordered)
	case over && z.View.Unbriefed:
		part.Why = "its time is up, but the zone has been without a leader, out of reach or full, and waits for any orders that other zones have kept for it; mend those, or cancel it"
	case over:
		part.Why = "its time is up, but the zone's clocks do not agree on that; mend them, or cancel it"
	case outcome.Outcome != reply.OutcomeFinished:
		part.State, part.Why = OrderUnmet, outcome.Why
	case k.Disputed:
		part.Why = outlasted
	default:
		part.State, part.Why = OrderMet, outcome.Why
	}
	return part
}

// OutcomeLacking is the outcome in a zone that has not answered a reading, or whose log has yet to be told something.
func OutcomeLacking(z *picture.Zone, now time.Time, read uint64) reply.Ordered {
	r := reply.Ordered{Zone: z.Plan.Name, Outcome: reply.OutcomeUncertified, Holds: z.Holds()}
	switch {
	case z.State(now, read) == picture.Live:
		r.Why, r.Open = "it has yet to log that", true
	case z.Unbegun(now):
		r.Why = "it has no log, and follows once it is begun"
	default:
		r.Why, r.Open = "no leader answers; it follows once it has one", !z.Stale
	}
	return r
}

// JudgeOrder says how far the zone is with a standing order, as of a reading.
func JudgeOrder(z *picture.Zone, now time.Time, order wire.Note, read uint64) reply.Ordered {
	number, takes := z.Plan.Takes(order.Mode)
	if !takes {
		return OutcomeLeftOut(z, order.Mode)
	}
	r := reply.Ordered{Zone: z.Plan.Name, Outcome: reply.OutcomeUnfinished, Holds: z.Holds()}
	note, entered := z.Book.Enter(order, z.Plan.Index)
	switch {
	case z.State(now, read) != picture.Live:
		return OutcomeLacking(z, now, read)
	case entered == wire.NoRoom:
		r.Why = fmt.Sprintf("it has %d standing orders, and takes this one once another has ended", ledger.MostOrders)
	case entered == wire.Taken && z.Book.MayHaveForgotten(order):
		r.Why = "its log lacks the order, and may have ended it long ago; repeat the order, or cancel it"
	case entered == wire.Taken:
		return OutcomeLacking(z, now, read)
	default:
		r.Epoch = z.View.Certificate.Epoch
		followStanding(z, now, note, number, &r)
	}
	return r
}

// followStanding gives the outcome of an order for a mode that the log has.
func followStanding(z *picture.Zone, now time.Time, note wire.Note, mode int, r *reply.Ordered) {
	switch m := z.View.Modes; {
	case note.Lapsed:
		r.Outcome, r.Why = reply.OutcomeOverruled, "the order's time is up"
	case note.Cancelled():
		r.Outcome, r.Why = reply.OutcomeOverruled, strings.TrimSuffix("the order has been cancelled since, by "+note.Lifter.By, ", by ")
	case note.Started == 0 && note.From > now.UnixMilli():
		r.Outcome = reply.OutcomeScheduled
	case note.Started == 0 && note.Waives():
		r.Why = "the waiver may have ended in the zone's lost log; give it again, or release " + ledger.Relearned.ID
	case note.Started == 0:
		r.Why, r.Open = "the zone's clocks do not agree that its start has come", true
	case m.Unknown:
		r.Why, r.Open = "its mode is unknown: "+z.Change(now).Waiting(), true
	case z.AskedMode() != mode:
		r.Why = WhyKeeps(z, z.AskedMode())
	default:
		FollowMoves(z, now, r)
	}
}

// WhyKeeps says which orders keep the zone in a mode.
func WhyKeeps(z *picture.Zone, mode int) string {
	if z.Book.Waived() {
		waivers := reply.Listed(describeFollowed(z, wire.Note.Waives), " and ")
		if z.Kept() {
			return "it is ordered to normal until its change of plan is over, by " + waivers + ", but " + WhyKept(z)
		}
		return "it is held in normal until its change of plan is over, by " + waivers
	}
	name := z.Plan.OrderOf(mode)
	orders := describeFollowed(z, func(n wire.Note) bool { return n.Mode == name })
	if z.View.Modes.LastPlain() == mode {
		orders = append(orders, "an order with no id, which only another such replaces")
	}
	return "it keeps " + name + ", for " + reply.Listed(orders, " and ")
}

func describeFollowed(z *picture.Zone, fits func(wire.Note) bool) (orders []string) {
	for _, order := range z.Book.Followed() {
		if _, takes := z.Plan.Takes(order.Mode); takes && fits(order) {
			orders = append(orders, reply.NameOrder(order))
		}
	}
	return orders
}

// Opposition names the standing orders that refuse one with no ID for a mode.
func Opposition(z *picture.Zone, mode string) string {
	orders := describeFollowed(z, func(n wire.Note) bool { return n.Mode != mode })
	if len(orders) == 0 {
		return "a standing order was against it"
	}
	why := "it follows " + reply.Listed(orders, " and ") + ", which only its cancelling or its end stops"
	number, _ := z.Plan.Takes(mode)
	wouldWin := leader.Safest(z.Plan, z.View.Modes.Ordered, append(leader.StandingModes(z.Plan, z.Book), number)...) == number
	if wouldWin && !z.Book.Waived() {
		why += "; this order is safer, so give it an id and it will win"
	}
	return why
}

// JudgeCancelling says how far the zone is with the end of some editions of an order, of which some others are spared.
func JudgeCancelling(z *picture.Zone, now time.Time, orders []wire.Note, spared []operator.Known, read uint64) reply.Ordered {
	stands := func(order wire.Note) bool {
		note, _ := z.Book.Edition(order.Edition)
		return note.Orders()
	}
	if slices.DeleteFunc(z.Book.Lasting(), func(n wire.Note) bool { return Among(spared, n) }).Outlasts(orders) {
		return reply.Ordered{Zone: z.Plan.Name, Outcome: reply.OutcomeOverruled, Why: "the order has been given again since", Holds: z.Holds()}
	}
	if z.State(now, read) != picture.Live || slices.ContainsFunc(orders, stands) {
		return OutcomeLacking(z, now, read)
	}
	r := reply.Ordered{Zone: z.Plan.Name, Outcome: reply.OutcomeFinished, Epoch: z.View.Certificate.Epoch, Holds: z.Holds()}
	switch m := z.View.Modes; {
	case m.Unknown:
		r.Why = "its mode is unknown, and it will stay in the one that it is found in"
	case m.Kept:
		r.Outcome, r.Why = reply.OutcomeUnfinished, "it has the cancelling, but "+WhyKept(z)
	case z.Goal() != m.Ordered:
		r.Why = "it stays in " + z.Plan.ModeName(z.Goal()) + " while that switch needs it"
	case z.StaysInFastTrip(m.Ordered):
		r.Why = "it stays in " + z.Plan.ModeName(m.In) + ", since the plan " + picture.NoDirectChange.Why
	default:
		FollowMoves(z, now, &r)
		if r.Outcome == reply.OutcomeFallsShort { // of the order that is left, which no repeat would mend
			r.Outcome = reply.OutcomeFinished
		}
		if m.Ordered != 0 {
			r.Why = strings.TrimSuffix(WhyKeeps(z, m.Ordered)+"; "+r.Why, "; ")
		}
	}
	return r
}

// Among reports whether some editions include an order's.
func Among(editions []operator.Known, order wire.Note) bool {
	return slices.ContainsFunc(editions, func(k operator.Known) bool { return k.Edition == order.Edition })
}

// TimeIsUp goes by any zone's clock, or this API's. It ends nothing.
func TimeIsUp(k operator.Known, now time.Time) bool {
	return k.Over || (k.Until != 0 && k.Until <= now.UnixMilli())
}
