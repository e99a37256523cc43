package bounds

import (
	"math"
	"math/cmplx"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

const (
	// exportRise is how far exporting sites may lift a load's voltage above that with no load.
	exportRise = 1.05
	// swell is how far a ground fault lifts the healthy phases of a grounded system.
	swell = 1.25
	// leastGroundShare keeps a ground pickup above a tenth of the load, for imbalance that no model has.
	leastGroundShare = 0.1
)

// phases holds a current for each phase, relative to that phase's voltage.
type phases [3]complex128

func (p phases) minus(q phases) phases { return phases{p[0] - q[0], p[1] - q[1], p[2] - q[2]} }

func (p phases) largest() float64 { return max(abs(p[0]), abs(p[1]), abs(p[2])) }

// imbalance bounds the residual current of an unbalanced load at any voltages up to normal.
// The part that all phases share only shunts a ground fault's current away from the source.
func (p phases) imbalance() float64 {
	least := math.Inf(1)
	for _, common := range p {
		least = min(least, abs(p[0]-common)+abs(p[1]-common)+abs(p[2]-common))
	}
	return least
}

func abs(z complex128) float64 { return math.Sqrt(real(z)*real(z) + imag(z)*imag(z)) }

func direction(z complex128) complex128 {
	if size := abs(z); size > 0 {
		return z * complex(1/size, 0)
	}
	return 0
}

// subtree is everything below a relay.
type subtree struct {
	// load is drawn at peak with no voltage drop, and shunt by capacitors at any time.
	load, shunt phases
	// lostA is the most imbalance that opening one device below can add.
	lostA float64
	// sites are places in Part.Sites.
	sites []int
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

// set puts the three solvers in their states.
func (t *topology) set(machines []int) {
	t.strong.Set(t.state(true, 0, machines))
	t.loaded.Set(t.state(true, t.g.Limits.MaxLoad, machines))
	t.weak.Set(t.state(false, 0, machines))
}

// eachMachineSet calls do with the machines below a relay and the others each on and off.
// The most and the least current through that relay are among these.
func (t *topology) eachMachineSet(section int, do func()) {
	do()
	if len(t.machines) == 0 {
		return
	}
	var below, others []int
	for _, machine := range t.machines {
		if slices.Contains(t.sections[section].sites, machine) {
			below = append(below, machine)
		} else {
			others = append(others, machine)
		}
	}
	sets := [][]int{t.machines}
	if len(below) > 0 && len(others) > 0 {
		sets = append(sets, below, others)
	}
	for _, machines := range sets {
		t.set(machines)
		do()
	}
	t.set(nil)
}

// measureFlows fills the subtrees and the sites' voltages, and leaves the solvers set.
func (t *topology) measureFlows() {
	const slight = 1e-3 // so little load drops no voltage, which makes its current the most
	t.sections = make([]subtree, len(t.tree.Sections))
	t.strong.Set(t.state(true, 0, nil))
	t.loaded.Set(t.state(true, slight, nil))
	t.weak.Set(t.state(false, t.g.Limits.MaxLoad, nil))
	volts := func(solver *fault.Solver, relay int) float64 {
		return phases(solver.LinearFlow().Phasors(relay).V).largest()
	}
	for s, section := range t.tree.Sections {
		if section.Relay == grid.None {
			continue
		}
		sub := &t.sections[s]
		idle, light := t.strong.LinearFlow().Phasors(section.Relay), t.loaded.LinearFlow().Base(section.Relay)
		for phase := range 3 {
			turn := cmplx.Conj(direction(idle.V[phase])) * exportRise
			if section.Reversed {
				turn = -turn
			}
			sub.shunt[phase] = idle.I[phase] * turn
			sub.load[phase] = (light[phase] - idle.I[phase]) * turn * complex(t.g.Limits.MaxLoad/slight, 0)
		}
		sub.weakSag = volts(t.weak, section.Relay)
	}
	t.set(nil)
	for s, section := range slices.Backward(t.tree.Sections) {
		if section.Relay == grid.None {
			continue
		}
		sub, parent := &t.sections[s], &t.sections[section.Parent]
		sub.weakSag = min(1, sub.weakSag/volts(t.weak, section.Relay))
		sub.strongSag = min(1, volts(t.loaded, section.Relay)/volts(t.strong, section.Relay))
		for _, site := range section.Sites {
			sub.sites = append(sub.sites, grid.Local(t.Part.Sites, site))
		}
		parent.sites = append(parent.sites, sub.sites...)
		parent.lostA = max(parent.lostA, sub.lostA, sub.load.imbalance()+sub.shunt.imbalance())
	}
	t.measureSites()
}

// standing bounds what a relay sees with no fault ahead of it, a fault elsewhere included.
func (t *topology) standing(section int) [2]*study.Bound {
	phase, ground := t.standingSums(section)
	return [2]*study.Bound{t.bound(phase), t.bound(ground)}
}

func (t *topology) standingSums(section int) (phase, ground *sum) {
	sub := t.sections[section]
	phase, ground = t.drawn(&sub, swell, t.kv(section))
	ground.base = max(ground.base*swell, leastGroundShare*sub.load.largest()/study.Security)
	return phase, ground
}

// excess bounds what a backup sees beyond its primary: the load and infeed between them.
func (t *topology) excess(primary int) (phase, ground *sum) {
	backup := t.tree.Sections[primary].Parent
	between, beyond := t.sections[backup], &t.sections[primary]
	if t.kv(backup) == t.kv(primary) {
		between.load, between.shunt = between.load.minus(beyond.load), between.shunt.minus(beyond.shunt)
	}
	between.sites = slices.DeleteFunc(slices.Clone(between.sites), func(site int) bool { return slices.Contains(beyond.sites, site) })
	return t.drawn(&between, 1, t.kv(backup))
}

// drawn bounds what a subtree adds to a current that a directional element sees. In a deep
// sag an inverter is at its limit whatever its band, so only being connected counts.
func (t *topology) drawn(sub *subtree, rise, kv float64) (phase, ground *sum) {
	loadA := rise * sub.load.largest()
	phase = t.newSum(loadA + rise*sub.shunt.largest())
	ground = t.newSum(sub.load.imbalance() + sub.shunt.imbalance() + sub.lostA)
	var exportA float64
	for _, i := range sub.sites {
		if site := t.site(i); follows(site) {
			exportA += limitA(site, kv)
		}
	}
	// Export opposes load, so together they add at most the larger of the two. The chord of
	// that maximum keeps the bound a sum over sites.
	share := max(0, 1-loadA/exportA)
	for _, i := range sub.sites {
		site := t.site(i)
		amps := limitA(site, kv)
		if site.Leg != nil && slices.Contains(site.Leg[:], grid.Ground) && t.g.Buses[site.Bus].KV == kv {
			ground.sites[i] = atEveryLevel(amps)
		}
		if follows(site) {
			amps *= share
		}
		phase.sites[i] = atEveryLevel(amps)
	}
	return phase, ground
}

func atEveryLevel(amps float64) (levels [study.Levels]float64) {
	for level := range levels {
		levels[level] = amps
	}
	return levels
}

// backfeed bounds what a relay's other direction sees: export, and whatever machines and
// grounded loads below it feed into a fault just behind it.
func (t *topology) backfeed(section int) [2]*study.Bound {
	phase, ground := t.standingSums(section)
	here := &t.tree.Sections[section]
	behind, found := t.entry(section, here.Parent)
	var most [2]float64
	t.eachMachineSet(section, func() {
		if !found {
			return
		}
		for _, behind.Type = range t.typesOn(behind.Line) {
			amps := t.loaded.Linear(behind).Phasors(here.Relay).Currents()
			if !here.Reversed {
				amps.Phase, amps.Ground = amps.ReversePhase, amps.ReverseGround
			}
			most = [2]float64{max(most[0], amps.Phase), max(most[1], amps.Ground)}
		}
	})
	phase.base = max(phase.base, most[study.Phase]*guard)
	ground.base = max(ground.base, most[study.Ground]*guard*exportRise/t.sections[section].strongSag)
	return [2]*study.Bound{t.bound(phase), t.bound(ground)}
}
