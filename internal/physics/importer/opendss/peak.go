package opendss

import (
	"cmp"
	"fmt"
	"math"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/importer/script"
)

// peakOf returns the most kW and kvar that a load draws: as it is given, or at any point of its shapes.
// The kvar has shares of its own if it does not follow the kW.
func (b *builder) peakOf(o *script.Object, d *demand) (kw, kvar float64, shares profile, reactive *profile) {
	const variable, fixed, exempt = 0, 1, 2
	status, shapes, scale := variable, [3]*shape{}, b.growth(o)
	if p, given := o.Last("status"); given {
		status = p.Choice("variable", "fixed", "exempt")
	}
	if status != fixed && !b.supplied.Snapshot {
		shapes = b.shapesOf(o)
	}
	switch {
	case status == variable:
		scale *= b.script.LoadMultiplier
	case status == exempt && shapes[1] != nil: // a yearly run exempts none
		scale *= max(1, b.script.LoadMultiplier)
	}
	if d.kw*scale < 0 {
		o.Failf("its power is negative, so it is a source; make it a Generator or a PVSystem, whose fault current is known")
	}
	shares = coursesOf(d.kw*scale, shapes)
	least, most := extremes(shares[:]...)
	if kw = max(most, -least); least < 0 {
		b.LeaveOut("as its shape goes below zero, and nothing says what it then feeds a fault", "the export of load "+o.Name)
	}
	kvars := []float64{d.kvar * scale}
	for _, s := range shapes {
		switch {
		case s == nil:
		case !s.actual:
			kvars = append(kvars, d.kvar*scale*math.Abs(cmp.Or(s.mostQ, s.size())))
		case s.mostQ == 0 && d.factorGiven && d.factor != 0:
			kvars = append(kvars, s.size()*math.Sqrt(1-d.factor*d.factor)/d.factor)
		default:
			kvars = append(kvars, s.mostQ)
		}
	}
	if kw > d.kw*scale {
		b.Note("these loads are taken at the peaks of their shapes, which are above their own kW", o.Name)
	}
	for i := range shares {
		shares[i].kw = draft.Round(shares[i].kw / cmp.Or(kw, 1))
	}
	if kvar = kvars[furthest(kvars)]; kvar != 0 {
		reactive = reactiveShares(d, scale, kvar, shapes, shares)
	}
	return kw, kvar, shares, reactive
}

// reactiveShares gives the courses of a load's kvar as shares of their peak, or nil if they keep within a hundredth of its kW's.
func reactiveShares(d *demand, scale, peak float64, shapes [3]*shape, active profile) *profile {
	for i, s := range shapes {
		if s != nil && s.reactive != nil {
			shapes[i] = s.reactive
		}
	}
	shares, apart := profile(coursesOf(d.kvar*scale, shapes)), false
	for i, c := range shares {
		switch inKW := c.shape != nil && c.shape.actual && c.shape == active[i].shape; {
		case inKW && d.factorGiven:
			shares[i] = active[i]
		case inKW:
			shares[i] = course{}
		default:
			shares[i].kw = draft.Round(c.kw / peak)
		}
		apart = apart || shares[i] != active[i] && spread([]course{shares[i], active[i]}) > 0.01
	}
	if !apart {
		return nil
	}
	return &shares
}

// growth is what the years do to a load.
func (b *builder) growth(o *script.Object) float64 {
	if o.Word("growth", "") != "" && b.script.Year > 0 {
		o.Failf("growth shapes are not supported; set year=0, and scale the loads with loadmult")
	}
	return b.script.Growth()
}

// coverLoadLevels raises the grid's limit to the most load that the script solves for, or that its load-duration curve has.
func (b *builder) coverLoadLevels() {
	level := b.script.MostSolved
	if p := b.script.DurationCurve; p != nil {
		if s := b.shapeNamed(*p); s != nil {
			level = max(level, s.size()*b.script.Growth())
		}
	}
	last := b.script.LoadMultiplier * b.script.Growth()
	switch share := math.Ceil(100*level/last) / 100; {
	case level <= last:
	case share > 0 && share <= grid.MostLoad:
		b.Limits.MaxLoad = share
		b.Note("the script also solves for more load than it ends with, so the grid's max_load is", fmt.Sprint(share))
	default:
		b.LeaveOut("as it ends with under a tenth of that", fmt.Sprintf("the load at a multiplier of %g, for which the script solves", level))
	}
}

// coverSourceShapes widens the grid's range of source voltage to that of a source's shapes, which take the place of its pu.
func (b *builder) coverSourceShapes(o *script.Object, baseKV, kv float64) {
	for _, s := range b.shapesOf(o) {
		if s == nil {
			continue
		}
		perUnit := baseKV / kv
		if s.actual { // in kV to neutral
			perUnit = math.Sqrt(3) / kv
		}
		least, most := math.Floor(1000*s.least*perUnit)/1000, math.Ceil(1000*s.most*perUnit)/1000
		if least < grid.LeastSourcePU || most > grid.MostSourcePU {
			b.LeaveOut(fmt.Sprintf("as it leaves the range of %g to %g per unit", grid.LeastSourcePU, grid.MostSourcePU), "the voltage that shape "+s.name+" gives "+o.String())
			return
		}
		b.Limits.MinSourcePU, b.Limits.MaxSourcePU = min(b.Limits.MinSourcePU, least), max(b.Limits.MaxSourcePU, most)
	}
}

// coverOutput makes a site as large as the most that it gives, and adds a load for what it draws. OpenDSS holds
// solar and storage to their ratings, but no generator or induction machine.
func (b *builder) coverOutput(o *script.Object, site *grid.Site, c connection) {
	if o.Class == "pvsystem" || o.Class == "storage" {
		return
	}
	shapes, kw := b.shapesOf(o), o.Number("kw", min(1000, site.KVA))
	if p, given := o.Last("status"); given && p.Choice("variable", "fixed") == 1 {
		shapes = [3]*shape{}
	} else if o.Class != "indmach012" {
		kw *= max(1, b.script.MostGenerated)
	}
	courses := coursesOf(kw, shapes)
	least, most := extremes(courses[:]...)
	drawn := -least
	if o.Class == "indmach012" { // its power is a motor's
		drawn = most
	}
	if drawn > 0 {
		factor := max(math.Abs(o.Number("pf", 0.88)), 0.1)
		load := grid.Load{
			Name: b.Unique("load", o.Name), Bus: c.bus, Legs: c.legs, LegKV: draft.Round(c.legKV),
			KW: draft.Round(drawn), KVAr: draft.Round(drawn * math.Sqrt(max(0, 1-factor*factor)) / factor),
		}
		if o.Class == "indmach012" {
			load.StartKVA = draft.Round(site.KVA / site.XPU)
		}
		for i := range courses {
			courses[i].kw = draft.Round(math.Abs(courses[i].kw) / drawn)
		}
		b.habits, b.Loads = append(b.habits, habit{profile: courses}), append(b.Loads, load)
	}
	if growth := max(most, -least) / site.KVA; growth > 1 {
		b.Note("these sites are rated at the most that they give, which is above their kva", o.String())
		// A machine keeps its ohms.
		for _, value := range [...]*float64{&site.KVA, &site.RPU, &site.XPU, &site.X0PU} {
			*value = draft.Round(*value * growth)
		}
	}
}
