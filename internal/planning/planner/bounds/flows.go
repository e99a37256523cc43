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

// exportRise is how far exporting sites may lift a load's voltage.
const exportRise = 1.05

// phases holds a current or a voltage for each phase.
type phases [3]complex128

func (p phases) minus(q phases) phases { return phases{p[0] - q[0], p[1] - q[1], p[2] - q[2]} }

func (p phases) residual() complex128 { return p[0] + p[1] + p[2] }

func (p phases) largest() float64 {
	return max(protection.Magnitude(p[0]), protection.Magnitude(p[1]), protection.Magnitude(p[2]))
}

func scaled(z complex128, by float64) complex128 { return complex(real(z)*by, imag(z)*by) }

func direction(z complex128) complex128 {
	if size := protection.Magnitude(z); size > 0 {
		return scaled(z, 1/size)
	}
	return 0
}

// subtree is everything below a relay.
type subtree struct {
	// load is drawn at peak, and shunt by capacitors at any time. Each phase is relative to its voltage.
	load, shunt phases
	// reactorsA is the most that reactors draw on a phase. It is a part of shunt, which capacitors can hide.
	reactorsA float64
	// residual holds the residual current with no load and at peak.
	residual span
	// drained is the same with the grounded machines running, which an imbalance of voltage drives current through.
	drained  span
	straying straying
	pull     pull
	// strayA is the most that the profiles below move the residual from that of level loads. asideA is the same for those that branch off in the section before.
	strayA, asideA float64
	// branches are the breakers, fuses and switches below, any one of which may be open.
	branches []branch
	// returned has the residual for each case of the source and each open device, if a ground source lies below.
	returned []span
	// unshared has it with other ground sources lost.
	unshared []span
	// foreign is what it carries for sites and profiles elsewhere, and coldForeign the same in a cold start.
	foreign, coldForeign foreign
	// shiftedA is the most that measureShifted has solved for each element.
	shiftedA [2]float64
	// sites are places in Part.Sites.
	sites []int
	// holds marks them, and is nil if there are none.
	holds []bool
	// machines and inverters are those of a busbar and all below it.
	machines, inverters []int
	// compensated are the lines with a negative reactance.
	compensated []int
	// strongSag and weakSag are the factors that peak load puts on the relay's voltage.
	strongSag, weakSag float64
	// tuned is set for a busbar by measureTuning.
	tuned bool
	// heavy is set by weigh, and solvedColdA by solveColdStarts.
	heavy       bool
	solvedColdA *[2]float64
}

func (sub *subtree) markSites(count int) {
	if len(sub.sites) > 0 {
		sub.holds = make([]bool, count)
	}
	for _, i := range sub.sites {
		sub.holds[i] = true
	}
}

// hasSite says whether a site lies below a relay's section.
func (t *topology) hasSite(section, i int) bool {
	holds := t.sections[section].holds
	return holds != nil && holds[i]
}

// conditions are the strong or the weak source, with the given machines running. Their output is
// counted apart, as an inverter's is.
func (t *topology) conditions(strong bool, load float64, machines []int) fault.State {
	limits := &t.g.Limits
	state := fault.State{Load: load, SourcePU: limits.MinSourcePU, Outage: true, Transfers: t.inForce(), Opened: t.opened}
	if strong {
		state.SourcePU, state.Outage = limits.MaxSourcePU, false
	}
	if len(machines) > 0 {
		state.Sites = make([]fault.SiteState, slices.Max(t.Part.Sites)+1)
	}
	for _, machine := range machines {
		state.Sites[t.Part.Sites[machine]].Connected = true
	}
	return state
}

// set puts the solvers in their states.
func (t *topology) set(machines []int) {
	t.strong.Set(t.conditions(true, 0, machines))
	t.loaded.Set(t.conditions(true, t.g.Limits.MaxLoad, machines))
	t.setWeak(machines)
}

// setWeak is set for those that bound currents from below.
func (t *topology) setWeak(machines []int) {
	t.running = machines
	t.weak.Set(t.conditions(false, 0, machines))
	t.weakLoaded.Set(t.conditions(false, t.g.Limits.MaxLoad, machines))
}

// relative turns each phase's current by its own voltage.
func relative(amps, volts phases) phases {
	for phase := range amps {
		amps[phase] *= cmplx.Conj(direction(volts[phase]))
	}
	return amps
}

// onward gives a section's currents away from the source, whichever way its relay faces.
func (t *topology) onward(section int, linear *fault.Linear) phases {
	amps := phases(linear.Base(t.tree.Sections[section].Relay))
	if t.tree.Sections[section].Reversed {
		return phases{}.minus(amps)
	}
	return amps
}

// measureFlows sets the solvers, and fills the subtrees and the sites' voltages.
func (t *topology) measureFlows() {
	t.sections = make([]subtree, len(t.tree.Sections))
	t.measureTuning()
	t.set(nil)
	for s, section := range slices.Backward(t.tree.Sections) {
		sub := &t.sections[s]
		for _, line := range section.Lines {
			if isCompensated(t.g, line) && !t.secondary[t.g.Lines[line].From] {
				sub.compensated = append(sub.compensated, line)
			}
		}
		if section.Relay == grid.None {
			continue
		}
		t.measureLoad(s)
		parent := &t.sections[section.Parent]
		for _, site := range section.Sites {
			sub.sites = append(sub.sites, grid.Local(t.Part.Sites, site))
		}
		sub.markSites(len(t.Part.Sites))
		parent.sites, parent.compensated = append(parent.sites, sub.sites...), append(parent.compensated, sub.compensated...)
	}
	t.measureReactors()
	t.listBranches()
	t.measureProfiles()
	t.measureShifted()
	t.measureSites()
	t.measureDrained()
	t.measureForeign()
}

func (t *topology) measureReactors() {
	byPhase := make([][3]float64, len(t.sections))
	for _, index := range t.Part.Shunts {
		shunt := &t.g.Shunts[index]
		if shunt.XOhm <= 0 || shunt.Open || t.secondary[shunt.Bus] {
			continue
		}
		volts := t.strong.LinearFlow().Silent().Voltage(shunt.Bus)
		var kvar rating
		for _, leg := range shunt.Legs {
			var across complex128
			for _, node := range leg {
				if node.IsPhase() {
					across = volts[node-grid.A] - across
				}
			}
			share := math.Pow(protection.Magnitude(across)/math.Hypot(shunt.ROhm, shunt.XOhm), 2) * shunt.XOhm / 1e3
			if leg.BetweenPhases() && len(shunt.Legs) == 3 {
				share *= math.Sqrt(3) / 2 // the two legs on a phase are 60 degrees apart
			}
			kvar.add(share, t.atSource(shunt.Bus, []grid.Leg{leg}))
		}
		for s := t.tree.OfBus(shunt.Bus); t.tree.Sections[s].Relay != grid.None; s = t.tree.Sections[s].Parent {
			for phase, share := range kvar[study.Phase] {
				byPhase[s][phase] += share * math.Sqrt(3) / t.kv(s)
			}
			t.sections[s].reactorsA = slices.Max(byPhase[s][:])
		}
	}
}

func (t *topology) measureDrained() {
	var grounded []int
	for i := range t.Part.Sites {
		if t.grounds(i) && !t.balanced {
			grounded = append(grounded, i)
		}
	}
	t.measureReturned()
	if len(grounded) > 0 {
		t.set(grounded)
		t.measureReturned()
		defer t.set(nil)
	}
	idle, peak := t.strong.LinearFlow(), t.loaded.LinearFlow()
	for s, section := range t.tree.Sections {
		if section.Relay != grid.None {
			t.sections[s].drained = span{t.onward(s, idle).residual(), t.onward(s, peak).residual()}
		}
	}
}

func (t *topology) measureLoad(section int) {
	sub, relay := &t.sections[section], t.tree.Sections[section].Relay
	idle, peak := t.strong.LinearFlow(), t.loaded.LinearFlow()
	volts, idleA, peakA := idle.Phasors(relay).V, t.onward(section, idle), t.onward(section, peak)
	sub.strongSag, sub.weakSag = sag(volts, peak.Phasors(relay).V), sag(t.weak.LinearFlow().Phasors(relay).V, t.weakLoaded.LinearFlow().Phasors(relay).V)
	sub.shunt, sub.load = relative(idleA, volts), relative(peakA.minus(idleA), volts)
	sub.residual = span{idleA.residual(), peakA.residual()}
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

// rise is how far a subtree's voltage can be above that at peak: with the load behind it shed, and sites exporting.
func (t *topology) rise(sub *subtree) float64 {
	if len(t.Part.Sites) == 0 {
		return 1 / sub.strongSag
	}
	return exportRise / sub.strongSag
}
