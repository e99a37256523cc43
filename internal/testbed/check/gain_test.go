package check_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
)

// withRivals has the tail trip only backwards in the fixed setting, and so leaves its lines to the head.
func withRivals(p *plan.Plan) {
	z := p.Zones[0]
	z.Compared = true
	z.Relays[0].Baseline, z.Relays[1].Baseline = new(definite(300, 0.04)), &protection.Settings{ReversePhase: definite(200, 0.8).Phase}
	z.Relays[1].Selective = new(definite(200, 0.14))
}

// struck plays one fault beyond the tail, whose record can be changed.
func struck(t *testing.T, change func(*history.ShortCircuit), edits ...func(*plan.Plan)) (*report.Mode, string) {
	s := begin(t, edits...).fault(tail, 100*ms)
	for _, r := range s.records {
		if r.Kind == history.Fault {
			r.ShortCircuit.Customers = []float64{0.25, 1}
			change(r.ShortCircuit)
		}
	}
	var text strings.Builder
	r := s.end()
	r.Summary(&text)
	return r.ByMode[plan.Normal], text.String()
}

func TestAFixedSettingClearsByItsFirstRelayThatTripsThatWay(t *testing.T) {
	m, text := struck(t, func(*history.ShortCircuit) {}, withRivals)
	require.InDeltaSlice(t, []float64{0.1, 0.2, -0.6, 0.2}, []float64{m.ClearingS.Fixed, m.ClearingS.Selective, m.Gain.Fixed, m.Gain.Selective}, 1e-9)
	require.Equal(t, report.Compared[float64]{System: 0.25, Fixed: 1, Selective: 0.25, NormalOnly: 0.25}, m.Lost)
	require.Regexp(t, `Fixed: the best one setting +-60.0% +25% +100%`, text)

	backwards := func(batteryS float64) func(*history.ShortCircuit) {
		return func(c *history.ShortCircuit) {
			c.Reversed, c.Relays[0].ReversePhaseA, c.BatteryS = []node.ID{tail}, 900, batteryS
		}
	}
	m, _ = struck(t, backwards(0), withRivals)
	require.InDelta(t, 0.86, m.ClearingS.Fixed, 1e-9)
	m, _ = struck(t, backwards(1), withRivals)
	require.Equal(t, 1, m.Missed.Fixed, "it does not lead the battery by the margin")
	m, _ = struck(t, backwards(1), withRivals, func(p *plan.Plan) {
		p.Zones[0].Relays[0].Baseline, p.Zones[0].Relays[1].Baseline = new(protection.Settings), new(protection.Settings)
	})
	require.InDelta(t, 1.06, m.ClearingS.Fixed, 1e-9, "the battery clears it")
}

func TestAnOlderPlansBaselineGivesNoGain(t *testing.T) {
	m, text := struck(t, func(*history.ShortCircuit) {}, func(p *plan.Plan) { p.Zones[0].Relays[1].Baseline = new(definite(200, 1.5)) })
	require.Equal(t, m.ClearingS.NormalOnly, m.ClearingS.Fixed)
	require.NotContains(t, text, "Fixed")
	require.Contains(t, text, "not known")
}
