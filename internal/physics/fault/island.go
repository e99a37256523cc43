package fault

import (
	"math/cmplx"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// former is an island's grid-forming battery. The matrix holds it at its own impedance. The drop
// across the virtual impedance that it adds at its limit is found for each solution.
type former struct {
	injector
	// y1 is its admittance in the positive and the negative sequence.
	y1     complex128
	limitA float64
	// site is the one among the part's that it is otherwise, or -1.
	site int
}

// pair is a quantity in the positive and the negative sequence.
type pair [2]complex128

func (p pair) phases() (abc [3]complex128) {
	for phase, unit := range positiveSequence() {
		abc[phase] = p[0]*unit + p[1]*cmplx.Conj(unit)
	}
	return abc
}

func (p pair) largest() float64 { return largest(p.phases()) }

func largest(abc [3]complex128) float64 {
	return max(protection.Magnitude(abc[0]), protection.Magnitude(abc[1]), protection.Magnitude(abc[2]))
}

func (n *Network) former(island *grid.Island) former {
	baseOhm := 1000 * island.KV * island.KV / island.KVA
	f := former{
		injector: n.injector(island.Bus, grid.ThreePhase(), island.KV), site: -1,
		y1: 1 / scale(complex(island.RPU, island.XPU), baseOhm), limitA: island.LimitPU * island.RatedA(),
	}
	n.backWith(&f.injector, f.y1, 1/scale(complex(island.RPU, island.X0PU), baseOhm), island.KV)
	for i, site := range n.part.Sites {
		if island.Site != "" && n.part.Grid.Sites[site].Name == island.Site {
			f.site = i
		}
	}
	return f
}

// terminal gives the battery's voltage.
//
// A grid-forming battery's voltage has no limit in the solver. With large capacitors in the island, a result can therefore show a
// resonance that a real battery would clip.
//
//reference:faults Islands
func (f *former) terminal(r *Result) (v pair) {
	for phase, unit := range positiveSequence() {
		volts := r.volts(f.rows[phase])
		v[0], v[1] = v[0]+cmplx.Conj(unit)*volts/3, v[1]+unit*volts/3
	}
	return v
}

// limit corrects a result, in which no battery is limited yet, so that each keeps to its limit.
// Islands are separate networks, so one battery's correction leaves the others alone.
func (s *Solver) limit(r *Result) {
	clear(r.held)
	for i, formed := range s.formed {
		if !formed {
			continue
		}
		f := &s.formers[i]
		v := f.terminal(r)
		free := pair{s.formerA[i] - f.y1*v[0], -f.y1 * v[1]}
		if free.largest() <= f.limitA {
			continue
		}
		// gain[k] is what the battery's current gains from one more amp beside its admittance in sequence k.
		var gain [2]pair
		responses := s.formerResponses(i)
		for k, response := range responses {
			alone := Result{solver: s, point: r.point, unfaulted: response}
			alone.draw()
			v := f.terminal(&alone)
			gain[k] = pair{-f.y1 * v[0], -f.y1 * v[1]}
			gain[k][k]++
		}
		factor, amps := virtualFactor(free, gain, f.limitA)
		r.held[i] = held{factor, pair{scale(amps[0], -factor), scale(amps[1], -factor)}}
		volts := r.unfaulted.alter()
		for row := range int32(len(volts)) {
			volts[row] += responses[0].at(row)*r.held[i].amps[0] + responses[1].at(row)*r.held[i].amps[1]
		}
		r.draw()
	}
}

// held is how a battery keeps to its limit: it adds factor times its own impedance, which acts
// on the network as amps more beside its admittance.
//
// A grid-forming battery is a balanced voltage behind its impedance. If any phase would carry more than `limit_pu`, it adds
// impedance of the same angle, in the positive and the negative sequence, until the largest phase is at the limit. A 4 MVA battery
// at 12.47 kV thus gives 222 A into any close three-phase fault.
//
//reference:faults Islands
type held struct {
	factor float64
	amps   pair
}

// virtualFactor solves amps = free - factor * gain * amps, for the least factor that meets the limit.
func virtualFactor(free pair, gain [2]pair, limitA float64) (float64, pair) {
	at := func(factor float64) pair {
		a, b := 1+scale(gain[0][0], factor), scale(gain[1][0], factor)
		c, d := scale(gain[0][1], factor), 1+scale(gain[1][1], factor)
		det := a*d - b*c
		return pair{(d*free[0] - b*free[1]) / det, (a*free[1] - c*free[0]) / det}
	}
	const mostFactor = 1e6 // reached only if other sources force more than the limit through it
	// Capacitors and inverters can raise the current again past that factor, so the steps are short.
	const step = 1.1
	low, high := 0.0, 1.0
	for at(high).largest() > limitA && high < mostFactor {
		low, high = high, step*high
	}
	for range 36 {
		if middle := (low + high) / 2; at(middle).largest() > limitA {
			low = middle
		} else {
			high = middle
		}
	}
	return high, at(high)
}

func (s *Solver) formerResponses(island int) [2]*field {
	kept := s.ofFormer[2*island : 2*island+2]
	for k, one := range [2]pair{{1, 0}, {0, 1}} {
		if kept[k] == nil {
			amps := one.phases()
			kept[k] = s.respond(s.formers[island].rows[:], amps[:])
		}
	}
	return [2]*field(kept)
}

// Island gives the currents out of an island's battery and its grounding bank together.
//
// The battery's grounding bank carries the zero sequence, which its limit does not bound. Other inverters in the island follow the
// battery.
//
//reference:faults Islands
func (r *Result) Island(island int) (amps [3]complex128) {
	s := r.solver
	i := grid.Local(s.part.Islands, island)
	if !s.formed[i] {
		return amps
	}
	amps = r.outOf(&s.formers[i].injector, s.formerA[i], 1)
	for phase, more := range r.held[i].amps.phases() {
		amps[phase] += more
	}
	return amps
}

// IslandShare is the part of Fault that an island's battery drives.
func (r *Result) IslandShare(island int) [3]complex128 {
	s := r.solver
	i := grid.Local(s.part.Islands, island)
	driven := r.held[i].amps
	driven[0] += s.formerA[i]
	return r.share(s.formers[i].rows, driven.phases())
}

// VirtualOhm is the impedance that an island's battery has added to its own, to keep to its limit.
func (r *Result) VirtualOhm(island int) complex128 {
	i := grid.Local(r.solver.part.Islands, island)
	return scale(1/r.solver.formers[i].y1, r.held[i].factor)
}
