package opendss

import (
	"math"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/importer/script"
)

// addStandIn adds the inverter for which a negative load or a current source stands.
func (b *builder) addStandIn(o *script.Object, c connection, kva float64) {
	b.Note("these give power, and are taken for inverters that are rated at the most that they give", o.String())
	site := grid.Site{Name: o.Name, Kind: grid.Solar, Bus: c.bus, KVA: draft.Round(kva), KV: c.kv, LimitPU: b.AssumeLimit(b.supplied, o.String())}
	b.addOnLegs(site, c)
}

// addOnLegs adds a site of any number of phases.
func (b *builder) addOnLegs(site grid.Site, c connection) {
	if len(c.legs) == 3 {
		b.AddSite(site)
	} else {
		b.AddOnLegs(site, c.legs, c.legKV)
	}
}

func (b *builder) addNegativeLoad(o *script.Object, kva, absorbedKVAr float64) {
	c, first := b.connection(o), len(b.Sites)
	b.addStandIn(o, c, kva)
	b.addAbsorbed(o, c, absorbedKVAr)
	for site := first; site < len(b.Sites); site++ {
		b.negativeLoads = append(b.negativeLoads, site)
	}
}

// growNegativeLoads rates them for the most load that the script solves for, since the grid's max_load scales no site.
func (b *builder) growNegativeLoads() {
	if b.supplied.Snapshot {
		return
	}
	for _, site := range b.negativeLoads {
		b.Sites[site].KVA = draft.Round(b.Sites[site].KVA * b.Limits.MaxLoad)
	}
}

// addCurrentSource comes once the buses have their voltages, as it states none of its own.
func (b *builder) addCurrentSource(o *script.Object) {
	phases := o.Int("phases", 3, 3)
	if b.isCutOff(o, phases) {
		return
	}
	if o.Positive("frequency", b.script.FrequencyHz) != b.script.FrequencyHz {
		o.Failf("a current source at another frequency than the circuit's is not supported; disable it")
	}
	if p, given := o.Last("sequence"); given {
		p.Choice("positive")
	}
	o.Replace("angle") // an inverter's follows its voltage
	t := b.bus1(o, phases, phases)
	c := connection{bus: t.bus, kv: b.Buses[t.bus].KV, legKV: b.Buses[t.bus].KV / math.Sqrt(3)}
	for _, node := range t.nodes {
		c.legs = append(c.legs, grid.Leg{node, grid.Ground})
	}
	var amps float64
	for _, solves := range b.drawnCases(o) {
		courses := coursesOf(o.In(solves).Number("amps", 0), b.shapesOf(o.In(solves), solves))
		least, most := extremes(courses[:]...)
		amps = max(amps, most, -least)
	}
	if amps == 0 {
		b.pass(o, "left out because they have no rating")
		return
	}
	b.nameEarlierPlaces(o)
	b.LeaveOut("as a current source's angle is not read", "any power that "+o.String()+" draws")
	b.addStandIn(o, c, amps*c.legKV*float64(phases))
}

// A `VCCS` becomes an inverter of its `Prated`. With `RMSMode` its limit is `Imaxpu`, or 1.2 if that is more. Otherwise its `BP2`
// curve limits it, which is not read, so that `--inverter-limit` must give the limit.
//
//reference:opendss Sites
func (b *builder) addControlledSource(o *script.Object) {
	phases := o.Int("phases", 1, 3)
	if b.isCutOff(o, phases) {
		return
	}
	b.noteDefault(o, "prated")
	t := b.bus1(o, phases, phases)
	c := connection{bus: t.bus, kv: o.Positive("vrated", 208) / 1000}
	if c.legKV = c.kv; phases == 3 {
		c.legKV /= math.Sqrt(3)
	}
	for _, node := range t.nodes {
		c.legs = append(c.legs, grid.Leg{node, grid.Ground})
	}
	b.rate(o, c.bus, c.legs[0], c.legKV)
	b.nameEarlierPlaces(o)
	site := grid.Site{Name: o.Name, Kind: grid.Solar, Bus: c.bus, KV: c.kv}
	for _, solves := range append(b.drawnCases(o), lastCase) {
		seen := o.In(solves)
		site.KVA = max(site.KVA, draft.Round(seen.Positive("prated", 250)/1000*max(1, math.Abs(seen.Number("ppct", 100))/100)))
		site.LimitPU = max(site.LimitPU, b.controlledLimit(seen))
	}
	b.addOnLegs(site, c)
}

func (b *builder) controlledLimit(o *script.Object) float64 {
	mode, given := o.Last("rmsmode")
	statedPU, hasCurve := o.Positive("imaxpu", 1.1), o.Word("bp2", "") != ""
	switch byPhasors := given && mode.Bool(); {
	case byPhasors && statedPU >= grid.InverterLimitPU:
		return statedPU
	case !byPhasors && hasCurve && b.supplied.InverterLimitPU == 0:
		o.Failf("its bp2 curve limits its current, and is not read; supply --inverter-limit")
	}
	return max(statedPU, b.AssumeLimit(b.supplied, o.String()))
}
