package opendss

import (
	"math"

	"github.com/epochrelay/epochrelay/internal/physics/importer/script"
	"github.com/epochrelay/epochrelay/internal/physics/importer/wires"
)

const metresPerKft = 304.8

// metres reads a unit of length. It is 0 for none.
func metres(p script.Property) float64 {
	if p.Word() == "m" || p.Word() == "" {
		return map[string]float64{"m": 1}[p.Word()]
	}
	return []float64{0, 1609.344, metresPerKft, 1000, 1, 0.3048, 0.3048, 0.0254, 0.01, 0.001}[p.Choice(
		"none", "mi", "kft", "km", "me", "ft", "feet", "in", "cm", "mm")]
}

// construction is the data for one unit of length, by sequence or as matrices, that lines and line codes share.
type construction struct {
	name   string
	phases int
	// unitM is the unit of length in metres, or 0 if none is named.
	unitM float64

	z1, z0 complex128
	c1, c0 float64 // nanofarads
	// z and c are nil while the sequence values hold.
	z, c             wires.Matrix
	capacitanceGiven bool

	// The earth return's part of z, for use at another frequency.
	frequencyHz, earthR, earthX, resistivity float64
}

func (b *builder) defaultConstruction(name string) construction {
	return construction{
		name: name, phases: 3, z1: complex(0.058, 0.1206), z0: complex(0.1784, 0.4047), c1: 3.4, c0: 1.6,
		frequencyHz: b.script.FrequencyHz, earthR: 0.01805, earthX: 0.155081, resistivity: 100,
	}
}

func (c *construction) matrices() (z, capacitance wires.Matrix) {
	switch {
	case c.z != nil:
		return c.z, c.c
	case c.phases == 1:
		return wires.Matrix{{c.z1}}, wires.Matrix{{complex(c.c1, 0)}}
	}
	return wires.Sequence(c.phases, c.z1, c.z0), wires.Sequence(c.phases, complex(c.c1, 0), complex(c.c0, 0))
}

// set applies a property that lines and line codes share, and reports whether it was impedance data.
func (c *construction) set(p script.Property) bool {
	switch p.Name {
	case "rg":
		c.earthR = p.Number()
	case "xg":
		c.earthX = p.Number()
	case "rho":
		c.resistivity = p.Positive()
	case "basefreq":
		c.frequencyHz = p.Positive()
	case "rmatrix", "xmatrix", "cmatrix":
		c.setMatrix(p)
		return true
	case "r1", "x1", "r0", "x0", "c1", "c0", "b1", "b0":
		c.setSequence(p)
		return true
	}
	return false
}

func (c *construction) setSequence(p script.Property) {
	z, capacitance := &c.z1, &c.c1
	if p.Name[1] == '0' {
		z, capacitance = &c.z0, &c.c0
	}
	switch c.z, c.c = nil, nil; p.Name[0] {
	case 'c':
		*capacitance, c.capacitanceGiven = p.Number(), true
	case 'b': // microsiemens
		*capacitance, c.capacitanceGiven = p.Number()*1000/(2*math.Pi*c.frequencyHz), true
	default:
		setPart(z, p)
	}
}

func (c *construction) setMatrix(p script.Property) {
	c.z, c.c = c.matrices()
	values, was := p.Matrix(c.phases), c.z
	switch p.Name {
	case "rmatrix":
		c.z = wires.Fill(c.phases, func(i, j int) complex128 { return complex(values[i][j], imag(was[i][j])) })
	case "xmatrix":
		c.z = wires.Fill(c.phases, func(i, j int) complex128 { return complex(real(was[i][j]), values[i][j]) })
	default:
		c.c = wires.Fill(c.phases, func(i, j int) complex128 { return complex(values[i][j], 0) })
	}
}

// ground eliminates a wire that is grounded at both ends.
func (c *construction) ground(wire int) {
	z, capacitance := c.matrices()
	c.z, c.c, c.phases = z.Kron(wire), capacitance.Without(wire), c.phases-1
}

// at returns the series impedance and the shunt admittance at the circuit's frequency.
func (c *construction) at(frequencyHz float64) (z, y wires.Matrix) {
	given, capacitance := c.matrices()
	ratio := frequencyHz / c.frequencyHz
	shallower := 0.5 * math.Log(ratio) * c.earthX / math.Log(658.5*math.Sqrt(c.resistivity/c.frequencyHz))
	z = wires.Fill(c.phases, func(i, j int) complex128 {
		return complex(real(given[i][j])+c.earthR*(ratio-1), (imag(given[i][j])-shallower)*ratio)
	})
	return z, capacitance.Scaled(complex(0, 2e-9*math.Pi*frequencyHz))
}

func (b *builder) lineCode(o *script.Object) construction {
	if known := b.codes[o]; known != nil {
		return *known
	}
	c := b.defaultConstruction(o.Name)
	neutral := c.phases
	for _, p := range o.Properties {
		switch p.Name {
		case "nphases":
			c.phases, c.z, c.c = p.Int(1, maxWires), nil, nil
			neutral = c.phases
		case "units":
			c.unitM = metres(p)
		case "neutral":
			neutral = p.Int(0, c.phases)
		case "kron":
			if p.Bool() && c.z != nil && c.phases > 1 && neutral > 0 {
				c.ground(neutral - 1)
				neutral = 0
			}
		case "c0": // unlike the others, it does not bring back the sequence values
			c.c0 = p.Number()
		default:
			c.set(p)
		}
	}
	b.codes[o] = &c
	return c
}
