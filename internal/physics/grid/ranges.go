package grid

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// Range is the values that a setting can take: whole steps up from Min, or any if Step is 0.
//
// A range is written as `{ min = 0.5, max = 15, step = 0.01 }`. Without `step`, any value in it will do.
//
//reference:grid Relay types
type Range struct {
	Min  float64 `toml:"min"`
	Max  float64 `toml:"max"`
	Step float64 `toml:"step,omitempty"`
}

// slack absorbs rounding, as a share of a value or a step.
const slack = 1e-6

// only is the range of one value, which allows for the digits that a table drops.
func only(value float64) Range { return Range{Min: value, Max: value} }

// Has says whether the setting can take a value.
func (r Range) Has(value float64) bool {
	if !(value >= r.Min*(1-slack) && value <= r.Max*(1+slack)) {
		return false
	}
	return r.Step == 0 || math.Abs(math.Remainder((value-r.Min)/r.Step, 1)) <= slack
}

// Ceil returns the least value that the setting can take from this one up, or +Inf.
func (r Range) Ceil(value float64) float64 {
	if value = max(value, r.Min); r.Step > 0 {
		value = r.at(math.Ceil((value-r.Min)/r.Step - slack))
	}
	if value > r.Max*(1+slack) {
		return math.Inf(1)
	}
	return value
}

// Floor returns the greatest value that the setting can take from this one down, or -Inf.
func (r Range) Floor(value float64) float64 {
	if value = min(value, r.Max); r.Step > 0 {
		value = r.at(math.Floor((value-r.Min)/r.Step + slack))
	}
	if value < r.Min*(1-slack) {
		return math.Inf(-1)
	}
	return value
}

func (r Range) at(steps float64) float64 { return math.Round((r.Min+steps*r.Step)*1e9) / 1e9 }

// Times scales the range, as a CT ratio turns secondary amps into primary ones.
func (r Range) Times(factor float64) Range {
	return Range{r.Min * factor, r.Max * factor, r.Step * factor}
}

func (r Range) String() string {
	if r.Step == 0 {
		return fmt.Sprintf("%g to %g", r.Min, r.Max)
	}
	return fmt.Sprintf("%g to %g in steps of %g", r.Min, r.Max, r.Step)
}

// Offer returns the type's range for a curve, or nil if it lacks the curve.
func (t *RelayType) Offer(curve protection.Curve) *CurveRange {
	if i := slices.IndexFunc(t.Curves, func(c CurveRange) bool { return c.Curve == curve }); i >= 0 {
		return &t.Curves[i]
	}
	return nil
}

// Takes names the first setting, in any shot, that the relay cannot take.
func (r *Relay) Takes(s *protection.Settings) error {
	spec := r.Spec()
	for trips := range s.FastShots() + 1 {
		shot := s.Shot(trips)
		for i, e := range shot.Elements() {
			if e.PickupA == 0 {
				continue
			}
			err := spec.takes(e, r.CTRatio, r.isOnCurveOf(e))
			if i >= 2 && !spec.Directional {
				err = errors.New("it is not directional")
			}
			if err != nil {
				return fmt.Errorf("%s: a relay of type %q cannot take it: %w", protection.ElementNames()[i], spec.Name, err)
			}
		}
	}
	return nil
}

// isOnCurveOf says whether a relay of no stated type is in service on an element's curve, with its multiplier and its adder.
// That shows that it has them. A stated type may be that of a new relay, so only its own curves count.
func (r *Relay) isOnCurveOf(e *protection.Element) (found bool) {
	if r.Type != nil || r.InService == nil {
		return false
	}
	r.InService.Map(func(own protection.Element) protection.Element {
		isAlike := own.Curve == e.Curve && only(own.TMS).Has(e.TMS) && only(own.AdderS).Has(e.AdderS) && reflect.DeepEqual(own.Table, e.Table)
		found = found || (isAlike && !own.IsFuse())
		return own
	})
	return found
}

func (t *RelayType) takes(e *protection.Element, ctRatio float64, hasCurve bool) error {
	outside := func(what string, value float64, r Range) error {
		if r.Has(value) {
			return nil
		}
		return fmt.Errorf("%s is %.6g, and its range is %v", what, value, r)
	}
	offer := t.Offer(e.Curve)
	if hasCurve {
		offer = &CurveRange{TMS: only(e.TMS)}
	}
	switch {
	case offer == nil:
		return fmt.Errorf("it has no curve %q", e.Curve)
	case len(e.Stages) > t.Stages:
		return fmt.Errorf("it has %d stages, not %d", t.Stages, len(e.Stages))
	case e.AdderS > 0 && !t.TimeAdder && !hasCurve:
		return errors.New("it has no time adder")
	case e.BackstopS > 0 && !t.LongestTime:
		return errors.New("it has no longest operate time")
	}
	err := cmp.Or(outside("tms", e.TMS, offer.TMS), outside("the pickup in secondary amps", e.PickupA/ctRatio, t.PickupA))
	if e.BackstopS > 0 {
		err = cmp.Or(err, outside("backstop_s", e.BackstopS, t.DelayS))
	}
	for _, stage := range e.Stages {
		err = cmp.Or(err, outside("a stage in secondary amps", stage.PickupA/ctRatio, t.StageA), outside("a stage's delay", stage.DelayS, t.DelayS))
	}
	return err
}
