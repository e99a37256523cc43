package importer

import (
	"cmp"
	"fmt"
	"math"
	"math/cmplx"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

func atPeak(part *grid.Part) *fault.Solver { return solverAtPeak(fault.NewNetwork(part)) }

func solverAtPeak(network *fault.Network) *fault.Solver {
	solver := network.NewSolver()
	solver.Set(fault.State{Load: 1, SourcePU: 1})
	return solver
}

// settleTaps moves each regulator to where its control would hold it at peak load, with the sites off.
func settleTaps(d *draft.Draft) {
	const rounds = 60
	if len(d.Regulators) == 0 {
		return
	}
	for _, part := range d.Parts() {
		// A regulator waits for those nearer the source, so that it does not answer a sag that they will cure.
		levels, network := regulatorLevels(d, part), fault.NewNetwork(part)
		for round, level := 0, 0; round < rounds && level < len(levels); round++ {
			flow, moved := solverAtPeak(network.Retapped()).Flow(), false
			for _, r := range levels[level] {
				moved = moveTap(d.Grid, r, flow) || moved
			}
			if level++; moved {
				level = 0
			}
		}
	}
	for _, r := range d.Regulators {
		t := d.Transformers[r.Transformer]
		steps := (r.Tap - (r.MinTap+r.MaxTap)/2) / r.Step
		if r.Downward {
			steps = -steps
		}
		d.Note("regulators are fixed on their taps for peak load (--fixed-taps keeps the model's)", fmt.Sprintf("%s %+d", t.Name, int(math.Round(steps))))
	}
}

// regulatorLevels groups a part's regulators by how many lie between them and the source.
func regulatorLevels(d *draft.Draft, part *grid.Part) (levels [][]*draft.Regulator) {
	t, above := newTree(d.Grid), make([]int, len(d.Buses))
	bus := func(r draft.Regulator) int { return d.Transformers[r.Transformer].Windings[r.Winding].Bus }
	for _, r := range d.Regulators {
		above[bus(r)] = 1
	}
	for _, bus := range t.order {
		if t.parent[bus] != grid.None {
			above[bus] += above[t.parent[bus]]
		}
	}
	levels = make([][]*draft.Regulator, slices.Max(above)+1)
	for i, r := range d.Regulators {
		if grid.Local(part.Transformers, r.Transformer) >= 0 {
			levels[above[bus(r)]] = append(levels[above[bus(r)]], &d.Regulators[i])
		}
	}
	return slices.DeleteFunc(levels, func(level []*draft.Regulator) bool { return level == nil })
}

// moveTap puts a regulator on its next tap, and reports whether that moved it.
func moveTap(g *grid.Grid, r *draft.Regulator, flow *fault.Result) bool {
	tap := draft.Round(nextTap(g, *r, flow))
	if tap == draft.Round(r.Tap) {
		return false
	}
	r.Tap = tap
	r.Retap(&g.Transformers[r.Transformer], tap)
	return true
}

// nextTap takes a regulator that is out of its band to the band's near edge.
func nextTap(g *grid.Grid, r draft.Regulator, flow *fault.Result) float64 {
	windings := g.Transformers[r.Transformer].Windings
	bus, legs := windings[r.Winding].Bus, windings[r.Winding].Legs
	byVoltage := func(a, b grid.Leg) int {
		return cmp.Compare(cmplx.Abs(flow.Across(bus, a)), cmplx.Abs(flow.Across(bus, b)))
	}
	leg := legs[max(r.Leg, 0)]
	switch r.Leg {
	case draft.HighestLeg:
		leg = slices.MaxFunc(legs, byVoltage)
	case draft.LowestLeg:
		leg = slices.MinFunc(legs, byVoltage)
	}
	leads := flow.Leads(r.Transformer, bus)
	volts, inKW := flow.Across(r.Bus, cmp.Or(r.RemoteLeg, leg)), 0.0
	var amps complex128
	if leg[0].IsPhase() {
		amps = -leads[leg[0]-grid.A]
	}
	for phase, v := range flow.Voltage(bus) {
		inKW += real(v*cmplx.Conj(leads[phase])) / 1000
	}
	if inKW <= r.ReverseKW {
		r.InReverse = draft.Unaware
	}
	if r.InReverse == draft.ToNeutral {
		return 1
	}
	if r.InReverse != draft.Unaware {
		r.Aim = r.ReverseAim
	}
	seenV := cmplx.Abs(volts - amps*r.CompensatorOhm)
	if r.CompensatorSizeOhm != 0 {
		seenV = cmplx.Abs(volts) - cmplx.Abs(amps)*r.CompensatorSizeOhm
	}
	if r.InReverse == draft.OtherSide { // it works out that side's voltage from its tap
		seenV /= r.Tap
	}
	lowV := r.TargetV - seenV/r.BusVTRatio
	if r.MostV > 0 { // its own terminals' limit is the top of a second band
		lowV = min(lowV, r.MostV-r.BandV/2-cmplx.Abs(flow.Across(bus, leg))/r.VTRatio)
	}
	if !(math.Abs(lowV) > r.BandV/2) || volts == 0 {
		return r.Tap
	}
	stepV := r.TargetV * r.Step / r.Tap
	steps := math.Copysign(max(1, math.Floor((math.Abs(lowV)-r.BandV/2)/stepV)), lowV)
	if r.TapWinding != r.Winding || r.InReverse == draft.OtherSide {
		steps = -steps
	}
	return min(max(r.Tap+steps*r.Step, r.MinTap), r.MaxTap)
}

// A fault level above 63 kA gets a note, since no feeder breaker could interrupt it.
//
//reference:import Errors and notes
func noteIdealSources(d *draft.Draft) {
	const largestBreakerA = 63_000
	t := newTree(d.Grid)
	guard := t.protectors(d.Relays)
	for _, part := range d.Parts() {
		solver, mostA, at := atPeak(part), 0.0, grid.None
		for _, relay := range part.Relays {
			bus, _ := d.Ends(relay)
			if d.Lines[d.Relays[relay].Line].Open || guard[t.upstream(d.Relays[relay])] != grid.None {
				continue // it heads no feeder
			}
			for _, current := range solver.SolveBus(bus, fault.AllPhase, 0).Fault {
				if cmplx.Abs(current) > mostA {
					mostA, at = cmplx.Abs(current), bus
				}
			}
		}
		if mostA > largestBreakerA {
			d.Note("the source is almost ideal, which is no basis for protection (supply --source-mva)", fmt.Sprintf("%.0f kA at bus %s", mostA/1000, d.Buses[at].Name))
		}
	}
}
