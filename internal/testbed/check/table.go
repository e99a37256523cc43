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

	lapses   []lapse
	heaviest [2]passage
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

// conditions returns what the groups of the moment need. A relay that trips nothing needs nothing.
func (r *rule) conditions() (plan.Conditions, bool) {
	switch {
	case !r.backup.armed():
		return nil, false
	case r.primary == nil:
		return r.backup.Valid[r.backup.group-1], true
	case !r.primary.armed():
		return nil, false
	}
	return r.pair.Compatible[r.primary.group-1][r.backup.group-1], true
}

func (r *rule) judge() {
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
	p := z.part
	// A woken relay looks at its deadline before it looks at a current.
	asleep := func(relay *relay) bool { return relay != nil && relay.waking() && r.lapse.at >= relay.awoke }
	switch lasted := p.now - r.lapse.at; {
	case lasted == 0 || asleep(r.backup) || asleep(r.primary):
	case lasted <= p.slack:
		p.verdicts[p1].Undecided++
	default:
		z.violate(p1, r.lapse.at, "for %v, %s", lasted.Round(time.Microsecond), r.breach)
		r.noteLapse()
	}
	z.breaches--
	r.breach = ""
}
