package timeline

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

// RunOut is how long a run goes on after its scenario, with nothing new scheduled, so that a change
// at the last moment has time to settle.
const RunOut = 2 * time.Second

// Timeline is a scenario played on one grid. It is safe for concurrent use.
type Timeline struct {
	Scenario *scenario.Scenario
	Plan     *plan.Plan
	// Stations are in the order of the history's parts.
	Stations []*Station

	grid *grid.Grid
	dice Dice
	// firstRelay and firstAgent count those of the feeders before; the last is the total.
	firstRelay, firstAgent []int
	// spareDisks is how many agents make up a minority of every zone.
	spareDisks int
	lineKm     float64
	// zipfSum is the sum of all sites' weights, for each churn event.
	zipfSum map[int]float64
	// clouds holds each front's sites, since drawing them takes the whole map.
	clouds sync.Map
}

// Station is one substation: a part of the grid that shares nothing with the rest.
type Station struct {
	Index int
	Part  *grid.Part
	// Plan needs only this station's zones.
	Plan *plan.Plan
	// Next is the plan that is rolled out, if any.
	Next *plan.Plan
}

// Stations splits a grid, in order of each station's first feeder. A part with no feeder
// is left out.
func Stations(g *grid.Grid, p *plan.Plan) []*Station {
	parts := slices.DeleteFunc(g.Parts(), func(part *grid.Part) bool { return len(part.Feeders) == 0 })
	slices.SortFunc(parts, func(a, b *grid.Part) int { return a.Feeders[0] - b.Feeders[0] })
	stations := make([]*Station, len(parts))
	for i, part := range parts {
		stations[i] = &Station{Index: i, Part: part, Plan: p}
	}
	return stations
}

// Sites lists the plan's index of each of the station's sites, then of its transfers.
func (s *Station) Sites() []int {
	sites := slices.Clone(s.Part.Sites)
	for _, transfer := range s.Part.Transfers {
		sites = append(sites, len(s.Part.Grid.Sites)+transfer)
	}
	return sites
}

// Nodes lists the station's agents and relays, zone by zone, then its sites.
func (s *Station) Nodes() []node.ID {
	var nodes []node.ID
	for _, zone := range s.Part.Feeders {
		nodes = append(nodes, s.agents(zone)...)
		for i := range s.Plan.Zones[zone].Relays {
			nodes = append(nodes, node.Relay(zone, i))
		}
	}
	for _, site := range s.Sites() {
		nodes = append(nodes, node.Site(site))
	}
	return nodes
}

func (s *Station) agents(zone int) []node.ID {
	agents := make([]node.ID, s.Plan.Zones[zone].Agents)
	for i := range agents {
		agents[i] = node.Agent(zone, i)
	}
	return agents
}

// New prepares a scenario, under its Seed, for a grid and its plan.
func New(s *scenario.Scenario, g *grid.Grid, p *plan.Plan) *Timeline {
	t := &Timeline{
		Scenario: s, Plan: p, Stations: Stations(g, p), grid: g, dice: Dice(s.Seed), zipfSum: map[int]float64{},
		firstRelay: make([]int, len(g.Feeders)+1), firstAgent: make([]int, len(g.Feeders)+1),
	}
	for _, station := range t.Stations {
		station.Next = s.Operation.Next
	}
	for i := range g.Relays {
		t.firstRelay[g.Relays[i].Feeder+1]++
	}
	for i := range g.Lines {
		t.lineKm += g.Lines[i].LengthKm
	}
	for i, feeder := range g.Feeders {
		t.firstRelay[i+1] += t.firstRelay[i]
		t.firstAgent[i+1] = t.firstAgent[i] + feeder.Agents
		t.spareDisks += feeder.Agents - node.Majority(feeder.Agents)
	}
	for i := range s.Events {
		for rank := 0; s.Events[i].Kind == scenario.Churn && rank < len(g.Sites); rank++ {
			t.zipfSum[i] += zipfWeight(rank, s.Events[i].Skew)
		}
	}
	return t
}

// Parts lists each station's zones, for the history's header.
func (t *Timeline) Parts() [][]int {
	parts := make([][]int, len(t.Stations))
	for i, station := range t.Stations {
		parts[i] = station.Part.Feeders
	}
	return parts
}

func zipfWeight(rank int, skew float64) float64 { return math.Pow(float64(rank+1), -skew) }
