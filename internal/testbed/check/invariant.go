package check

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

// This file judges what P1 rests on, in the true state. A breach here harms nothing until a silence
// and a fault follow at the worst moment, which a search could wait for in vain.

// judgeOrder requires that, if every message stopped now, a backup that would not trail its
// primary's default would be gone before the primary, even if a pickup held it to the end.
func (r *rule) judgeOrder() {
	backup, primary, z := r.backup, r.primary, r.backup.zone
	now := z.part.now
	// A pulse that the primary has accepted may take W to reach its timer.
	if r.disordered.on && now-r.disordered.edge > primary.WriteBound {
		z.violate(invariants, r.disordered.edge, "lease order: backup %s could stay on its group for %v after its primary %s fell back",
			backup, r.late.Round(time.Microsecond), primary)
		r.disordered = spell{}
	}
	r.late = 0
	if primary != nil && backup.until != 0 && primary.until != 0 && backup.leased() && primary.leased() &&
		!z.allowed.Allows(r.pair.Compatible[primary.top-1][backup.group-1]) {
		z.part.verdicts[invariants].Checked++
		r.late = backup.until + backup.Stagger - max(now, primary.until)
	}
	r.disordered.set(r.late > 0, now)
}

func (r *relay) leased() bool { return r.armed() && r.group < r.top && !r.out.on }

// timer is when a leased relay would fall back if left alone, and what its leader takes that to be.
type timer struct {
	// until is 0 if the history does not say.
	until, earliest, latest time.Duration
	low, high               plan.Group
	term                    uint64
	// lostLease is set while it is without power, having lost that on a leased group.
	lostLease bool
	// overrated holds while until is before earliest.
	overrated spell
	// granted is set if it took its group by a write.
	granted bool
	// leftAt has when it last left each group.
	leftAt map[plan.Group]time.Duration
}

// bound takes in the truth or a belief, and requires that the newest leader's bounds hold the truth.
func (r *relay) bound(rec *history.Record) {
	z, p := r.zone, r.zone.part
	// A person who takes control voids a pulse that was on its way.
	if r.overrated.on && p.now-r.overrated.edge > r.WriteBound && (!r.out.on || r.out.edge-r.overrated.edge > r.WriteBound) {
		z.violate(invariants, r.overrated.edge, "Early: a leader counted on %s for %v longer than its timer would run", r, (r.earliest - r.until).Round(time.Microsecond))
		r.overrated = spell{}
	}
	switch {
	case rec.Kind == history.Leased:
		r.until = rec.Until
	case rec.Term < r.term:
		return
	case rec.Kind == history.Lower:
		r.earliest, r.low = rec.Until, rec.Group
		return
	default:
		r.latest, r.high, r.term = rec.Until, rec.Group, rec.Term
	}
	judged := r.until != 0 && r.term != 0 && r.leased()
	if r.overrated.set(judged && r.until < r.earliest, p.now); judged {
		p.verdicts[invariants].Checked++
		if late := r.until - max(p.now, r.latest); late > 0 {
			z.violate(invariants, p.now, "Overstayed: the timer of %s would run %v longer than its leader allows for", r, late.Round(time.Microsecond))
		}
		if r.group < r.low || r.group > r.high {
			z.violate(invariants, p.now, "Unforeseen: %s was on group %d, and its leader allowed for %d to %d", r, r.group, r.low, r.high)
		}
	}
	for _, rule := range r.rules {
		if rec.Kind == history.Leased && !rule.between() {
			rule.judgeOrder()
		}
	}
}

func (r *relay) leave(group plan.Group) {
	if r.leftAt == nil {
		r.leftAt = map[plan.Group]time.Duration{}
	}
	r.leftAt[group] = r.zone.part.now
}

// judgeReading requires that what a leader takes for the answer to a grant was true after that grant.
//
// `Stale` (search): a leader takes for the answer to a grant a group that the relay had left before that grant was sent.
//
//reference:report Invariants
func (r *relay) judgeReading(rec *history.Record) {
	z, p := r.zone, r.zone.part
	p.verdicts[invariants].Checked++
	if left := r.leftAt[rec.Group]; r.group != rec.Group && left < rec.Until {
		z.violate(invariants, p.now, "Stale: a leader took %s to be on group %d, which it had left %v before it was asked",
			r, rec.Group, (rec.Until - left).Round(time.Microsecond))
	}
}

// judgeCount requires that the newest leader counts a site at no less than it may give.
func (s *site) judgeCount(r *history.Record) {
	z := s.part.zone(r.Zone)
	if z == nil || r.Term < z.term || s.Control == plan.Report || s.Control == plan.Switched && (s.Island || z.needs(s) != 0) {
		return
	}
	if l := z.link(s.Index); l != nil {
		s.part.verdicts[invariants].Checked++
		if may := z.allowed.Cap(l.index); r.Level < may {
			z.violate(invariants, s.part.now, "permits: a leader counted %s at level %d while it could give level %d", s, r.Level, may)
		}
	}
}

// judgeWitness requires that no blackout could hide the term of a save from agents whose disks are put back.
func (s *site) judgeWitness(r *history.Record) {
	z := s.part.zone(r.Zone)
	if z == nil || z.certificate(r.Epoch) == nil {
		return
	}
	s.part.verdicts[invariants].Checked++
	if term := z.certificate(r.Epoch).term; r.Term < term {
		z.violate(invariants, s.part.now, "witness: %s was told of a save in term %d, and left term %d on its disk", s, term, r.Term)
	}
}

// judgePermits requires that a switch could close on any permit that it holds, whether or not it wants to.
//
// Permits (search): a leader counts a site at less than it may give. Or a switch holds a permit on which it could not safely
// close, or that the newest epoch lacks.
//
//reference:report Invariants
func (z *zone) judgePermits() {
	for _, l := range z.links {
		if l.holds != nil {
			z.part.verdicts[invariants].Checked++
		}
		if why := l.unprovenOnPermit(nil); why != "" {
			z.violate(invariants, z.part.now, "permits: %s held a permit on which it would be %s", l.site, why)
		}
	}
}

// unprovenOnPermit is unprovenBy as it would be if a switch used the permit that it holds.
func (l *link) unprovenOnPermit(also any) string {
	s := l.site
	if l.holds == nil || *l.holds == plan.Open || s.position == plan.Away || l.zone.needs(s) == 0 {
		return ""
	}
	defer func(stands plan.Position) { s.position = stands }(s.position)
	s.position = *l.holds
	return l.zone.unprovenBy(also)
}

// judgeLogged requires that the newest epoch has any permit to close Away that a switch holds, unless a lost log gave that.
func (z *zone) judgeLogged(logged *node.Modes) {
	for _, l := range z.links {
		if l.holds != nil && *l.holds == plan.Away && !z.relearned {
			z.part.verdicts[invariants].Checked++
			if logged.Serves != node.Site(l.site.Index) || !logged.Away {
				z.violate(invariants, z.part.now, "permits: %s held a permit that the newest epoch lacks", l.site)
			}
		}
	}
}

// judgeEarly requires that a relay leaves a lease unasked no sooner than its leader counts on. A power-up
// counts only where a backup relies on it.
//
// `Early` (search): a relay's timer runs out, or a primary powers up, before its leader's earliest deadline.
//
//reference:report Invariants
func (r *relay) judgeEarly(rec *history.Record) {
	z, p := r.zone, r.zone.part
	e := z.certificate(r.held)
	// Nobody can foresee that a relay will ignore its pulses. That must then harm nothing.
	foreseen := rec.Cause == node.CauseFallback && (rec.Until == 0 || len(r.backups) > 0)
	unasked := foreseen || rec.Cause == node.CauseGrant && e != nil && e.Groups[r.index] != int(r.top)
	if rec.Group == r.top && p.now < r.earliest && !r.out.on && (unasked && r.leased() || rec.Cause == node.CauseStart && r.lostLease && len(r.backups) > 0) {
		z.violate(invariants, p.now, "Early: %s was on its default %v before its leader counted on that", r, (r.earliest - p.now).Round(time.Microsecond))
	}
	r.lostLease = rec.Kind == history.PowerOff && r.leased()
}

// judgeBlind requires that grants do not keep a relay from ever measuring.
//
// `Blind`: a grant moves a relay again before it has measured on the last group that it was given.
//
//reference:report Invariants
func (r *relay) judgeBlind(rec *history.Record) {
	now, again := r.zone.part.now, r.granted
	if r.granted = rec.Cause == node.CauseGrant; r.granted && again && now < r.blindUntil && !r.watchdogDead && !r.overran.on {
		r.zone.violate(invariants, now, "Blind: %s was moved again %v before it would have measured", r, (r.blindUntil - now).Round(time.Microsecond))
	}
}

// longestArmed is a second, the longest round trip that a leader allows for, and drift.
const longestArmed = 6200 * time.Millisecond

// judgeArmed requires that a step cannot be made long after its leader has stopped wanting it.
//
// `Late cue` (search): a node still holds an armed step 6.2 s after it came.
//
//reference:report Invariants
func (r *relay) judgeArmed(rec *history.Record) {
	z, p := r.zone, r.zone.part
	p.verdicts[invariants].Checked++
	if waited := p.now - rec.Until; waited > longestArmed {
		z.violate(invariants, p.now, "Late cue: %s could still go to group %d on a cue, %v after that was granted", r, rec.Group, waited.Round(time.Millisecond))
	}
}
