package opendss

import (
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/importer/script"
)

// An `IndMach012` becomes a machine. With a positive `kW` it is also a load, which starts behind the same reactance.
//
//reference:opendss Sites
func readInduction(o *script.Object, site *grid.Site) {
	site.Kind, site.KVA = grid.Machine, ratingOf(o)
	rotor, core := o.Positive("puxr", 0.12), o.Positive("puxm", 4)
	site.RPU, site.XPU = o.Number("purs", 0.0053), draft.Round(o.Number("puxs", 0.106)+rotor*core/(rotor+core))
}

// addMotor adds a load for the most that an induction machine draws in any case, running and starting. Its power is a motor's.
func (b *builder) addMotor(o *script.Object, c connection) {
	var most grid.Load
	var first profile
	alike := true
	for i, solves := range b.casesOf(o) {
		var load grid.Load
		var shares profile
		if drawsIn(o, solves) {
			var site grid.Site
			seen := o.In(solves)
			readInduction(seen, &site)
			courses := b.outputOf(seen, site.KVA, solves)
			if _, drawn := extremes(courses[:]...); drawn > 0 {
				load, shares = drawing(seen, drawn, courses)
				load.StartKVA = draft.Round(site.KVA / site.XPU)
			}
		}
		if i == 0 {
			first = shares
		} else if shares != first || load.KW != most.KW || load.KVAr != most.KVAr {
			alike = false
		}
		most.KW, most.KVAr, most.StartKVA = max(most.KW, load.KW), max(most.KVAr, load.KVAr), max(most.StartKVA, load.StartKVA)
	}
	var h habit
	if alike {
		h = always(first)
	}
	if most.KW > 0 {
		b.addDrawn(o, c, most, h)
	}
}
