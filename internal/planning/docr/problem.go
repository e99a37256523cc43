// Package docr solves the classic directional overcurrent relay problem: from tables of fault
// currents, choose each relay's plug and time multiplier so that every backup keeps its margin
// and the total primary time is least. Pairs may form loops, as they do in meshed systems.
package docr

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// MaxPlugs is the largest number of plug settings to choose from.
const MaxPlugs = 1000

// Relay is one directional relay. Its time at OwnFaultA counts in the total.
//
// `--relays` has a row for each relay, with the columns `relay`, `ct_ratio` and `own_fault_a`. Its time at that current counts in
// the total.
//
//reference:optimise Input
type Relay struct {
	Name               string
	CTRatio, OwnFaultA float64
}

// Pair is one fault that Backup must clear later than Primary. Both index the relays.
//
// `--pairs` has a row for each fault and backup, with the columns `primary`, `backup`, `primary_fault_a` and `backup_fault_a`.
// Repeat a pair for other faults or configurations.
//
//reference:optimise Input
type Pair struct {
	Primary, Backup   int
	PrimaryA, BackupA float64
}

// Problem is a system and the settings that its relays can take.
type Problem struct {
	Relays  []Relay
	Pairs   []Pair
	Curve   protection.Curve
	MarginS float64
	// PlugsA are in secondary amps.
	PlugsA []float64
	// TMSStep is 0 for a continuous multiplier. Steps count from MinTMS.
	MinTMS, MaxTMS, TMSStep float64
}

// Setting is the answer for one relay.
type Setting struct {
	Relay string  `json:"relay"`
	PlugA float64 `json:"plug_a"`
	TMS   float64 `json:"tms"`
	TimeS float64 `json:"time_s"`
}

// Solution is the best set of settings found, and how good it is proven to be.
type Solution struct {
	// TotalS is the sum of the relays' own operate times.
	TotalS float64 `json:"total_s"`
	// Settings has each `relay`, with its `plug_a`, `tms` and `time_s`.
	Settings []Setting `json:"settings"`
	// No settings that keep the margin have a total below BoundS. Gap is 1 - BoundS/TotalS.
	BoundS float64 `json:"bound_s"`
	Gap    float64 `json:"gap"`
	// Optimal says that no allowed settings are faster by more than 0.1 µs.
	Optimal bool `json:"optimal"`
	// Nodes counts the subproblems that the proof examined.
	Nodes int `json:"nodes"`
}

// ErrInfeasible means that no allowed settings keep every margin.
//
// Exit status 1 means that no settings keep every margin, and 3 that time ran out before any were found.
//
//reference:optimise Output
var ErrInfeasible = errors.New("no allowed settings keep every margin")

func (p *Problem) validate() error {
	positive := func(x float64) bool { return x > 0 && !math.IsInf(x, 0) }
	switch {
	case !slices.Contains(protection.Curves(), p.Curve):
		return fmt.Errorf("curve %q is not one of %v", p.Curve, protection.Curves())
	case !positive(p.MarginS):
		return errors.New("the margin must be above zero")
	case !positive(p.MinTMS) || !positive(p.MaxTMS) || p.MaxTMS < p.MinTMS || p.TMSStep != 0 && !positive(p.TMSStep):
		return errors.New("the multiplier's range must be above zero, with its least value first")
	case len(p.PlugsA) == 0 || len(p.PlugsA) > MaxPlugs:
		return fmt.Errorf("give from 1 to %d plugs", MaxPlugs)
	case slices.ContainsFunc(p.PlugsA, func(plug float64) bool { return !positive(plug) }):
		return errors.New("every plug must be above zero")
	case len(p.PlugsA)*(len(p.Relays)+2*len(p.Pairs)) > 20_000_000:
		return errors.New("too large: plugs x (relays + 2 x pairs) is limited to 20 million")
	}
	return nil
}

// unitTimes returns a relay's time at a current for each plug, at a multiplier of 1.
// The curve is not flattened at high multiples: the classic problem does not do so.
//
// A plug is allowed only if the relay picks up on every current that the tables give it. `--curve` is any IEC or IEEE inverse curve,
// and is not flattened at high currents.
//
//reference:optimise Input
func (p *Problem) unitTimes(relay int, amps float64) []float64 {
	times := make([]float64, len(p.PlugsA))
	a, b, power := p.Curve.Constants()
	for i, plug := range p.PlugsA {
		times[i] = math.Inf(1)
		if multiple := amps / (p.Relays[relay].CTRatio * plug); multiple > 1 {
			times[i] = a/(math.Pow(multiple, power)-1) + b
		}
	}
	return times
}

// allowed returns the least multiplier that a relay can take at or above tms, or +Inf.
func (p *Problem) allowed(tms float64) float64 {
	const dust = 1e-12
	if p.TMSStep > 0 {
		tms = p.MinTMS + p.TMSStep*math.Ceil((tms-p.MinTMS)/p.TMSStep)
		tms = math.Round(tms*1e12) / 1e12 // so that 0.1 + 2 x 0.1 prints as 0.3
	}
	if tms > p.MaxTMS+dust {
		return math.Inf(1)
	}
	return tms
}
