package importer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

// `--source-mva` replaces the model's three-phase short-circuit power. It keeps what the model's Z0 has above its Z1, such as an
// earthing resistor. With neither, an OpenDSS source has 2,000 MVA.
func TestAnotherStrengthLeavesAnExternalGridsEarthing(t *testing.T) {
	net := smallNet()
	net["ext_grid"][0] = cells{"bus": 0, "s_sc_max_mva": 1000, "s_sc_min_mva": 500, "x0x_max": 1, "r0x0_max": 40, "r0x0_min": 30}
	stated, _ := read(t, net.path(t), Options{})
	was := stated.Sources[0]
	for _, mva := range []float64{250, 4000} {
		g, _ := read(t, net.path(t), Options{Supplied: draft.Supplied{SourceMVA: mva}})
		is := g.Sources[0]
		require.InEpsilon(t, was.X1Ohm*1000/mva, is.X1Ohm, 1e-4)
		require.InEpsilon(t, was.R0Ohm-was.R1Ohm, is.R0Ohm-is.R1Ohm, 1e-4, "the resistor changed")
		require.InEpsilon(t, is.X1Ohm, is.X0Ohm, 1e-4)
		require.InEpsilon(t, was.Outage.R0Ohm-was.Outage.R1Ohm, is.Outage.R0Ohm-is.Outage.R1Ohm, 1e-4)
		require.InEpsilon(t, is.X1Ohm, is.Outage.X1Ohm, 1e-4)
	}
}

func TestAnotherStrengthCoversAStatedRatioAndANeutralReactor(t *testing.T) {
	net := smallNet()
	net["ext_grid"][0] = cells{"bus": 0, "s_sc_max_mva": 1000, "rx_max": 0.1, "x0x_max": 3, "r0x0_max": 0.1}
	stated, _ := read(t, net.path(t), Options{})
	reactor := stated.Sources[0].X0Ohm - stated.Sources[0].X1Ohm
	for _, mva := range []float64{100, 5000} {
		g, _ := read(t, net.path(t), Options{Supplied: draft.Supplied{SourceMVA: mva}})
		s := g.Sources[0]
		require.InEpsilon(t, min(3*s.X1Ohm, s.X1Ohm+reactor), s.X0Ohm, 1e-4)
		require.InEpsilon(t, max(3*s.X1Ohm, s.X1Ohm+reactor), s.Outage.X0Ohm, 1e-4)
	}
}
