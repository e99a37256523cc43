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

func (d *demand) set(p script.Property, b *builder) {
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
		// A shape in kW takes the place of the power given before it.
		if p.Replace(); p.Code == nil || !p.Code.InActualUnits() {
			return
		}
		rated := b.readShape(p.Code).rated
		if d.by, d.kw, d.kvar = "kvar", real(rated), imag(rated); d.factorGiven {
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

func (b *builder) demandOf(o *script.Object) demand {
	d, newFactor := demand{by: "kw", kw: 10, factor: 0.88, allocation: 0.5, days: 30, peaks: 4}, false
	d.derive(false)
	for _, p := range o.All() {
		d.set(p, b)
		if newFactor = newFactor || p.Name == "pf"; p.Ends {
			d.derive(newFactor)
			newFactor = false
		}
	}
	if d.derive(newFactor); !draft.Finite(complex(d.kw, d.kvar)) {
		o.Failf("its data give no finite power; its power factor must not be 0")
	}
	return d
}

// A `Load` becomes a constant impedance at its peak, scaled by `LoadMult`, and by `%Growth` up to `Year`. An `exempt` load follows a
// `LoadMult` above 1, as in a yearly run. `xfkVA` is its `connected_kva`.
//
//reference:opendss Loads
func (b *builder) addLoad(o *script.Object) {
	if b.isCutOff(o, o.Int("phases", 3, 3)) {
		return
	}
	c := b.connection(o)
	b.noteDefault(o, "kw", "kva", "xfkva", "kwh", "yearly", "daily", "duty")
	if !drawsIn(o, lastCase) {
		b.peakOf(o, lastCase) // so that all its properties are read
	}
	kw, kvar, reversed, ofKW, ofKVAr := b.envelopeOf(o)
	b.nameEarlierPlaces(o)
	if kw != 0 {
		b.leastShare = min(b.leastShare, ofKW.leastShare())
	}
	if kvar != 0 {
		b.leastShare = min(b.leastShare, ofKVAr.leastShare())
	}
	ratio := b.frequencyRatio(o)
	if ohm := complex(o.Number("rneut", -1), o.Number("xneut", 0)); !c.delta {
		b.groundNeutral(o, c.bus, c.legs[0][1], ohm)
	}
	// A leg with both ends on one node draws nothing.
	legs := slices.DeleteFunc(slices.Clone(c.legs), func(leg grid.Leg) bool { return leg[0] == leg[1] })
	scale := float64(len(legs)) / float64(len(c.legs))
	customers := int(min(max(o.Number("numcust", 0), 0), 1e6))
	var connectedKVA float64
	for _, solves := range b.drawnCases(o) {
		connectedKVA = max(connectedKVA, draft.Round(scale*o.In(solves).Number("xfkva", 0)))
	}
	add := func(kw, kvar float64, h habit) {
		if scale != 0 && (kw != 0 || kvar != 0 || connectedKVA > 0) {
			b.habits, b.Loads = append(b.habits, h), append(b.Loads, grid.Load{
				Name: b.Unique("load", o.Name), Bus: c.bus, Legs: legs, Customers: customers, ConnectedKVA: connectedKVA,
				KW: draft.Round(kw * scale), KVAr: draft.Round(kvar * scale / ratio), LegKV: draft.Round(c.legKV),
			})
			customers, connectedKVA = 0, 0
		}
	}
	if slices.Equal(ofKW, ofKVAr) || kvar == 0 || len(legs) >= 3 {
		add(kw, kvar, ofKW)
	} else { // each part unbalances the feeder at its own hours
		add(kw, 0, ofKW)
		add(0, kvar, ofKVAr)
	}
	add(0, reversed, nil)
}
