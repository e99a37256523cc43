package generate

import (
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// The fused utility is the mixed one with a fuse in place of each lateral's relay. It has no spurs, since two links
// in series cannot be told apart at its fault levels.

// Ground faults are cleared up to 5 Ω in `normal`. At the mixed utility's 10 Ω, three relays in series cannot all trail a 50K link
// in time on about a third of the urban substations.
//
//reference:generated The fused utility
const fusedGroundOhm = 5

// fusedLaterals adds laterals off the trunk, of which two in three are single-phase. sizeLinks gives them their links.
func (f *fourWire) fusedLaterals(count int) {
	for i := range count {
		from, phase := f.buses[f.random.IntN(f.trunkBuses)], grid.Ground
		if (i+f.index)%3 != 0 {
			phase = f.lightestPhase()
		}
		relay := f.protect(f.tap(from, lateralWire, f.between(0.4, 1.5), phase), 0)
		*relay = grid.Relay{Name: relay.Name, Feeder: relay.Feeder, Line: relay.Line}
	}
}

// A lateral has a K link of twice the rating of its largest service transformer's, and at least 25K. Most are 25K, 30K or 50K.
//
//reference:generated The fused utility
func (f *fourWire) sizeLinks(servicesA map[int]float64) {
	const leastA = 25
	for i := len(f.grid.Relays) - f.relays + trunkRelays; i < len(f.grid.Relays); i++ {
		relay := &f.grid.Relays[i]
		relay.Fixed, _ = protection.LinkFor(max(leastA, 2*servicesA[f.grid.Lines[relay.Line].To])).Settings() // a standard link
	}
}
