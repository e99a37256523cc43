package grid

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// Node is one terminal of a bus.
type Node int

// The nodes of a bus. The two legs of a centre-tapped secondary are A and B.
const (
	Ground Node = iota
	A
	B
	C
	// Neutral is a star point that is not solidly grounded. The nodes after it, up to LastNode,
	// are further ones, for equipment on one bus whose star points are not joined.
	Neutral
	LastNode Node = 15
)

// IsPhase says whether the node is A, B or C.
func (n Node) IsPhase() bool { return n >= A && n <= C }

// ThreePhase returns the nodes A, B and C.
func ThreePhase() []Node { return []Node{A, B, C} }

// Leg is the two nodes of a bus that a coil or a load lies between.
type Leg [2]Node

// BetweenPhases says whether neither end of the leg is ground or a star point.
func (l Leg) BetweenPhases() bool { return l[0].IsPhase() && l[1].IsPhase() }

// Wye returns legs from each phase to a star point, which is Ground or Neutral.
func Wye(star Node) []Leg { return []Leg{{A, star}, {B, star}, {C, star}} }

// Delta returns the legs AB, BC and CA, whose voltages lead those of a wye by 30 degrees.
func Delta() []Leg { return []Leg{{A, B}, {B, C}, {C, A}} }

// Bus is a point of the network. It has the nodes that something connects to.
type Bus struct {
	// Name is unique among buses.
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
	// Name is unique among conductors.
	Name string `toml:"name"`
	// ROhmPerKm and XOhmPerKm are full symmetric matrices, for 1 to 4 wires.
	ROhmPerKm [][]float64 `toml:"r_ohm_per_km"`
	XOhmPerKm [][]float64 `toml:"x_ohm_per_km"`
	// BMicroSPerKm is the charging susceptance, if any.
	BMicroSPerKm [][]float64 `toml:"b_us_per_km,omitempty"`
	// OutageRFactor multiplies the resistances in the weakest case, when the wire is hot; 0 stands for 1.
	OutageRFactor float64 `toml:"outage_r_factor,omitempty"`
	// WithstandKA is the current that damages a phase's wire in one second, or 0 if that is not known.
	WithstandKA float64 `toml:"withstand_ka,omitempty"`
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
	// Name is unique among lines.
	Name      string `toml:"name"`
	From      int    `toml:"-"`
	To        int    `toml:"-"`
	Conductor int    `toml:"-"`
	// LengthKm is its length. A line of up to 1 m counts as a switch.
	LengthKm float64 `toml:"length_km"`
	// Nodes gives the node of each of the conductor's wires. ToNodes is set only where they differ at the `to` end.
	Nodes   []Node `toml:"nodes"`
	ToNodes []Node `toml:"to_nodes,omitempty"`
	// Open says that it is normally isolated at both ends, as a tie is. A line that is live from one end is given as a closed line to a
	// bus of its own, and an open switch from there.
	Open bool `toml:"open,omitempty"`
	// Unprotected, if set, is the reason for accepting that no relay covers it.
	Unprotected string `toml:"unprotected,omitempty"`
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
	// Name is unique among transformers.
	Name string `toml:"name"`
	// KVA is the rating of the whole bank, and the base of every percentage.
	KVA float64 `toml:"kva"`
	// XPercent holds the leakage reactance between windings 1-2, then 1-3 and 2-3 if there are three.
	XPercent []float64 `toml:"x_percent"`
	Windings []Winding `toml:"-"`
	// Service says that it supplies customers, so that faults behind it are left to its link. By default that is so if it steps down to
	// 1 kV or less, and no relay, tie or source lies behind it. Every other secondary must be protected by relays.
	Service *bool `toml:"service,omitempty"`
	// Link is the fuse in each of its primary leads, such as "25K". The default is the K link for twice its rated current.
	Link protection.Link `toml:"link,omitempty"`
	// Auto makes it an autotransformer: the first winding's coils end on the second's star point, though its legs say node 0.
	Auto bool `toml:"auto,omitempty"`
	// OwnZero replaces the zero sequence that follows from the legs, as for a three-legged core or a zigzag. It is then a star of
	// impedances: `zero` from each winding that passes zero sequence, and ZeroGround from the centre to ground. Each has `r_percent` and
	// `x_percent`.
	OwnZero    bool       `toml:"own_zero,omitempty"`
	ZeroGround *Impedance `toml:"zero_ground,omitempty"`
}

// Impedance is an arm of a transformer's star, on the bank's rating. It may be negative.
type Impedance struct {
	RPercent float64 `toml:"r_percent"`
	XPercent float64 `toml:"x_percent"`
}

// Winding is one side of a transformer. The order and sense of its legs set the vector group:
// a centre-tapped secondary is two windings, {A, Ground} and {Ground, B}.
type Winding struct {
	Bus int `toml:"-"`
	// Legs has one coil for each unit of the bank.
	Legs []Leg `toml:"-"`
	// CoilKV is the voltage across one coil, tap included.
	CoilKV float64 `toml:"coil_kv"`
	// RPercent is its resistance, on the bank's rating.
	RPercent float64 `toml:"r_percent"`
	// Zero is its arm of the star, in a bank with `own_zero`.
	Zero *Impedance `toml:"zero,omitempty"`
}

// Source is the transmission grid seen from a bus: balanced voltages behind an impedance.
type Source struct {
	// Name is unique among sources.
	Name string `toml:"name"`
	Bus  int    `toml:"-"`
	// KV is the line-to-line voltage behind the impedance, and AngleDeg its angle, by default 0.
	KV       float64 `toml:"kv"`
	AngleDeg float64 `toml:"angle_deg,omitempty"`
	// R1Ohm and X1Ohm are its impedance in the positive sequence, and R0Ohm and X0Ohm that in the zero sequence.
	R1Ohm float64 `toml:"r1_ohm"`
	X1Ohm float64 `toml:"x1_ohm"`
	R0Ohm float64 `toml:"r0_ohm"`
	X0Ohm float64 `toml:"x0_ohm"`
	// OutageFactor multiplies the impedance while one of its transformers is lost; 0 if it has no spare.
	OutageFactor float64 `toml:"outage_factor,omitempty"`
	// Outage gives the four impedances of that weakest case, where one factor will not do.
	Outage *Sequences `toml:"outage,omitempty"`
}

// Sequences is an impedance in the positive and the zero sequence.
type Sequences struct {
	R1Ohm float64 `toml:"r1_ohm"`
	X1Ohm float64 `toml:"x1_ohm"`
	R0Ohm float64 `toml:"r0_ohm"`
	X0Ohm float64 `toml:"x0_ohm"`
}

// Impedance is the source's, normally or in the outage case.
func (s *Source) Impedance(outage bool) (z1, z0 complex128) {
	if o := s.Outage; outage && o != nil {
		return complex(o.R1Ohm, o.X1Ohm), complex(o.R0Ohm, o.X0Ohm)
	}
	z1, z0 = complex(s.R1Ohm, s.X1Ohm), complex(s.R0Ohm, s.X0Ohm)
	if outage && s.OutageFactor > 0 {
		return z1 * complex(s.OutageFactor, 0), z0 * complex(s.OutageFactor, 0)
	}
	return z1, z0
}

// Load is a constant impedance, shared evenly by its legs.
type Load struct {
	// Name is unique among loads.
	Name string `toml:"name"`
	Bus  int    `toml:"-"`
	Legs []Leg  `toml:"-"`
	// KW is drawn in all, at peak.
	KW float64 `toml:"-"`
	// KVAr is the reactive power that it draws in all, at peak.
	KVAr float64 `toml:"kvar"`
	// LegKV is the voltage across each leg at which it draws its stated power.
	LegKV float64 `toml:"leg_kv"`
	// ConnectedKVA is the rating of its transformers, where the grid does not have those. It sets their inrush, if it is above the load.
	ConnectedKVA float64 `toml:"connected_kva,omitempty"`
	// Customers is how many it supplies. The default is one for every 4 kW.
	Customers int `toml:"customers,omitempty"`
	// Profile names the loads that rise and fall with it, apart from those of other profiles.
	Profile string `toml:"profile,omitempty"`
	// StartKVA makes it a motor, and is what that draws with its rotor at rest. StartS is for how long, by default 10 s.
	StartKVA float64 `toml:"start_kva,omitempty"`
	StartS   float64 `toml:"start_s,omitempty"`
}

// UsualStartS is long enough for a pump or a compressor to reach its speed.
const UsualStartS = 10

// Served is the load's customers or, if they are not known, one for every 4 kW.
func (l *Load) Served() float64 {
	if l.Customers > 0 {
		return float64(l.Customers)
	}
	return max(l.KW, 0) / 4
}

// Grounding is a path for zero sequence alone, from a bus's three phases to a node: a zigzag or
// wye-delta grounding bank, or the core of a three-legged transformer.
type Grounding struct {
	// Name is unique among grounding banks.
	Name string `toml:"name"`
	Bus  int    `toml:"-"`
	// Star is the node that it leads to: ground by default, or a star point.
	Star Node `toml:"star,omitempty"`
	// R0Ohm and X0Ohm are its zero-sequence impedance.
	R0Ohm float64 `toml:"r0_ohm"`
	X0Ohm float64 `toml:"x0_ohm"`
}

// Shunt is a fixed impedance in each leg: a capacitor (negative XOhm), a reactor, a neutral
// grounding impedance or a magnetising branch.
type Shunt struct {
	// Name is unique among shunts.
	Name string `toml:"name"`
	Bus  int    `toml:"-"`
	Legs []Leg  `toml:"-"`
	// ROhm and XOhm are the impedance in each leg. A capacitor's reactance is negative.
	ROhm float64 `toml:"r_ohm"`
	XOhm float64 `toml:"x_ohm"`
	// Switched has a plan proven with it both in and out of service. Open says that it is out now.
	Switched bool `toml:"switched,omitempty"`
	Open     bool `toml:"open,omitempty"`
}
