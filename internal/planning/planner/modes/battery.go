package modes

import (
	"cmp"
	"fmt"
	"math"
	"math/cmplx"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// battery finds the least currents in an island. A current limit is not linear, and a bound by
// superposition loses half of them. So it solves the corners of the states, and takes off a share.
type battery struct {
	part *grid.Part
	// corners has each of the states on each of the networks, which are the positions of the rings, the hours and the switchings of the shunts.
	corners  []corner
	networks []*fault.Network
	states   []fault.State
	// own are the lines with no relay between them and the battery.
	own []int
	// terminal, if set, is the boundary's inner end, for which no line stands. The boundary then counts among its section's lines.
	terminal *fault.Fault
}

// newBattery takes a part that is one island. Its corners have the least and the most load,
// dark and in full sun, with the other batteries off, giving and charging.
// Variants have the same island with each other position of its switches, and at each uneven hour.
func newBattery(part *grid.Part, variants ...*grid.Part) *battery {
	g, b := part.Grid, &battery{part: part}
	for _, load := range [...]float64{g.Limits.MinLoad, g.Limits.MaxLoad} {
		for _, outputs := range [...][2]float64{{0, 0}, {1, 1}, {1, -1}, {0, -1}} {
			state := fault.State{Load: load, SourcePU: g.Limits.MinSourcePU, Outage: true, Islands: []int{0}, Sites: make([]fault.SiteState, len(g.Sites))}
			for _, site := range part.Sites {
				output := outputs[0]
				if g.Sites[site].Kind == grid.Battery {
					output = outputs[1]
				}
				state.Sites[site] = fault.SiteState{Connected: output != 0, Output: output}
			}
			b.states = append(b.states, state)
		}
	}
	networks := part.Switchings()
	for _, variant := range variants {
		varied := *part
		varied.Grid = new(*g)
		varied.Grid.Lines, varied.Grid.Loads = variant.Grid.Lines, variant.Grid.Loads
		networks = append(networks, varied.Switchings()...)
	}
	wanted := b.listCorners()
	for _, switched := range networks {
		network := fault.NewNetwork(switched)
		b.networks = append(b.networks, network)
		for _, c := range wanted {
			c.Solver, c.feeds = network.NewSolver(), feeds(switched, c.state)
			c.Set(c.state)
			b.corners = append(b.corners, c)
		}
	}
	return b
}

// mostCapacitance is the most current, per unit, that capacitors may draw from a battery. With more,
// they resonate with the impedance that its limit adds, and the bounds do not hold.
const mostCapacitance = 0.1

// capacitance is the current per unit that the battery gives with no load and no site.
func (b *battery) capacitance() (pu float64) {
	for _, network := range b.networks {
		solver := network.NewSolver()
		solver.Set(fault.State{SourcePU: 1, Islands: []int{0}})
		pu = max(pu, solver.Flow().IslandInfeed(0).Phase)
	}
	return pu
}

// mostSwell is the voltage, per unit, up to which a network counts as effectively grounded: 80% of that between phases.
const mostSwell = 1.39

// swell is the highest voltage per unit in a bolted ground fault at the battery, with no load and no site.
// Loads in wye must not be what grounds an island: their imbalance would move its neutral.
func (b *battery) swell() (pu float64) {
	solver, bus := b.corners[0].NewSolver(), b.part.Grid.Islands[0].Bus
	solver.Set(fault.State{SourcePU: 1, Islands: []int{0}})
	for _, volts := range solver.SolveBus(bus, fault.AG, 0).Voltage(bus) {
		pu = max(pu, cmplx.Abs(volts)*math.Sqrt(3)/(1000*b.part.Grid.Buses[bus].KV))
	}
	return pu
}

// mostLoad is the share of peak load, up to that of a cold start, on which the battery neither trips nor reaches its limit.
// Any one breaker or switch may be open, which unbalances what is left.
func (b *battery) mostLoad() float64 {
	most := math.Inf(1)
	for _, network := range b.networks {
		most = min(most, b.mostLoadOn(network.NewSolver()))
	}
	return most
}

func (b *battery) mostLoadOn(solver *fault.Solver) float64 {
	g, states := b.part.Grid, b.lopsided()
	carries := func(load float64, opening fault.State) bool {
		return !slices.ContainsFunc(states, func(state fault.State) bool {
			return slices.ContainsFunc([]float64{g.Limits.MinSourcePU, g.Limits.MaxSourcePU}, func(pu float64) bool {
				state.Load, state.SourcePU, state.Tripped, state.Opened = load, pu, opening.Tripped, opening.Opened
				solver.Set(state)
				return solver.Flow().VirtualOhm(0) != 0 || !math.IsInf(g.Islands[0].Trips.Time(solver.Flow().IslandInfeed(0)), 1)
			})
		})
	}
	most := g.Limits.MaxLoad * g.Limits.ColdLoad
	for _, opening := range b.openings() {
		if !carries(g.Limits.MinLoad, opening) {
			return 0
		} else if carries(most, opening) {
			continue
		}
		high := most
		for most = g.Limits.MinLoad; high-most > 0.005; {
			if middle := (most + high) / 2; carries(middle, opening) {
				most = middle
			} else {
				high = middle
			}
		}
	}
	return most
}

// startOf comes before the name of a motor whose start an island gives up.
const startOf = "the start of motor "

// stalling names the motors whose start at peak load would trip the battery.
func (b *battery) stalling() (names []string) {
	// A rotor at rest has a power factor from 0.1 to 0.5.
	factors := []float64{0.1, 0.5}
	for _, index := range b.part.Loads {
		motor := b.part.Grid.Loads[index]
		if motor.StartKVA > 0 && slices.ContainsFunc(factors, func(factor float64) bool {
			part, g := *b.part, *b.part.Grid
			part.Grid, g.Loads = &g, slices.Clone(g.Loads)
			kva := cmplx.Rect(motor.StartKVA/g.Limits.MaxLoad, math.Acos(factor))
			g.Loads[index].KW, g.Loads[index].KVAr = real(kva), imag(kva)
			return slices.ContainsFunc(part.Switchings(), func(switched *grid.Part) bool {
				return b.tripsWithin(fault.NewNetwork(switched).NewSolver(), cmp.Or(motor.StartS, grid.UsualStartS))
			})
		}) {
			names = append(names, motor.Name)
		}
	}
	return names
}

// tripsWithin says whether the battery can trip so soon at peak load.
func (b *battery) tripsWithin(solver *fault.Solver, seconds float64) bool {
	g := b.part.Grid
	for _, state := range b.lopsided() {
		for _, state.SourcePU = range [...]float64{g.Limits.MinSourcePU, g.Limits.MaxSourcePU} {
			state.Load = g.Limits.MaxLoad
			if solver.Set(state); g.Islands[0].Trips.Time(solver.Flow().IslandInfeed(0)) <= seconds {
				return true
			}
		}
	}
	return false
}

// lopsided gives the corners' sites, with the machines on or off, and the single-phase sites off on any of the phases.
func (b *battery) lopsided() (states []fault.State) {
	g := b.part.Grid
	for _, usual := range b.states {
		// Each bit of off is a phase, and the fourth the machines.
		for off := range 1 << 4 {
			state := usual
			state.Sites = slices.Clone(usual.Sites)
			for _, index := range b.part.Sites {
				site := &g.Sites[index]
				if site.Rotating() && off>>3 == 1 || site.Leg != nil && slices.ContainsFunc(site.Leg[:], func(n grid.Node) bool { return n.IsPhase() && off>>(n-1)&1 == 1 }) {
					state.Sites[index] = fault.SiteState{}
				}
			}
			if !slices.ContainsFunc(states, func(other fault.State) bool { return slices.Equal(other.Sites, state.Sites) }) {
				states = append(states, state)
			}
		}
	}
	return states
}

// openings gives a state with nothing open, and one for each breaker and switch.
func (b *battery) openings() []fault.State {
	states := []fault.State{{}}
	for _, relay := range b.part.Relays {
		states = append(states, fault.State{Tripped: []int{relay}})
	}
	for _, line := range b.part.Lines {
		if b.part.Grid.Lines[line].LengthKm <= bounds.SwitchKm {
			states = append(states, fault.State{Opened: []int{line}})
		}
	}
	return states
}

// faults lists those at the stated resistances, at both ends of some lines.
func (b *battery) faults(lines []int) (faults []fault.Fault) {
	g := b.part.Grid
	for _, line := range lines {
		for _, kind := range fault.TypesOn(&g.Lines[line]) {
			ohm := g.Limits.PhaseFaultOhm
			if kind.Grounded() {
				ohm = g.Limits.GroundFaultOhm
			}
			if b.terminal != nil && line == b.terminal.Line {
				faults = append(faults, fault.Fault{Type: kind, Line: line, At: b.terminal.At, Ohm: ohm, OnBus: true})
				continue
			}
			faults = append(faults, fault.Fault{Type: kind, Line: line, Ohm: ohm}, fault.Fault{Type: kind, Line: line, At: 1, Ohm: ohm})
		}
	}
	return faults
}

// replaceWeakest gives each span of the linear island the weakest faults of the limited one. Damage stays as that of a battery with no limit.
func (b *battery) replaceWeakest(chain *bounds.Chain) {
	for _, post := range chain.Posts {
		var covering []*bounds.Post
		for by := post; by != nil && by.Spans[post] != nil && by.Spans[post].Cover != nil; by = by.Parent {
			covering = append(covering, by)
			by.Spans[post].KeepDamage()
		}
		for _, f := range b.faults(post.Lines) {
			least, device := b.least(f, covering), chain.Relay(post.Unit)
			late := study.Yields(device) && post.Unit.Seconds(device.Fixed, least[0]) > chain.Part.Grid.Limits.PrimaryS
			for i, amps := range least {
				covering[i].Spans[post].AddWeak(study.Weak{Fault: f, Amps: amps})
				covering[i].Spans[post].AddShared(study.Weak{Fault: f, Amps: amps}, i == 0, late)
			}
		}
	}
}

// weakest is bounds.Weakest for the limited island.
func (b *battery) weakest(sights []bounds.Sight) map[bounds.Sight][]study.Weak {
	found, seeing := map[bounds.Sight][]study.Weak{}, map[*bounds.Post][]*bounds.Post{}
	for _, s := range sights {
		if !slices.Contains(seeing[s.Of], s.By) {
			seeing[s.Of] = append(seeing[s.Of], s.By)
		}
	}
	for post, relays := range seeing {
		for _, f := range b.faults(post.Lines) {
			for i, amps := range b.least(f, relays) {
				s := bounds.Sight{By: relays[i], Of: post}
				found[s] = append(found[s], study.Weak{Fault: f, Amps: amps})
			}
		}
	}
	return found
}

// least gives what each of some relays is sure to see of a fault.
func (b *battery) least(f fault.Fault, posts []*bounds.Post) [][2]float64 {
	least := slices.Repeat([][2]float64{{math.Inf(1), math.Inf(1)}}, len(posts))
	for _, solver := range b.feeding(f) {
		result := solver.Solve(f)
		for i, post := range posts {
			amps := b.seen(result, post)
			// So small a residual is the load's, as for a fault behind a delta, and has no sure direction.
			if measuredBy(f.Type) == study.Phase || amps[study.Ground] < max(1, amps[study.Phase]/10) {
				amps[study.Ground] = 0
			}
			least[i] = [2]float64{min(least[i][0], solver.share*amps[0]), min(least[i][1], solver.share*amps[1])}
		}
	}
	return least
}

// measuredBy is Ground for a fault whose residual is relied on. That of two phases to ground is a small difference
// of large currents, which has no least value near a corner. It is left to the phase element, as the same two alone are.
func measuredBy(kind fault.Type) study.Kind {
	if kind >= fault.AG && kind <= fault.CG {
		return study.Ground
	}
	return study.Phase
}

// seen gives a relay's currents in the direction that looks away from the battery.
func (b *battery) seen(result *fault.Result, post *bounds.Post) [2]float64 {
	index := b.part.Relays[post.Unit.Relay()]
	switch c := result.Relay(index); {
	case post.Unit.Reverse():
		return [2]float64{c.ReversePhase, c.ReverseGround}
	case b.part.Grid.Relays[index].Spec().Directional:
		return [2]float64{c.Phase, c.Ground}
	default:
		return [2]float64{max(c.Phase, c.ReversePhase), max(c.Ground, c.ReverseGround)}
	}
}

// tripS is the longest that the battery's own trips take over a fault.
func (b *battery) tripS(f fault.Fault) (seconds float64) {
	for _, solver := range b.feeding(f) {
		seconds = max(seconds, b.part.Grid.Islands[0].Trips.Time(solver.Solve(f).IslandInfeed(0)))
	}
	return seconds
}

// longestS is the same for any fault on some lines.
func (b *battery) longestS(lines []int) (seconds float64) {
	for _, f := range b.faults(lines) {
		seconds = max(seconds, b.tripS(f))
	}
	return seconds
}

// clears checks that the battery's own trips clear every fault on some lines.
func (b *battery) clears(lines []int) *proof.Failure {
	g := b.part.Grid
	for _, f := range b.faults(lines) {
		if b.tripS(f) > g.Limits.PrimaryS {
			return &proof.Failure{
				Problem: fmt.Sprintf("the battery's own trips do not clear a fault within %g s", g.Limits.PrimaryS),
				Fault:   fmt.Sprintf("%v through %g ohm on %s", f.Type, f.Ohm, f.Place(g)),
				Advice:  "make the island's trips more sensitive, or add a relay next to the battery",
			}
		}
	}
	return nil
}

// lingering names the machines that may feed a fault on some lines for too long, once the battery has tripped on it.
func (b *battery) lingering(lines []int) (names []string) {
	g := b.part.Grid
	for _, site := range b.part.Sites {
		machine := &g.Sites[site]
		late := func(f fault.Fault) bool {
			for _, solver := range b.feeding(f) {
				if result := solver.Solve(f); solver.state.Sites[site].Connected &&
					min(machine.Trips.Time(result.Infeed(site)), g.Islands[0].Trips.Time(result.IslandInfeed(0))+machine.Trips.RunOnS()) > g.Limits.PrimaryS {
					return true
				}
			}
			return false
		}
		if machine.Rotating() && slices.ContainsFunc(b.faults(lines), late) {
			names = append(names, machine.Name)
		}
	}
	return names
}
