package fault

import (
	"cmp"
	"math"
	"math/cmplx"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// At medium voltage a closed switch has switchOhm, and every node leaks to ground through
// leakOhm, so that dead and ungrounded pieces have a solution. Doubles can resolve their ratio.
const (
	switchOhm = 1e-4
	leakOhm   = 1e9
)

// ohmScale shrinks those impedances at low voltage, where all others are smaller too.
func (n *Network) ohmScale(bus int) float64 {
	const mediumKV = 12
	kv := min(n.part.Grid.Buses[bus].KV, mediumKV)
	return kv * kv / (mediumKV * mediumKV)
}

// stamp is what a piece of equipment adds to the admittance matrix.
type stamp []addend

type addend struct {
	entry   int32
	siemens complex128
}

func (s stamp) addTo(values []complex128, factor float64) {
	for _, a := range s {
		values[a.entry] += scale(a.siemens, factor)
	}
}

// couple adds to the matrix at (i, j). Callers visit (j, i) too, and only one of the two is kept.
func (n *Network) couple(s *stamp, i, j int32, siemens complex128) {
	if i >= j && i != n.ground && siemens != 0 {
		*s = append(*s, addend{n.pattern.Entry(i, j), siemens})
	}
}

// coupleBranches adds the current that flows in one branch for a voltage across another.
// A branch is a pair of rows.
func (n *Network) coupleBranches(s *stamp, in, across [2]int32, siemens complex128) {
	coupler(func(row, column int32, siemens complex128) { n.couple(s, row, column, siemens) }).branches(in, across, siemens)
}

func (couple coupler) branches(in, across [2]int32, siemens complex128) {
	couple(in[0], across[0], siemens)
	couple(in[1], across[1], siemens)
	couple(in[0], across[1], -siemens)
	couple(in[1], across[0], -siemens)
}

func (n *Network) branch(bus int, leg grid.Leg) [2]int32 {
	return [2]int32{n.row(bus, leg[0]), n.row(bus, leg[1])}
}

// Loads are constant impedances, and stay connected in a fault.
//
//reference:faults Method
func (n *Network) addLegs(s *stamp, bus int, legs []grid.Leg, siemens complex128) {
	for _, leg := range legs {
		n.coupleBranches(s, n.branch(bus, leg), n.branch(bus, leg), siemens)
	}
}

// addGrounding has each leg draw the mean of the three legs' voltages over the impedance.
func (n *Network) addGrounding(bank *grid.Grounding) {
	legs := grid.Wye(bank.Star)
	for _, in := range legs {
		for _, across := range legs {
			n.coupleBranches(&n.shunts, n.branch(bank.Bus, in), n.branch(bank.Bus, across), 1/scale(complex(bank.R0Ohm, bank.X0Ohm), 3))
		}
	}
}

// A line is a pi section: its charging is lumped at its ends.
//
//reference:faults Method
type line struct {
	wires int
	// rows and phase are indexed by end, From first, and by wire. A neutral's phase is -1.
	rows  [2][maxWires]int32
	phase [2][maxWires]int8
	// z and y are the series impedance and admittance, and charging is the admittance at each end.
	z, y, charging block
	stamp          stamp
}

func (n *Network) line(from *grid.Line, heat float64, isCharged bool) line {
	conductor := &n.part.Grid.Conductors[from.Conductor]
	l := line{wires: len(from.Nodes)}
	for i := range l.wires {
		for end, t := range [2]terminal{{from.From, from.Nodes[i]}, {from.To, from.NodesAtTo()[i]}} {
			l.rows[end][i], l.phase[end][i] = n.row(t.bus, t.node), -1
			if t.node.IsPhase() {
				l.phase[end][i] = int8(t.node - grid.A)
			}
		}
		for j := range l.wires {
			l.z[i][j] = scale(complex(heat*conductor.ROhmPerKm[i][j], conductor.XOhmPerKm[i][j]), from.LengthKm)
			if isCharged && conductor.BMicroSPerKm != nil {
				l.charging[i][j] = complex(0, conductor.BMicroSPerKm[i][j]*1e-6*from.LengthKm/2)
			}
		}
		if least := switchOhm * n.ohmScale(from.From); protection.Magnitude(l.z[i][i]) < least/10 {
			l.z[i][i] += complex(least, 0)
		}
	}
	l.y = l.z
	l.y.invert(l.wires)
	l.stamp = make(stamp, 0, l.wires*(3*l.wires+2))
	for i := range l.wires {
		for j := range l.wires {
			n.coupleBranches(&l.stamp, [2]int32{l.rows[0][i], l.rows[1][i]}, [2]int32{l.rows[0][j], l.rows[1][j]}, l.y[i][j])
			for _, rows := range l.rows {
				n.couple(&l.stamp, rows[i], rows[j], l.charging[i][j])
			}
		}
	}
	return l
}

// injector is a source or a site: a current in a fixed pattern, beside an admittance.
// An inverter has no admittance.
type injector struct {
	// rows, nodes and pattern give the amps into each terminal for one amp of its current.
	rows    [3]int32
	nodes   []grid.Node
	pattern [3]complex128
	// perVolt turns the terminals' voltages, weighted by the pattern, into a voltage per unit.
	perVolt float64

	y     block
	stamp stamp
	// shortCircuitA is its current for a voltage of 1 per unit behind its impedance.
	shortCircuitA complex128
}

// A source is a voltage behind its sequence impedances.
//
//reference:faults Method
func (n *Network) source(s *grid.Source, outage bool) injector {
	z1, z0 := s.Impedance(outage)
	in := n.injector(s.Bus, grid.ThreePhase(), s.KV)
	n.backWith(&in, 1/z1, 1/z0, s.KV)
	in.shortCircuitA *= cmplx.Rect(1, s.AngleDeg*math.Pi/180)
	return in
}

func (n *Network) site(s *grid.Site) injector {
	in := n.injector(s.Bus, s.Nodes(), s.KV)
	if s.Rotating() {
		baseOhm := 1000 * s.KV * s.KV / s.KVA
		var y0 complex128
		if s.X0PU > 0 {
			y0 = 1 / scale(complex(cmp.Or(s.R0PU, s.RPU), s.X0PU), baseOhm)
		}
		n.backWith(&in, 1/scale(complex(s.RPU, s.XPU), baseOhm), y0, s.KV)
	}
	return in
}

// injector connects to three phases, or across two nodes.
func (n *Network) injector(bus int, nodes []grid.Node, kv float64) injector {
	in := injector{nodes: nodes, rows: [3]int32{n.ground, n.ground, n.ground}}
	for i, node := range nodes {
		in.rows[i] = n.row(bus, node)
	}
	if len(nodes) == 3 {
		in.pattern, in.perVolt = positiveSequence(), 1/(1000*kv*math.Sqrt(3))
	} else {
		in.pattern, in.perVolt = [3]complex128{1, -1}, 1/(1000*kv)
	}
	return in
}

// backWith makes an injector a voltage behind the given sequence admittances.
func (n *Network) backWith(in *injector, y1, y0 complex128, kv float64) {
	if len(in.nodes) == 3 {
		in.y, in.shortCircuitA = balanced(y1, y0), scale(y1, 1000*kv/math.Sqrt(3))
	} else {
		in.y, in.shortCircuitA = block{{y1, -y1}, {-y1, y1}}, scale(y1, 1000*kv)
	}
	for i := range in.nodes {
		for j := range in.nodes {
			n.couple(&in.stamp, in.rows[i], in.rows[j], in.y[i][j])
		}
	}
}

func (in *injector) inject(into []complex128, amps complex128) {
	for i, row := range in.rows {
		into[row] += in.pattern[i] * amps
	}
}

func (in *injector) amps(injected complex128) [3]complex128 {
	return [3]complex128{in.pattern[0] * injected, in.pattern[1] * injected, in.pattern[2] * injected}
}
