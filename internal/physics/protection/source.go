package protection

import (
	"cmp"
	"math"
)

// SourceTrips is what stops a site's own infeed. Levels are per unit of its rating, and 0 turns one off.
type SourceTrips struct {
	// PhasePU is the phase current above which it trips, after PhaseS.
	PhasePU float64 `toml:"phase_pu,omitempty"`
	PhaseS  float64 `toml:"phase_s,omitempty"`
	// ResidualPU is the residual current above which it trips, after ResidualS.
	ResidualPU float64 `toml:"residual_pu,omitempty"`
	ResidualS  float64 `toml:"residual_s,omitempty"`
	// UndervoltagePU is the voltage below which it trips, after UndervoltageS.
	UndervoltagePU float64 `toml:"undervoltage_pu,omitempty"`
	UndervoltageS  float64 `toml:"undervoltage_s,omitempty"`
	// IslandedS is the longest that it runs on once it is cut off from the grid; 0 stands for 2 s.
	IslandedS float64 `toml:"islanded_s,omitempty"`
}

// Infeed is what a site measures, per unit: its largest phase current, its residual current,
// and its lowest voltage between phases or to ground.
type Infeed struct {
	Phase, Residual, Voltage float64
}

// Time is how long the site keeps up a steady infeed before its own elements stop it, or +Inf.
func (t *SourceTrips) Time(in Infeed) float64 {
	seconds := math.Inf(1)
	if t.PhasePU > 0 && in.Phase >= t.PhasePU {
		seconds = t.PhaseS
	}
	if t.ResidualPU > 0 && in.Residual >= t.ResidualPU {
		seconds = min(seconds, t.ResidualS)
	}
	if in.Voltage < t.UndervoltagePU {
		seconds = min(seconds, t.UndervoltageS)
	}
	return seconds
}

// RunOnS is the longest that a site which is not forming an island runs on without the grid.
func (t *SourceTrips) RunOnS() float64 { return cmp.Or(t.IslandedS, 2) }
