package bounds

import (
	"math"
	"math/cmplx"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// induced bounds the residual of a fault ahead that a directional relay can take for one behind. It is at most amps,
// and at most share of the largest phase current.
type induced struct{ amps, share float64 }

// addInduced widens the bound for the solvers' state. Heavy phase currents induce a residual voltage in the lines behind
// a relay. A residual current can be reverse only while the voltage that it drops there is too small to outweigh that.
//
// On lines that are not transposed, a fault of several phases to ground can have a small residual of either direction. A reverse
// element must not pick up on that, and a backup's ground element must trail the primary's phase element there.
//
//reference:planning The checks
func (t *topology) addInduced(most *induced, section int) {
	const leastA = 1
	p := t.beside(section, true)
	if t.balanced || !t.directional(section) || t.lacksPhases(section) {
		return
	}
	solve := func(kind fault.Type) (volts complex128, amps phases) {
		p.Type = kind
		linear := p.solve(t.strong)
		sees := linear.Phasors(t.tree.Sections[section].Relay)
		return phases(sees.Prefault).minus(sees.V).residual(), t.onward(section, linear).minus(t.onward(section, t.strong.LinearFlow()))
	}
	volts, amps := solve(fault.AG + fault.Type(t.livePhase(t.farEnd(p.Line))))
	if protection.Magnitude(amps.residual()) < leastA {
		return
	}
	behind := volts / amps.residual()
	forwardOhm := inside(cmplx.Conj(behind))
	for _, kind := range t.typesAt(p) {
		if kind.Grounded() {
			continue
		}
		volts, amps := solve(kind)
		reverseA := guard * protection.Magnitude(volts-behind*amps.residual()) / max(forwardOhm, protection.Magnitude(behind)/math.Sqrt2)
		if reverseA > leastA {
			most.amps, most.share = max(most.amps, reverseA), max(most.share, reverseA/amps.largest())
		}
	}
}

// inducedLink is what a backup's ground element must trail where its primary's may take the residual for reverse.
func (t *topology) inducedLink(usual study.Link, backup int, reverse induced) study.Link {
	usual.Through = t.bound(backup, t.newSum(usual.Ratio*reverse.amps+usual.Excess.At[t.Top()]))
	usual.Against, usual.Ratio, usual.Turned = study.Phase, math.Ceil(1e3*usual.Ratio*reverse.share)/1e3, true
	return usual
}
