package check

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/check/oracle"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

// This file follows a part from one plan to the next. No table covers a pair with a relay on
// each, so both must then be on their defaults, and only the true grid's faults judge the margin.

// replan follows a relay that has been loaded with the next plan's groups, while it was down.
func (r *relay) replan() {
	z, p := r.zone, r.zone.part
	if p.options.Next == nil || r.replanned || r.running() {
		p.reject("%s cannot take a next plan: there is none, or it has it already, or it is in service", r)
		return
	}
	r.switchTo(&history.Record{Kind: history.PowerOff}) // until its new settings are in force
	r.leftOn = r.resting
	r.Relay, r.replanned = &p.options.Next.Zones[z.Index].Relays[r.index], true
	r.passLapsed, r.chosen = p.devices, false // whoever loads it chooses its group
	r.top, r.resting, r.moves = plan.Group(len(r.Ladder)), plan.Group(len(r.Ladder)), nil
	for len(r.lastRight) <= len(r.Ladder)+len(r.Others) {
		r.lastRight = append(r.lastRight, longAgo)
	}
	for _, other := range p.ownZones {
		for _, c := range other.couplings {
			if c.primary == r || c.backup == r {
				c.lapses = nil
			}
		}
	}
	r.noteMixtures()
	behind := func(z *zone) bool {
		return slices.ContainsFunc(z.relays, func(r relay) bool { return !r.replanned })
	}
	if !slices.ContainsFunc(p.ownZones, behind) {
		p.replan()
	}
}

// replan takes up the next plan's table, once every relay has its groups.
func (p *part) replan() {
	for _, z := range p.ownZones {
		for i := range z.rules {
			z.rules[i].close()
		}
	}
	p.replanned = true
	for _, z := range p.ownZones {
		for i := range z.relays {
			r := &z.relays[i]
			r.rules, r.primaries, r.backups = nil, nil, nil
		}
		before := z.Zone
		z.Zone = p.options.Next.Zones[z.Index]
		z.layRoutes()
		z.renumberOrders()
		for _, envelope := range []**oracle.Envelope{&z.allowed, &z.wished} {
			next := oracle.NewEnvelope(z.Zone)
			for i := range before.Sites {
				next.Set(placeOf(z.Zone, before.Sites[i].Index), (*envelope).Cap(i))
			}
			*envelope = next
		}
		z.relink()
	}
	for _, z := range p.ownZones {
		if err := z.addRules(); err != nil {
			p.reject("%v", err)
		}
		z.consult(nil, z.goal)
		for i := range z.rules {
			z.rules[i].judge()
		}
	}
}

func placeOf(z *plan.Zone, site int) int {
	return slices.IndexFunc(z.Sites, func(s plan.Site) bool { return s.Index == site })
}

// relink gives the zone the sites that the next plan adds. They have given nothing so far.
func (z *zone) relink() {
	links := make([]*link, len(z.Sites))
	for _, l := range z.links {
		l.index = placeOf(z.Zone, l.site.Index)
		links[l.index] = l
	}
	z.links = links
	for i := range links {
		if s := z.part.sites[z.Sites[i].Index]; links[i] == nil {
			links[i] = &link{site: s, zone: z, index: i, contact: inTouch()}
			s.links, s.added, s.chosen = append(s.links, links[i]), true, s.chosen || z.chosen
			z.wished.Set(i, s.counted())
			for _, f := range z.part.failures {
				if slices.Contains(f.Nodes, node.Site(s.Index)) && f.harms() && !s.spares(&f) {
					z.harms++
				}
			}
		}
	}
}

// digest is that of the plan whose table is in force.
func (p *part) digest() string {
	if p.replanned {
		return p.options.Next.Digest
	}
	return p.header.Plan
}

// between reports whether one of the rule's relays has groups that the table knows nothing of.
func (r *rule) between() bool {
	return !r.backup.zone.part.replanned && (r.backup.replanned || r.primary != nil && r.primary.replanned)
}

// unloaded reports whether the next plan leaves all of the zone's groups as they are, so that it may stay in a mode.
func (z *zone) unloaded() bool {
	return slices.EqualFunc(z.Relays, z.part.options.Next.Zones[z.Index].Relays, func(was, is plan.Relay) bool { return was.Stamp == is.Stamp })
}

func (r *rule) judgeBetween() {
	z, relays := r.backup.zone, []*relay{r.backup, cmp.Or(r.primary, r.backup)}
	binds := relays[0].armed() && relays[1].armed()
	if binds {
		z.part.verdicts[p1].Checked++
	}
	switch off := slices.IndexFunc(relays, func(r *relay) bool { return r.group < r.top || r.group > r.top && !r.zone.unloaded() }); {
	case !binds || off < 0:
		r.close()
	case r.breach == "":
		z.breaches++
		r.lapse = lapse{at: z.part.now}
		r.breach = fmt.Sprintf("%s was on group %d, not its default, while it or its neighbour had the next plan", relays[off], relays[off].group)
	}
}

// replan follows a site whose node has started on the next plan, with the level in force.
func (s *site) replan() {
	s.awoke, s.replanned = s.part.now, true
	s.judgeWithdrawal()
	s.want(oracle.Band(s.Site, s.limit, s.status), nil)
}

// fitsNext says why the checker cannot follow a run to its next plan.
func (c *Checker) fitsNext() error {
	next := c.options.Next
	if next == nil && c.header.NextPlan == "" {
		return nil
	}
	alike := func(a, b *plan.Zone) bool {
		return len(a.Relays) == len(b.Relays) && a.Agents == b.Agents && !slices.ContainsFunc(a.Sites, func(x plan.Site) bool {
			return placeOf(b, x.Index) < 0 || !slices.Equal(x.Bands, b.Sites[placeOf(b, x.Index)].Bands)
		})
	}
	if next == nil || next.Digest != c.header.NextPlan || len(next.Sites) != len(c.plan.Sites) || !slices.EqualFunc(c.plan.Zones, next.Zones, alike) {
		return fmt.Errorf("the history goes on to plan %s, which is missing or has other nodes", c.header.NextPlan)
	}
	return nil
}
