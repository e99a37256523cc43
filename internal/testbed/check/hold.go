package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

// This file judges operators' holds: each order acts once, a hold stands from its answer until it is
// lifted, and meanwhile no lease lasts and no switch closes.

// holdName is one crew's hold on a relay or a site, or with no subject on the zone. With an agent's, it declares the zone abnormal.
type holdName struct {
	subject node.ID
	by      string
}

// holdOrder is one that has been sent and not yet answered.
type holdOrder struct {
	holdName
	lifts bool
	given time.Duration
	// crossed is set if an order to lift the same hold has been open meanwhile, and may have come after it.
	crossed bool
}

// act is what an order does to the log.
type act struct {
	subject node.ID
	lifts   bool
}

// holds is what operators have been told of a zone, and what its log says.
type holds struct {
	open map[int]*holdOrder
	// stands has when each hold was answered that nobody has since asked to lift, and given when it was ordered.
	stands, given map[holdName]time.Duration
	// logged has the subjects that the newest epoch holds.
	logged   []node.ID
	loggedAt map[node.ID]time.Duration
	// crewLogged leaves out holds on sites, which stop no switch.
	anyLogged, crewLogged spell
	// spent counts the open orders that have acted, as far as the log shows.
	spent map[act]int
	// lost counts the zone's lost logs, and excused the acts put down to them: a lost log takes its holds
	// along, and the next starts with one.
	lost    int
	excused map[act]int
	// closing has the switches that an answer has given as closed, and whose operators keep their leave until they tell the node of opening them.
	closing []*site
}

func newHolds() holds {
	return holds{
		open: map[int]*holdOrder{}, stands: map[holdName]time.Duration{}, given: map[holdName]time.Duration{},
		loggedAt: map[node.ID]time.Duration{}, spent: map[act]int{}, excused: map[act]int{},
	}
}

// ofCrew reports whether it keeps a mode for fire, and stops switches.
func (n holdName) ofCrew() bool {
	return n.subject == 0 || n.subject == unconfirmedLog || n.subject.Role() == node.RoleRelay
}

func declares(subject node.ID) bool { return subject != 0 && subject.Role() == node.RoleAgent }

func (n holdName) String() string {
	return fmt.Sprintf("the hold of %s on %s", n.by, subjectName(n.subject))
}

func subjectName(subject node.ID) string {
	if subject == 0 {
		return "the feeder"
	}
	if declares(subject) {
		return "the feeder as abnormal"
	}
	return subject.String()
}

// orderHold follows an order to place or lift a hold.
func (z *zone) orderHold(r *history.Record) {
	h := &z.holds
	order := &holdOrder{holdName: holdName{r.Node, r.Text}, lifts: r.Kind == history.Lift, given: z.part.now}
	for _, other := range h.open {
		if other.holdName == order.holdName && other.lifts != order.lifts {
			other.crossed, order.crossed = true, true
		}
	}
	if h.open[r.ID] = order; order.lifts {
		delete(h.stands, order.holdName)
	}
	if len(h.stands) == 0 {
		h.closing = nil
	}
}

// answerHold follows the answer to one.
func (z *zone) answerHold(r *history.Record) {
	h, order := &z.holds, z.holds.open[r.ID]
	if order == nil {
		z.part.reject("no order %d about a hold is open", r.ID)
		return
	}
	delete(h.open, r.ID)
	done := act{order.subject, order.lifts}
	h.spent[done] = max(0, h.spent[done]-1)
	if order.lifts || order.crossed || z.emptied {
		return
	}
	if h.stands[order.holdName] == 0 {
		h.stands[order.holdName], h.given[order.holdName] = z.part.now, order.given
	}
	for _, l := range z.links {
		if s := l.site; r.Position == plan.Away && s.attended() && !declares(order.subject) {
			h.closing = append(h.closing, s)
		}
	}
	z.judgeStanding()
}

// forget follows the loss of a log. Open orders are repeated to the next, of which earlier answers say nothing.
func (h *holds) forget() {
	h.lost++
	clear(h.stands)
	clear(h.spent)
	for _, order := range h.open {
		order.crossed = true
	}
}

// logHolds takes in those of the newest epoch.
func (z *zone) logHolds(c *history.Certificate) {
	h, before := &z.holds, z.holds.logged
	after := slices.Clone(c.Held)
	if c.ZoneHeld {
		after = append(after, 0)
	}
	if c.Unconfirmed {
		after = append(after, unconfirmedLog)
	}
	anyHeld := len(after) > 0
	if c.Abnormal {
		after = append(after, node.Agent(z.Index, 0))
	}
	if slices.Equal(before, after) {
		return
	}
	for i := range z.relays {
		z.relays[i].reviewRest()
	}
	h.logged = after
	h.anyLogged.set(anyHeld, z.part.now)
	h.crewLogged.set(slices.ContainsFunc(after, func(subject node.ID) bool { return holdName{subject: subject}.ofCrew() }), z.part.now)
	for _, subject := range slices.Concat(before, h.logged) {
		if was := slices.Contains(before, subject); was != slices.Contains(h.logged, subject) {
			h.loggedAt[subject] = z.part.now
			z.judgeAct(act{subject, was})
		}
	}
	z.judgeStanding()
}

// keepsUp reports whether the log has a hold that may keep a relay off its faster groups: any but another relay's.
func (h *holds) keepsUp(r *relay) bool {
	return slices.ContainsFunc(h.logged, func(subject node.ID) bool {
		return subject == 0 || subject.Role() != node.RoleRelay || subject.Index() == r.index
	})
}

// judgeAct requires an open order, which has not acted yet, for each change in the log's holds.
func (z *zone) judgeAct(a act) {
	h, open := &z.holds, 0
	if a.subject == unconfirmedLog {
		if !a.lifts {
			z.judgeUnconfirming()
		}
		return
	}
	if !z.part.header.Virtual {
		return // someone may have used the API, which no history shows
	}
	for _, order := range h.open {
		if a == (act{order.subject, order.lifts}) {
			open++
		}
	}
	z.part.verdicts[invariants].Checked++
	switch {
	case h.spent[a] < open:
		h.spent[a]++
	case h.excused[a] < h.lost:
		h.excused[a]++
	case a.lifts:
		z.violate(invariants, z.part.now, "Repeated: a hold on %s was lifted with no order left to do so", subjectName(a.subject))
	default:
		z.violate(invariants, z.part.now, "Repeated: a hold on %s was placed with no order left to do so", subjectName(a.subject))
	}
}

// standing lists the holds that stand, the oldest first.
func (h *holds) standing() []holdName {
	return slices.SortedFunc(maps.Keys(h.stands), func(a, b holdName) int {
		return cmp.Or(cmp.Compare(h.stands[a], h.stands[b]), cmp.Compare(a.String(), b.String()))
	})
}

// judgeStanding requires that the log has every hold that stands.
func (z *zone) judgeStanding() {
	for _, name := range z.holds.standing() {
		z.part.verdicts[invariants].Checked++
		if !slices.Contains(z.holds.logged, name.subject) {
			z.violate(invariants, z.part.now, "Unheld: the log lacked %s, which had been answered", name)
			delete(z.holds.stands, name)
		}
	}
}

// judgeClosing requires that a switch does not close on a permit where a hold stands on the feeder or a relay.
func (z *zone) judgeClosing(s *site) {
	if z.needs(s) == 0 || slices.Contains(z.holds.closing, s) {
		return
	}
	for _, name := range z.holds.standing() {
		if name.ofCrew() {
			z.violate(invariants, z.part.now, "Held: %s closed %v after %s had been answered", s, (z.part.now - z.holds.stands[name]).Round(time.Millisecond), name)
			return
		}
	}
}

// judgeBeginning requires that no switch closes on a permit for a request that began at rest after its zone was declared abnormal.
func (z *zone) judgeBeginning(s *site) {
	rested := s.began.at - restAfter
	for _, name := range z.holds.standing() {
		if declares(name.subject) && max(z.holds.stands[name], s.began.restedFrom) < rested && z.calm(rested-followWithin) {
			z.violate(invariants, z.part.now, "Abnormal: %s closed on a request that began %v after the declaration", s, (s.began.at - z.holds.stands[name]).Round(time.Millisecond))
		}
	}
}

// judgeDeclined requires that a declaration stops no switch that its zones had open, with its request, before that was given.
func (z *zone) judgeDeclined(s *site, why string) {
	declaredAt := z.part.now // a leader declines before its epoch is certified
	if declaration := node.Agent(z.Index, 0); slices.Contains(z.holds.logged, declaration) {
		declaredAt = z.holds.loggedAt[declaration]
	}
	underWay := s.position != plan.Home && s.status.Connected && s.stirred < declaredAt-restAfter
	heard := z.onlyRelaysFail(s.stirred-followWithin) && !s.away.since(s.stirred-followWithin)
	if why == node.Abnormal.String() && underWay && heard {
		z.violate(invariants, z.part.now, "Abnormal: %s was declined, though its section had been open since before the declaration", s)
	}
}

// judgeHeld requires that a hold has ended a relay's lease, in as long as it would take with no contact.
func (r *relay) judgeHeld() {
	z, p := r.zone, r.zone.part
	for _, name := range z.holds.standing() {
		since := z.holds.stands[name]
		covers := name.subject == 0 || declares(name.subject) || name.subject == node.Relay(z.Index, r.index)
		if !covers || p.now-since <= fallbackWithin+r.Stagger || !z.calm(since) {
			continue
		}
		p.verdicts[invariants].Checked++
		if r.leased() && !r.watchdogDead {
			z.violate(invariants, p.now, "Held: %s was still leased %v after %s had been answered", r, (p.now - since).Round(time.Millisecond), name)
		}
	}
}
