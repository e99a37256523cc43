package cyme

import (
	"cmp"
	"maps"
	"math"
	"math/cmplx"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

const (
	capacitors = "SHUNT CAPACITOR SETTING"
	converters = "ELECTRONIC CONVERTER GENERATOR SETTING"
	solar      = "PHOTOVOLTAIC SETTINGS"
	batteries  = "BESS SETTINGS"
)

func inverterTables() []string { return []string{solar, converters, batteries} }

func (r *row) connection() string {
	names := []string{grounded, floating, delta}
	return names[r.choice("Connection", names...)]
}

// Each customer's load is a constant impedance on each phase, at the most that any load model gives it. A distributed load is half
// at each end.
//
//reference:cyme What is read
func (b *builder) addLoads() {
	type demand struct {
		*row
		section *section
		byModel map[string]complex128
		models  []string
		// connected has the transformers' kVA, by load model.
		connected map[string]float64
		kwh       float64
	}
	deviceOf := func(r *row) string {
		return strings.ToUpper(r.text("SectionID") + "\n" + r.text("DeviceNumber") + "\n" + r.text("LoadType"))
	}
	devices, known := map[string]*row{}, map[[3]string]*demand{}
	for _, r := range b.tables["LOADS"] {
		devices[deviceOf(r)] = r
	}
	var demands []*demand
	b.eachConnected("CUSTOMER LOADS", func(r *row, s *section) {
		key, model := [3]string{deviceOf(r), r.text("CustomerNumber"), r.text("LoadPhase")}, r.text("LoadModelID")
		if known[key] == nil {
			known[key] = &demand{row: r, section: s, byModel: map[string]complex128{}, connected: map[string]float64{}}
			demands = append(demands, known[key])
		}
		known[key].byModel[model] += r.power()
		known[key].connected[model] += r.notNegative("ConnectedKVA")
		known[key].kwh += r.numberOr("KWH", 0)
		known[key].models = append(known[key].models, model)
	})
	for _, d := range demands {
		b.from(d.row)
		device := devices[deviceOf(d.row)]
		if device == nil {
			d.failf("DeviceNumber", "[LOADS] has no such load on that section")
			continue
		}
		if len(d.byModel) > 1 {
			b.Note("these loads are taken at the most that any load model gives them", d.name())
		}
		most := slices.MaxFunc(d.models, func(one, other string) int {
			return cmp.Compare(cmplx.Abs(d.byModel[one]), cmplx.Abs(d.byModel[other]))
		})
		kva, connectedKVA := d.byModel[most], slices.Max(slices.Collect(maps.Values(d.connected)))
		if kva == 0 {
			kva = b.unallocated(d.row, connectedKVA, d.kwh)
		}
		b.addLoad(d.row, device.connection(), d.section.busesFor(device), kva, connectedKVA)
	}
}

// unallocated is the power of a load that states none.
//
// `ConnectedKVA` is a load's `connected_kva`. A load with no power yet is taken to draw anything up to that, with a note. If it has
// only `KWH`, it is refused.
//
//reference:cyme What is read
func (b *builder) unallocated(r *row, connectedKVA, kwh float64) complex128 {
	const powerFactor = 0.9
	switch {
	case b.supplied.Snapshot:
	case connectedKVA > 0:
		b.Note("these loads have no power yet, and are taken to draw up to their ConnectedKVA (allocate them, and export again)", r.name())
		b.CoverLeastLoad(0)
		return cmplx.Rect(connectedKVA, math.Acos(powerFactor))
	case kwh > 0:
		r.failf("Value1", "it has KWH, but no power and no ConnectedKVA; allocate the loads, and export again")
	}
	return 0
}

// power is in kW and kvar. A power factor is in per cent, and leads if it is negative.
func (r *row) power() complex128 {
	const kwAndKVAr, kvaAndFactor = 0, 1
	size, second, form := r.number("Value1"), r.number("Value2"), r.choice("ValueType", "KW_KVAR", "KVA_PF", "KW_PF")
	factor := math.Abs(second) / 100
	switch {
	case size < 0:
		r.failf("Value1", "a load must not be negative; give a generator with --sites")
	case form == kwAndKVAr:
		return complex(size, second)
	case size == 0:
	case factor <= 0.01 || factor > 1:
		r.failf("Value2", "a power factor is in per cent, above 1 and up to 100")
	case form == kvaAndFactor:
		return cmplx.Rect(size, math.Copysign(math.Acos(factor), second))
	default:
		return cmplx.Rect(size/factor, math.Copysign(math.Acos(factor), second))
	}
	return 0
}

func (b *builder) addLoad(r *row, connection string, buses []int, kva complex128, connectedKVA float64) {
	if kva == 0 {
		return
	}
	kva /= complex(float64(len(buses)), 0)
	for _, bus := range buses {
		b.Loads = append(b.Loads, grid.Load{
			Name: b.Unique("load", r.name()+"."+strings.ToUpper(r.text("LoadPhase"))), Bus: bus, Legs: shuntLegs(connection, r.phasesIn("LoadPhase")),
			KW: draft.Round(real(kva)), KVAr: draft.Round(imag(kva)), LegKV: draft.Round(legKV(connection, b.Buses[bus].KV)),
			Customers: int(r.numberOr("NumberOfCustomer", 0)) / len(buses), ConnectedKVA: draft.Round(connectedKVA / float64(len(buses))),
		})
	}
}

// shuntLegs is legsOf, but a delta of two phases is the one leg between them.
func shuntLegs(connection string, phases []grid.Node) []grid.Leg {
	if connection == delta && len(phases) == 2 {
		return []grid.Leg{{phases[0], phases[1]}}
	}
	return legsOf(connection, phases)
}

// addCapacitor reads a bank by phase, or as older releases give it. Its KV lies across each leg, and a KVLN from phase to neutral.
//
// A shunt capacitor becomes a fixed shunt, and a `switched` one.
//
//reference:cyme What is read
func (b *builder) addCapacitor(r *row, s *section) {
	buses, kv := s.busesFor(r), r.positive(r.column("KV", "KVLN"))
	if r.column("KV", "KVLN") == "KVLN" && r.connection() == delta {
		kv *= math.Sqrt(3)
	}
	bus, first := buses[len(buses)-1], len(b.Shunts)
	if ratio := legKV(r.connection(), b.Buses[bus].KV) / kv; ratio > 0 && math.Abs(ratio-1) > 0.25 {
		b.Note("these capacitors are rated for another voltage than they get, and keep the impedance that the rating gives", r.name())
	}
	add := func(leg grid.Leg, kvar float64, switched bool) {
		if kvar == 0 {
			return
		}
		ohm := draft.Round(-1000 * kv * kv / kvar)
		for i := first; i < len(b.Shunts); i++ {
			if bank := &b.Shunts[i]; bank.XOhm == ohm && bank.Switched == switched && r.numberOr("ByPhase", 0) == 0 {
				bank.Legs = append(bank.Legs, leg)
				return
			}
		}
		b.Shunts = append(b.Shunts, grid.Shunt{Name: b.Unique("shunt", r.name()), Bus: bus, Legs: []grid.Leg{leg}, XOhm: ohm, Switched: switched})
	}
	if r.column("KVAR", "FixedKVARA") == "KVAR" {
		for _, leg := range shuntLegs(r.connection(), s.phasesOf(r, "Phase")) {
			add(leg, cmp.Or(r.number("KVAR"), r.numberOr("ThreePhaseKVAR", 0)/3), r.numberOr("Control", 0) != 0)
		}
		return
	}
	for _, leg := range legsOf(r.connection(), s.phases) {
		add(leg, r.numberOr("FixedKVAR"+letterOf(leg[0]), 0), false)
		add(leg, r.numberOr("SwitchedKVAR"+letterOf(leg[0]), 0), true)
	}
}

// phasesOf gives a device's phases, which are its section's unless it says otherwise.
func (s *section) phasesOf(r *row, column string) []grid.Node {
	if r.text(column) == "" {
		return s.phases
	}
	return orAll(r.phasesIn(column), s.phases)
}

// Solar, a battery or a converter generator becomes an inverter of its converter's rating, with `--inverter-limit`.
//
//reference:cyme What is read
func (b *builder) addInverter(r *row, s *section) {
	buses := s.busesFor(r)
	site := grid.Site{Name: r.name(), Kind: grid.Solar, Bus: buses[len(buses)-1], LimitPU: b.AssumeLimit(b.supplied, r.name())}
	site.KV = b.Buses[site.Bus].KV
	if converter := b.converterOf(r); converter != nil {
		site.KVA = converter.positive("ConverterRating")
	} else if r.table == converters {
		site.KVA = r.equipment(r.column("EqID", "EquipmentID"), "ELECTRONIC CONVERTER GENERATOR").positive("KVA")
	} else {
		r.failf("DeviceNumber", "[CONVERTER] gives it no rating")
	}
	if r.table == batteries {
		site.Kind = grid.Battery
	}
	phases := s.phasesOf(r, r.column("EqPhase", "Phase"))
	if len(phases) == 3 {
		b.AddSite(site)
		return
	}
	b.AddOnLegs(site, legsOf(grounded, phases), legKV(grounded, site.KV))
}

// converterOf is nil if an inverter has none. Devices of different kinds may share a number, and their DeviceType then tells them apart.
func (b *builder) converterOf(r *row) *row {
	tables := map[string]string{"45": solar, "80": batteries}
	all := b.findAll("CONVERTER", "DeviceNumber", r.name())
	own := slices.DeleteFunc(slices.Clone(all), func(c *row) bool { return cmp.Or(tables[c.text("DeviceType")], converters) != r.table })
	if len(own) == 0 {
		own = all
	}
	return onlyOf(own, "DeviceNumber")
}
