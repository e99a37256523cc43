package planner_test

import (
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// coarseTypes have so few settings that every combination can be tried.
func coarseTypes() map[string]*grid.RelayType {
	offer := func(curve protection.Curve, tms grid.Range) grid.CurveRange {
		return grid.CurveRange{Curve: curve, TMS: tms}
	}
	return map[string]*grid.RelayType{
		"curves": {
			Name: "curves", Directional: true, Groups: 1, Reset: protection.Instant, PickupA: grid.Range{Min: 0.5, Max: 7, Step: 0.5},
			Curves: []grid.CurveRange{offer(protection.IECVery, grid.Range{Min: 0.05, Max: 0.75, Step: 0.1}), offer(protection.IECStandard, grid.Range{Min: 0.05, Max: 0.5, Step: 0.05})},
		},
		"stages": {
			Name: "stages", Directional: true, Groups: 1, Reset: protection.Instant, PickupA: grid.Range{Min: 1, Max: 6, Step: 1},
			Curves: []grid.CurveRange{offer(protection.IECVery, grid.Range{Min: 0.2, Max: 1, Step: 0.4})},
			Stages: 1, LongestTime: true, StageA: grid.Range{Min: 3, Max: 12, Step: 3}, DelayS: grid.Range{Min: 0.35, Max: 1.75, Step: 0.35},
		},
	}
}

func values(r grid.Range) (all []float64) {
	for value := r.Min; !math.IsInf(value, 1) && r.Step > 0; value = r.Ceil(value + r.Step/2) {
		all = append(all, value)
	}
	return all
}

// everyElement lists all that a relay can be set to, off included.
func everyElement(relay *grid.Relay) []protection.Element {
	spec, all := relay.Spec(), []protection.Element{{}}
	for _, offer := range spec.Curves {
		for _, pickupA := range values(spec.PickupA) {
			stages := [][]protection.Stage{nil}
			for _, stageA := range values(spec.StageA) {
				for i := 0; i < len(values(spec.DelayS)) && stageA >= pickupA; i++ {
					stages = append(stages, []protection.Stage{{PickupA: stageA * relay.CTRatio, DelayS: values(spec.DelayS)[i]}})
				}
			}
			for _, tms := range values(offer.TMS) {
				for _, backstopS := range append(values(spec.DelayS), 0) {
					for _, stage := range stages {
						e := protection.Element{Curve: offer.Curve, PickupA: pickupA * relay.CTRatio, TMS: tms, BackstopS: backstopS, Stages: stage}
						all = append(all, spec.StampElement(e))
					}
				}
			}
		}
	}
	return all
}

// exhaustion decides whether a radial part has any single groups that the proof accepts. For each
// relay it keeps every pair of a phase and a ground element that works with some pair of each primary's.
type exhaustion struct {
	*study.Study
	// elements[u][kind] are secure, and allows[primary][kind][i] has a bit for each of the primary's that the backup's i-th trails.
	elements [][2][]protection.Element
	allows   [][2][]*big.Int
	// works[u][phase] has a bit for each ground element.
	works [][]*big.Int
}

func newExhaustion(s *study.Study, order []study.Unit) *exhaustion {
	x := &exhaustion{Study: s, elements: make([][2][]protection.Element, len(s.Duties)), allows: make([][2][]*big.Int, len(s.Duties))}
	for _, u := range order {
		duty := &s.Duties[u][0]
		for _, kind := range study.Kinds() {
			x.elements[u][kind] = slices.DeleteFunc(everyElement(s.Relay(u)), func(e protection.Element) bool {
				return e.PickupA > 0 && e.PickupA < study.Security*duty.Standing[kind].At[s.Top()] ||
					slices.ContainsFunc(duty.Rides, func(r study.Ride) bool { return r.Kind == kind && !new(s.RideNeed(u, &r)).Holds(&e) })
			})
		}
		for _, link := range duty.Links {
			backups, bits := x.elements[u][link.Kind], make([]*big.Int, len(x.elements[u][link.Kind]))
			for b := range bits {
				bits[b] = new(big.Int)
			}
			for p := range x.elements[link.Primary][link.Kind] {
				need := s.Needs(u, &link, []*protection.Element{&x.elements[link.Primary][link.Kind][p]}, s.Top(), 0)[0]
				for b := range backups {
					if need.Holds(&backups[b]) {
						bits[b].SetBit(bits[b], p, 1)
					}
				}
			}
			x.allows[link.Primary][link.Kind] = bits
		}
	}
	return x
}

// solve returns groups that meet some limits on time, or nil.
func (x *exhaustion) solve(order []study.Unit, limits *grid.Limits) []study.Ladder {
	x.works = make([][]*big.Int, len(x.Duties))
	for _, u := range order {
		clears := func(e *protection.Element, kind study.Kind) (faults uint64) {
			for i, weak := range x.Duties[u][0].Weakest {
				if e.Time(weak.Amps[kind]) <= weak.LimitS(limits) {
					faults |= 1 << i
				}
			}
			return faults
		}
		var byGround []uint64
		for g := range x.elements[u][study.Ground] {
			byGround = append(byGround, clears(&x.elements[u][study.Ground][g], study.Ground))
		}
		for p := range x.elements[u][study.Phase] {
			byPhase, works := clears(&x.elements[u][study.Phase][p], study.Phase), new(big.Int)
			for g := range byGround {
				if byPhase|byGround[g] == 1<<len(x.Duties[u][0].Weakest)-1 {
					works.SetBit(works, g, 1)
				}
			}
			for _, primary := range x.Primaries(u) {
				x.restrict(works, primary, p)
			}
			x.works[u] = append(x.works[u], works)
		}
	}
	ladders := make([]study.Ladder, len(x.Part.Relays))
	if !x.choose(order[len(order)-1], nil, nil, ladders) {
		return nil
	}
	return ladders
}

// restrict clears the backup's ground elements with which its phase element leaves a primary nothing.
func (x *exhaustion) restrict(works *big.Int, primary study.Unit, phase int) {
	grounds, both := new(big.Int), new(big.Int)
	for p := 0; p < len(x.works[primary]) && works.Sign() > 0; p++ {
		if x.allows[primary][study.Phase][phase].Bit(p) == 1 {
			grounds.Or(grounds, x.works[primary][p])
		}
	}
	for g := range works.BitLen() {
		if both.And(grounds, x.allows[primary][study.Ground][g]).Sign() == 0 {
			works.SetBit(works, g, 0)
		}
	}
}

func (x *exhaustion) choose(u study.Unit, phases, grounds *big.Int, ladders []study.Ladder) bool {
	for p, works := range x.works[u] {
		for g := range works.BitLen() {
			if works.Bit(g) == 0 || phases != nil && phases.Bit(p)&grounds.Bit(g) == 0 {
				continue
			}
			ladders[u.Relay()] = study.Ladder{{Settings: protection.Settings{Phase: x.elements[u][study.Phase][p], Ground: x.elements[u][study.Ground][g]}}}
			for _, primary := range x.Primaries(u) {
				x.choose(primary, x.allows[primary][study.Phase][p], x.allows[primary][study.Ground][g], ladders)
			}
			return true
		}
	}
	return false
}

// missedPlans gives a random feeder the tightest limits on time that any settings meet, and some
// looser ones. It counts those at which verify proves a plan, and those at which plan then finds none.
func missedPlans(t testing.TB, kind *grid.RelayType, seed uint64) (proven, missed int) {
	random := rand.New(rand.NewPCG(seed, 1))
	g := utility(t, generate.Shape{Mixed: seed%3 > 0, Feeders: 1, Relays: 3 + random.IntN(3), Seed: seed})
	g.Limits.GroundFaultOhm, g.Limits.PhaseFaultOhm = 1+9*random.Float64(), 2*random.Float64()
	for i := range g.Relays {
		relay := &g.Relays[i]
		relay.Type, relay.Groups, relay.OpenS, relay.Fuses = kind, 1, nil, ""
	}
	s, err := bounds.Study(g.Parts()[0])
	require.NoError(t, err)
	order, err := s.Order()
	require.NoError(t, err)
	x, ratio := newExhaustion(s, order), 1+random.Float64()
	within := func(primaryS float64) []study.Ladder {
		g.Limits.PrimaryS, g.Limits.BackupS = primaryS, ratio*primaryS
		return x.solve(order, &g.Limits)
	}
	low, high := 0.1, 8.0
	for high > 1.01*low {
		if middle := math.Sqrt(low * high); within(middle) == nil {
			low = middle
		} else {
			high = middle
		}
	}
	for _, looser := range []float64{1, 1.1, 1.5} {
		ladders := within(looser * high)
		if ladders == nil {
			continue
		}
		_, err := verifyLadders(g, func(*study.Study) ([]study.Ladder, error) { return ladders, nil }, nil)
		require.NoError(t, err, "seed %d", seed)
		proven++
		if _, err := planner.Plan(g, planner.Options{}); err != nil {
			t.Logf("type %s, seed %d, at %g times the tightest limits: %v", kind.Name, seed, looser, err)
			missed++
		}
	}
	within(0.99 * low)
	_, err = planner.Plan(g, planner.Options{})
	require.Error(t, err, "the exhaustive search missed a plan for seed %d", seed)
	return proven, missed
}

func TestThereIsAPlanWhereverVerifyCanProveOne(t *testing.T) {
	for name, seeds := range map[string]uint64{"curves": sweeptest.Size[uint64](12, 2), "stages": sweeptest.Size[uint64](2, 1)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var all int
			for seed := range seeds {
				proven, missed := missedPlans(t, coarseTypes()[name], seed)
				require.Zero(t, missed)
				all += proven
			}
			require.GreaterOrEqual(t, all, int(seeds))
		})
	}
}

// On feeders of 3 to 5 relays whose type has few settings, an exhaustive search finds the tightest time limits that any settings
// meet. `plan` must then find a plan at 1, 1.1 and 1.5 times those limits. That is a test, and no theorem: `go test
// ./internal/planning/planner -run '^$' -bench Completeness -benchtime 1x -timeout 0`.
func BenchmarkCompleteness(b *testing.B) {
	for name, seeds := range map[string]uint64{"curves": 150, "stages": 40} {
		b.Run(name, func(b *testing.B) {
			var proven, missed int
			for seed := range seeds {
				p, m := missedPlans(b, coarseTypes()[name], 2000+seed)
				proven, missed = proven+p, missed+m
			}
			b.ReportMetric(float64(proven), "proven")
			b.ReportMetric(float64(missed), "missed")
		})
	}
}
