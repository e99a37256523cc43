package cim

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

// A `PowerElectronicsConnection` is an inverter of its `ratedS`. Its limit is 1.2, or `maxIFault` if that is more. The vars that a site
// other than a battery absorbs are a load as well.
//
//reference:cim What is read
func (b *builder) addInverter(o *object) {
	site := grid.Site{Kind: grid.Solar, LimitPU: draft.Round(o.numberOr("maxIFault", 0))}
	if site.LimitPU < grid.InverterLimitPU {
		site.LimitPU = max(site.LimitPU, b.AssumeLimit(b.supplied, o.String()))
	}
	if len(o.all("BatteryUnit")) > 0 {
		site.Kind = grid.Battery
	} else if len(o.all("PowerElectronicsWindUnit")) > 0 {
		site.Kind = grid.Wind
	}
	b.addSite(o, site)
}

// A `SynchronousMachine` is behind its `satDirectSubtransX`, or else behind `--machine-reactance` or 0.2 pu. It is solidly grounded
// unless its `earthing` is false. Notes name both assumptions.
//
//reference:cim What is read
func (b *builder) addMachine(o *object) {
	const usualXPU, usualXOverR = 0.2, 20
	o.choice("operatingMode", "generator")
	o.text("type") // what else it could do
	site := grid.Site{Kind: grid.Machine, XPU: o.numberOr("satDirectSubtransX", 0)}
	if site.XPU == 0 {
		b.Applies(draft.MachineReactance, o.String())
		if b.supplied.MachineXPU == 0 {
			b.Note(fmt.Sprintf("generators with no reactance are behind %g pu (supply --machine-reactance)", usualXPU), o.String())
		}
		site.XPU = cmp.Or(b.supplied.MachineXPU, usualXPU)
	}
	site.RPU = draft.Round(site.XPU / usualXOverR)
	if !o.has("earthing") {
		b.Note("the file does not say how these generators are grounded, so they are taken to be solidly grounded (supply --sites)", o.String())
	}
	if o.flag("earthing", true) {
		site.X0PU = site.XPU
	}
	b.addSite(o, site)
}

// An `AsynchronousMachine` feeds a fault by its `iaIrRatio`. Unless it is a generator, it is also a motor of its rating.
//
//reference:cim What is read
func (b *builder) addInductionMachine(o *object) {
	const usualPowerFactor = 0.85
	ratio := o.positive("iaIrRatio")
	z := draft.Impedance(1/ratio, 1/o.positive("rxLockedRotorRatio"))
	isMotor := o.choice("asynchronousMachineType", "motor", "generator") == "motor"
	bus, legs := b.addSite(o, grid.Site{Kind: grid.Machine, RPU: draft.Round(real(z)), XPU: draft.Round(imag(z))})
	if isMotor && !b.flawed {
		if !o.has("ratedPowerFactor") {
			b.Note(fmt.Sprintf("these motors have no ratedPowerFactor, and it is taken to be %g", usualPowerFactor), o.name())
		}
		va, factor := o.positive("ratedS"), min(1, cmp.Or(o.numberOr("ratedPowerFactor", 0), usualPowerFactor))
		if len(legs) == 3 {
			legs = grid.Delta()
		}
		b.draw(o, bus, legs, complex(va*factor, va*math.Sqrt(1-factor*factor))).StartKVA = draft.Round(ratio * va / 1000)
	}
}

func (b *builder) addSite(o *object, site grid.Site) (bus int, legs []grid.Leg) {
	buses := b.busesOf(o, 1)
	site.Name, site.KVA, site.KV = o.name(), draft.Round(o.positive("ratedS")/1000), draft.Round(o.positive("ratedU")/1000)
	if b.flawed {
		return grid.None, nil
	}
	site.Bus = buses[0]
	branches := b.branchesOf(o, o.class+"Phase", site.Bus)
	for _, each := range branches {
		each.pair("p", "q") // a site counts at every output
	}
	legs = legsOf(branches)
	if b.flawed {
		return grid.None, nil
	}
	// Some files count what a site gives as positive, and others what it draws.
	power, first := o.pair("p", "q"), len(b.Sites)
	absorbed := -imag(power)
	if real(power) < 0 {
		absorbed = imag(power)
	}
	if absorbed > 0 && site.Kind != grid.Battery && o.class != "AsynchronousMachine" {
		b.draw(o, site.Bus, legs, complex(0, absorbed))
	}
	if len(legs) == 3 {
		b.AddSite(site)
	} else {
		b.AddOnLegs(site, legs, b.ratedLegKV(o, site, legs[0]))
	}
	b.Classed[draft.Key(o.String())] = b.Sites[first].Name
	return site.Bus, legs
}

// ratedLegKV takes the rating of a site on one or two phases. Files give it across its leg, or as the square root of 3 times that,
// or across both halves of a centre tap.
func (b *builder) ratedLegKV(o *object, site grid.Site, leg grid.Leg) float64 {
	const near = 0.16
	nominal, readings := b.legKV(site.Bus, leg), []float64{site.KV, site.KV / math.Sqrt(3)}
	if b.acrossKV[site.Bus] > 0 {
		readings = append(readings, site.KV/2)
	}
	miss := func(kv float64) float64 { return math.Abs(kv/nominal - 1) }
	if kv := slices.MinFunc(readings, func(v, w float64) int { return cmp.Compare(miss(v), miss(w)) }); miss(kv) < near {
		return kv
	}
	b.Note("the ratedU of these sites does not suit their phases, so they are rated for what those give; check that they are not between two phases", o.String())
	return nominal
}
