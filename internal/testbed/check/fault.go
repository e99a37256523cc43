package check

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
)

// This file follows short circuits on the true grid; margin.go judges them when they end.

// fault is a short circuit in progress.
type fault struct {
	*history.ShortCircuit
	id   int
	zone *zone
	at   time.Duration
	// mode is the zone's at inception.
	mode string
	// passed runs from the fault to the source, and path has those of them that are set to trip, the primary first.
	passed, path, witnesses []*witness
	// exposed is what was outside the envelope without asking for a permit, if anything.
	// Whatever goes wrong then is exposure, and wronged has its cause.
	exposed, wronged report.Cause
	overlapping      bool
	// changed is set once the currents differ from those of inception; timed is when they last did.
	changed bool
	timed   time.Duration
}

// witness is a relay that carries a fault's current.
type witness struct {
	*relay
	fault *fault
	// ahead is the next one towards the fault.
	ahead *witness
	// currents are those of inception.
	currents, present protection.Currents
	// working is set if the relay was armed at inception, and steady while it has stayed so.
	working, steady bool
	// exposed is set if a person had it, and its zone did not yet have it back. A bypass is no exposure.
	exposed bool
	// thinned is set if it was set not to trip at inception.
	thinned bool
	// savesFuses is set if its fast shots need not wait for them.
	savesFuses bool
	// on is the group on which it met the fault, and ideal the oracle's at inception.
	on, ideal plan.Group
	// operateS is when it would operate at the currents of inception. If it would not, lateS
	// is when it would on a group to which it went in mid-fault.
	operateS, lateS float64
	blindS          float64
	timer           protection.Timer
	pickedUp        bool
	tripped         bool
	trippedAt       time.Duration
}

func (f *fault) String() string {
	return fmt.Sprintf("%s fault on %s (%.3g ohm)", f.Type, f.Line, f.Ohm)
}

func currentsOf(seen history.Seen) protection.Currents {
	return protection.Currents{Phase: seen.PhaseA, Ground: seen.GroundA, ReversePhase: seen.ReversePhaseA, ReverseGround: seen.ReverseGroundA}
}

// timeOn is how long the relay would take on a group, at the currents of inception.
func (w *witness) timeOn(group plan.Group) float64 {
	if group == plan.Inactive || int(group) > len(w.Ladder)+len(w.Others) { // a rollout may have taken it away
		return math.Inf(1)
	}
	return w.curves(group).Time(w.currents)
}

func (p *part) incept(r *history.Record) {
	z := p.zone(r.Zone)
	if z == nil || r.ShortCircuit == nil {
		p.unexpected(r)
		return
	}
	f := &fault{ShortCircuit: r.ShortCircuit, id: r.ID, zone: z, mode: z.standing(), at: p.now, timed: p.now}
	p.faults = append(p.faults, f)
	p.reviewBurning()
	f.enrol(f.Relays)
	for i, id := range f.Path {
		w := f.witnessOf(p.relay(id))
		if w == nil {
			p.reject("the fault gives no current for %s, which is on its path", id)
			return
		}
		if i > 0 {
			w.ahead = f.passed[i-1]
			w.exposed = w.exposed || w.ahead.thinned && w.ahead.exposed // a person has left it that relay's lines
		}
		if f.passed = append(f.passed, w); !w.thinned {
			f.path = append(f.path, w)
		}
	}
	f.refuseLoops()
	if z.covers(p.now) {
		p.figures.Faults.Count++
		if z.inMidSwitch() {
			p.figures.Faults.DuringSwitch++
		}
	}
}

func (p *part) reviewBurning() {
	p.burning.set(len(p.faults) > 0, p.now)
	for _, s := range p.ownSites {
		s.reviewDue()
	}
}

// inMidSwitch reports whether a working relay is blind, or not yet on the group of the newest epoch.
func (z *zone) inMidSwitch() bool {
	e := z.epoch(z.latest())
	for i := range z.relays {
		if r := &z.relays[i]; e != nil && r.armed() && (e.Groups[i] != int(r.group) || r.blindUntil > z.part.now) {
			return true
		}
	}
	return false
}

// exposed returns what is outside the zone's envelope without having asked for a permit, if anything.
func (z *zone) exposed() report.Cause {
	if z.formedWithout {
		return report.IslandFormed
	}
	for _, l := range z.links {
		switch {
		case l.site.byHand && l.site.Island || l.site.returned:
			return report.IslandFormed
		case l.site.byHand:
			return report.TieByHand
		case !l.site.exposed.on || z.suitsRises():
		case l.site.Control == plan.Report:
			return report.ReportSite
		default:
			return report.LocalControl
		}
	}
	return ""
}

// suitsRises reports whether the relays have followed the sites that rose without a permit: their groups suit all that those give.
func (z *zone) suitsRises() bool {
	risen := z.allowed.Clone()
	for _, l := range z.links {
		if l.site.exposed.on {
			risen.Set(l.index, l.site.risen)
		}
	}
	return !slices.ContainsFunc(z.rules, func(r rule) bool {
		if r.between() {
			return false // no table has its groups
		}
		conditions, _ := r.conditions()
		return !risen.Allows(conditions)
	})
}

func (f *fault) witnessOf(r *relay) *witness {
	if i := slices.IndexFunc(f.witnesses, func(w *witness) bool { return w.relay == r }); i >= 0 {
		return f.witnesses[i]
	}
	return nil
}

// enrol takes in the currents of the moment.
func (f *fault) enrol(all []history.Seen) {
	p := f.zone.part
	known := len(f.witnesses)
	for _, seen := range all {
		r := p.relay(seen.Relay)
		if r == nil {
			return
		}
		w := f.witnessOf(r)
		if w == nil {
			w = f.newWitness(r, seen)
		}
		w.present = currentsOf(seen)
		w.measure()
	}
	for _, seen := range all {
		if w := f.witnessOf(p.relay(seen.Relay)); seen.Ahead != 0 && slices.Index(f.witnesses, w) >= known {
			w.ahead = f.witnessOf(p.relay(seen.Ahead))
		}
	}
}

func (f *fault) refuseLoops() {
	for _, w := range f.witnesses {
		for steps, next := 0, w.ahead; next != nil; steps, next = steps+1, next.ahead {
			if steps > len(f.witnesses) {
				f.zone.part.reject("the relays ahead of %s form a loop", w.relay)
				w.ahead = nil
				return
			}
		}
	}
}

func (f *fault) newWitness(r *relay, seen history.Seen) *witness {
	z, p := r.zone, r.zone.part
	w := &witness{relay: r, fault: f, exposed: r.withAPerson(), thinned: !trips(r.Settings(r.resting)) || r.bypassed.on, on: r.group, ideal: r.oracle, operateS: math.Inf(1), lateS: math.Inf(1)}
	w.working = r.armed() && !r.bypassed.on && !r.waking() && (!r.booting || p.now >= r.blindUntil)
	w.steady, w.savesFuses = w.working, seen.SavesFuses
	if !f.changed {
		w.currents = currentsOf(seen)
	}
	if w.working {
		w.blindS = max(0, r.blindUntil-p.now).Seconds()
		w.operateS = w.blindS + w.timeOn(w.on)
	}
	if other := r.witness; other != nil {
		f.overlapping, other.fault.overlapping = true, true
	}
	r.witness, f.witnesses = w, append(f.witnesses, w)
	z.faulted.set(true, p.now)
	f.exposed = cmp.Or(f.exposed, z.exposed())
	w.noteBlindness()
	return w
}

// noteBlindness exposes the fault if the relay is blind in a change of mode, for a time that the grid accepts.
func (w *witness) noteBlindness() {
	if w.BlindExposes && w.zone.part.now < w.blindUntil && !w.booting && (w.shifting || w.zone.standing() != plan.Normal) {
		w.fault.exposed = cmp.Or(w.fault.exposed, report.Blind)
	}
}

// measure sets the relay's timer going at the present currents.
func (w *witness) measure() {
	if w.steady {
		w.timer.Apply(w.curves(w.group), w.present)
	}
}

// switched follows a change of group in mid-fault.
func (w *witness) switched() {
	p := w.zone.part
	w.fault.advance()
	w.noteBlindness()
	w.steady = w.steady && w.armed()
	w.timer.Reset()
	w.measure()
	if w.pickedUp || !w.steady || w.present != w.currents {
		return
	}
	since, timeS := p.now-w.fault.at, w.SwitchTime.Seconds()+w.timeOn(w.group)
	switch w.on = w.group; {
	case math.IsInf(w.operateS, 1):
		w.lateS = since.Seconds() + timeS
	case since <= p.lag:
		// The news of the current was still on its way: for the relay, the fault began after this.
		w.blindS, w.operateS = w.SwitchTime.Seconds(), timeS
	default:
		w.operateS = since.Seconds() + timeS
	}
}

func (p *part) fault(id int) int {
	return slices.IndexFunc(p.faults, func(f *fault) bool { return f.id == id })
}

func (p *part) changeCurrents(r *history.Record) {
	i := p.fault(r.ID)
	if i < 0 || r.ShortCircuit == nil {
		p.unexpected(r)
		return
	}
	f := p.faults[i]
	f.advance()
	f.changed = true
	for _, w := range f.witnesses {
		listed := slices.ContainsFunc(r.ShortCircuit.Relays, func(s history.Seen) bool { return p.relay(s.Relay) == w.relay })
		if !listed {
			w.present = protection.Currents{}
			w.measure()
		}
	}
	f.enrol(r.ShortCircuit.Relays)
	f.refuseLoops()
}

// advance runs the relays' timers up to now.
func (f *fault) advance() {
	now := f.zone.part.now
	for _, w := range f.witnesses {
		w.timer.Advance((now - max(f.timed, w.blindUntil)).Seconds())
	}
	f.timed = now
}

func (p *part) clear(id int) {
	i := p.fault(id)
	if i < 0 {
		p.reject("fault %d is not in progress", id)
		return
	}
	f := p.faults[i]
	p.faults = slices.Delete(p.faults, i, i+1)
	p.reviewBurning()
	f.judge()
	for _, w := range f.witnesses {
		w.witness, w.lastFault = nil, p.now
		w.zone.faulted.set(false, p.now)
	}
	for _, other := range p.faults {
		for _, w := range other.witnesses {
			w.witness = w
			w.zone.faulted.set(true, p.now)
		}
	}
}
