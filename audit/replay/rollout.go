package replay

import (
	"errors"
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/audit/spec"
	"github.com/epochrelay/epochrelay/audit/verdict"
)

// This file follows a change of plan. No table covers the time in which relays are on two plans.

type rollout struct {
	// plan is the one whose table and digest hold.
	plan    *spec.Plan
	loaded  []string
	grading spec.Grading
}

func (p *part) mixed() bool { return len(p.loaded) > 0 && p.plan != p.Next }

func (p *part) replan(name string) error {
	if p.Next == nil {
		return errors.New("a node takes the next plan, and the header has none")
	}
	if s := p.sites[name]; s != nil {
		s.Site, s.started = &p.Next.Sites[s.Index], p.now // it is a new life
		return nil
	}
	r := p.relays[name]
	if r == nil || slices.Contains(p.loaded, name) {
		return fmt.Errorf("%s cannot take the next plan", name)
	}
	r.Relay, p.loaded = &p.Next.Zones[r.zones[0].Index].Relays[r.index], append(p.loaded, name)
	for _, z := range p.zones {
		if z.dirty = true; len(p.loaded) == len(p.relays) {
			z.Zone, p.plan = p.Next.Zones[z.Index], p.Next
		}
	}
	return nil
}

// judgeDefaults stands in for the table while the plans are mixed.
func (p *part) judgeDefaults(z *zone) {
	for _, r := range z.relays {
		p.check("rollout on defaults", !r.awake || r.group == 0 || r.group == len(r.Ladder), "%s is on group %d while relays are being loaded", r.name, r.group)
	}
}

// observe keeps a fault's currents at inception, if both plans must cover them.
func (p *part) observe(f *fault) {
	if p.grading == nil || f.exposed {
		return
	}
	for _, s := range p.sites {
		if s.position > 0 && p.Next != nil && p.Plan.Sites[s.Index].Refused+p.Next.Sites[s.Index].Refused != "" {
			return
		}
	}
	for _, w := range f.witnesses {
		if w.ahead != nil {
			p.grading.Observe(w.ahead.name, w.name, [2]spec.Amps{w.ahead.amps, w.amps})
		}
	}
}

// judgeChangeover waits for the end, so that every fault of the run bears on every state.
func (p *part) judgeChangeover() {
	if p.Next != nil {
		p.grading.Judge(&spec.Changeover{Before: p.Plan.Defaults(), After: p.Next.Defaults(), Order: p.loaded}, p.sheet)
	}
}

// Currents returns those of the faults in a run of one part.
func Currents(dir string) (spec.Grading, error) {
	run, err := Open(dir)
	if err != nil {
		return nil, err
	}
	run.currents = spec.Grading{}
	return run.currents, run.file(dir, 0, new(verdict.Sheet))
}
