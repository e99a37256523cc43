// Package protection models overcurrent relays: their curves, settings and timing.
package protection

import (
	"errors"
	"fmt"
	"math"
)

// Stage is a definite-time stage: it operates after DelayS at or above PickupA.
type Stage struct {
	PickupA float64 `json:"pickup_a" toml:"pickup_a"`
	DelayS  float64 `json:"delay_s"  toml:"delay_s"`
}

// Element is one directional overcurrent element, in primary amps. It operates at the
// earliest of its curve, its stages and its backstop. A zero PickupA turns it off.
type Element struct {
	Curve   Curve   `json:"curve"            toml:"curve"`
	PickupA float64 `json:"pickup_a"         toml:"pickup_a"`
	TMS     float64 `json:"tms"              toml:"tms"`
	Stages  []Stage `json:"stages,omitempty" toml:"stages,omitempty"`
	// BackstopS is the longest that the element stays picked up before it operates; 0 is no limit.
	BackstopS float64 `json:"backstop_s" toml:"backstop_s,omitempty"`
}

// Settings is one setting group. Forward is away from the substation in the normal topology.
type Settings struct {
	Phase         Element `json:"phase,omitzero"          toml:"phase,omitempty"`
	Ground        Element `json:"ground,omitzero"         toml:"ground,omitempty"`
	ReversePhase  Element `json:"reverse_phase,omitzero"  toml:"reverse_phase,omitempty"`
	ReverseGround Element `json:"reverse_ground,omitzero" toml:"reverse_ground,omitempty"`
	// Fuse marks a device with no sense of direction: its forward elements see current either way.
	Fuse bool `json:"fuse,omitempty" toml:"fuse,omitempty"`
}

// Time is the operate time in seconds at a steady current, or +Inf below pickup.
func (e *Element) Time(amps float64) float64 {
	if !e.sees(amps) {
		return math.Inf(1)
	}
	seconds := e.curveTime(amps)
	if e.BackstopS > 0 {
		seconds = min(seconds, e.BackstopS)
	}
	for _, stage := range e.Stages {
		if amps >= stage.PickupA {
			seconds = min(seconds, stage.DelayS)
		}
	}
	return seconds
}

func (e *Element) sees(amps float64) bool { return e.PickupA > 0 && amps >= e.PickupA }

func (e *Element) curveTime(amps float64) float64 {
	unit := e.Curve.Time(amps / e.PickupA)
	if math.IsInf(unit, 1) {
		return unit
	}
	return e.TMS * unit
}

// Time is the earliest operate time of the group's elements at steady currents, or +Inf.
func (s *Settings) Time(c Currents) float64 {
	seconds := math.Inf(1)
	amps := s.seen(c)
	for i, element := range s.elements() {
		seconds = min(seconds, element.Time(amps[i]))
	}
	return seconds
}

func (s *Settings) elements() [4]*Element {
	return [4]*Element{&s.Phase, &s.Ground, &s.ReversePhase, &s.ReverseGround}
}

// seen gives the current for each of the elements.
func (s *Settings) seen(c Currents) [4]float64 {
	if s.Fuse {
		return [4]float64{max(c.Phase, c.ReversePhase), max(c.Ground, c.ReverseGround)}
	}
	return [4]float64{c.Phase, c.Ground, c.ReversePhase, c.ReverseGround}
}

// Validate names the first setting that no relay could take.
func (s *Settings) Validate() error {
	names := [4]string{"phase", "ground", "reverse_phase", "reverse_ground"}
	for i, element := range s.elements() {
		if err := element.validate(); err != nil {
			return fmt.Errorf("%s: %w", names[i], err)
		}
	}
	return nil
}

func (e *Element) validate() error {
	within := func(value, least float64) bool { return value >= least && !math.IsInf(value, 1) }
	switch {
	case e.PickupA == 0 && len(e.Stages) == 0:
		return nil
	case !within(e.PickupA, math.SmallestNonzeroFloat64):
		return errors.New("pickup_a must be above 0")
	case !e.Curve.Known():
		return fmt.Errorf("curve %q is none of %v", e.Curve, append(Curves(), Definite, FuseK, FuseT))
	case !within(e.TMS, math.SmallestNonzeroFloat64):
		return errors.New("tms must be above 0")
	case !within(e.BackstopS, 0):
		return errors.New("backstop_s must be 0 or more")
	}
	for _, stage := range e.Stages {
		if !within(stage.PickupA, e.PickupA) || !within(stage.DelayS, 0) {
			return errors.New("each stage needs a pickup_a no lower than the element's, and a delay_s of 0 or more")
		}
	}
	return nil
}
