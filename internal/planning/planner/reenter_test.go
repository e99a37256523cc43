package planner_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/planning/planner/groups"
)

const poleGrid = `version = 1
default_type = "pole"
feeder = [{ name="oak", agents=3, fire_risk=true }]
bus = [{ name="b0", kv=12.47 }, { name="b1", kv=12.47 }, { name="b2", kv=12.47 }]
line = [
  { name="l1", from="b0", to="b1", conductor="wire", length_km=3, nodes=[1,2,3] },
  { name="l2", from="b1", to="b2", conductor="wire", length_km=4, nodes=[1,2,3] },
]
relay = [{ name="R1", feeder="oak", line="l1", ct_ratio=120 }, { name="R2", feeder="oak", line="l2", ct_ratio=80, open_s=[2,10] }]
source = [{ name="sub", bus="b0", kv=12.47, r1_ohm=0.1, x1_ohm=0.9, r0_ohm=0.1, x0_ohm=0.8 }]
load = [{ name="homes", bus="b2", legs=[[1,0],[2,0],[3,0]], kw=700, kvar=250, leg_kv=7.2 }]
site = [{ name="farm", bus="b2", kind="solar", kva=500, kv=12.47, limit_pu=1.2, control="permit" }]
curve = [{ name="quick", points=[[1,0.056],[2,0.053],[5,0.05],[30,0.05]] }, { name="slow", points=[[1,1.2],[30,1]] }]
[[conductor]]
name = "wire"
r_ohm_per_km = [[0.3,0.1,0.1], [0.1,0.3,0.1], [0.1,0.1,0.3]]
x_ohm_per_km = [[0.7,0.3,0.3], [0.3,0.7,0.3], [0.3,0.3,0.7]]
[[relay_type]]
name = "pole"
curves = [
  { curve="slow", tms={min=0.05, max=3, step=0.01} },
  { curve="iec-vi", tms={min=0.05, max=1, step=0.01} },
  { curve="quick", tms={min=0.1, max=10, step=0.01} },
]
pickup_a = {min=0.05, max=25, step=0.01}
flat_at = 20
reset = "instant"
directional = true
groups = 6
blind = "4ms"
heartbeat = true
power_up = "default"
write_bound = "50ms"
`

const poleGroups = `relay,group,mode,element,curve,tms,pickup_a
R1,1,normal,phase,slow,1,180
R1,1,normal,ground,slow,1,150
R2,1,normal,phase,slow,0.5,160
R2,1,normal,ground,slow,0.5,120
R1,2,fast-trip,phase,quick,7.5,180
R1,2,fast-trip,ground,quick,7.5,150
R2,2,fast-trip,phase,quick,0.8,160
R2,2,fast-trip,ground,quick,0.8,120
`

func verifiedFrom(t *testing.T, g *grid.Grid, text []byte) (*plan.Plan, error) {
	path := filepath.Join(t.TempDir(), groups.FileName)
	require.NoError(t, os.WriteFile(path, text, 0o600))
	table, err := groups.Read(path, g)
	require.NoError(t, err)
	return planner.Verify(g, table, nil, nil)
}

func poleGridWith(t *testing.T, was, is string) *grid.Grid {
	require.Contains(t, poleGrid, was)
	g, err := grid.Parse("grid.toml", strings.Replace(poleGrid, was, is, 1))
	require.NoError(t, err)
	return g
}

func TestAPlanThatFollowsAnotherIsVerifiedFromItsTableAlone(t *testing.T) {
	sweeptest.Long(t)
	before := poleGridWith(t, "", "")
	own, err := verifiedFrom(t, before, []byte(poleGroups))
	require.NoError(t, err)
	plans := []*plan.Plan{own, plannedWith(t, before, planner.Options{Scheme: planner.Independent, EveryGroup: true}).Plan}
	for seed := range uint64(sweeptest.Size(2, 4)) {
		random, running := rand.New(rand.NewPCG(seed, 0)), planner.Running{Grid: before, Plan: plans[seed%2]}
		draw := func(format string, least, most float64) string {
			return fmt.Sprintf(format, least+random.Float64()*(most-least))
		}
		proven := 0
		for _, change := range [][2]string{
			{"[5,0.05],[30,0.05]", draw("[5,0.03],[30,%.3f]", 0.01, 0.03)}, {"[30,1]", draw("[30,%.2f]", 0.3, 1.1)},
			{"flat_at = 20", draw("flat_at = %.0f", 5, 15)}, {`"instant"`, `"disk"`}, {"directional = true", ""}, {"heartbeat = true", ""},
			{`curve="quick"`, `curve="definite"`}, {"groups = 6", draw("groups = %.0f", 1, 3)}, {`"4ms"`, draw(`"%.0fms"`, 21, 60)},
			{"ct_ratio=120", draw(`ct_ratio=120, switch_time="%.0fms"`, 21, 900)}, {"ct_ratio=80", draw("ct_ratio=%.0f", 40, 200)},
			{"[2,10]", draw("[%.0f]", 1, 5)}, {"ct_ratio=80", draw("ct_ratio=80, breaker_s=%.2f", 0.1, 0.2)},
			{"kw=700", draw("kw=%.0f", 300, 1800)}, {"x1_ohm=0.9", draw("x1_ohm=%.1f", 0.3, 2)}, {"kva=500", draw("kva=%.0f", 600, 2000)},
		} {
			g := poleGridWith(t, change[0], change[1])
			for way, follow := range map[string]func(planner.Options) (*plan.Plan, error){
				"keep":  func(o planner.Options) (*plan.Plan, error) { return planner.Keep(running.Plan, g, o) },
				"after": func(o planner.Options) (*plan.Plan, error) { o.After = &running; return planner.Plan(g, o) },
				"amend": func(o planner.Options) (*plan.Plan, error) { p, _, err := planner.Amend(running, g, o); return p, err },
			} {
				table, text := groups.New(g), bytes.Buffer{}
				p, err := follow(planner.Options{Inspect: table.Add})
				if err != nil {
					t.Log(seed, change, way, err)
					continue
				}
				proven++
				require.NoError(t, table.Write(&text, p))
				again, err := verifiedFrom(t, g, text.Bytes())
				require.NoError(t, err, "%d %s %s", seed, change, way)
				for r, is := range p.Zones[0].Relays {
					read := again.Zones[0].Relays[r]
					require.Equal(t, slices.Concat(read.Ladder, read.Others), slices.Concat(is.Ladder, is.Others), "%d %s %s", seed, change, way)
				}
			}
		}
		require.Greater(t, proven, 40)
	}
}

func TestVerifyMovesNoBlindRelayUnasked(t *testing.T) {
	_, err := verifiedFrom(t, poleGridWith(t, "ct_ratio=120", `ct_ratio=120, switch_time="800ms"`), []byte(poleGroups))
	require.ErrorContains(t, err, "blind for 800ms")
	_, err = verifiedFrom(t, poleGridWith(t, "ct_ratio=120", `ct_ratio=120, switch_time="800ms", accept_blind=true`), []byte(poleGroups))
	require.NoError(t, err)
}
