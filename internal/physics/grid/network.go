package grid

import "slices"

// Node is one terminal of a bus.
type Node int

// The nodes of a bus. The two legs of a centre-tapped secondary are A and B.
const (
	Ground Node = iota
	A
	B
	C
	// Neutral is a star point that is not solidly grounded.
	Neutral
)

// ThreePhase returns the nodes A, B and C.
func ThreePhase() []Node { return []Node{A, B, C} }

// Leg is the two nodes of a bus that a coil or a load lies between.
type Leg [2]Node

// Wye returns legs from each phase to a star point, which is Ground or Neutral.
func Wye(star Node) []Leg { return []Leg{{A, star}, {B, star}, {C, star}} }

// Delta returns the legs AB, BC and CA, whose voltages lead those of a wye by 30 degrees.
func Delta() []Leg { return []Leg{{A, B}, {B, C}, {C, A}} }

// Bus is a point of the network. It has the nodes that something connects to.
type Bus struct {
	Name string `toml:"name"`
	// KV is the nominal line-to-line voltage: the square root of 3 times that to ground,
	// however many phases the bus has.
	KV float64 `toml:"kv"`
	// X and Y place it on a map, in km for generated grids.
	X float64 `toml:"x,omitempty"`
	Y float64 `toml:"y,omitempty"`
}

// Conductor is a line construction: full symmetric matrices, with one row for each wire.
type Conductor struct {
	Name      string      `toml:"name"`
	ROhmPerKm [][]float64 `toml:"r_ohm_per_km"`
	XOhmPerKm [][]float64 `toml:"x_ohm_per_km"`
	// BMicroSPerKm is the charging susceptance, if any.
	BMicroSPerKm [][]float64 `toml:"b_us_per_km,omitempty"`
}

// Transposed returns a three-phase conductor with the given sequence impedances in ohms per km.
func Transposed(name string, z1, z0 complex128) Conductor {
	return Conductor{
		Name:      name,
		ROhmPerKm: Balanced(real(z1), real(z0)),
		XOhmPerKm: Balanced(imag(z1), imag(z0)),
	}
}

// Balanced returns the phase matrix that has the given positive- and zero-sequence values.
func Balanced(positive, zero float64) [][]float64 {
	self, mutual := (zero+2*positive)/3, (zero-positive)/3
	return [][]float64{{self, mutual, mutual}, {mutual, self, mutual}, {mutual, mutual, self}}
}

// Line is a line, a cable, a switch or a series reactor. Its impedance may be zero.
type Line struct {
	Name      string  `toml:"name"`
	From      int     `toml:"-"`
	To        int     `toml:"-"`
	Conductor int     `toml:"-"`
	LengthKm  float64 `toml:"length_km"`
	// Nodes gives the node of each of the conductor's wires. ToNodes is set only where they
	// differ at the To end.
	Nodes   []Node `toml:"nodes"`
	ToNodes []Node `toml:"to_nodes,omitempty"`
	// Open lines are normally isolated at both ends, as ties are.
	Open bool `toml:"open,omitempty"`
}

// NodesAtTo gives the node of each wire at the To end.
func (l *Line) NodesAtTo() []Node {
	if l.ToNodes != nil {
		return l.ToNodes
	}
	return l.Nodes
}

// Phases says which of A, B and C the line has at its From end.
func (l *Line) Phases() (has [3]bool) {
	for phase := range has {
		has[phase] = slices.Contains(l.Nodes, A+Node(phase))
	}
	return has
}

// Transformer is a bank of like single-phase units with two or three windings. A regulator
// is a transformer on a fixed tap.
type Transformer struct {
	Name string `toml:"name"`
	// KVA is the rating of the whole bank, and the base of every percentage.
	KVA float64 `toml:"kva"`
	// XPercent holds the leakage reactance between windings 1-2, then 1-3 and 2-3 if there are three.
	XPercent []float64 `toml:"x_percent"`
	Windings []Winding `toml:"-"`
}

// Winding is one side of a transformer. The order and sense of its legs set the vector group:
// a centre-tapped secondary is two windings, {A, Ground} and {Ground, B}.
type Winding struct {
	Bus int `toml:"-"`
	// Legs has one coil for each unit of the bank.
	Legs []Leg `toml:"legs"`
	// CoilKV is the voltage across one coil, tap included.
	CoilKV   float64 `toml:"coil_kv"`
	RPercent float64 `toml:"r_percent"`
}

// Source is the transmission grid seen from a bus: balanced voltages behind an impedance.
type Source struct {
	Name string `toml:"name"`
	Bus  int    `toml:"-"`
	// KV is the line-to-line voltage behind the impedance.
	KV       float64 `toml:"kv"`
	AngleDeg float64 `toml:"angle_deg,omitempty"`
	R1Ohm    float64 `toml:"r1_ohm"`
	X1Ohm    float64 `toml:"x1_ohm"`
	R0Ohm    float64 `toml:"r0_ohm"`
	X0Ohm    float64 `toml:"x0_ohm"`
	// OutageFactor multiplies the impedance while one of its transformers is lost; 0 if it has no spare.
	OutageFactor float64 `toml:"outage_factor,omitempty"`
}

// Load is a constant impedance, shared evenly by its legs.
type Load struct {
	Name string `toml:"name"`
	Bus  int    `toml:"-"`
	Legs []Leg  `toml:"legs"`
	// KW and KVAr are drawn in all at peak, with LegKV across each leg.
	KW    float64 `toml:"kw"`
	KVAr  float64 `toml:"kvar"`
	LegKV float64 `toml:"leg_kv"`
}

// Shunt is a fixed impedance in each leg: a capacitor (negative XOhm), a reactor, a neutral
// grounding impedance or a magnetising branch.
type Shunt struct {
	Name string  `toml:"name"`
	Bus  int     `toml:"-"`
	Legs []Leg   `toml:"legs"`
	ROhm float64 `toml:"r_ohm"`
	XOhm float64 `toml:"x_ohm"`
}
