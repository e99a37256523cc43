package bounds

import (
	"math"
	"math/cmplx"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// phases holds a current for each phase, relative to that phase's voltage.
type phases [3]complex128

func (p phases) minus(q phases) phases { return phases{p[0] - q[0], p[1] - q[1], p[2] - q[2]} }

func (p phases) largest() float64 {
	return max(protection.Magnitude(p[0]), protection.Magnitude(p[1]), protection.Magnitude(p[2]))
}

// imbalance bounds the residual current of an unbalanced load at any voltages up to normal.
// The part that all phases share only shunts a ground fault's current away from the source.
func (p phases) imbalance() float64 {
	least := math.Inf(1)
	for _, common := range p {
		least = min(least, protection.Magnitude(p[0]-common)+protection.Magnitude(p[1]-common)+protection.Magnitude(p[2]-common))
	}
	return least
}

func direction(z complex128) complex128 {
	if size := protection.Magnitude(z); size > 0 {
		return z * complex(1/size, 0)
	}
	return 0
}

// branch is the load beyond one line.
type branch struct {
	line int
	load phases
}

// subtree is everything below a relay.
type subtree struct {
	// load is drawn at peak, and shunt by capacitors at any time.
	load, shunt phases
	// branches are the unbalanced loads that opening any one breaker, fuse or switch below can take away.
	branches []branch
	// sites are places in Part.Sites.
	sites []int
	// residualPU is the most zero-sequence voltage that a fault elsewhere leaves at the relay.
	residualPU float64
	// strongSag and weakSag are the factors that peak load puts on the relay's voltage.
	strongSag, weakSag float64
}

// state is the strong or the weak source, with the given machines running.
func (t *topology) state(strong bool, load float64, machines []int) fault.State {
	limits := &t.g.Limits
	state, output := fault.State{Load: load, SourcePU: limits.MinSourcePU, Outage: true}, 0.0
	if strong {
		state.SourcePU, state.Outage, output = limits.MaxSourcePU, false, 1
	}
	if t.transfer != study.Normal {
		state.Transfers = []int{t.transfer}
	}
	if len(machines) > 0 {
		state.Sites = make([]fault.SiteState, len(t.g.Sites))
	}
	for _, machine := range machines {
		state.Sites[t.Part.Sites[machine]] = fault.SiteState{Connected: true, Output: output}
	}
	return state
}

// set puts the solvers in their states.
func (t *topology) set(machines []int) {
	t.strong.Set(t.state(true, 0, machines))
	t.loaded.Set(t.state(true, t.g.Limits.MaxLoad, machines))
	t.weak.Set(t.state(false, 0, machines))
	t.weakLoaded.Set(t.state(false, t.g.Limits.MaxLoad, machines))
}

// relative turns each phase's current by its own voltage.
func relative(amps, volts phases) phases {
	for phase := range amps {
		amps[phase] *= cmplx.Conj(direction(volts[phase]))
	}
	return amps
}

// outward counts a load's current away from the source, whichever way its line is drawn.
func outward(load phases) phases {
	if real(load[0]+load[1]+load[2]) < 0 {
		return phases{}.minus(load)
	}
	return load
}

// measureFlows sets the solvers, and fills the subtrees and the sites' voltages.
func (t *topology) measureFlows() {
	t.set(nil)
	t.sections = make([]subtree, len(t.tree.Sections))
	for s, section := range slices.Backward(t.tree.Sections) {
		if section.Relay == grid.None {
			continue
		}
		t.measureLoad(s)
		sub, parent := &t.sections[s], &t.sections[section.Parent]
		for _, site := range section.Sites {
			sub.sites = append(sub.sites, grid.Local(t.Part.Sites, site))
		}
		parent.sites = append(parent.sites, sub.sites...)
		if t.tree.Sections[section.Parent].Relay != grid.None && t.kv(section.Parent) == t.kv(s) {
			parent.branches = append(parent.branches, sub.branches...)
		}
	}
	t.measureResidualVoltage()
	t.measureSites()
}

func (t *topology) measureLoad(section int) {
	sub, relay := &t.sections[section], t.tree.Sections[section].Relay
	idle, peak := t.strong.LinearFlow().Silent(), t.loaded.LinearFlow().Silent()
	atIdle, atPeak := idle.Phasors(relay), peak.Phasors(relay)
	sub.strongSag, sub.weakSag = sag(atIdle.V, atPeak.V), sag(t.weak.LinearFlow().Phasors(relay).V, t.weakLoaded.LinearFlow().Phasors(relay).V)
	sub.shunt = relative(atIdle.I, atIdle.V)
	sub.load = outward(relative(phases(atPeak.I).minus(atIdle.I), atIdle.V))
	if t.tree.Sections[section].Reversed {
		sub.shunt = phases{}.minus(sub.shunt)
	}
	if t.balanced {
		return
	}
	for _, line := range t.ownLines(section) {
		if line != t.g.Relays[relay].Line && !isSwitch(&t.g.Lines[line], idle) {
			continue
		}
		load := relative(phases(peak.Line(line)).minus(idle.Line(line)), idle.Voltage(t.g.Lines[line].From))
		sub.branches = append(sub.branches, branch{line, outward(load)})
	}
}

// isSwitch says whether a line is a switch that opens every phase between its ends. One pole
// of several is not: that is a broken conductor, on which a ground element should trip.
func isSwitch(line *grid.Line, idle *fault.Result) bool {
	const longestKm = 0.001
	from, to := phases(idle.Voltage(line.From)), phases(idle.Voltage(line.To))
	for phase := range from {
		if !slices.Contains(line.Nodes, grid.A+grid.Node(phase)) && min(protection.Magnitude(from[phase]), protection.Magnitude(to[phase])) > from.largest()/2 {
			return false
		}
	}
	return line.LengthKm <= longestKm
}

// sag is the least factor that load puts on any live phase's voltage.
func sag(idle, loaded phases) float64 {
	least := 1.0
	for phase := range idle {
		if volts := protection.Magnitude(idle[phase]); volts > idle.largest()/2 {
			least = min(least, protection.Magnitude(loaded[phase])/volts)
		}
	}
	return least
}

// measureResidualVoltage finds the most zero-sequence voltage at each relay that has capacitance below it.
// A fault on another branch leaves less than one at a relay on the way from the source.
func (t *topology) measureResidualVoltage() {
	for s, section := range t.tree.Sections {
		if section.Relay == grid.None {
			continue
		}
		sub := &t.sections[s]
		sub.residualPU = t.sections[section.Parent].residualPU
		f, found := t.entry(s, s)
		if !found || sub.shunt.largest() < 0.1 {
			continue
		}
		for _, f.Type = range t.typesOn(f.Line) {
			at := t.strong.Linear(f).Phasors(section.Relay)
			before := phases(at.Prefault)
			change := phases(at.V).minus(before)
			sub.residualPU = max(sub.residualPU, guard*protection.Magnitude(change[0]+change[1]+change[2])/3/before.largest())
		}
	}
}
