// Package trial tries a plan against the true grid, with no running system: it draws states and
// faults, solves them, and reads operate times off every group that the table would allow.
// It uses the plan as data and none of the planner's bounds.
package trial

import (
	"math/rand/v2"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// Bench is one substation under trial. It is not safe for concurrent use.
type Bench struct {
	g      *grid.Grid
	part   *grid.Part
	plan   *plan.Plan
	random *rand.Rand
	// openings is a stream apart, so that a seed keeps the rest of its states.
	openings *rand.Rand
	solver   *fault.Solver
	// slots gives each relay its place in its zone, and caps each of the plan's sites its cap.
	slots  map[int]int
	caps   []plan.Level
	tables map[int]*plan.Table
	// switches are the lines that can be opened by hand.
	switches []int

	state fault.State
	tree  *grid.Tree
	// spots are the lines that relays protect, and kmUpTo their lengths laid end to end.
	spots  []spot
	kmUpTo []float64
}

// switchKm is the longest line that stands for a switch.
const switchKm = 0.001

type spot struct{ line, section int }

// New prepares a part of the grid that a plan was made for.
func New(part *grid.Part, p *plan.Plan, seed uint64) *Bench {
	g := part.Grid
	b := &Bench{
		g: g, part: part, plan: p, random: rand.New(rand.NewPCG(seed, uint64(part.Buses[0]))),
		openings: rand.New(rand.NewPCG(^seed, uint64(part.Buses[0]))),
		solver:   fault.NewNetwork(part).NewSolver(), slots: map[int]int{},
		caps: make([]plan.Level, len(p.Sites)), tables: map[int]*plan.Table{},
		state: fault.State{Sites: make([]fault.SiteState, len(g.Sites))},
	}
	for _, feeder := range part.Feeders {
		b.tables[feeder] = p.Zones[feeder].NewTable()
	}
	for _, index := range part.Relays {
		relay := &g.Relays[index]
		b.slots[index] = slices.IndexFunc(p.Zones[relay.Feeder].Relays, func(r plan.Relay) bool { return r.Name == relay.Name })
		b.switches = append(b.switches, relay.Line)
	}
	for _, line := range part.Lines {
		if g.Lines[line].LengthKm <= switchKm && len(g.Lines[line].Nodes) >= 3 {
			b.switches = append(b.switches, line)
		}
	}
	return b
}

// setSite gives a site a status, and the least cap that allows it.
func (b *Bench) setSite(index int, status plan.Status) {
	b.state.Sites[index] = fault.SiteState{Connected: status.Connected, Output: float64(status.Output) / plan.FullOutput}
	b.caps[index] = b.plan.Sites[index].Wish(b.caps[index], status)
}

// apply puts the solver and the tables in the bench's state.
func (b *Bench) apply() error {
	b.solver.Set(b.state)
	for feeder, table := range b.tables {
		zone := b.plan.Zones[feeder]
		caps := make(plan.Envelope, len(zone.Sites))
		for i, site := range zone.Sites {
			caps[i] = b.caps[site.Index]
		}
		table.Evaluate(caps)
	}
	var err error
	if b.tree, err = b.part.Tree(b.state.Transfers...); err != nil {
		return err
	}
	b.spots, b.kmUpTo = b.spots[:0], append(b.kmUpTo[:0], 0)
	for s, section := range b.tree.Sections {
		if section.Relay == grid.None {
			continue
		}
		near, _ := b.g.Ends(section.Relay)
		for _, index := range section.Lines {
			if line := &b.g.Lines[index]; b.g.Buses[line.From].KV == b.g.Buses[near].KV && len(fault.TypesOn(line)) > 0 {
				b.kmUpTo = append(b.kmUpTo, b.kmUpTo[len(b.spots)]+line.LengthKm)
				b.spots = append(b.spots, spot{index, s})
			}
		}
	}
	return nil
}

func (b *Bench) relay(index int) *plan.Relay {
	return &b.plan.Zones[b.g.Relays[index].Feeder].Relays[b.slots[index]]
}

// floor is a relay's lowest valid group.
func (b *Bench) floor(index int) plan.Group {
	return b.tables[b.g.Relays[index].Feeder].Floor[b.slots[index]]
}

// reachOhm is the highest resistance at which a type of fault must be cleared in time.
func (b *Bench) reachOhm(t fault.Type) float64 {
	if t.Grounded() {
		return b.g.Limits.GroundFaultOhm
	}
	return b.g.Limits.PhaseFaultOhm
}
