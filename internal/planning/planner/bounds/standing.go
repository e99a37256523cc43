package bounds

import (
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

const (
	// exportRise is how far exporting sites may lift a load's voltage.
	exportRise = 1.05
	// leastGroundShare keeps a ground pickup above a tenth of the load, for imbalance that no model has.
	leastGroundShare = 0.1
)

// swell is how far a ground fault can lift a load's current. It lifts the healthy phases'
// voltages to ground, and none between phases.
func swell(part *grid.Part) float64 {
	toGround := func(leg grid.Leg) bool { return slices.Contains(leg[:], grid.Ground) }
	if slices.ContainsFunc(part.Loads, func(i int) bool { return slices.ContainsFunc(part.Grid.Loads[i].Legs, toGround) }) {
		return 1.25
	}
	return 1
}

// standing bounds what a relay sees with no fault ahead of it, a fault elsewhere included.
func (t *topology) standing(section int) [2]*study.Bound {
	phase, ground := t.standingSums(section)
	return [2]*study.Bound{t.bound(phase), t.bound(ground)}
}

func (t *topology) standingSums(section int) (phase, ground *sum) {
	sub := t.sections[section]
	phase, ground = t.drawn(&sub, t.swell, t.kv(section))
	// The residual that capacitance draws in a ground fault elsewhere can look forward.
	ground.base += 3 * sub.residualPU * t.rise(&sub) * min(protection.Magnitude(sub.shunt[0]), protection.Magnitude(sub.shunt[1]), protection.Magnitude(sub.shunt[2]))
	ground.base = max(ground.base, leastGroundShare*sub.load.largest()/study.Security)
	return phase, ground
}

// excess bounds what a backup sees beyond its primary: the load and infeed between them.
func (t *topology) excess(primary int) (phase, ground *sum) {
	backup := t.tree.Sections[primary].Parent
	between, beyond := t.sections[backup], &t.sections[primary]
	if t.kv(backup) == t.kv(primary) {
		between.load, between.shunt = between.load.minus(beyond.load), between.shunt.minus(beyond.shunt)
	}
	// Opening a line on the way to the primary leaves no fault to see, and one below it changes both alike.
	apart := t.linesTo(primary)
	for _, b := range beyond.branches {
		apart[b.line] = true
	}
	between.branches = slices.DeleteFunc(slices.Clone(between.branches), func(b branch) bool { return apart[b.line] })
	between.sites = slices.DeleteFunc(slices.Clone(between.sites), func(site int) bool { return slices.Contains(beyond.sites, site) })
	phase, ground = t.drawn(&between, 1, t.kv(backup))
	t.addTurning(phase, &between, primary)
	return phase, ground
}

// addTurning allows for sites below a primary that turn its current out of the forward sector,
// while load keeps the backup's inside. In a resistive fault between two phases the leading one
// is only 15 degrees from the edge. The primary is then left with the other, which is 60 degrees
// behind and so smaller by at most those sites' current. Export at unity power factor takes from
// both alike. At the edge, load adds at most cos 45 of itself, so the rest offsets the sites.
func (t *topology) addTurning(excess *sum, between *subtree, primary int) {
	kv := t.kv(t.tree.Sections[primary].Parent)
	turning := slices.DeleteFunc(slices.Clone(t.sections[primary].sites), func(i int) bool { return follows(t.site(i)) })
	var totalA float64
	for _, i := range turning {
		totalA += limitA(t.site(i), kv)
	}
	spareA := max(0, (1-math.Sqrt2/2)*between.load.largest()-between.shunt.largest())
	for _, i := range turning {
		excess.sites[i] = atEveryLevel(limitA(t.site(i), kv) * max(0, 1-spareA/totalA))
	}
}

// linesTo returns the lines that carry a fault's current from a primary's backup to it.
func (t *topology) linesTo(primary int) map[int]bool {
	lines := map[int]bool{}
	f, found := t.entry(primary, primary)
	if t.balanced || !found {
		return lines
	}
	f.Type = fault.AllPhase
	result := t.strong.Linear(f).Silent()
	for _, line := range t.tree.Sections[t.tree.Sections[primary].Parent].Lines {
		lines[line] = phases(result.Line(line)).largest() > phases(result.Fault).largest()/2
	}
	return lines
}

// rise is how far a subtree's voltage can be above that at peak: with the load behind it shed, and sites exporting.
func (t *topology) rise(sub *subtree) float64 {
	if len(t.Part.Sites) == 0 {
		return 1 / sub.strongSag
	}
	return exportRise / sub.strongSag
}

// imbalanceA bounds the residual current of a subtree's loads, with any one device in it open.
func (t *topology) imbalanceA(sub *subtree) float64 {
	amps := sub.load.imbalance()
	for _, b := range sub.branches {
		amps = max(amps, sub.load.minus(b.load).imbalance())
	}
	return t.rise(sub) * (amps + sub.shunt.imbalance())
}

// drawn bounds what a subtree adds to a current that a directional element sees. In a deep
// sag an inverter is at its limit whatever its band, so only being connected counts.
func (t *topology) drawn(sub *subtree, factor, kv float64) (phase, ground *sum) {
	var loadA float64
	for i, load := range sub.load {
		// Capacitors offset the lag of loads, and either may be lost without the other.
		loadA = max(loadA, factor*t.rise(sub)*math.Hypot(real(load), max(math.Abs(imag(load)), protection.Magnitude(sub.shunt[i]))))
	}
	phase, ground = t.newSum(loadA), t.newSum(factor*t.imbalanceA(sub))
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

// addBackfeed bounds what a relay's other direction sees: export, and whatever machines and
// grounded loads below it feed into a fault just behind it.
func (t *topology) addBackfeed(section int, duty *study.Duty) {
	phase, ground := t.standingSums(section)
	here := &t.tree.Sections[section]
	behind, found := t.entry(section, here.Parent)
	var most [2]float64
	t.withEachMachineSet(section, func() {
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
	t.afterwards(func() {
		phase.base = max(phase.base, most[study.Phase]*guard)
		ground.base = max(ground.base, most[study.Ground]*guard*t.rise(&t.sections[section]))
		duty.Standing = [2]*study.Bound{t.bound(phase), t.bound(ground)}
	})
}
