package check

import (
	"fmt"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

// relay is one relay as the history has shown it so far.
type relay struct {
	*plan.Relay
	process
	zone  *zone
	index int
	top   plan.Group
	rules []*rule
	// replanned is set once it has the next plan's groups.
	replanned bool
	// primaries and backups are its partners in ordered pairs.
	primaries, backups []*relay

	group      plan.Group
	blindUntil time.Duration
	// booting is set if it was inactive before it last went blind.
	booting bool
	// held is the epoch of this boot, and highest that of any.
	held, highest uint64
	// unheard is set from a resume until the relay next changes group or acts on a current.
	unheard bool

	picked spell
	// frozenInPickup is set if it was paused during this pickup.
	frozenInPickup bool
	witness        *witness
	// lastFault is when the last fault that it saw ended.
	lastFault time.Duration

	// isolated holds while it has no majority-backed contact.
	isolated spell
	contact  contact
	// judged notes which promises this isolation has been tested against, and which it broke.
	judged, failed [promises]bool

	following
}

func newRelay(z *zone, index int) relay {
	spec := &z.Relays[index]
	r := relay{Relay: spec, zone: z, index: index, top: plan.Group(len(spec.Ladder)), contact: inTouch(), lastFault: longAgo, blindUntil: longAgo}
	r.lastRight = make([]time.Duration, int(r.top)+1)
	for g := range r.lastRight {
		r.lastRight[g] = longAgo
	}
	return r
}

func (r *relay) String() string {
	return fmt.Sprintf("%s [%s]", r.Name, node.Relay(r.zone.Index, r.index))
}

// armed reports whether the relay would trip on one of its groups.
func (r *relay) armed() bool { return r.running() && r.group != plan.Inactive && r.group <= r.top }

// waking reports whether a real process has been told to resume, but may not have seen its lease yet.
func (r *relay) waking() bool { return r.unheard && r.zone.part.now-r.awoke <= r.zone.part.lag }

func (r *relay) take(rec *history.Record) {
	switch rec.Kind {
	case history.Adopted:
		r.adopt(rec.Epoch)
		return
	case history.Completed:
		r.complete(rec)
		return
	}
	r.catchUp()
	switch rec.Kind {
	case history.Switched:
		r.switchTo(rec)
	case history.Replanned:
		r.replan()
	case history.Pickup:
		r.pickUp(rec.OperateS)
	case history.Trip:
		r.trip()
	case history.Dropout:
		r.picked.set(false, rec.At)
		return
	default:
		if !r.follow(rec) {
			r.zone.part.unexpected(rec)
		}
		r.disturb(rec.Kind)
		return
	}
	r.unheard = false
}

// catchUp settles the accounts for the time since the relay last changed.
func (r *relay) catchUp() {
	r.account()
	r.judgeIsolation()
}

func (r *relay) disturb(kind history.Kind) {
	p := r.zone.part
	r.unheard = kind == history.Resume
	r.frozenInPickup = r.frozenInPickup || kind == history.Pause
	if kind == history.Start || kind == history.Down {
		r.group, r.held = plan.Inactive, 0
		r.picked.set(false, p.now)
	}
	if r.witness != nil {
		r.witness.steady = false
	}
	r.moved()
	r.zone.review()
}

// moved follows any change in what the relay would trip on.
func (r *relay) moved() {
	for _, rule := range r.rules {
		rule.judge()
	}
	r.trace()
	r.progress()
}

// adopt checks P3: the epoch is no older than any before, and was certified.
func (r *relay) adopt(number uint64) {
	z, p := r.zone, r.zone.part
	if number < r.highest {
		z.violate(p3, p.now, "%s went back from epoch %d to %d", r, r.highest, number)
	}
	r.held, r.highest = number, max(r.highest, number)
	switch {
	case z.certificate(number) != nil:
		p.verdicts[p3].Checked++
	case number <= z.forgotten:
		p.verdicts[p3].Undecided++
	default:
		p.require(p3, z, func() string {
			if z.certificate(number) == nil {
				return fmt.Sprintf("%s took epoch %d, which no leader had certified", r, number)
			}
			return ""
		})
	}
	r.receive()
	r.progress()
}

func (r *relay) switchTo(rec *history.Record) {
	z, p := r.zone, r.zone.part
	before, group := r.group, rec.Group
	if group == before {
		return
	}
	if rec.Cause != node.CauseOutside {
		r.judgeSwitch(rec)
	}
	r.group = group
	r.rest()
	r.blindUntil, r.booting = p.now+r.SwitchTime, before == plan.Inactive
	if before != plan.Inactive && group != plan.Inactive {
		r.countSwitch(rec.Cause)
	}
	if r.isolated.on && group == r.top && before != plan.Inactive && z.covers(r.isolated.edge) && r.awoke <= r.isolated.edge {
		p.figures.fallback.add(outcome{took: p.now - r.isolated.edge, blocked: r.picked.since(r.isolated.edge)})
	}
	if r.witness != nil {
		r.witness.switched()
	}
	r.moved()
}

// judgeSwitch checks P5, and that a certificate names any group but the default (P3).
func (r *relay) judgeSwitch(rec *history.Record) {
	z, p := r.zone, r.zone.part
	group, held := rec.Group, r.held
	// A device drops out as it changes group, so only the true current shows that the pickup was over.
	if w := r.witness; r.picked.on || w != nil && w.steady && r.picked.since(p.now-p.lag) && w.timer.PickedUp() {
		// A freeze past the deadline ends a pickup.
		if r.frozenInPickup && group == r.top {
			r.picked.set(false, p.now)
		} else {
			z.violate(p5, p.now, "%s went from group %d to %d while picked up", r, r.group, group)
		}
	}
	if rec.Epoch != 0 && rec.Epoch != held {
		z.violate(p3, p.now, "%s switched under epoch %d while it held %d", r, rec.Epoch, held)
	}
	if group == r.top || group == plan.Inactive {
		return
	}
	p.require(p3, z, func() string {
		e := z.certificate(held)
		switch {
		case e == nil:
			return fmt.Sprintf("%s went to group %d with no certificate", r, group)
		case e.Groups[r.index] != int(group):
			return fmt.Sprintf("%s went to group %d, but epoch %d names group %d", r, group, held, e.Groups[r.index])
		case !z.signed(e):
			return fmt.Sprintf("%s went to group %d on epoch %d, which lacks a majority's signatures", r, group, held)
		}
		return ""
	})
}

func (r *relay) reviewContact() {
	z, p := r.zone, r.zone.part
	r.catchUp()
	r.review(p)
	r.contact.review(&r.process, z)
	if r.isolated.set(r.away.on || z.gone.on, p.now) {
		r.judged, r.failed = [promises]bool{}, [promises]bool{}
		r.healing = !r.isolated.on && z.covers(p.now)
		r.healedTo = z.latest()
		r.progress()
	}
}

// judgeIsolation checks that a relay without contact is on no fast group after 5 s (P4),
// and on its default after 15 s (P6).
func (r *relay) judgeIsolation() {
	z, p := r.zone, r.zone.part
	if !r.isolated.on || !r.running() || r.picked.on || r.picked.since(p.now-p.lag) || p.now-r.awoke <= p.lag {
		return
	}
	judge := func(of promise, since, limit time.Duration, kept bool) {
		if p.now-since <= limit+p.slack {
			return
		}
		if !r.judged[of] {
			r.judged[of] = true
			p.verdicts[of].Checked++
		}
		if !kept && !r.failed[of] {
			r.failed[of] = true
			z.violate(of, since+limit, "%s was on group %d, not its default, after %v without contact",
				r, r.group, (p.now - since).Round(time.Millisecond))
		}
	}
	since := max(r.isolated.edge, r.contact.last(p))
	judge(p4, since, fallbackWithin, r.group == r.top || r.group == plan.Inactive)
	if r.group == plan.Inactive {
		// After a start it must wait out the leases of its previous life.
		since = max(since, r.awoke)
	}
	judge(p6, since, releaseWithin, r.group == r.top)
}
