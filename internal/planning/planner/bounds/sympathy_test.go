package bounds

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// In each of these a neighbour's fault once gave a relay more than the least pickup that was proven.
func TestARelayIsProvenAgainstAllThatItSeesOfANeighboursFault(t *testing.T) {
	off, idle, full := fault.SiteState{}, fault.SiteState{Connected: true}, fault.SiteState{Connected: true, Output: 1}
	for name, c := range map[string]struct {
		relay int
		kind  study.Kind
		fault fault.Fault
		state fault.State
	}{
		"cables-with-a-device-open": {3, study.Ground, fault.Fault{Type: fault.CAG, Line: 1},
			fault.State{Load: 0.3, SourcePU: 1.05, Outage: true, Sites: []fault.SiteState{idle, off}, Tripped: []int{4}}},
		"machines-elsewhere": {9, study.Phase, fault.Fault{Type: fault.AG, Line: 27, At: 1, Ohm: 0.02},
			fault.State{Load: 1, SourcePU: 1.05, Sites: []fault.SiteState{full, {Connected: true, Output: 0.3}, {Connected: true, Output: 0.8}, full, full, idle}}},
		"a-series-reactor": {6, study.Phase, fault.Fault{Type: fault.CAG, Line: 10, At: 1, Ohm: 1.21},
			fault.State{Load: 1, SourcePU: 1.02, Sites: []fault.SiteState{full, idle, idle, full, full, full, idle, idle}}},
	} {
		t.Run(name, func(t *testing.T) {
			g, err := grid.ReadFile("testdata/" + name + ".toml")
			require.NoError(t, err)
			part := g.Parts()[0]
			chain, err := NewChain(part, Scope{Transfer: study.Normal, Feeders: part.Feeders, MayRest: func(int) bool { return false }})
			require.NoError(t, err)
			duty := chain.Posts[slices.IndexFunc(chain.Posts, func(p *Post) bool { return part.Relays[p.Unit.Relay()] == c.relay })].Own
			provenA := study.Security * duty.Standing[c.kind].At[chain.Top()]
			for _, ride := range duty.Rides {
				if ride.Kind == c.kind && ride.Seconds >= g.Limits.PrimaryS {
					provenA = max(provenA, ride.UpToA)
				}
			}
			solver := fault.NewNetwork(part).NewSolver()
			solver.Set(c.state)
			amps := solver.Solve(c.fault).Relay(c.relay)
			require.Less(t, [...]float64{amps.Phase, amps.Ground}[c.kind], provenA)
		})
	}
}
