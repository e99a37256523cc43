package check

import (
	"fmt"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// This file is the first half of P1: at every instant, whatever the sites may give, each
// working relay is on a valid group and each working pair on compatible ones.

// rule is a row of the coordination table: a pair's or, with no primary, one relay's own.
type rule struct {
	pair            *plan.Pair
	primary, backup *relay
	// breach says what is wrong, if anything.
	breach string
	lapse  lapse
	// disordered holds while the backup's lease could end late by so much.
	disordered spell
	late       time.Duration
}

func (z *zone) addRule(r rule) {
	z.rules = append(z.rules, r)
	added := &z.rules[len(z.rules)-1]
	r.backup.rules = append(r.backup.rules, added)
	if r.primary == nil {
		return
	}
	r.primary.rules = append(r.primary.rules, added)
	if r.pair.Ordered {
		r.backup.primaries = append(r.backup.primaries, r.primary)
		r.primary.backups = append(r.primary.backups, r.backup)
	}
}

// allow sets what one of the zone's sites may give.
func (z *zone) allow(site int, level plan.Level) {
	rose := level > z.allowed.Cap(site)
	if !z.allowed.Set(site, level) || !rose && z.breaches == 0 {
		return
	}
	for i := range z.rules {
		z.rules[i].judge()
	}
}

// conditions returns what the groups of the moment need. The table says nothing of a relay that trips nothing, or of another mode.
func (r *rule) conditions() (plan.Conditions, bool) {
	switch {
	case r.primary != nil && r.primary.isAsideBeside(r.backup):
		return r.pair.Compatible[r.primary.top-1][r.backup.group-1], true
	case r.primary != nil && r.backup.isAsideBeside(r.primary):
		return r.pair.Compatible[r.primary.group-1][r.backup.top-1], true
	case !r.backup.onLadder():
		return nil, false
	case r.primary == nil:
		return r.backup.Valid[r.backup.group-1], true
	case !r.primary.onLadder():
		return nil, false
	}
	return r.pair.Compatible[r.primary.group-1][r.backup.group-1], true
}

// isAsideBeside reports whether a relay is on a one-shot copy of its default, which has the same curves, while another is still leased.
func (r *relay) isAsideBeside(other *relay) bool {
	return other.onLadder() && other.group < other.top && r.group > r.top && r.stepsAside(r.top, r.group)
}

// holds reports whether the groups of the moment suit what the sites may give.
func (r *rule) holds() bool {
	if r.between() {
		return true
	}
	conditions, _ := r.conditions()
	return r.backup.zone.allowed.Allows(conditions)
}

func (r *rule) judge() {
	if !r.between() {
		r.judgeOrder()
	}
	if r.backup.out.on || r.primary != nil && r.primary.out.on {
		r.close()
		return
	}
	if r.between() {
		r.judgeBetween()
		return
	}
	z := r.backup.zone
	conditions, binds := r.conditions()
	if binds {
		z.part.verdicts[p1].Checked++
	}
	if z.allowed.Allows(conditions) {
		r.close()
		return
	}
	if r.breach != "" {
		return
	}
	z.breaches++
	r.lapse = lapse{at: z.part.now, backup: r.backup.group}
	r.breach = fmt.Sprintf("%s was on group %d, which is not valid", r.backup, r.backup.group)
	if r.primary != nil {
		r.lapse.primary = r.primary.group
		r.breach = fmt.Sprintf("backup %s on group %d was not coordinated with its primary %s on group %d",
			r.backup, r.backup.group, r.primary, r.primary.group)
	}
	r.breach += " (" + z.allowed.Objection(conditions) + ")"
}

// close ends a breach, which counts if it lasted.
func (r *rule) close() {
	if r.breach == "" {
		return
	}
	z := r.backup.zone
	// A woken relay looks at its deadline before it looks at a current.
	asleep := func(relay *relay) bool { return relay != nil && relay.waking() && r.lapse.at >= relay.awoke }
	if !asleep(r.backup) && !asleep(r.primary) && z.lasted(r.lapse.at, r.breach) && r.primary != nil && !r.between() {
		coupled(r.primary, r.backup).note(r.lapse)
	}
	z.breaches--
	r.breach = ""
}

// lasted counts a breach of P1 that has just ended, if it can be told to have lasted at all.
//
// Across machines, a breach that is shorter than `clock_error_ms` counts as `undecided`.
//
//reference:report Allowances
func (z *zone) lasted(since time.Duration, breach string) bool {
	p := z.part
	if lasted := p.now - since; lasted > p.slack {
		z.violate(p1, since, "for %v, %s", lasted.Round(time.Microsecond), breach)
		return true
	} else if lasted > 0 {
		p.verdicts[p1].Undecided++
	}
	return false
}
