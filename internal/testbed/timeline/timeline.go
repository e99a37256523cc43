package timeline

import (
	"cmp"
	"math"
	"time"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

// RunOut is how long a run goes on after its scenario, with nothing new scheduled, so that a change
// at the last moment has time to settle.
//
// The nodes run on for 2 s after `duration`, with failures left as they are, so that the last changes can settle.
//
//reference:scenarios The file
const RunOut = 2 * time.Second

// Timeline is a scenario played on one grid. It is safe for concurrent use.
type Timeline struct {
	Scenario *scenario.Scenario
	// Plan is nil, like grid, in a timeline that has only some of the stations.
	Plan *plan.Plan
	// Stations are in the order of the history's parts.
	Stations []*Station

	grid    *grid.Grid
	dice    Dice
	utility utility
}

// utility is all that one station needs to know of the others.
type utility struct {
	PlanDigest string `json:"plan"`
	Stations   int    `json:"stations"`
	Zones      int    `json:"zones"`
	Agents     int    `json:"agents"`
	Relays     int    `json:"relays"`
	Sources    int    `json:"sources"`
	Transfers  int    `json:"transfers"`
	Servers    int    `json:"servers"`
	// Switches counts the islands that the plan has a switch for.
	Switches int `json:"switches,omitempty"`
	// Having counts the zones with each mode that can be ordered, the islands and the machines.
	Having map[string]int `json:"having,omitempty"`
	// SpareDisks is how many agents make up a minority of every zone.
	SpareDisks int     `json:"spare_disks"`
	LineKm     float64 `json:"line_km"`
	// ZipfSum is the sum of all sites' weights, for each churn event.
	ZipfSum map[int]float64 `json:"zipf_sum"`
}

// New prepares a scenario, under its Seed, for a grid and its plan.
func New(s *scenario.Scenario, g *grid.Grid, p *plan.Plan) *Timeline {
	t := &Timeline{Scenario: s, Plan: p, Stations: split(g, p, s.Operation.Next), grid: g, dice: Dice(s.Seed)}
	t.utility = utility{
		PlanDigest: p.Digest, Stations: len(t.Stations), Zones: len(g.Feeders), Relays: len(g.Relays),
		Sources: len(g.Sites), Transfers: len(g.Transfers), ZipfSum: map[int]float64{},
		Switches: max(0, len(p.Sites)-len(g.Sites)-len(g.Transfers)), Having: map[string]int{},
	}
	for _, station := range t.Stations {
		t.utility.count(station)
		t.drawStandbys(station)
	}
	t.layOut()
	for i := range g.Lines {
		t.utility.LineKm += g.Lines[i].LengthKm
	}
	for _, feeder := range g.Feeders {
		t.utility.Agents += feeder.Agents
		t.utility.SpareDisks += feeder.Agents - node.Majority(feeder.Agents)
	}
	for i := range s.Events {
		for rank := 0; s.Events[i].Kind == scenario.Churn && rank < len(g.Sites); rank++ {
			t.utility.ZipfSum[i] += zipfWeight(rank, s.Events[i].Skew)
		}
		if s.Events[i].Kind == scenario.CloudFront {
			t.drawFronts(i)
		}
	}
	return t
}

func (t *Timeline) eventDice(index int) Dice {
	return t.dice.For(cmp.Or(t.Scenario.Events[index].Draw, index+1) - 1)
}

// Lasting returns the same timeline with another length. Its events keep their own.
func (t *Timeline) Lasting(length time.Duration) *Timeline {
	s := *t.Scenario
	s.Duration = length
	return t.Playing(&s)
}

// Playing returns the timeline of another scenario on the same grid and plan.
func (t *Timeline) Playing(s *scenario.Scenario) *Timeline { return New(s, t.grid, t.Plan) }

// Parts lists each station's zones, for the history's header.
func (t *Timeline) Parts() [][]int {
	parts := make([][]int, len(t.Stations))
	for i, station := range t.Stations {
		parts[i] = station.Part.Feeders
	}
	return parts
}

func (u *utility) sites() int { return u.Sources + u.Transfers + u.Switches }

func zipfWeight(rank int, skew float64) float64 { return math.Pow(float64(rank+1), -skew) }

// Remote reports whether a site's status comes from an operator. Any other site has an inverter.
func (t *Timeline) Remote(site *plan.Site) bool {
	if site.Transfer {
		return site.Control != plan.Switched
	}
	return t.drawnRemote(site)
}

// Attended reports whether an operator works a switch, by what its node answers.
func (t *Timeline) Attended(site *plan.Site) bool {
	return site.Control == plan.Switched && t.drawnRemote(site)
}

func (t *Timeline) drawnRemote(site *plan.Site) bool {
	return t.dice.For(-13).For(site.Index).share() < t.Scenario.Grid.Remote
}
