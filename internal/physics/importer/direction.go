package importer

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// weighDirection has proposed relays do without direction, if that comes nearer to a plan than some gaps do. Many single-phase
// inverters blur the residual voltage, so that a directional ground element cannot be relied on in weak faults.
//
// Where single-phase inverters blur the direction of ground faults, relays with no machine beyond them are also tried without
// direction, unless `--relays` is given.
//
//reference:import Fitting
func (f *fitter) weighDirection(gaps []Gap) {
	if f.options.RelayList != "" || !slices.ContainsFunc(f.Sites, func(site grid.Site) bool { return site.Support && site.Leg != nil }) {
		return
	}
	f.undirected = true
	planned, others := f.tryRelays(f.Relays)
	f.undirected = planned || f.judge(f.Relays, false, others).shortfall < f.judge(f.Relays, false, gaps).shortfall
}

// directed returns a copy of some relays as they are proposed. One with a machine beyond it keeps its direction.
func (f *fitter) directed(relays []grid.Relay) []grid.Relay {
	relays = slices.Clone(relays)
	if !f.undirected {
		return relays
	}
	fedBack := map[int]bool{}
	for _, site := range f.Sites {
		for bus := site.Bus; site.Rotating() && bus != grid.None; bus = f.parent[bus] {
			fedBack[f.line[bus]] = true
		}
	}
	for i := range relays {
		if relay := &relays[i]; relay.Fixed == nil && !fedBack[relay.Line] {
			relay.NonDirectional = true
		}
	}
	return relays
}
