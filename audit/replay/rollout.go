package replay

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/epochrelay/epochrelay/audit/spec"
	"github.com/epochrelay/epochrelay/audit/verdict"
)

// This file follows a change of plan. No table covers the time in which relays are on two plans.

type rollout struct {
	// plan is the one whose table and digest hold.
	plan   *spec.Plan
	loaded []string
	// withdrawn are the transfers that took the next plan ahead of the relays, and are not made meanwhile.
	withdrawn []string
	sightings []sighting
}

// sighting is what a pair measured as a fault began, and the transfers then in force.
type sighting struct {
	primary, backup string
	amps            [2]spec.Amps
	moved           []*site
}

func (p *part) mixed() bool { return len(p.loaded) > 0 && p.plan != p.Next }

func (p *part) replan(name string) error {
	if p.Next == nil {
		return errors.New("a node takes the next plan, and the header has none")
	}
	if s := p.sites[name]; s != nil {
		s.Site, s.started = &p.Next.Sites[s.Index], p.now // it is a new life
		for _, z := range s.zones {
			if !slices.Contains(z.sites, s) {
				z.sites = append(z.sites, s)
			}
		}
		if len(p.loaded) == 0 {
			p.withdrawn = append(p.withdrawn, name)
		}
		return nil
	}
	r := p.relays[name]
	if r == nil || slices.Contains(p.loaded, name) {
		return fmt.Errorf("%s cannot take the next plan", name)
	}
	r.Relay, p.loaded = &p.Next.Zones[r.zones[0].Index].Relays[r.index], append(p.loaded, name)
	r.kept = 0 // its next record gives the new default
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
		p.check("rollout on defaults", r.group == 0 || r.group == len(r.Ladder), "%s is on group %d while relays are being loaded", r.name, r.group)
	}
}

func (p *part) observe(f *fault) {
	if p.Next == nil && p.currents == nil || f.exposed {
		return
	}
	moved := slices.DeleteFunc(slices.Collect(maps.Values(p.sites)), func(s *site) bool { return s.position == 0 })
	for _, w := range f.witnesses {
		if w.ahead != nil {
			p.sightings = append(p.sightings, sighting{w.ahead.name, w.name, [2]spec.Amps{w.ahead.amps, w.amps}, moved})
		}
	}
}

// judgeChangeover waits for the end, so that every fault of the run bears on every state. It
// leaves out those under a transfer that the rollout does without.
func (p *part) judgeChangeover() {
	currents := p.currents
	if currents == nil {
		currents = spec.Grading{}
	}
	barred := func(s *site) bool { return slices.Contains(p.withdrawn, s.name) || p.Plan.Sites[s.Index].Refused != "" }
	for _, seen := range p.sightings {
		if !slices.ContainsFunc(seen.moved, barred) {
			currents.Observe(seen.primary, seen.backup, seen.amps)
		}
	}
	if p.Next == nil {
		return
	}
	settings, next := p.Plan.Defaults(), p.Next.Defaults()
	for _, relay := range p.loaded {
		settings[relay] = next[relay]
		currents.Judge(relay, settings, p.sheet)
	}
}

// Observe adds the currents of the faults in a run of one part, but for those under some transfers.
func Observe(dir string, currents spec.Grading, without []string) error {
	run, err := Open(dir)
	if err != nil {
		return err
	}
	run.currents, run.without = currents, without
	return run.file(dir, 0, new(verdict.Sheet))
}
