package fault_test

import (
	"fmt"
	"math/cmplx"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// simulate returns every node's voltage and every ammeter's current, by name.
func (n *netlist) simulate(t *testing.T) map[string]complex128 {
	t.Helper()
	path := filepath.Join(t.TempDir(), "grid.cir")
	const control = ".options noopac\n.control\nset numdgt=12\nac lin 1 0.15915494309189535 0.15915494309189535\nprint all\nquit\n.endc\n.end\n"
	require.NoError(t, os.WriteFile(path, []byte("grid\n"+n.String()+control), 0o600))
	output, err := exec.CommandContext(t.Context(), "ngspice", "-n", "-b", path).CombinedOutput()
	require.NoError(t, err, string(output))
	values := map[string]complex128{}
	for line := range strings.Lines(string(output)) {
		var name string
		var re, im float64
		if _, err := fmt.Sscanf(line, "%s = %g,%g", &name, &re, &im); err == nil {
			values[strings.TrimSuffix(name, "#branch")] = complex(re, im)
		}
	}
	require.NotEmpty(t, values, string(output))
	return values
}

// agreement keeps the worst difference between two solvers, as a share of the reference
// or of one amp or volt, whichever is more.
type agreement struct {
	worst float64
	count int
}

func (a *agreement) compare(t *testing.T, reference, ours complex128, what any) {
	t.Helper()
	difference := cmplx.Abs(reference-ours) / max(cmplx.Abs(reference), 1)
	if !(difference < 0.005) {
		require.Equal(t, reference, ours, "%+v", what)
	}
	a.worst, a.count = max(a.worst, difference), a.count+1
}

// addSites gives the inverters the currents that the solver found, and the machine its own voltage.
func (n *netlist) addSites(state fault.State, r *fault.Result, idle map[string]complex128) {
	for i, site := range n.g.Sites {
		if !state.Sites[i].Connected {
			continue
		}
		if !site.Rotating() {
			for phase, amps := range r.Site(i) {
				if amps != 0 {
					n.phasor("i", "0", spiceNode(site.Bus, grid.A+grid.Node(phase)), amps)
				}
			}
			continue
		}
		var volts complex128
		for phase, node := range spiceNodes(site.Bus, grid.ThreePhase()) {
			volts += idle[node] / phaseShift(phase) / 3
		}
		base := complex(1000*site.KV*site.KV/site.KVA, 0)
		z1, amps := base*complex(site.RPU, site.XPU), cmplx.Rect(state.Sites[i].Output*site.RatedA(), cmplx.Phase(volts))
		n.generator(site.Bus, volts+z1*amps, z1, base*complex(site.RPU, site.X0PU))
	}
}

// All ten types of fault are compared with ngspice, with and without sites and in a transfer. Run `go test ./internal/physics/fault
// -run Ngspice -v`, which skips if ngspice is absent.
func TestAgreesWithNgspice(t *testing.T) {
	g, err := grid.ReadFile("../grid/testdata/v1.toml")
	require.NoError(t, err)
	g.Conductors[1].BMicroSPerKm = nil
	on := []fault.SiteState{{Connected: true, Output: 0.9}, {Connected: true, Output: -0.5}, {Connected: true, Output: 0.8}}
	agreeWithNgspice(t, g,
		fault.State{Load: 1, SourcePU: 1},
		fault.State{Load: 0.4, SourcePU: 1.05, Sites: on},
		fault.State{Load: 1, SourcePU: 0.95, Sites: on, Transfers: []int{0}})
}

// Ngspice is linear, so it is given the battery's virtual impedance. That the battery is then
// at its limit is read from ngspice's own currents.
func TestAnIslandAgreesWithNgspice(t *testing.T) {
	g := edited(t, typedPath)
	sunny := []fault.SiteState{1: {Connected: true, Output: 1}}
	agreeWithNgspice(t, g,
		fault.State{Load: 1, SourcePU: 1, Islands: []int{0}},
		fault.State{Load: 0.3, SourcePU: 1.05, Islands: []int{0}, Sites: sunny},
		fault.State{Load: 1, SourcePU: 1, Sites: []fault.SiteState{{Connected: true, Output: 0.7}, {}}})
	g.Islands[0].Bus = 3
	agreeWithNgspice(t, g, fault.State{Load: 1, SourcePU: 1, Islands: []int{0}, Sites: sunny},
		fault.State{Load: 1, SourcePU: 1, Islands: []int{0}, Sites: []fault.SiteState{{Connected: true, Output: 0.7}, {Connected: true, Output: 1}}})
}

// addBattery returns the ammeters of an island's battery.
func (n *netlist) addBattery(island *grid.Island, sourcePU float64, virtualOhm complex128) []string {
	base := complex(1000*island.KV*island.KV/island.KVA, 0)
	volts := complex(sourcePU*island.KV*1000/root3, 0)
	return n.generator(island.Bus, volts, base*complex(island.RPU, island.XPU)+virtualOhm, base*complex(island.RPU, island.X0PU))
}

// atLimit checks the largest of a battery's phase currents, less those of its grounding bank.
func (a *agreement) atLimit(t *testing.T, island *grid.Island, limited bool, amps [3]complex128) {
	t.Helper()
	most := 0.0
	for _, current := range amps {
		most = max(most, cmplx.Abs(current-(amps[0]+amps[1]+amps[2])/3))
	}
	if limitA := island.LimitPU * island.RatedA(); limited || most > limitA {
		a.compare(t, complex(most, 0), complex(limitA, 0), "the battery's limit")
	}
}

func agreeWithNgspice(t *testing.T, g *grid.Grid, states ...fault.State) {
	t.Helper()
	if _, err := exec.LookPath("ngspice"); err != nil {
		t.Skip("ngspice is not installed")
	}
	var a agreement
	for _, state := range states {
		s, bare := solverFor(g, state), &netlist{g: g}
		bare.network(state, nil)
		for _, island := range state.Islands {
			bare.addBattery(&g.Islands[island], state.SourcePU, 0)
		}
		idle := bare.simulate(t)
		for line := range g.Lines {
			for i, kind := range fault.TypesOn(&g.Lines[line]) {
				if g.InService(line, state.Transfers) && !g.IsBoundary(line, state.Islands) {
					f := fault.Fault{Type: kind, Line: line, At: 0.05 + 0.09*float64(i), Ohm: float64((i + line) % 3 * 4)}
					a.compareFault(t, g, state, f, s.Solve(f), idle)
				}
			}
		}
	}
	t.Logf("%d phasors, worst difference %.2g%%", a.count, 100*a.worst)
}

func (a *agreement) compareFault(t *testing.T, g *grid.Grid, state fault.State, f fault.Fault, r *fault.Result, idle map[string]complex128) {
	t.Helper()
	n := &netlist{g: g}
	lines, inFault := n.network(state, &f)
	if state.Sites != nil {
		n.addSites(state, r, idle)
	}
	batteries := map[int][]string{}
	for _, island := range state.Islands {
		batteries[island] = n.addBattery(&g.Islands[island], state.SourcePU, r.VirtualOhm(island))
	}
	values := n.simulate(t)
	for phase := range 3 {
		a.compare(t, values[inFault[phase]], r.Fault[phase], f)
		for bus := range g.Buses {
			a.compare(t, values[spiceNode(bus, grid.A+grid.Node(phase))], r.Voltage(bus)[phase], f)
		}
	}
	for other, meters := range lines {
		for wire, node := range g.Lines[other].Nodes {
			a.compare(t, values[meters[wire]], r.Line(other)[node-grid.A], f)
		}
	}
	for island, meters := range batteries {
		amps := [3]complex128{values[meters[0]], values[meters[1]], values[meters[2]]}
		for phase := range amps {
			a.compare(t, amps[phase], r.Island(island)[phase], f)
		}
		a.atLimit(t, &g.Islands[island], r.VirtualOhm(island) != 0, amps)
	}
}
