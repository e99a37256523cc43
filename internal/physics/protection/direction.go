package protection

import (
	"math"
	"math/cmplx"
)

// Currents is what each of a relay's elements sees, in amps: the largest phase current in each
// direction, and the residual current in the direction that it takes.
type Currents struct {
	Phase         float64 `json:"phase,omitempty"`
	Ground        float64 `json:"ground,omitempty"`
	ReversePhase  float64 `json:"reverse_phase,omitempty"`
	ReverseGround float64 `json:"reverse_ground,omitempty"`
}

// Phasors is what a relay measures on each phase: amps forward, and volts to ground.
type Phasors struct {
	I, V [3]complex128
	// Prefault is the voltage in the relay's memory, which a close fault cannot collapse.
	Prefault [3]complex128
}

// Currents decides each current's direction. A phase current is judged against that phase's
// remembered voltage, and the residual current against minus the residual voltage.
func (p Phasors) Currents() Currents {
	var c Currents
	for phase, current := range p.I {
		if Forward(current, p.Prefault[phase]) {
			c.Phase = max(c.Phase, Magnitude(current))
		} else {
			c.ReversePhase = max(c.ReversePhase, Magnitude(current))
		}
	}
	residual := p.I[0] + p.I[1] + p.I[2]
	// The change in residual voltage is the fault's doing. On a lateral of one or two phases
	// the residual voltage itself is large at all times.
	change := p.V[0] + p.V[1] + p.V[2] - (p.Prefault[0] + p.Prefault[1] + p.Prefault[2])
	polarising := -change
	if change == 0 {
		polarising = p.heaviestPhaseVoltage()
	}
	if Forward(residual, polarising) {
		c.Ground = Magnitude(residual)
	} else {
		c.ReverseGround = Magnitude(residual)
	}
	return c
}

// heaviestPhaseVoltage polarises the residual current of an unbalanced load.
func (p Phasors) heaviestPhaseVoltage() complex128 {
	heaviest := 0
	for phase, current := range p.I {
		if Magnitude(current) > Magnitude(p.I[heaviest]) {
			heaviest = phase
		}
	}
	return p.Prefault[heaviest]
}

// Forward says whether a current lies within 90 degrees of the characteristic angle, which
// lags the polarising voltage by 45 degrees.
func Forward(current, polarising complex128) bool {
	relative := current * cmplx.Conj(polarising)
	return real(relative) >= imag(relative)
}

// Magnitude is a phasor's size, without cmplx.Abs's cost of guarding against overflow.
func Magnitude(z complex128) float64 { return math.Sqrt(real(z)*real(z) + imag(z)*imag(z)) }
