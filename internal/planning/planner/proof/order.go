package proof

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/planner/grading"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// assign finds a relay's group at each anchor. A group that states its anchor must be safe
// there, and any other must be safe somewhere.
func (p *Proof) assign(r int) {
	p.assigned[r] = slices.Repeat([]int{p.top(r)}, len(p.Anchors))
	for g := p.top(r) - 1; g >= 0; g-- {
		anchor := p.ladders[r][g].Anchor
		if anchor == study.Unstated {
			for anchor = p.Top(); anchor > 0 && !p.usable(r, g, anchor, false); {
				anchor--
			}
		}
		if group := &p.ladders[r][g]; group.Only != nil {
			group.Anchor = anchor // a table has no column for Only, and with this it gives the same pairs
		}
		p.usable(r, g, anchor, true)
		for a := range anchor + 1 {
			p.assigned[r][a] = g
		}
	}
}

// usable checks a group at an anchor, against the groups that its primaries have there.
func (p *Proof) usable(r, group, anchor int, report bool) bool {
	u, usable := study.UnitOf(r, false), true
	for _, u := range [...]study.Unit{u, u ^ 1} {
		if !p.InService(u) {
			continue
		}
		duty := &p.Duties[u][0]
		usable = usable && p.secure(u, duty, group, anchor, study.Phase) && p.secure(u, duty, group, anchor, study.Ground) && p.rides(u, duty, group)
		if report {
			p.checkStanding(u, duty, group, anchor)
			p.checkRides(u, duty, group)
		}
	}
	for _, pair := range p.pairs[r] {
		for _, l := range pair.links {
			if l.transfer != study.Normal {
				continue
			}
			if at := (setting{l, p.countedOn(pair, group, anchor), group, anchor}); !p.holds(at) {
				if usable = false; report {
					p.failMargin(at)
				}
			}
		}
	}
	return usable
}

// countedOn is the primary's group that one of its backup's must trail at an anchor.
func (p *Proof) countedOn(pair *pair, group, anchor int) int {
	only := p.ladders[pair.backup][group].Only
	if only != nil && !slices.Contains(only, p.Name(study.UnitOf(pair.primary, false))) {
		return p.top(pair.primary)
	}
	return p.assigned[pair.primary][anchor]
}

// relies says whether the backup's group at some anchor needs the primary off its default.
func (p *Proof) relies(pair *pair) bool {
	groups := p.assigned[pair.backup]
	for anchor, group := range groups {
		if group == p.top(pair.backup) || anchor < p.Top() && group == groups[anchor+1] {
			continue
		}
		if slices.ContainsFunc(pair.links, func(l link) bool {
			return l.transfer == study.Normal && !p.holds(setting{l, p.top(pair.primary), group, anchor})
		}) {
			return true
		}
	}
	return false
}

// time orders the pairs that a relay relies on, as far as its lease allows, and cuts the rest.
// A cut costs gain and never safety: the table then asks what the primary's default needs.
//
// Under `leases`, a pair is ordered if the backup relies on its primary being off the default. The backup's lease must then end
// first. Only one or two such pairs fit in series, and fewer as W grows, so the chain is cut where that loses least. Pairs across
// feeders are never ordered.
//
//reference:planning Schemes and kept settings
func (p *Proof) time(r int) {
	u, pickupS := study.UnitOf(r, false), 0.0
	for g := range p.top(r) {
		pickupS = max(pickupS, grading.LongestPickupS(&p.ladders[r][g].Settings))
	}
	l := grading.NewLease(new(p.Relay(u).Spec()), pickupS)
	var ordered []*pair
	for _, pair := range p.pairs[r] {
		if p.Relay(study.UnitOf(pair.primary, false)).Feeder == p.Relay(u).Feeder && p.top(pair.primary) > 0 && p.relies(pair) {
			ordered = append(ordered, pair)
		}
	}
	for _, pair := range ordered {
		if shorter := l.Before(p.leases[pair.primary]); shorter.Fits() {
			pair.ordered, l = true, shorter
		}
	}
	if p.leases[r] = l; !l.Fits() && p.top(r) > 0 {
		p.Failures = append(p.Failures, Failure{
			Relay: p.Name(u), Group: p.top(r), Transfer: study.Normal,
			Problem: "can stay picked up for longer than any lease allows", Advice: "shorten its backstop",
		})
	}
}
