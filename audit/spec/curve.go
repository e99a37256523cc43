package spec

import "math"

// Settings is one group.
type Settings struct {
	Phase, Ground element
	ReversePhase  element `json:"reverse_phase"`
	ReverseGround element `json:"reverse_ground"`
	Fuse          bool
}

// Amps is what a relay's four elements measure.
type Amps struct {
	Phase         float64 `json:"phase_a,omitzero"`
	Ground        float64 `json:"ground_a,omitzero"`
	ReversePhase  float64 `json:"reverse_phase_a,omitzero"`
	ReverseGround float64 `json:"reverse_ground_a,omitzero"`
}

type element struct {
	Curve     string
	PickupA   float64 `json:"pickup_a"`
	TMS       float64
	BackstopS float64 `json:"backstop_s"`
	Stages    []stage
}

type stage struct {
	PickupA float64 `json:"pickup_a"`
	DelayS  float64 `json:"delay_s"`
}

// OperateS is when a group would trip at steady currents, or +Inf. It is NaN for an unknown curve.
func (s *Settings) OperateS(a Amps) float64 {
	if s.Fuse {
		a = Amps{Phase: max(a.Phase, a.ReversePhase), Ground: max(a.Ground, a.ReverseGround)}
	}
	return min(s.Phase.operateS(a.Phase), s.Ground.operateS(a.Ground),
		s.ReversePhase.operateS(a.ReversePhase), s.ReverseGround.operateS(a.ReverseGround))
}

func (e *element) operateS(amps float64) float64 {
	if e.PickupA == 0 || amps < e.PickupA {
		return math.Inf(1)
	}
	seconds := e.TMS * unitS(e.Curve, amps/e.PickupA)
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

// unitS has the IEC 60255 and IEEE C37.112 curves, flat above 30 times pickup, and the two fuses.
func unitS(curve string, multiple float64) float64 {
	m := min(multiple, 30)
	switch curve {
	case "iec-si":
		return 0.14 / (math.Pow(m, 0.02) - 1)
	case "iec-vi":
		return 13.5 / (m - 1)
	case "iec-ei":
		return 80 / (m*m - 1)
	case "iec-lti":
		return 120 / (m - 1)
	case "ieee-mi":
		return 0.0515/(math.Pow(m, 0.02)-1) + 0.114
	case "ieee-vi":
		return 19.61/(m*m-1) + 0.491
	case "ieee-ei":
		return 28.2/(m*m-1) + 0.1217
	case "definite":
		return 1
	case "fuse-k":
		return 0.1 * (7*7 - 1) / (multiple*multiple - 1)
	case "fuse-t":
		return 0.1 * (11.5*11.5 - 1) / (multiple*multiple - 1)
	}
	return math.NaN()
}
