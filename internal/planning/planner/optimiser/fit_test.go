package optimiser

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/grading"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

func randomFitting(random *rand.Rand) *fitting {
	relay := &grid.Relay{CTRatio: 120, Type: grid.WideRangeType()}
	f := &fitting{offer: newOffer(relay, curvesOf(relay.Type))}
	for range 1 + random.IntN(2) {
		primary := &protection.Element{
			Curve: usualCurves[random.IntN(4)], PickupA: 50 + 100*random.Float64(), TMS: 0.1 + random.Float64(), BackstopS: 0.7,
			Stages: []protection.Stage{{PickupA: 1000 + 3000*random.Float64(), DelayS: 0.03}},
		}
		f.needs = append(f.needs, need{Need: grading.Need{
			Primary: primary, Ratio: 1, ExcessA: 80, MarginS: 0.304, Security: study.Security, UpToA: math.Round(2000 + 3000*random.Float64()),
		}})
	}
	for amps := 300.0; amps < 8000; amps *= 1.08 {
		f.points = append(f.points, point{amps: amps, weight: random.Float64(), otherS: 3})
	}
	return f
}

// allowed asks the proof's own question, and not the fit's.
func allowed(f *fitting, e *protection.Element) bool {
	for i := range f.needs {
		if !f.needs[i].Holds(e) {
			return false
		}
	}
	return e.Time(inrushMultiple*e.PickupA-1e-6) >= inrushS && e.Time(1e9) >= study.LeastDelayS
}

// exhaustive tries every curve with every two delays, each at the least setting that is allowed.
func exhaustive(f *fitting, pickupA float64) float64 {
	e := protection.Element{Curve: protection.Definite, PickupA: pickupA, TMS: 10, BackstopS: inrushS}
	for !allowed(f, &e) {
		e.BackstopS += timeStepS
	}
	var stages []protection.Stage
	for delayS := study.LeastDelayS; delayS < e.BackstopS; delayS += timeStepS {
		for e.Stages = []protection.Stage{{PickupA: pickupA, DelayS: delayS}}; !allowed(f, &e); {
			e.Stages[0].PickupA += f.stageA.Step
		}
		stages = append(stages, e.Stages[0])
	}
	least := math.Inf(1)
	for _, e.Curve = range usualCurves {
		for e.Stages, e.TMS = nil, leastTMS; !allowed(f, &e); {
			e.TMS += tmsStep
		}
		for i := 0; i < len(stages) && e.TMS <= mostTMS; i++ {
			for j := range i {
				e.Stages = []protection.Stage{stages[i], stages[j]}
				least = min(least, f.costOf(&e))
			}
		}
	}
	return least
}

func TestTheFitIsNearAnExhaustiveSearch(t *testing.T) {
	const cases = 12
	random, gap := rand.New(rand.NewPCG(1, 2)), 0.0
	for range cases {
		f := randomFitting(random)
		pickupA := f.leastPickup(100, 0)
		e := f.fit(pickupA)
		require.True(t, allowed(f, &e))
		ratio := f.costOf(&e) / exhaustive(f, pickupA)
		require.GreaterOrEqual(t, ratio, 1-1e-9)
		require.Less(t, ratio, 1.03)
		gap += (ratio - 1) / cases
	}
	t.Logf("mean gap %.2f%%", 100*gap)
}
