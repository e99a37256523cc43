package trial_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// A load on one phase behind a delta-wye service transformer draws from the feeder between two.
func TestABackupSeesNoFaintFaultThatExportHidesBesideLoadsBehindDeltaWyeServices(t *testing.T) {
	const backup, end, units = 0, 2, 25
	for i := range 3 * 4 * 3 {
		leg, kva, kvar := []grid.Leg{{grid.C, grid.Ground}, {grid.B, grid.C}, {grid.C, grid.A}}[i%3], float64(6000+2000*(i/3%4)), float64(250+100*(i/12))
		t.Run(fmt.Sprint(leg, kva, kvar), func(t *testing.T) {
			g := small(t, "export-beside-a-pair-load")
			pair, last := g.Loads[1], g.Loads[2]
			g.Loads, g.Sites[0].KVA, pair.KVAr = g.Loads[:1], kva, kvar
			for i := range units {
				name, bus, legKV := fmt.Sprint("shop", i), len(g.Buses), 0.48/math.Sqrt(3)
				g.Buses = append(g.Buses, grid.Bus{Name: name, KV: 0.48})
				g.Transformers = append(g.Transformers, grid.Transformer{Name: name, KVA: 45, XPercent: []float64{3}, Windings: []grid.Winding{
					{Bus: end, Legs: grid.Delta(), CoilKV: 12.47, RPercent: 0.5}, {Bus: bus, Legs: grid.Wye(grid.Ground), CoilKV: legKV, RPercent: 0.5},
				}})
				if leg.BetweenPhases() {
					legKV = 0.48
				}
				g.Loads = append(g.Loads, grid.Load{Name: name, Bus: bus, Legs: []grid.Leg{leg}, KW: pair.KW / units, KVAr: pair.KVAr / units, LegKV: legKV})
			}
			g.Loads = append(g.Loads, last)
			relays := provenOn(t, g)
			g.Loads = g.Loads[:len(g.Loads)-1] // the switch before the last has opened
			requireTheseTrail(t, g, relays, backup, end)
		})
	}
}
