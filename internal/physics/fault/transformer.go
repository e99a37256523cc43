package fault

import (
	"cmp"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// coupler is given the current into one row for a volt at another.
type coupler func(row, column int32, siemens complex128)

func (n *Network) addTransformer(t *grid.Transformer) {
	n.coupleTransformer(t, func(row, column int32, siemens complex128) { n.couple(&n.transformers, row, column, siemens) })
}

// Transformer gives the currents into a transformer's primary leads.
func (r *Result) Transformer(transformer int) [3]complex128 {
	g := r.solver.part.Grid
	return r.Leads(transformer, g.Primary(&g.Transformers[transformer]).Bus)
}

// Leads gives the currents into a transformer from one of its buses.
func (r *Result) Leads(transformer, bus int) (amps [3]complex128) {
	t, leads := &r.solver.part.Grid.Transformers[transformer], r.solver.phaseRows(bus)
	r.solver.coupleTransformer(t, func(row, column int32, siemens complex128) {
		if phase := slices.Index(leads[:], row); phase >= 0 && row != r.solver.ground {
			amps[phase] += siemens * r.volts(column)
		}
	})
	return amps
}

func (n *Network) coupleTransformer(t *grid.Transformer, couple coupler) {
	y := windingAdmittance(t)
	units := len(t.Windings[0].Legs)
	unitVA := 1000 * t.KVA / float64(units)
	if t.OwnZero {
		n.coupleOwnZero(t, unitVA, couple)
	}
	for unit := range units {
		for i, in := range t.Windings {
			coil := n.coil(t, i, unit)
			for j, across := range t.Windings {
				base := unitVA / (1e6 * in.CoilKV * across.CoilKV)
				couple.branches(coil, n.coil(t, j, unit), scale(y[i][j], base))
				for other := 0; t.OwnZero && other < units; other++ { // takes the legs' zero sequence out again
					couple.branches(coil, n.coil(t, j, other), scale(y[i][j], -base/3))
				}
			}
			// A millionth of the rating to ground keeps an ungrounded winding's voltages centred.
			for _, row := range coil {
				couple(row, row, complex(1e-6*unitVA/(1e6*in.CoilKV*in.CoilKV)/2, 0))
			}
		}
	}
}

// coil gives the rows that a unit's winding lies between.
func (n *Network) coil(t *grid.Transformer, winding, unit int) [2]int32 {
	rows := n.branch(t.Windings[winding].Bus, t.Windings[winding].Legs[unit])
	if t.Auto && winding == 0 {
		rows[1] = n.coil(t, 1, unit)[1]
	}
	return rows
}

// windingAdmittance relates the windings' currents to their voltages, per unit.
func windingAdmittance(t *grid.Transformer) (y block) {
	between := func(i, j int) complex128 {
		if i == j {
			return 0
		}
		return complex(t.Windings[i].RPercent+t.Windings[j].RPercent, t.XPercent[i+j-1]) / 100
	}
	// Each loop runs from the first winding to one of the others.
	loops := len(t.Windings) - 1
	var m block
	for i := range loops {
		for j := range loops {
			m[i][j] = (between(0, i+1) + between(0, j+1) - between(i+1, j+1)) / 2
		}
	}
	m.invert(loops)
	for i := range loops {
		for j := range loops {
			y[0][0] += m[i][j]
			y[0][j+1] -= m[i][j]
			y[i+1][0] -= m[i][j]
			y[i+1][j+1] = m[i][j]
		}
	}
	return y
}

// coupleOwnZero gives the star that stands for a bank's zero sequence.
func (n *Network) coupleOwnZero(t *grid.Transformer, unitVA float64, couple coupler) {
	admittance := func(z *grid.Impedance) complex128 {
		const leastPercent = 1e-5
		if z == nil {
			return 0
		}
		return 100 / cmp.Or(complex(z.RPercent, z.XPercent), complex(0, leastPercent))
	}
	total := admittance(t.ZeroGround)
	for _, w := range t.Windings {
		total += admittance(w.Zero)
	}
	if total == 0 {
		return
	}
	for i, in := range t.Windings {
		for j, across := range t.Windings {
			y := -admittance(in.Zero) * admittance(across.Zero) / total
			if i == j {
				y += admittance(in.Zero)
			}
			for _, row := range n.phaseRows(in.Bus) {
				for _, column := range n.phaseRows(across.Bus) {
					couple(row, column, scale(y, unitVA/(3e6*zeroKV(&in)*zeroKV(&across))))
				}
			}
		}
	}
}

// zeroKV is a winding's voltage to ground, which is negative if its coils are reversed.
func zeroKV(w *grid.Winding) float64 {
	switch leg := w.Legs[0]; {
	case leg.BetweenPhases():
		return w.CoilKV / math.Sqrt(3)
	case leg[1].IsPhase():
		return -w.CoilKV
	}
	return w.CoilKV
}
