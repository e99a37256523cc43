package opendss

import (
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/importer/script"
)

// demand is a load's power as its properties leave it. After each command OpenDSS works out the other
// ways of giving it from the last one used.
type demand struct {
	by                                    string // "kw", "kvar", "kva", "xfkva" or "kwh"
	kw, kvar, kva, factor                 float64
	bankKVA, allocation, kwh, days, peaks float64
	factorGiven                           bool
}

func (d *demand) set(p script.Property, peaks map[*script.Object]complex128) {
	switch p.Name {
	case "kw":
		d.by, d.kw = p.Name, p.Number()
	case "kvar":
		d.by, d.kvar, d.factorGiven = p.Name, p.Number(), false
	case "kva":
		d.by, d.kva = p.Name, p.Number()
	case "pf":
		if d.factor, d.factorGiven = p.Number(), true; math.Abs(d.factor) > 1 {
			p.Failf("a power factor must be from -1 to 1")
		}
	case "xfkva", "allocationfactor":
		*map[string]*float64{"xfkva": &d.bankKVA, "allocationfactor": &d.allocation}[p.Name] = p.Number()
		if d.by = "xfkva"; d.bankKVA > 0 {
			d.kw = d.bankKVA * d.allocation * math.Abs(d.factor)
			d.followFactor()
		}
	case "kwh", "kwhdays", "cfactor":
		*map[string]*float64{"kwh": &d.kwh, "kwhdays": &d.days, "cfactor": &d.peaks}[p.Name] = p.Number()
		d.by, d.kw = "kwh", d.kwh/(24*d.days)*d.peaks
		d.followFactor()
	case "yearly", "daily", "duty":
		// A shape in kW takes the place of the power given before it. Any other only scales a series in time.
		if p.Replace(); p.Code == nil || !p.Code.InActualUnits() {
			return
		}
		if _, known := peaks[p.Code]; !known {
			peaks[p.Code] = shapePeak(p.Code)
		}
		if d.by, d.kw, d.kvar = "kvar", real(peaks[p.Code]), imag(peaks[p.Code]); d.factorGiven {
			d.by = "kw"
		}
	}
}

func (d *demand) followFactor() { d.kvar = d.kw * math.Sqrt(1-d.factor*d.factor) / d.factor }

// derive ends a command, which may have given the power factor.
func (d *demand) derive(newFactor bool) {
	switch d.by {
	case "kvar":
		if d.kva = math.Hypot(d.kw, d.kvar); d.kva > 0 {
			if d.factor = d.kw / d.kva; d.kw*d.kvar < 0 {
				d.factor = -d.factor
			}
		}
	case "kva":
		d.kw = d.kva * math.Abs(d.factor)
		d.followFactor()
	case "kw":
		d.followFactor()
		d.kva = math.Hypot(d.kw, d.kvar)
	default:
		if newFactor {
			d.followFactor()
		}
	}
}

func (b *builder) addLoad(o *script.Object) {
	if b.isCutOff(o, o.Int("phases", 3, 3)) {
		return
	}
	c := b.connection(o)
	b.noteDefault(o, "kw", "kva", "xfkva", "kwh", "yearly", "daily", "duty")
	d, newFactor := demand{by: "kw", kw: 10, factor: 0.88, allocation: 0.5, days: 30, peaks: 4}, false
	d.derive(false)
	for _, p := range o.All() {
		d.set(p, b.peaks)
		if newFactor = newFactor || p.Name == "pf"; p.Ends {
			d.derive(newFactor)
			newFactor = false
		}
	}
	if d.derive(newFactor); !draft.Finite(complex(d.kw, d.kvar)) {
		o.Failf("its data give no finite power; its power factor must not be 0")
	}
	scale, ratio := b.loadScale(o), b.frequencyRatio(o)
	if ohm := complex(o.Number("rneut", -1), o.Number("xneut", 0)); !c.delta {
		b.groundNeutral(o, c.bus, c.legs[0][1], ohm)
	}
	// A leg with both ends on one node draws nothing.
	legs := slices.DeleteFunc(slices.Clone(c.legs), func(leg grid.Leg) bool { return leg[0] == leg[1] })
	scale *= float64(len(legs)) / float64(len(c.legs))
	if d.kw*scale < 0 {
		o.Failf("its power is negative, so it is a source; make it a Generator or a PVSystem, whose fault current is known")
	}
	if customers := o.Number("numcust", 0); scale != 0 && (d.kw != 0 || d.kvar != 0) {
		b.Loads = append(b.Loads, grid.Load{
			Name: b.Unique("load", o.Name), Bus: c.bus, Legs: legs, Customers: int(min(max(customers, 0), 1e6)),
			KW: draft.Round(d.kw * scale), KVAr: draft.Round(d.kvar * scale / ratio), LegKV: draft.Round(c.legKV),
		})
	}
}

// loadScale is what the circuit's multiplier and the years' growth do to a load.
func (b *builder) loadScale(o *script.Object) float64 {
	scale := b.script.LoadMultiplier
	if p, given := o.Last("status"); given && p.Choice("variable", "fixed", "exempt") > 0 {
		scale = 1
	}
	if shape := o.Word("growth", ""); b.script.Year > 0 {
		if shape != "" {
			o.Failf("growth shapes are not supported; set year=0, and scale the loads with loadmult")
		}
		scale *= math.Pow(1+b.script.GrowthPercent/100, float64(b.script.Year-1))
	}
	return scale
}

// shapePeak returns the kW and kvar of a shape's largest point.
func shapePeak(shape *script.Object) complex128 {
	var kw, kvar float64
	var kws, kvars []float64
	count, kvarGiven := math.MaxInt, false
	for _, q := range shape.All() {
		switch q.Name {
		case "npts":
			count = q.Int(0, math.MaxInt32)
		case "mult", "pmult":
			kws = q.Series(count)
		case "qmult":
			kvars = q.Series(count)
		case "pmax":
			kw = q.Number()
		case "qmax":
			kvar, kvarGiven = q.Number(), true
		}
	}
	for i, value := range kws {
		if i == 0 || math.Abs(value) > math.Abs(kw) {
			if kw = value; !kvarGiven && i < len(kvars) {
				kvar = kvars[i]
			}
		}
	}
	return complex(kw, kvar)
}
