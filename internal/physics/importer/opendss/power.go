package opendss

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/importer/script"
)

// demand returns a load's kW and kvar, from whichever way of giving them came last.
func demand(o *script.Object) (kw, kvar float64) {
	kw, factor := o.Number("kw", 10), o.Number("pf", 0.88)
	by, _ := o.Last("kw", "kvar", "kva", "xfkva", "allocationfactor", "kwh", "kwhdays", "cfactor")
	switch by.Name {
	case "kvar":
		return kw, by.Number()
	case "kva":
		kw = by.Number() * math.Abs(factor)
	case "xfkva", "allocationfactor":
		if kva := o.Number("xfkva", 0); kva > 0 {
			kw = kva * o.Number("allocationfactor", 0.5) * math.Abs(factor)
		}
	case "kwh", "kwhdays", "cfactor":
		kw = o.Number("kwh", 0) / (24 * o.Positive("kwhdays", 30)) * o.Number("cfactor", 4)
	}
	// A kvar from an earlier command has set the power factor by now.
	if p, _ := o.Last("pf", "kvar"); p.Name == "kvar" && p.Place != by.Place {
		earlier := script.Object{Properties: o.Properties[:slices.Index(o.Properties, by)]}
		if was := earlier.Number("kw", 10); was != 0 {
			return kw, kw * p.Number() / was
		}
	}
	if factor == 0 || math.Abs(factor) > 1 {
		o.Failf("its power factor must be from -1 to 1, and not 0")
	}
	return kw, kw * math.Sqrt(1-factor*factor) / factor
}

func (b *builder) addLoad(o *script.Object) {
	c := b.connection(o)
	kw, kvar := demand(o)
	if status := o.Word("status", "v"); status == "" || status[0] == 'v' {
		kw, kvar = kw*b.script.LoadMultiplier, kvar*b.script.LoadMultiplier
	}
	if year := b.script.Year; year > 0 {
		if p, given := o.Last("growth"); given && p.Word() != "" {
			p.Failf("growth shapes are not supported; set year=0, and scale the loads with loadmult")
		}
		growth := math.Pow(1+b.script.GrowthPercent/100, float64(year-1))
		kw, kvar = kw*growth, kvar*growth
	}
	if !c.delta {
		b.groundNeutral(o, c.bus, c.legs[0][1], complex(o.Number("rneut", -1), o.Number("xneut", 0)))
	}
	// A leg with both ends on one node draws nothing.
	legs := slices.DeleteFunc(slices.Clone(c.legs), func(leg grid.Leg) bool { return leg[0] == leg[1] })
	share := float64(len(legs)) / float64(len(c.legs))
	if len(legs) > 0 && (kw != 0 || kvar != 0) {
		b.Loads = append(b.Loads, grid.Load{
			Name: b.Unique("load", o.Name), Bus: c.bus, Legs: legs,
			KW: draft.Round(kw * share), KVAr: draft.Round(kvar * share), LegKV: draft.Round(c.legKV),
		})
	}
}

func (b *builder) addSite(o *script.Object) {
	for _, name := range []string{"usermodel", "dynadll", "dynamiceq"} {
		if p, given := o.Last(name); given && p.Word() != "" {
			p.Failf("its fault current comes from a model that cannot be read")
		}
	}
	if p, given := o.Last("controlmode"); given && p.Choice("gfl", "gfm") == 1 {
		p.Failf("grid-forming inverters are not supported")
	}
	c := b.connection(o)
	site := grid.Site{Name: o.Name, Bus: c.bus, KV: c.kv}
	switch o.Class {
	case "pvsystem":
		site.Kind, site.KVA = grid.Solar, o.Number("kva", 500)
	case "storage":
		site.Kind, site.KVA = grid.Battery, o.Number("kva", o.Number("kwrated", 25))
	case "indmach012":
		site.Kind, site.KVA = grid.Machine, o.Number("kva", 1200)
		rotor, core := o.Positive("puxr", 0.12), o.Positive("puxm", 4)
		site.RPU, site.XPU = o.Number("purs", 0.0053), draft.Round(o.Number("puxs", 0.106)+rotor*core/(rotor+core))
	default:
		b.readGenerator(o, &site, c.legs[0][1] == grid.Ground && len(c.legs) == 3)
	}
	if site.KVA <= 0 {
		b.Note("left out because they have no rating", o.String())
		return
	}
	if site.Kind != grid.Machine {
		if site.LimitPU = b.supplied.InverterLimitPU; site.LimitPU == 0 {
			b.Note(fmt.Sprintf("OpenDSS gives no inverter factor, so %g times rated current is used (supply --inverter-limit)", grid.InverterLimitPU), o.String())
			site.LimitPU = grid.InverterLimitPU
		}
	}
	if len(c.legs) == 3 {
		b.AddSite(site)
		return
	}
	site.KVA, site.KV = site.KVA/float64(len(c.legs)), draft.Round(c.legKV)
	for _, leg := range c.legs {
		site.Leg = &leg
		b.AddSite(site)
	}
}

// readGenerator makes a generator a machine, unless it has the current-limited model that stands for an inverter.
func (b *builder) readGenerator(o *script.Object, site *grid.Site, grounded bool) {
	const currentLimited = 7
	site.KVA = 1.2 * math.Abs(o.Number("kw", 1000))
	if p, given := o.Last("kva", "mva"); given {
		site.KVA = p.Number() * map[string]float64{"kva": 1, "mva": 1000}[p.Name]
	}
	if o.Number("model", 1) == currentLimited {
		site.Kind = grid.Solar
		return
	}
	site.Kind, site.XPU = grid.Machine, cmp.Or(o.Positive("xdpp", 0), o.Positive("xdp", 0), b.supplied.MachineXPU)
	if site.XPU == 0 {
		b.Note("generators with no reactance are machines with OpenDSS's default of 0.2 pu (supply --machine-reactance)", o.String())
		site.XPU = 0.2
	}
	if site.RPU = draft.Round(site.XPU / o.Positive("xrdp", 20)); grounded {
		site.X0PU = site.XPU
	}
}
