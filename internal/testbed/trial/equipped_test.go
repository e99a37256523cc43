package trial_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// equipped is a feeder of three or four relays in series. It always has a machine, solar, unbalanced loads behind delta-wye services, and a fused lateral.
func equipped(_ testing.TB, seed uint64) *grid.Grid {
	w := &grower{Grid: &grid.Grid{Name: fmt.Sprint("equipped from seed ", seed), Limits: grid.DefaultLimits()}, Rand: rand.New(rand.NewPCG(seed, 53))}
	w.Limits.GroundFaultOhm, w.Limits.PhaseFaultOhm, w.Limits.PrimaryS, w.Limits.BackupS = w.between(0, 5), w.between(0, 2), oneOf(w, 2., 4), oneOf(w, 4., 8)
	at, x := w.bus(12.47, grid.ThreePhase()), w.between(0.5, 2.5)
	w.Sources = []grid.Source{{Name: "source", KV: 12.47, R1Ohm: x / 8, X1Ohm: x, R0Ohm: x / 5, X0Ohm: x * oneOf(w, 0.8, 1, 3), OutageFactor: oneOf(w, 0, 1.5)}}
	w.Feeders = []grid.Feeder{{Name: "F", Agents: 3, FireRisk: w.chance(0.3)}}
	trunk := []end{at}
	for range 3 + w.IntN(2) {
		at = w.line(at, at.nodes, 2.5, true)
		w.load(at, w.between(100, 500), 7.2, grid.Wye(grid.Ground)...)
		trunk = append(trunk, at)
	}
	for range 1 + w.IntN(3) {
		kva, leg := oneOf(w, 45., 75, 150), w.leg(at)
		w.load(w.bank(oneOf(w, trunk[1:]...), 0.48, kva, grid.Delta(), grid.Wye(grid.Ground)), kva/3, 0.48*leg.Share(), leg)
	}
	phase := []grid.Node{oneOf(w, grid.ThreePhase()...)}
	w.load(w.line(oneOf(w, trunk[1:]...), oneOf(w, phase, grid.ThreePhase()), 0.8, false), 40, 7.2, grid.Leg{phase[0], grid.Ground})
	link, _ := oneOf[protection.Link](w, "25T", "40T", "40K", "65K").Settings()
	w.Relays = append(w.Relays, grid.Relay{Name: "fuse", Line: len(w.Lines) - 1, Fixed: link})
	w.Sites = []grid.Site{
		{Name: "mill", Kind: grid.Machine, Bus: oneOf(w, trunk...).bus, KVA: w.between(500, 5000), KV: 12.47, Control: grid.Permit, RPU: 0.01, XPU: 0.18, X0PU: oneOf(w, 0, 0.3, 0.6)},
		{Name: "farm", Kind: grid.Solar, Bus: oneOf(w, trunk...).bus, KVA: w.between(200, 5000), KV: 12.47, Control: grid.Permit, LimitPU: 1.2, Support: w.chance(0.2)},
	}
	if w.chance(0.5) {
		w.site(oneOf(w, trunk...), 1000)
	}
	return w.Grid
}

// `equipped` always has a machine, solar, unbalanced loads behind delta-wye services, and a fused lateral.
func TestFeedersWithMachinesServicesAndFusesHoldOnTheTrueGrid(t *testing.T) {
	require.Greater(t, searchFamily(t, equipped, 0, 20, 2000), 10)
}
