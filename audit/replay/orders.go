package replay

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file checks standing orders, by docs/orders.md.

// standing is an order as its operator gave it. Each time is spec.Never if there is none.
type standing struct {
	mode               *spec.Mode
	given, from, until time.Duration
	// cancel is when its cancelling was first sent, and cancelled when that was answered.
	cancel, cancelled time.Duration
	// state is the log's last word on it.
	state string
}

// The states. An order is forgotten from the loss of its log until the new one names it.
const started, cancelled, ended, forgotten = "started", "cancelled", "ended", "forgotten"

type orders struct {
	standing map[int]*standing
	// holds are those on the zone and its relays, by name, and placing has them by the ids of their orders.
	holds   map[string]*hold
	placing map[int]*hold
	// heldAt is when the log last had any hold, or spec.Never while it has one.
	heldAt time.Duration
	// crewed says that the log has a hold on the zone or a relay, and crewedAt is when that last changed.
	crewed   bool
	crewedAt time.Duration
	logLost  bool
	// inNormal says that the last epoch had the zone in normal, and bound for no mode. Under an order for fire, only a waiver does that.
	inNormal bool
}

type hold struct{ confirmed, lifted bool }

func newOrders() orders {
	return orders{standing: map[int]*standing{}, holds: map[string]*hold{}, placing: map[int]*hold{}}
}

func (z *zone) standingOrder(id int) *standing {
	if z.standing[id] == nil {
		z.standing[id] = &standing{mode: z.Mode(spec.Normal), given: spec.Never, from: spec.Never, until: spec.Never, cancel: spec.Never, cancelled: spec.Never}
	}
	return z.standing[id]
}

func (p *part) takeStanding(z *zone, r *record) {
	switch o := z.standingOrder(r.ID); {
	case r.K == "cancel":
		o.cancel = min(o.cancel, p.now)
	case r.K == cancelled:
		o.cancelled = min(o.cancelled, p.now)
	case o.given == spec.Never && z.ForOrder(r.Text) != nil:
		o.mode, o.given, o.from = z.ForOrder(r.Text), p.now, p.now+r.StartsIn
		if r.EndsIn != 0 {
			o.until = p.now + r.EndsIn
		}
	}
}

func (p *part) takeHold(z *zone, r *record) {
	if r.K == "answered" {
		if h := z.placing[r.ID]; h != nil {
			h.confirmed = true
		}
		return
	}
	if p.sites[r.N] != nil {
		return
	}
	name := r.N + " " + r.Text
	if z.holds[name] == nil {
		z.holds[name] = new(hold)
	}
	if r.K == "lift" {
		z.holds[name].lifted = true
	} else {
		z.placing[r.ID] = z.holds[name]
	}
}

func (z *zone) loseOrders() {
	z.logLost = true
	clear(z.holds)
	for _, o := range z.standing {
		o.state = forgotten
	}
}

// guarded reports whether a hold keeps an order that has started from its timed end. It keeps only the last for fire.
func (z *zone) guarded(o *standing, c *certificate) bool {
	for id, next := range z.standing {
		stands := next.state == started || c.Orders[id] == started
		if stands && spec.ForFire(next.mode.Name) && next.until > o.until {
			return false
		}
	}
	held := slices.ContainsFunc(slices.Collect(maps.Values(z.holds)), func(h *hold) bool { return h.confirmed && !h.lifted })
	return held && o.state == started && spec.ForFire(o.mode.Name)
}

// mayHaveCome reports whether a zone's clocks may say that a time has come.
func (p *part) mayHaveCome(at time.Duration) bool {
	return at != spec.Never && (p.misdated || at <= p.now+spec.Agreement+p.skew)
}

// judgeTurns wants a cause for each new state that an epoch gives an order.
func (p *part) judgeTurns(z *zone, c *certificate) {
	if c.ZoneHeld || len(c.Held)+len(c.Tagged) > 0 {
		z.heldAt = spec.Never
	} else {
		z.heldAt = min(z.heldAt, p.now)
	}
	isRelay := func(node string) bool { return strings.HasPrefix(node, "r") }
	if crewed := c.ZoneHeld || len(c.Tagged) > 0 || slices.ContainsFunc(c.Held, isRelay); crewed != z.crewed {
		z.crewed, z.crewedAt = crewed, p.now
	}
	guarded := map[int]bool{}
	for id := range c.Orders {
		guarded[id] = z.guarded(z.standingOrder(id), c) && !z.inNormal
	}
	z.inNormal = c.Modes.In == 0 && c.Modes.Ordered == 0 && !c.Modes.Unknown
	for id, state := range c.Orders {
		o := z.standingOrder(id)
		switch state {
		case o.state:
		case started:
			spent := o.cancelled < p.now-p.skew && !z.logLost
			p.check("order starts", p.mayHaveCome(o.from) && !spent, "order %d starts in %s before its time, or after its cancelling", id, z.Name)
			z.late = nil // it may overrule an order with no id
		case cancelled:
			p.check("order stands", o.cancel <= p.now+p.skew, "order %d of %s is cancelled by nobody", id, z.Name)
		case ended:
			p.check("order stands", p.mayHaveCome(o.until), "order %d of %s ends before its time", id, z.Name)
			p.check("order held", !guarded[id], "order %d ends by its time, though %s is held", id, z.Name)
		}
		o.state = state
	}
}

// judgeKept lets no grant take a relay out of a mode for fire that the zone has reached, while an order for that stands.
// Only a tie on a fire day may, and then to a group that does not reclose.
func (p *part) judgeKept(r *relay, to int) {
	z := r.zones[0]
	if p.excused(r) || r.bypassed {
		return
	}
	for id, o := range z.standing {
		stands := o.state == started && o.cancel > p.now+p.skew && !p.mayHaveCome(o.until)
		if stands && spec.ForFire(o.mode.Name) {
			due := z.Defaults(o.mode)[r.index]
			leaves := z.reached == o.mode && r.kept == due && to != due && !r.OnTie
			forATie := z.log.Serves != "" && !r.Settings(min(to, len(r.Groups()))).Recloses()
			p.check("order kept", !leaves || forATie, "%s leaves %s, though order %d stands", r.name, o.mode.Name, id)
		}
	}
}

// wanted returns the safest modes that a zone's orders have called for ever since a time, or none if that is not sure.
// Those that a hold may keep it in come last.
func (p *part) wanted(z *zone, since time.Duration) []*spec.Mode {
	plain := z.Mode(z.order)
	if z.order == "" && len(z.standing) > 0 && !z.logLost {
		plain = z.Mode(spec.Normal)
	}
	var sure, unsure []*spec.Mode
	if plain != nil && z.orderedAt < since {
		sure = append(sure, plain)
	} else {
		for i := range z.Modes {
			unsure = append(unsure, &z.Modes[i])
		}
	}
	for _, o := range z.standing {
		mayLinger := p.misdated || z.heldAt >= since
		switch over := o.cancel < since && o.state != forgotten || o.until < since && !mayLinger; {
		case over, !p.mayHaveCome(o.from):
		case o.from >= since, o.cancel != spec.Never, o.state == forgotten, p.mayHaveCome(o.until), p.misdated && o.state != started:
			unsure = append(unsure, o.mode)
		default:
			sure = append(sure, o.mode)
		}
	}
	if len(sure) == 0 {
		return nil
	}
	least := slices.MaxFunc(sure, func(a, b *spec.Mode) int { return spec.Safety(a.Name) - spec.Safety(b.Name) })
	recloses := !spec.ForFire(least.Name)
	if recloses && z.crewedAt >= since { // a hold or its release may have turned the feeder round
		return nil
	}
	loses := func(m *spec.Mode) bool { return spec.Safety(m.Name) < spec.Safety(least.Name) }
	if slices.ContainsFunc(unsure, func(m *spec.Mode) bool { return !loses(m) && m.Name != least.Name }) {
		return nil
	}
	sure = slices.DeleteFunc(sure, loses)
	for i := range z.Modes {
		if kept := &z.Modes[i]; recloses && z.crewed && spec.ForFire(kept.Name) {
			sure = append(sure, kept)
		}
	}
	return sure
}
