package fault_test

import (
	"bytes"
	"encoding/json"
	"math"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// pgmCase is the input of power-grid-model: rows for each component.
type pgmCase map[string][]map[string]any

// add gives buses, which come first, their index as id.
func (c pgmCase) add(component string, row map[string]any) {
	id := 0
	for _, rows := range c {
		id += len(rows)
	}
	row["id"] = id
	c[component] = append(c[component], row)
}

func (c pgmCase) addSource(bus int, kv, r, x, zeroRatio float64) {
	c.add("source", map[string]any{
		"node": bus, "status": 1, "u_ref": 1, "sk": 1e6 * kv * kv / math.Hypot(r, x), "rx_ratio": r / x, "z01_ratio": zeroRatio,
	})
}

// asPGM leaves out loads, as power-grid-model does in a fault. It has no generators in a
// fault either, so a machine becomes a second source.
func asPGM(g *grid.Grid) pgmCase {
	c := pgmCase{}
	for _, bus := range g.Buses {
		c.add("node", map[string]any{"u_rated": 1000 * bus.KV})
	}
	for _, line := range g.Lines {
		r, x, km := g.Conductors[line.Conductor].ROhmPerKm[0], g.Conductors[line.Conductor].XOhmPerKm[0], line.LengthKm
		closed := map[bool]int{false: 1}[line.Open]
		c.add("line", map[string]any{
			"from_node": line.From, "to_node": line.To, "from_status": closed, "to_status": closed,
			"r1": km * (r[0] - r[1]), "x1": km * (x[0] - x[1]), "r0": km * (r[0] + 2*r[1]), "x0": km * (x[0] + 2*x[1]),
			"c1": 0, "c0": 0, "tan1": 0, "tan0": 0,
		})
	}
	s := g.Sources[0]
	c.addSource(s.Bus, s.KV, s.R1Ohm, s.X1Ohm, s.X0Ohm/s.X1Ohm)
	for _, m := range g.Sites {
		base := 1000 * m.KV * m.KV / m.KVA
		c.addSource(m.Bus, m.KV, base*m.RPU, base*m.XPU, 1)
	}
	return c
}

func TestAgreesWithPowerGridModel(t *testing.T) {
	if exec.CommandContext(t.Context(), "python3", "-c", "import power_grid_model").Run() != nil {
		t.Skip("python3 has no power_grid_model")
	}
	// Its codes for the type and the phases of ABC, BC, BCG and AG.
	kinds := []struct {
		ours         fault.Type
		kind, phases int
	}{{fault.ABC, 0, 0}, {fault.BC, 2, 6}, {fault.BCG, 3, 6}, {fault.AG, 1, 1}}
	type busFault struct {
		bus  int
		kind fault.Type
		ohm  float64
	}

	var a agreement
	for _, machines := range []int{0, 5} {
		g := substation(t, 4)
		g.Sources[0].KV, g.Sites = 12.47, g.Sites[:machines]
		state := fault.State{SourcePU: 1}
		for i := range g.Sites {
			g.Sites[i].Kind, g.Sites[i].RPU, g.Sites[i].XPU, g.Sites[i].X0PU = grid.Machine, 0.01, 0.2, 0.2
			state.Sites = append(state.Sites, fault.SiteState{Connected: true})
		}
		c := asPGM(g)
		var faults []busFault
		for bus := 0; bus < len(g.Buses); bus += 9 {
			for _, k := range kinds {
				// At exactly 0 ohm on a source's own bus, version 1.9.68 applies Z0/Z1 twice.
				f := busFault{bus, k.ours, 1e-6 + float64(bus%2*5)}
				faults = append(faults, f)
				c.add("fault", map[string]any{"status": 1, "fault_type": k.kind, "fault_phase": k.phases, "fault_object": bus, "r_f": f.ohm, "x_f": 0})
			}
		}
		input, err := json.Marshal(c)
		require.NoError(t, err)
		python := exec.CommandContext(t.Context(), "python3", "testdata/pgm.py")
		python.Stdin, python.Stderr = bytes.NewReader(input), os.Stderr
		output, err := python.Output()
		require.NoError(t, err)
		var results []struct {
			Fault [3][2]float64
			Lines [][3][2]float64
		}
		require.NoError(t, json.Unmarshal(output, &results))

		s := solverFor(g, state)
		for i, f := range faults {
			r := s.SolveBus(f.bus, f.kind, f.ohm)
			for phase := range 3 {
				a.compare(t, complex(results[i].Fault[phase][0], results[i].Fault[phase][1]), r.Fault[phase], f)
				for line, amps := range results[i].Lines {
					a.compare(t, complex(amps[phase][0], amps[phase][1]), r.Line(line)[phase], f)
				}
			}
		}
	}
	t.Logf("%d phasors, worst difference %.2g%%", a.count, 100*a.worst)
}
