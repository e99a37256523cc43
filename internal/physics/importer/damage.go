package importer

import (
	"maps"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// fitWithWires is fit, and then has proposed relays guard the wires. It takes reach first, since a fault that is
// never cleared is worse than a wire that must be replaced. The user's own relays are left for the proof to judge.
func fitWithWires(p *proposal, given []grid.Relay, options Options) *proposal {
	withstandKA := map[int]float64{}
	for i := range p.Conductors {
		if wire := &p.Conductors[i]; wire.WithstandKA > 0 {
			withstandKA[i], wire.WithstandKA = wire.WithstandKA, 0
		}
	}
	f, planned := fit(p, given, options)
	f.HasPlan = planned
	for i, ka := range withstandKA {
		f.Conductors[i].WithstandKA = ka
	}
	if planned && len(withstandKA) > 0 && options.RelayList == "" && !slices.ContainsFunc(given, func(r grid.Relay) bool { return !isFuse(r) }) {
		f.guardWires()
	}
	for _, i := range slices.Sorted(maps.Keys(withstandKA)) {
		if wire := &f.Conductors[i]; options.edits.holdsWithstand(wire) {
			wire.WithstandKA = withstandKA[i] // and plan judges it
		} else if wire.WithstandKA == 0 {
			f.LeaveOut("as no relays were found that clear every fault on it before that", "damage to conductor "+wire.Name)
		}
	}
	return f.proposal
}

// Where proposed relays do not guard a wire from damage, it gets a relay before it. If that gives no plan, its conductor loses its
// `withstand_ka`, and `left_out` names it. With listed relays, or the model's own, `plan` refuses instead.
//
//reference:import Fitting
func (f *fitter) guardWires() {
	for round := 0; ; round++ {
		planned, gaps := f.tryRelays(f.Relays)
		mayAdd := f.mayAdd && !f.conceded && round < leastTries
		if planned || mayAdd && f.addBefore(gaps) {
			return
		}
		var lost []int
		for _, gap := range gaps {
			if wire := f.Lines[gap.Line].Conductor; gap.Damage {
				lost = append(lost, wire)
			}
		}
		all := len(lost) == 0 || round >= f.allowance() || f.conceded && round > 0
		for i := range f.Conductors {
			if wire := &f.Conductors[i]; wire.WithstandKA > 0 && (all || slices.Contains(lost, i)) {
				wire.WithstandKA = 0
			}
		}
		if all {
			return
		}
	}
}

// addBefore keeps relays on the lines of some gaps, and of those that these uncover, if there is then a plan.
func (f *fitter) addBefore(gaps []Gap) bool {
	relays := slices.Clone(f.Relays)
	for range leastTries {
		before := len(relays)
		for _, gap := range gaps {
			bus := f.beyond[gap.Line]
			if gap.Damage && bus != grid.None && f.suits(bus) && !slices.ContainsFunc(relays, func(r grid.Relay) bool { return r.Line == gap.Line }) {
				relays = append(relays, f.relayBefore(bus))
			}
		}
		if len(relays) == before || len(relays) > len(f.Relays)+usualRelays {
			return false
		}
		var planned bool
		if planned, gaps = f.tryRelays(relays); planned {
			f.Relays = relays
			return true
		}
	}
	return false
}
