package check

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// A pair may spend only a moment with one default from each plan, and meet no fault then.
// Defaults must suit every state, so such a mixture is tried on the faults of the whole run, but
// for those under a transfer that was withdrawn beforehand, and those with a site that was built afterwards.

// keptPassages bounds the faults that are kept for each pair.
const keptPassages = 256

// couple is a primary and its backup.
type couple [2]*relay

// mixture is a couple's defaults when the first of the two took the next plan.
type mixture struct {
	couple
	defaults [2]*protection.Settings
	at       time.Duration
	// withdrawn are the transfers whose nodes had the next plan by then.
	withdrawn []*site
}

// keptPassage is a passage, and the transfers that were in force.
type keptPassage struct {
	passage
	transfers []*site
}

func (p *part) sitesWith(has func(*site) bool) []*site {
	return slices.DeleteFunc(slices.Clone(p.ownSites), func(s *site) bool { return !has(s) })
}

// judgeWithdrawal checks that a withdrawn transfer is not in force while relays have different plans.
func (s *site) judgeWithdrawal() {
	p := s.part
	if s.replanned && s.position == plan.Away && !p.replanned && len(s.links) > 0 {
		s.links[0].zone.violate(p1, p.now, "%s was in force after its withdrawal, before every relay had the next plan", s)
	}
}

func (r *relay) noteMixtures() {
	p := r.zone.part
	for _, rule := range r.rules {
		if a, b := rule.primary, rule.backup; a != nil && a.replanned != b.replanned {
			defaults := [2]*protection.Settings{a.curves(a.top), b.curves(b.top)}
			p.mixtures = append(p.mixtures, mixture{couple{a, b}, defaults, p.now, p.sitesWith(func(s *site) bool { return s.replanned })})
		}
	}
}

func (f *fault) keepPassages() {
	p := f.zone.part
	if p.options.Next == nil || f.exposed != "" || slices.ContainsFunc(p.ownSites, func(s *site) bool { return s.added }) {
		return
	}
	if p.passages == nil {
		p.passages = map[couple][]keptPassage{}
	}
	transfers := p.sitesWith(func(s *site) bool { return s.position == plan.Away })
	for i := 1; i < len(f.path); i++ {
		primary, backup := f.path[i-1], f.path[i]
		if primary.zone.standing() != plan.Normal || backup.zone.standing() != plan.Normal {
			continue // normal's defaults never meet it
		}
		if c := (couple{primary.relay, backup.relay}); len(p.passages[c]) < keptPassages {
			p.passages[c] = append(p.passages[c], keptPassage{passage{f.String(), primary.currents, backup.currents}, transfers})
		}
	}
}

func (p *part) judgeMixtures() {
	for _, m := range p.mixtures {
		for _, through := range p.passages[m.couple] {
			if slices.ContainsFunc(through.transfers, func(s *site) bool { return slices.Contains(m.withdrawn, s) }) {
				continue
			}
			p.verdicts[p1].Checked++
			// Where neither operates, the difference is not a number, and so not too small.
			if margin := m.defaults[1].Time(through.backup) - m.defaults[0].Time(through.primary); margin < marginS-roundingS {
				m.couple[1].zone.violateFor(p1, m.at, 0, "with a default from each plan, %s would trail %s by %.3f s in the %s", m.couple[1], m.couple[0], margin, through.fault)
				break
			}
		}
	}
}
