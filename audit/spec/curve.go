package spec

import (
	"math"
	"strings"
)

// Settings is one group.
type Settings struct {
	Phase, Ground element
	ReversePhase  element `json:"reverse_phase"`
	ReverseGround element `json:"reverse_ground"`
	Fuse          bool
	Reclosing     struct {
		OpenS []float64 `json:"open_s"`
	}
}

// Recloses reports whether the group closes again after a trip.
func (s *Settings) Recloses() bool { return s.Trips() && len(s.Reclosing.OpenS) > 0 }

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
	AdderS    float64 `json:"adder_s"`
	// The curve goes flat somewhere between these multiples of pickup.
	FlatAt   float64 `json:"flat_at"`
	FlatUpTo float64 `json:"flat_up_to"`
	Stages   []stage
	Table    *table
}

type stage struct {
	PickupA float64 `json:"pickup_a"`
	DelayS  float64 `json:"delay_s"`
}

// Edge is a side of the band that a group's settings leave open.
type Edge bool

// A primary is judged by its slow edge, and a backup by its fast one.
const (
	Fast Edge = false
	Slow Edge = true
)

// Trips reports whether the group has any element.
func (s *Settings) Trips() bool {
	return s.Phase.PickupA+s.Ground.PickupA+s.ReversePhase.PickupA+s.ReverseGround.PickupA > 0
}

// OperateS is when a group would trip at steady currents, or +Inf. It is NaN for an unknown curve.
func (s *Settings) OperateS(a Amps, edge Edge) float64 {
	if s.Fuse {
		a = Amps{Phase: max(a.Phase, a.ReversePhase), Ground: max(a.Ground, a.ReverseGround)}
	}
	return min(s.Phase.operateS(a.Phase, edge), s.Ground.operateS(a.Ground, edge),
		s.ReversePhase.operateS(a.ReversePhase, edge), s.ReverseGround.operateS(a.ReverseGround, edge))
}

// curves gives A, B and p of docs/reference/grid.md.
var curves = map[string][3]float64{
	"iec-si": {0.14, 0, 0.02}, "iec-vi": {13.5, 0, 1}, "iec-ei": {80, 0, 2}, "iec-lti": {120, 0, 1},
	"ieee-mi": {0.0515, 0.114, 0.02}, "ieee-vi": {19.61, 0.491, 2}, "ieee-ei": {28.2, 0.1217, 2},
	"u1": {0.0104, 0.0226, 0.02}, "u2": {5.95, 0.18, 2}, "u3": {3.88, 0.0963, 2}, "u4": {5.67, 0.0352, 2}, "u5": {0.00342, 0.00262, 0.02},
	"definite": {0, 1, 0}, "fuse-k": {4.8, 0, 2}, "fuse-t": {13.125, 0, 2},
}

func (e *element) operateS(amps float64, edge Edge) float64 {
	if e.PickupA == 0 || amps < e.PickupA {
		return math.Inf(1)
	}
	if e.melts() && edge == Slow && (e.Table == nil || e.Table.Clearing == nil) {
		const spread, arcingS = 1.2, 0.8 / 60
		return e.operateS(amps/spread, Fast) + arcingS
	}
	seconds := e.TMS*e.unitS(amps/e.PickupA, edge) + e.AdderS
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

// unitS is the curve's time with a TMS of 1.
func (e *element) unitS(multiple float64, edge Edge) float64 {
	c, known := curves[e.Curve]
	switch {
	case e.Table != nil:
		return e.Table.unitS(multiple, edge)
	case !known:
		return math.NaN()
	case c[0] == 0:
		return c[1]
	}
	return c[1] + c[0]/(math.Pow(min(multiple, e.flat(edge)), c[2])-1)
}

// flat is the multiple of pickup from which the curve falls no further.
func (e *element) flat(edge Edge) float64 {
	switch {
	case e.melts():
		return math.Inf(1)
	case e.FlatAt == 0:
		return 30
	case edge == Fast:
		return max(e.FlatAt, e.FlatUpTo)
	}
	return e.FlatAt
}

func (e *element) melts() bool {
	if e.Table != nil {
		return e.Table.Fuse
	}
	return strings.HasPrefix(e.Curve, "fuse")
}

// Melts reports whether the device is a fuse.
func (s *Settings) Melts() bool { return s.Phase.melts() }

// DueMarginS is how far a backup that takes so long must trail a primary.
func DueMarginS(primary, backup *Settings, backupS float64) float64 {
	switch {
	case !primary.Phase.melts():
		return MarginS
	case backup.Phase.melts():
		return 0.25 * backupS
	}
	return 0.12
}
