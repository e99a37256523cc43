// Package trial tries a plan against the true grid, with no running system: it draws states and
// faults, solves them, and reads operate times off every group that the plan would allow.
// It takes the plan as data, and shares no code with the planner.
package trial

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// Bench is one substation under trial. It is not safe for concurrent use.
type Bench struct {
	g      *grid.Grid
	part   *grid.Part
	plan   *plan.Plan
	random *rand.Rand
	solver *fault.Solver
	// afterTrips has the same state without some sites, which trippings draws.
	afterTrips *fault.Solver
	trippings  *rand.Rand
	// devices are in the order of the part's relays.
	devices  []*device
	tables   map[int]*plan.Table
	services []grid.Service
	// secondary marks the buses behind service transformers.
	secondary map[int]bool
	// names is what sourceNames has found.
	names map[int]naming
	// backfeeds are the buses with a machine, a capacitor or a grounding bank, which feed faults behind them.
	backfeeds []int

	state fault.State
	// shuntsOut names the switched shunts that the solver is without.
	shuntsOut []string
	// caps has one for each of the plan's sites, and stances one for each zone that is not in normal.
	caps    []plan.Level
	stances map[int]stance
	// sudden is set if an island has formed by itself, and its relays have not moved. Only margins are proven then.
	sudden bool
	tree   *grid.Tree
	// fed marks the part's buses that a source or an island's battery reaches.
	fed []bool
	// spots are the live lines, and kmUpTo their lengths laid end to end.
	spots  []spot
	kmUpTo []float64
	// adrift are the lines that are cut off, if a machine is too.
	adrift []spot
	// unproven is set in a state that a proof names as left out.
	unproven bool
	// fixed is set if each relay has one setting, which may miss faults, and trip in one direction only.
	fixed bool
}

type spot struct{ line, section int }

// device is a relay or a fuse, and the groups from least to most that it may be on now.
type device struct {
	*grid.Relay
	index, slot int
	planned     *plan.Relay
	groups      []protection.Settings
	least, most plan.Group
	// idleA[g-1] is the phase and the residual current below which group g cannot trip.
	idleA [][2]float64
	// blindS is how long it may be blind, if it may be changing group now.
	blindS float64
}

// New prepares a part of the grid that a plan was made for.
func New(part *grid.Part, p *plan.Plan, seed uint64) *Bench {
	g := part.Grid
	b := &Bench{
		g: g, part: part, plan: p, random: rand.New(rand.NewPCG(seed, uint64(part.Buses[0]))),
		trippings: rand.New(rand.NewPCG(^seed, uint64(part.Buses[0]))), tables: map[int]*plan.Table{}, services: part.Services(),
		secondary: map[int]bool{},
		state:     fault.State{Sites: make([]fault.SiteState, len(g.Sites))}, caps: make([]plan.Level, len(p.Sites)), stances: map[int]stance{},
	}
	b.connect(part)
	for _, service := range b.services {
		for _, bus := range service.Buses {
			b.secondary[bus] = true
		}
	}
	b.backfeeds = backfeeds(part)
	for _, feeder := range part.Feeders {
		b.tables[feeder] = p.Zones[feeder].NewTable()
	}
	for _, index := range part.Relays {
		d := &device{Relay: &g.Relays[index], index: index}
		relays := p.Zones[d.Feeder].Relays
		d.slot = slices.IndexFunc(relays, func(r plan.Relay) bool { return r.Name == d.Name })
		d.planned, b.devices = &relays[d.slot], append(b.devices, d)
		for _, group := range slices.Concat(d.planned.Ladder, d.planned.Others) {
			group = d.behaving(group)
			d.groups, d.idleA = append(d.groups, group), append(d.idleA, leastPickups(&group))
		}
	}
	return b
}

// connect gives the bench solvers for its part, or for that part without some shunts.
func (b *Bench) connect(part *grid.Part) {
	network := fault.NewNetwork(part)
	b.solver, b.afterTrips = network.NewSolver(), network.NewSolver()
}

func backfeeds(part *grid.Part) (buses []int) {
	g := part.Grid
	for _, index := range part.Groundings {
		buses = append(buses, g.Groundings[index].Bus)
	}
	for _, index := range part.Shunts {
		buses = append(buses, g.Shunts[index].Bus)
	}
	for _, index := range part.Sites {
		if g.Sites[index].Rotating() {
			buses = append(buses, g.Sites[index].Bus)
		}
	}
	for _, index := range part.Transformers {
		t := &g.Transformers[index]
		if high := g.Primary(t); high.Legs[0][1] == grid.Ground && slices.ContainsFunc(t.Windings, func(w grid.Winding) bool { return len(w.Legs) == 3 && w.Legs[0].BetweenPhases() }) {
			buses = append(buses, high.Bus)
		}
	}
	return buses
}

// backfed says whether one of those lies beyond a device.
func (b *Bench) backfed(d *device) bool {
	return slices.ContainsFunc(b.backfeeds, func(bus int) bool {
		return b.tree.OfBus(bus) != grid.None && slices.Contains(b.pathTo(b.tree.OfBus(bus)), d)
	})
}

// behaving takes only the settings from the plan. How they behave is for the grid to say.
func (d *device) behaving(s protection.Settings) protection.Settings {
	if d.Fixed != nil {
		s = *d.Fixed
	} else {
		s = s.Map(func(e protection.Element) protection.Element { e.FlatAt, e.FlatUpTo, e.Reset = 0, 0, ""; return e })
	}
	if s.Reclosing == nil && len(d.OpenS) > 0 {
		s.Reclosing = &protection.Reclosing{OpenS: d.OpenS}
	}
	return new(d.Spec()).Stamp(s)
}

func leastPickups(s *protection.Settings) [2]float64 {
	least := [2]float64{math.Inf(1), math.Inf(1)}
	for trips := range s.Shots() {
		for i, e := range new(s.Shot(trips)).Elements() {
			if e.PickupA > 0 {
				least[i%2] = min(least[i%2], e.PickupA)
			}
		}
	}
	return least
}

func (d *device) group(g plan.Group) *protection.Settings { return &d.groups[g-1] }

func (b *Bench) trips(d *device, s *grid.Section) bool {
	all := d.group(d.most).Elements()
	elements := all[:]
	if b.fixed && s.Reversed && !d.group(d.most).Fuse {
		elements = all[2:]
	} else if b.fixed {
		elements = all[:2]
	}
	return d.least <= d.most && slices.ContainsFunc(elements, func(e *protection.Element) bool { return e.PickupA > 0 })
}

func (b *Bench) device(index int) *device { return b.devices[grid.Local(b.part.Relays, index)] }

// pathTo lists the devices that trip, from a section up to its source.
func (b *Bench) pathTo(section int) (path []*device) {
	for s := &b.tree.Sections[section]; s.Relay != grid.None; s = &b.tree.Sections[s.Parent] {
		if d := b.device(s.Relay); b.trips(d, s) {
			path = append(path, d)
		}
	}
	return path
}

// reachOhm is the highest resistance at which a type of fault must be cleared in time.
func (b *Bench) reachOhm(t fault.Type) float64 {
	if isToGround(t) {
		return b.g.Limits.GroundFaultOhm
	}
	return b.g.Limits.PhaseFaultOhm
}

// isToGround says whether a fault's resistance lies in its path to ground.
func isToGround(t fault.Type) bool { return t.Grounded() && t != fault.AllPhase }

// islandOf is the formed island whose battery feeds a section, or grid.None.
func (b *Bench) islandOf(section int) int {
	for b.tree.Sections[section].Parent != grid.None {
		section = b.tree.Sections[section].Parent
	}
	for _, island := range b.state.Islands {
		if b.tree.OfBus(b.g.Islands[island].Bus) == section {
			return island
		}
	}
	return grid.None
}
