package studypage

import (
	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// Atlas gives a live page the study's data, one feeder at a time. It is safe for concurrent use.
type Atlas struct {
	study *study
	// partOf gives each zone's substation.
	partOf []*grid.Part
}

// NewAtlas returns the atlas of a grid's plan.
func NewAtlas(g *grid.Grid, p *plan.Plan) *Atlas {
	a := &Atlas{study: newStudy(g, p), partOf: make([]*grid.Part, len(p.Zones))}
	for _, part := range g.Parts() {
		for _, zone := range part.Feeders {
			a.partOf[zone] = part
		}
	}
	return a
}

func (a *Atlas) feeder(zone int) (*feeder, *grid.Tree, error) {
	tree, err := a.partOf[zone].Tree()
	if err != nil {
		return nil, nil, err
	}
	return a.study.newFeeder(a.partOf[zone], tree, a.study.plan.Zones[zone]), tree, nil
}

// Feeder returns what the script calls a Feeder, with no states, and with what each transfer and island does to it.
func (a *Atlas) Feeder(zone int) (any, error) {
	f, tree, err := a.feeder(zone)
	if err != nil {
		return nil, err
	}
	return struct {
		*feeder
		Reroutings []rerouting `json:"reroutings"`
	}{f, a.study.reroutings(f, a.partOf[zone], tree)}, nil
}

// Moment is how a zone stands.
type Moment struct {
	// Groups has one for each of its relays, or none. An inactive relay is drawn on its default.
	Groups []plan.Group
	// Caps are shares of nameplate, by the site's index in the plan. Other sites are at nameplate.
	Caps map[int]float64
	// Assumed says that some relay is not known to be on its group.
	Assumed bool
}

// Solve returns what the script calls a State, for the normal topology at a moment.
func (a *Atlas) Solve(zone int, m Moment) (any, error) {
	f, tree, err := a.feeder(zone)
	if err != nil {
		return nil, err
	}
	s, part, st := a.study, a.partOf[zone], state{name: "Now", share: 1}
	if m.Assumed {
		st.name = "Assumed: not every relay is known to be on its group"
	}
	physical := s.physical(part, st)
	for _, site := range part.Sites {
		if limit, capped := m.Caps[site]; capped {
			physical.Sites[site] = fault.SiteState{Connected: limit > 0, Output: limit}
		}
	}
	w := &walk{study: s, state: st, tree: tree, solver: fault.NewNetwork(part).NewSolver(), groups: map[int][]plan.Group{}, spots: new(spotCheck)}
	w.solver.Set(physical)
	for _, z := range part.Feeders {
		for r := range s.plan.Zones[z].Relays {
			group := s.plan.Zones[z].Relays[r].Default()
			if z == zone && r < len(m.Groups) && m.Groups[r] != plan.Inactive {
				group = min(group, m.Groups[r])
			}
			w.groups[z] = append(w.groups[z], group)
		}
	}
	return w.view(f), nil
}
