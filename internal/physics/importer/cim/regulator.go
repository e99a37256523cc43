package cim

import (
	"cmp"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

// A `RatioTapChanger` is on its `step`. If it has a `TapChangerControl` that is enabled, it goes to the tap on which it settles at
// peak load, unless you give `--fixed-taps`.
//
//reference:cim What is read
func (b *builder) addTapChanger(transformer int, ends []end, winding int) {
	o := ends[winding].optional("RatioTapChanger")
	if o == nil {
		return
	}
	neutral, low, high := o.number("neutralStep"), o.number("lowStep"), o.number("highStep")
	step, increment := o.numberOr("step", o.numberOr("normalStep", neutral)), o.number("stepVoltageIncrement")/100
	if step != math.Round(step) || step < low || step > high {
		o.failf("its step must be a whole number from %g to %g, not %g", low, high, step)
	}
	tapOf := func(step float64) float64 { return 1 + (step-neutral)*increment }
	coilKV := b.Transformers[transformer].Windings[winding].CoilKV
	r := draft.Regulator{
		Transformer: transformer, Winding: winding, TapWinding: winding, Downward: increment < 0,
		Tap: tapOf(step), MinTap: min(tapOf(low), tapOf(high)), MaxTap: max(tapOf(low), tapOf(high)), Step: math.Abs(increment),
		Retap: func(t *grid.Transformer, tap float64) { t.Windings[winding].CoilKV = draft.Round(coilKV * tap) },
	}
	r.Retap(&b.Transformers[transformer], r.Tap)
	o.choice("tculControlMode", "volt")
	control, isEnabled := o.optional("TapChangerControl"), o.flag("controlEnabled", true)
	r.VTRatio = cmp.Or(o.numberOr("ptRatio", 0), 1)
	ctAmps := o.numberOr("ctRating", 0)
	neutralKV := o.numberOr("neutralU", 0) / 1000
	for _, reading := range o.all("SvTapStep") {
		if reading.numberOr("position", step) != step {
			b.Note("these tap changers are read on their step, though their SvTapStep has another position", o.String())
		}
	}
	if control == nil || !isEnabled || r.Step == 0 || !control.flag("enabled", true) {
		if control != nil {
			control.isRead = false // its settings do not matter
		}
		b.noteFixedTap(o, neutralKV, coilKV, ends[winding].kv)
		return
	}
	b.watch(control, ends, &r)
	readControl(control, &r, ctAmps)
	if ratio := r.TargetV * r.VTRatio / (1000 * b.Transformers[transformer].Windings[r.Winding].CoilKV); !(ratio < grid.Closely && ratio > 1/grid.Closely) {
		control.failf("its targetValue, times a ptRatio of %g, does not suit the voltage of its coil", r.VTRatio)
	}
	b.Regulators = append(b.Regulators, r)
}

// noteFixedTap names what is assumed of a tap changer that no control moves. Its winding is rated for one of some voltages.
func (b *builder) noteFixedTap(o *object, neutralKV float64, ratedKV ...float64) {
	const rounding = 0.002
	if !o.has("step") && !o.has("normalStep") {
		b.Note("these tap changers have no step, and are taken to be on their neutral", o.String())
	}
	if neutralKV != 0 && !slices.ContainsFunc(ratedKV, func(kv float64) bool { return math.Abs(neutralKV/kv-1) < rounding }) {
		b.Note("the steps of these tap changers are taken for their winding's ratedU, and not for their neutralU", o.String())
	}
}

// watch finds the winding and the coil that a control measures.
//
// A tap changer is refused if it controls anything but the voltage at one of its transformer's own terminals.
//
//reference:cim What is refused
func (b *builder) watch(control *object, ends []end, r *draft.Regulator) {
	control.choice("mode", "voltage")
	terminal := control.optional("Terminal")
	if terminal != nil && ends[r.Winding].one("Terminal") != terminal {
		at := slices.IndexFunc(ends, func(e end) bool { return e.one("Terminal") == terminal })
		if at < 0 {
			control.failf("it must measure at a terminal of its own transformer")
			return
		}
		r.Winding = at
	}
	w := b.Transformers[r.Transformer].Windings[r.Winding]
	r.Bus, r.BusVTRatio = w.Bus, r.VTRatio
	if control.text("monitoredPhase") != "" && len(w.Legs) > 1 {
		phase := control.phases("monitoredPhase")[0]
		r.Leg = max(0, slices.IndexFunc(w.Legs, func(leg grid.Leg) bool { return leg[0] == phase }))
	}
}

// readControl takes the compensator in the volts that it drops at the CT's rated current.
func readControl(o *object, r *draft.Regulator, ctAmps float64) {
	isCompensated := o.flag("lineDropCompensation", true)
	compensator := func(resistance, reactance string) complex128 {
		volts := o.pair(resistance, reactance)
		if volts == 0 || !isCompensated {
			return 0
		}
		if ctAmps <= 0 {
			o.failf("its compensator needs the ctRating of its tap changer")
		}
		return volts * complex(r.VTRatio/ctAmps, 0)
	}
	r.Aim = draft.Aim{TargetV: o.positive("targetValue"), BandV: o.positive("targetDeadband"), CompensatorOhm: compensator("lineDropR", "lineDropX")}
	r.MostV = o.numberOr("maxLimitVoltage", o.numberOr("limitVoltage", 0))
	r.ReverseAim = draft.Aim{
		TargetV: o.numberOr("reverseTargetValue", r.TargetV), BandV: o.numberOr("reverseTargetDeadband", r.BandV),
		CompensatorOhm: compensator("reverseLineDropR", "reverseLineDropX"),
	}
	r.ReverseKW = o.numberOr("reversingPowerThreshold", 0) / 1000
	switch isReversible, goesToNeutral := o.flag("reversible", false), o.flag("reverseToNeutral", false); {
	case isReversible && goesToNeutral:
		r.InReverse = draft.ToNeutral
	case isReversible:
		r.InReverse = draft.OtherSide
	}
}
