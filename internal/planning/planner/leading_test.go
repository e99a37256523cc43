package planner_test

import (
	"math"
	"math/cmplx"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
)

const solarBesideANeighbour = `version = 1
limits = { cold_load=1.5 }
conductor = [{ name="c", r_ohm_per_km=[[0.29,0.1,0.1],[0.1,0.29,0.1],[0.1,0.1,0.29]], x_ohm_per_km=[[0.66,0.27,0.27],[0.27,0.66,0.27],[0.27,0.27,0.66]] }]
bus = [{ name="sub", kv=12.47 }, { name="a", kv=12.47 }, { name="b", kv=12.47 }]
source = [{ name="s", bus="sub", kv=12.47, r1_ohm=0.15, x1_ohm=1.5, r0_ohm=0.15, x0_ohm=1.5 }]
feeder = [{ name="A", agents=3 }, { name="B", agents=3 }]
line = [
  { name="a", from="sub", to="a", conductor="c", length_km=6, nodes=[1,2,3] },
  { name="b", from="sub", to="b", conductor="c", length_km=6, nodes=[1,2,3] },
]
relay = [{ name="A1", feeder="A", line="a", ct_ratio=80, type="default" }, { name="B1", feeder="B", line="b", ct_ratio=80, type="default" }]
load = [{ name="a", bus="a", legs=[[1,0],[2,0],[3,0]], kw=600, kvar=240, leg_kv=7.2 }]
site = [{ name="pv", kind="solar", bus="a", kva=3000, kv=12.47, control="nameplate", limit_pu=1.2 }]
`

// The solver's inverters never lead, so balanced faults at the start of B are solved here.
// On a long line the export also advances the site's own voltage, and its current with it.
func TestSolarThatLeadsTripsNoHealthyFeeder(t *testing.T) {
	for _, c := range []struct{ km, kva, kw float64 }{{6, 3000, 600}, {1, 6000, 600}, {12, 6000, 300}, {6, 1500, 600}, {6, 8000, 1500}} {
		g, err := grid.Parse("grid.toml", solarBesideANeighbour)
		require.NoError(t, err)
		g.Lines[0].LengthKm, g.Sites[0].KVA, g.Loads[0].KW, g.Loads[0].KVAr = c.km, c.kva, c.kw, 0.4*c.kw
		head := plannedWith(t, g, planner.Options{}).Plan.Zones[0].Relays[0]

		const volts, source = 7200, 0.15 + 1.5i
		line, load := complex(c.km, 0)*(0.19+0.39i), complex(c.kw, -0.4*c.kw)*1000/(3*volts*volts)
		solve := func(fault, solar complex128) (busbar, site, onward complex128) {
			busbar = (volts/source + solar/(1+line*load)) / (1/source + fault + load/(1+line*load))
			onward = (busbar*load - solar) / (1 + line*load)
			return busbar, busbar - line*onward, onward
		}
		var mostA float64
		for amps := 0.0; amps < c.kva/(3*7.2); amps++ {
			before, site, _ := solve(0, complex(amps, 0))
			for _, ohm := range []complex128{0.5, 1, 2, 4, 8} {
				if _, _, onward := solve(1/ohm, cmplx.Rect(1.2*amps, cmplx.Phase(site)+math.Pi/6)); protection.Forward(onward, before) {
					mostA = max(mostA, cmplx.Abs(onward))
				}
			}
		}
		require.Positive(t, mostA)
		require.Less(t, mostA, head.Settings(head.Default()).Phase.PickupA, "%+v picks up for its neighbour's fault", c)
	}
}
