// Package fault solves load flow and short circuits in the phase domain.
//
// Loads are constant impedances, and sources and machines are voltages behind impedances, so the
// network is linear. Its matrix is factored once for each state. A fault is a correction of rank
// three at most, and inverters are current sources found by iteration.
//
// Every index is the grid's own. Phasors are volts to ground and amps, on phases A, B and C.
package fault

import (
	"fmt"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// Type says which phases a fault joins, and whether it reaches ground.
type Type uint8

// The types. AllPhase grounds every phase that there is at the place.
const (
	ABC Type = iota
	AB
	BC
	CA
	ABG
	BCG
	CAG
	AG
	BG
	CG
	AllPhase
)

// `all-phase` joins every phase that the place has to ground, and `abc` joins three phases clear of ground. In both, `--ohm` lies in
// each phase.
//
//reference:faults Types of fault
var typeNames = [...]string{"abc", "ab", "bc", "ca", "abg", "bcg", "cag", "ag", "bg", "cg", "all-phase"}

// Fault is a short circuit on a line.
type Fault struct {
	Type Type `json:"type"`
	Line int  `json:"line"`
	// At runs from 0, just inside the line's From end, to 1, just inside its To end.
	At float64 `json:"at"`
	// Ohm lies in each phase for ABC and AllPhase, between the phases for two phases alone,
	// and otherwise in the path to ground.
	Ohm float64 `json:"ohm"`
	// OnBus puts it on the bus at the nearer end instead, which can be live while the line is open.
	OnBus bool `json:"on_bus,omitempty"`
}

// Bus is the one at the nearer end of its line.
func (f Fault) Bus(g *grid.Grid) int {
	if f.At > 0.5 {
		return g.Lines[f.Line].To
	}
	return g.Lines[f.Line].From
}

// Place names where it lies.
func (f Fault) Place(g *grid.Grid) string {
	line, bus := g.Lines[f.Line].Name, g.Buses[f.Bus(g)].Name
	if f.OnBus {
		return fmt.Sprintf("bus %s with %s open", bus, line)
	}
	return line + " near " + bus
}

// Types lists the ten types that name their phases.
func Types() []Type { return []Type{ABC, AB, BC, CA, ABG, BCG, CAG, AG, BG, CG} }

// TypesOn lists those of Types for which a line has the phases.
func TypesOn(line *grid.Line) []Type {
	has := line.Phases()
	return slices.DeleteFunc(Types(), func(t Type) bool { return !t.possible(has) })
}

// ParseType reads a type's name, in any letter case.
func ParseType(name string) (Type, error) {
	i := slices.Index(typeNames[:], strings.ToLower(name))
	if i < 0 {
		return 0, fmt.Errorf("fault type %q is none of %s", name, strings.Join(typeNames[:], ", "))
	}
	return Type(i), nil
}

func (t Type) String() string { return typeNames[t] }

// MarshalText gives the type's name.
func (t Type) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText reads the type's name.
func (t *Type) UnmarshalText(text []byte) (err error) {
	*t, err = ParseType(string(text))
	return err
}

// Grounded says whether the fault reaches ground.
func (t Type) Grounded() bool { return t >= ABG }

// Likelihood is the type's usual share of a three-phase line's faults: 60% are from one phase
// to ground, 10% from two, 20% between two phases and 10% between three.
func (t Type) Likelihood() float64 {
	switch t {
	case AG, BG, CG:
		return 0.6 / 3
	case ABG, BCG, CAG:
		return 0.1 / 3
	case AB, BC, CA:
		return 0.2 / 3
	default:
		return 0.1
	}
}

// Joins says whether the fault involves a phase, from 0 for A.
func (t Type) Joins(phase int) bool {
	if t == ABC || t == AllPhase {
		return true
	}
	first := int(t-AB) % 3
	return phase == first || t < AG && phase == (first+1)%3
}

func (t Type) possible(has [3]bool) bool {
	for phase, present := range has {
		if !present && t.Joins(phase) {
			return t == AllPhase
		}
	}
	return true
}

// admittance returns the matrix that turns the voltages before a fault into its currents,
// given the network's impedance at the place. Phases that are missing draw nothing.
//
// In `ab`, `bc` and `ca`, `--ohm` lies between the two phases. In `ag`, `bg` and `cg` it lies in the path to ground. So it does in
// `abg`, `bcg` and `cag`, whose two phases are bolted together.
//
//reference:faults Types of fault
func (t Type) admittance(z *[3][3]complex128, has [3]bool, ohm float64) (y [3][3]complex128) {
	phases := make([]int, 0, 3)
	for phase, present := range has {
		if present && t.Joins(phase) {
			phases = append(phases, phase)
		}
	}
	var own, common float64
	switch t {
	case ABC, AllPhase:
		own = ohm
	case AB, BC, CA:
		own = ohm / 2
	default:
		common = ohm
	}
	var loop block
	for i, p := range phases {
		for j, q := range phases {
			loop[i][j] = z[p][q] + complex(common, 0)
		}
		loop[i][i] += complex(own, 0)
	}
	loop.invert(len(phases))
	if !t.Grounded() {
		loop.float(len(phases))
	}
	for i, p := range phases {
		for j, q := range phases {
			y[p][q] = loop[i][j]
		}
	}
	return y
}
