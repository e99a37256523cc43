package fault_test

import (
	"fmt"
	"math"
	"math/cmplx"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// netlist is a grid as a SPICE circuit at one radian a second, so that henries are ohms.
// It uses none of the solver's methods: a faulted line is really cut in two.
type netlist struct {
	strings.Builder
	g     *grid.Grid
	count int
}

// shortOhm stands for a bolted joint.
const shortOhm = 1e-7

func (n *netlist) fresh() string {
	n.count++
	return fmt.Sprint("x", n.count)
}

// add writes a device, and returns its name.
func (n *netlist) add(kind string, fields ...any) string {
	name := kind + n.fresh()
	fmt.Fprintln(n, append([]any{name}, fields...)...)
	return name
}

func spiceNode(bus int, node grid.Node) string {
	if node == grid.Ground {
		return "0"
	}
	return fmt.Sprintf("b%d_%d", bus, node)
}

func spiceNodes(bus int, nodes []grid.Node) (names []string) {
	for _, node := range nodes {
		names = append(names, spiceNode(bus, node))
	}
	return names
}

func (n *netlist) phasor(kind, plus, minus string, value complex128) string {
	return n.add(kind, plus, minus, "dc 0 ac", cmplx.Abs(value), cmplx.Phase(value)*180/math.Pi)
}

func (n *netlist) impedance(from, to string, z complex128) {
	middle := n.fresh()
	n.add("r", from, middle, max(real(z), shortOhm))
	n.add("l", middle, to, imag(z))
}

// wires joins two sets of nodes by coupled wires, and returns each wire's ammeter.
func (n *netlist) wires(from, to []string, r, x [][]float64, length float64) (meters []string) {
	at, coils := make([]string, len(from)), make([]string, len(from))
	for i := range from {
		at[i] = n.fresh()
		meters = append(meters, n.phasor("v", from[i], at[i], 0))
	}
	for i := range from {
		for j, meter := range meters {
			next := n.fresh()
			n.add("h", at[i], next, meter, r[i][j]*length)
			at[i] = next
		}
		coils[i] = n.add("l", at[i], to[i], x[i][i]*length)
		for j := range i {
			n.add("k", coils[i], coils[j], x[i][j]/math.Sqrt(x[i][i]*x[j][j]))
		}
	}
	return meters
}

func phaseShift(phase int) complex128 { return cmplx.Rect(1, -2*math.Pi/3*float64(phase)) }

func (n *netlist) generator(bus int, volts, z1, z0 complex128) (meters []string) {
	inner := []string{n.fresh(), n.fresh(), n.fresh()}
	for phase, node := range inner {
		n.phasor("v", node, "0", volts*phaseShift(phase))
	}
	return n.wires(inner, spiceNodes(bus, grid.ThreePhase()), grid.Balanced(real(z1), real(z0)), grid.Balanced(imag(z1), imag(z0)), 1)
}

// transformer is the star equivalent at 1 kV, with an ideal transformer to each coil.
func (n *netlist) transformer(t grid.Transformer) {
	x := []float64{t.XPercent[0] / 2, t.XPercent[0] / 2}
	if p := t.XPercent; len(p) == 3 {
		x = []float64{(p[0] + p[1] - p[2]) / 2, (p[0] + p[2] - p[1]) / 2, (p[1] + p[2] - p[0]) / 2}
	}
	units := len(t.Windings[0].Legs)
	for unit := range units {
		star := n.fresh()
		for i, w := range t.Windings {
			plus, minus := spiceNode(w.Bus, w.Legs[unit][0]), spiceNode(w.Bus, w.Legs[unit][1])
			ideal, metered := n.fresh(), n.fresh()
			n.add("e", ideal, "0", plus, minus, 1/w.CoilKV)
			n.add("f", plus, minus, n.phasor("v", ideal, metered, 0), 1/w.CoilKV)
			n.impedance(metered, star, complex(w.RPercent, x[i])*complex(10*float64(units)/t.KVA, 0))
		}
	}
}

// network writes all but the sites. It returns the ammeters at each line's From end, and in the fault.
func (n *netlist) network(state fault.State, f *fault.Fault) (lines map[int][]string, inFault map[int]string) {
	for _, s := range n.g.Sources {
		volts := cmplx.Rect(state.SourcePU*s.KV*1000/root3, s.AngleDeg*math.Pi/180)
		n.generator(s.Bus, volts, complex(s.R1Ohm, s.X1Ohm), complex(s.R0Ohm, s.X0Ohm))
	}
	for _, t := range n.g.Transformers {
		n.transformer(t)
	}
	for _, l := range n.g.Loads {
		for _, leg := range l.Legs {
			z := complex(1000*l.LegKV*l.LegKV*float64(len(l.Legs))/state.Load, 0) / complex(l.KW, -l.KVAr)
			n.impedance(spiceNode(l.Bus, leg[0]), spiceNode(l.Bus, leg[1]), z)
		}
	}
	for _, s := range n.g.Shunts {
		for _, leg := range s.Legs {
			n.impedance(spiceNode(s.Bus, leg[0]), spiceNode(s.Bus, leg[1]), complex(s.ROhm, s.XOhm))
		}
	}
	for _, bank := range n.g.Groundings {
		// Each leg carries the current of one impedance, across which lies the mean of the phases.
		mean := "0"
		for _, node := range spiceNodes(bank.Bus, grid.ThreePhase()) {
			sum := n.fresh()
			n.add("e", sum, mean, node, "0", 1.0/3)
			mean = sum
		}
		metered := n.fresh()
		meter := n.phasor("v", mean, metered, 0)
		n.impedance(metered, "0", complex(bank.R0Ohm, bank.X0Ohm))
		for _, node := range spiceNodes(bank.Bus, grid.ThreePhase()) {
			n.add("f", node, "0", meter, 1)
		}
	}
	lines = map[int][]string{}
	for i, l := range n.g.Lines {
		if !n.g.InService(i, state.Transfers) || n.g.IsBoundary(i, state.Islands) {
			continue
		}
		c := n.g.Conductors[l.Conductor]
		from, to, km := spiceNodes(l.From, l.Nodes), spiceNodes(l.To, l.NodesAtTo()), l.LengthKm
		if f != nil && f.Line == i {
			place := spiceNodes(len(n.g.Buses), l.Nodes)
			n.wires(place, to, c.ROhmPerKm, c.XOhmPerKm, km*(1-f.At))
			to, km, inFault = place, km*f.At, n.short(*f)
		}
		lines[i] = n.wires(from, to, c.ROhmPerKm, c.XOhmPerKm, km)
	}
	return lines, inFault
}

func (n *netlist) short(f fault.Fault) map[int]string {
	name, star, meters := f.Type.String(), n.fresh(), map[int]string{}
	phases, grounded := strings.CutSuffix(name, "g")
	eachOhm := map[int]float64{2: f.Ohm / 2, 3: f.Ohm}[len(phases)]
	if grounded {
		eachOhm = 0
		n.add("r", star, "0", f.Ohm+shortOhm)
	}
	for _, letter := range phases {
		phase, metered := int(letter-'a'), n.fresh()
		meters[phase] = n.phasor("v", spiceNode(len(n.g.Buses), grid.A+grid.Node(phase)), metered, 0)
		n.add("r", metered, star, eachOhm+shortOhm)
	}
	return meters
}
