package protection

import (
	"cmp"
	"errors"
	"fmt"
	"math"
)

// Stage is a definite-time stage: it operates after DelayS at or above PickupA.
type Stage struct {
	PickupA float64 `json:"pickup_a" toml:"pickup_a"`
	DelayS  float64 `json:"delay_s"  toml:"delay_s"`
}

// Reset says what becomes of a curve's progress below pickup.
type Reset string

// The ways to reset. An element that states none resets at once.
const (
	Instant Reset = "instant"
	// Disk runs back slowly, as an induction disk does, so a recloser's shots add up.
	Disk Reset = "disk"
	// UnknownReset may be either.
	UnknownReset Reset = "unknown"
)

// Element is one directional overcurrent element, in primary amps. It operates at the
// earliest of its curve, its stages and its backstop. A zero PickupA turns it off.
type Element struct {
	// Curve is a built-in curve, or one of the grid's.
	Curve Curve `json:"curve"            toml:"curve"`
	// PickupA is the current from which it times, in primary amps.
	PickupA float64 `json:"pickup_a"         toml:"pickup_a"`
	// TMS is the curve's multiplier or dial.
	TMS float64 `json:"tms"              toml:"tms"`
	// Stages are definite-time stages. Each operates after its `delay_s`, at or above its own `pickup_a`.
	Stages []Stage `json:"stages,omitempty" toml:"stages,omitempty"`
	// BackstopS is the longest that the element stays picked up before it operates; 0 is no limit.
	BackstopS float64 `json:"backstop_s" toml:"backstop_s,omitempty"`

	// Table holds the points of a Curve that is not built in.
	Table *Table `json:"table,omitempty" toml:"-"`
	// AdderS is added to the curve's time, and not to a stage's.
	AdderS float64 `json:"adder_s,omitempty" toml:"adder_s,omitempty"`
	// FlatAt is the multiple of pickup from which a built-in curve is flat. A fixed device that states none has its type's.
	FlatAt float64 `json:"flat_at,omitempty"    toml:"flat_at,omitempty"`
	// FlatUpTo says that the point is only known to lie between FlatAt and this. With neither, it is MaxMultiple.
	FlatUpTo float64 `json:"flat_up_to,omitempty" toml:"-"`
	Reset    Reset   `json:"reset,omitempty"      toml:"-"`

	// narrowed marks one curve out of a fuse's band.
	narrowed bool
}

// Time is the operate time in seconds at a steady current, or +Inf below pickup. Where the
// element is a band, it is a fuse's minimum melt, and a relay's time if it goes flat at FlatAt.
func (e *Element) Time(amps float64) float64 {
	if !e.sees(amps) {
		return math.Inf(1)
	}
	seconds := e.CurveTime(amps)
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

// CurveTime is Time without the stages and the backstop.
func (e *Element) CurveTime(amps float64) float64 {
	var unit float64
	if multiple := amps / e.PickupA; e.Table != nil {
		unit = e.Table.time(multiple)
	} else {
		unit = e.Curve.Formula(min(multiple, e.FlatMultiple()))
	}
	if math.IsInf(unit, 1) {
		return unit
	}
	return e.TMS*unit + e.AdderS
}

// CurveFrom inverts CurveTime: the least current at which the curve operates within a time, or +Inf.
func (e *Element) CurveFrom(seconds float64) float64 {
	if e.PickupA <= 0 || e.CurveTime(math.Inf(1)) > seconds {
		return math.Inf(1)
	}
	unit := (seconds - e.AdderS) / e.TMS
	if e.Table != nil {
		return e.PickupA * min(e.Table.multiple(unit), e.FlatMultiple())
	}
	return e.PickupA * min(e.Curve.multiple(unit), e.FlatMultiple())
}

// FlatMultiple is the multiple of pickup from which CurveTime is flat, or +Inf.
func (e *Element) FlatMultiple() float64 {
	switch {
	case e.IsFuse():
		return math.Inf(1)
	case e.Table != nil:
		return e.Table.Points[len(e.Table.Points)-1][0]
	}
	return cmp.Or(e.FlatAt, MaxMultiple)
}

// IsFuse says whether the element melts.
func (e *Element) IsFuse() bool { return e.Curve.melts() || e.Table != nil && e.Table.Fuse }

// Bounds on settings, far beyond any real one.
const (
	mostA       = 1e7
	mostSeconds = 1e6
)

// MaxStages is the most definite-time stages in an element.
const MaxStages = 16

func (e *Element) validate() error {
	within := func(value, least, most float64) bool { return value >= least && value <= most }
	switch {
	case e.PickupA == 0 && len(e.Stages) == 0:
		return nil
	case !within(e.PickupA, math.SmallestNonzeroFloat64, mostA):
		return errors.New("pickup_a must be above 0, and at most 1e7")
	case !e.Curve.Known() && e.Table == nil:
		return fmt.Errorf("curve %q is none of %v, and no [[curve]] has that name", e.Curve, BuiltIn())
	case !within(e.TMS, math.SmallestNonzeroFloat64, mostSeconds):
		return errors.New("tms must be above 0, and at most 1e6")
	case !within(e.BackstopS, 0, mostSeconds):
		return errors.New("backstop_s must be 0 or more, and at most 1e6")
	case !within(e.AdderS, 0, mostSeconds):
		return errors.New("adder_s must be 0 or more, and at most 1e6")
	case e.FlatAt != 0 && (e.IsFuse() || e.Table != nil):
		return errors.New("flat_at does not apply to a fuse or a tabulated curve")
	case e.FlatAt != 0 && !within(e.FlatAt, 2, 1000) || e.FlatUpTo != 0 && !within(e.FlatUpTo, e.FlatMultiple(), 1000):
		return errors.New("flat_at must be from 2 to 1000")
	case e.Reset != "" && e.Reset != Instant && e.Reset != Disk && e.Reset != UnknownReset:
		return fmt.Errorf("reset %q is none of instant, disk and unknown", e.Reset)
	case len(e.Stages) > MaxStages:
		return fmt.Errorf("there may be %d stages at most", MaxStages)
	}
	for _, stage := range e.Stages {
		if !within(stage.PickupA, e.PickupA, mostA) || !within(stage.DelayS, 0, mostSeconds) {
			return errors.New("each stage needs a pickup_a no lower than the element's, and a delay_s of 0 or more")
		}
	}
	if e.Table != nil {
		if err := e.Table.Validate(); err != nil {
			return fmt.Errorf("curve %q: %w", e.Curve, err)
		}
	}
	return nil
}
