package bounds

import (
	"fmt"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// addLoadRides lists cold load, inrush and the starts of motors. The residual of a load has no sure direction,
// so the ground element that looks behind must ride that too.
func (t *topology) addLoadRides(section int, duty, behind *study.Duty) {
	limits := &t.g.Limits
	add := func(duty *study.Duty, cause string, seconds float64, amps [2]float64) {
		for _, kind := range study.Kinds() {
			if amps[kind] >= 1 {
				duty.Rides = append(duty.Rides, study.Ride{Kind: kind, Cause: cause, UpToA: amps[kind], Seconds: seconds})
			}
		}
	}
	cause, loadA := "load", t.sections[section].shiftedA
	if limits.ColdLoad > 1 {
		cause, loadA = "cold load", t.coldA(section)
	}
	if add(duty, cause, math.Inf(1), loadA); behind != nil {
		add(behind, cause, math.Inf(1), [2]float64{study.Ground: loadA[study.Ground]})
	}
	if limits.Inrush > 0 && limits.InrushS > 0 {
		kva, kv := t.energised(t.relay(section).Line), t.kv(section)/math.Sqrt(3)
		residualKVA := kva.residual(rating{})
		for _, b := range t.sections[section].branches {
			residualKVA = max(residualKVA, kva.residual(t.energised(b.line)))
		}
		add(duty, "inrush", limits.InrushS, [2]float64{limits.Inrush * slices.Max(kva[study.Phase][:]) / kv, limits.Inrush * residualKVA / kv})
	}
	t.addStarts(section, duty)
}

// rating is the kVA that transformers put on each phase: all of them, those that return through ground, and those of these with no delta on the way.
type rating [3][3]float64

// unblocked is the last of those. What lies behind a delta may offset none of it.
const unblocked = 2

func (r *rating) add(kva float64, legs []grid.Leg) {
	for _, leg := range legs {
		share := kva / float64(len(legs))
		if leg.BetweenPhases() && len(legs) == 3 {
			share /= 2
		} else if leg.BetweenPhases() {
			share /= math.Sqrt(3)
		}
		for _, node := range leg {
			if node.IsPhase() {
				if r[study.Phase][node-grid.A] += share; !leg.BetweenPhases() {
					r[study.Ground][node-grid.A] += share
					r[unblocked][node-grid.A] += share
				}
			}
		}
	}
}

// residual is what returns through ground while a part of the rating is cut off.
// Cores do not saturate alike, so half of what the three phases share counts too.
func (r *rating) residual(less rating) (kva float64) {
	for _, kind := range [...]study.Kind{study.Ground, unblocked} {
		left := r[kind]
		for phase := range left {
			left[phase] -= less[kind][phase]
		}
		kva = max(kva, slices.Max(left[:])-slices.Min(left[:])/2)
	}
	return kva
}

// energised gives the transformers beyond a line. A load that is drawn without its transformer
// stands for one of its connected kVA, or at least of its own size. Regulators do not count.
//
// Regulators. A regulator is taken to have no inrush. It is known by like windings between equal voltages, and at most 2% of
// reactance.
//
//reference:planning The checks
func (t *topology) energised(line int) rating {
	if t.ratings == nil {
		t.addUpRatings()
	}
	return t.ratings[grid.Local(t.Part.Buses, t.wiring.Beyond(line))]
}

func (t *topology) addUpRatings() {
	t.ratings = make([]rating, len(t.Part.Buses))
	at := func(bus int) *rating { return &t.ratings[grid.Local(t.Part.Buses, bus)] }
	add := func(bus int, kva float64, legs []grid.Leg) {
		if !t.secondary[bus] {
			at(bus).add(kva, t.atSource(bus, legs))
		}
	}
	for _, index := range t.Part.Transformers {
		transformer := &t.g.Transformers[index]
		primary := t.g.Primary(transformer)
		if !t.g.IsRegulator(transformer) {
			add(primary.Bus, transformer.KVA, primary.Legs)
		}
	}
	for _, index := range t.Part.Loads {
		if load := &t.g.Loads[index]; t.g.Buses[load.Bus].KV > grid.LowVoltageKV {
			add(load.Bus, max(load.ConnectedKVA, math.Hypot(load.KW, load.KVAr)), load.Legs)
		}
	}
	for _, bus := range slices.Backward(t.wiring.Order) {
		feed := t.wiring.Feed(bus)
		for kind, all := range at(bus) {
			for phase, kva := range all {
				if feed.Parent != grid.None && (kind != unblocked || t.passesResidual(feed)) {
					at(feed.Parent)[kind][phase] += kva
				}
			}
		}
	}
}

// firstToSee says whether a section's relay must leave a service transformer to its link by itself.
// Any other trails a device that does. One that saves or overtakes fuses does not trail those. Nor can a ground element rely on
// trailing a phase element: a fault behind an open wye gives twice as much residual current as phase current.
func (t *topology) firstToSee(section int, service *grid.Service) bool {
	saved := t.relay(section).Fuses == grid.SaveFuses
	for s := t.tree.OfBus(service.Bus); s != section; s = t.tree.Sections[s].Parent {
		if s == grid.None || t.tree.Sections[s].Relay == grid.None {
			return false
		}
		saved = saved && study.Melts(t.relay(s))
		if parent := t.tree.Sections[s].Parent; parent == section || t.overtaker(parent) == section {
			unshielded := saved || t.overtaker(s) == section
			return unshielded || t.units[service.Buses[0]] > 1 && t.against(s, section, study.Ground) == study.Phase
		}
	}
	return true
}

func (t *topology) servicesOf(section int) (own []*grid.Service) {
	for i := range t.services {
		if t.firstToSee(section, &t.services[i]) {
			own = append(own, &t.services[i])
		}
	}
	return own
}

// addServices adds a ride for each size of link, up to the most that a bolted fault on a secondary draws.
func (t *topology) addServices(section int, own []*grid.Service, duty *study.Duty) {
	if len(own) == 0 {
		return
	}
	phase, ground := t.drawn(section, &t.sections[section], false)
	excessA, rides := [2]float64{phase.most(), ground.most()}, map[protection.Link]*[2]study.Ride{}
	excessA[study.Ground] += t.hiddenA(section, own)
	steadyA, growth := phase.base, math.Sqrt2
	for _, i := range t.sections[section].sites {
		if !t.follows(i) {
			steadyA += phase.sites[i][study.Levels-1]
		} else if t.site(i).Rotating() {
			growth = 1 / math.Sin(math.Pi/4-machineSpread)
		}
	}
	var sizes []protection.Link
	var absorbedA, reactiveA float64
	t.withEachMachineSet(section, func() {
		flow := t.onward(section, t.strong.LinearFlow())
		all, reactive := t.absorbedA(section)
		absorbedA, reactiveA = max(absorbedA, all), max(reactiveA, reactive)
		for _, service := range own {
			link := t.g.LinkOf(&t.g.Transformers[service.Transformer])
			if rides[link] == nil {
				rides[link], sizes = &[2]study.Ride{}, append(sizes, link)
			}
			t.addService(rides[link], section, service, flow)
		}
	})
	t.afterwards(func() {
		reactiveA += steadyA - phase.base + t.laggingA(&t.sections[section])
		excessA[study.Phase], steadyA = excessA[study.Phase]+absorbedA, steadyA+absorbedA
		for _, link := range sizes {
			for kind, ride := range rides[link] {
				if ride.UpToA == 0 {
					continue
				}
				ride.Kind = study.Kind(kind)
				ride.Cause = fmt.Sprintf("a fault behind %s, which is for its %s link to clear", t.g.Transformers[ride.Transformer].Name, link)
				add := func(growth, excessA float64) {
					grown := ride
					grown.Ratio, grown.UpToA, grown.ExcessA = growth*ride.Ratio, growth*ride.UpToA+excessA, excessA
					duty.Rides = append(duty.Rides, grown)
				}
				// Export can only turn a forward current to the edge of its sector, which makes the link's share up to √2 times as large.
				// A machine's is partly reactive, and takes it further. By then it has cancelled the active part of the rest.
				switch {
				case ride.Kind != study.Phase || !t.directional(section) || excessA[kind] <= steadyA+ride.Fuse.PickupA*ride.Ratio:
					add(1, excessA[kind])
				case growth > math.Sqrt2 && growth*reactiveA < steadyA:
					add(1, steadyA)
					add(growth, growth*reactiveA)
				default:
					add(growth, steadyA)
				}
			}
		}
	})
}

// laggingA is the most reactive current that a subtree's loads and reactors draw.
func (t *topology) laggingA(sub *subtree) (amps float64) {
	for phase, load := range sub.load {
		amps = max(amps, t.rise(sub)*(math.Abs(imag(load))+max(0, -imag(sub.shunt[phase]))))
	}
	return amps
}

// hiddenA is the most that the sites behind one service transformer take from its link's current,
// while a ground fault's residual stays as it is.
func (t *topology) hiddenA(section int, services []*grid.Service) (most float64) {
	behind := slices.DeleteFunc(slices.Clone(t.sections[section].sites), func(i int) bool { return !t.secondary[t.site(i).Bus] })
	for _, service := range services {
		var amps float64
		for _, i := range behind {
			if len(t.g.Transformers[service.Transformer].Windings[0].Legs) > 1 && grid.Local(service.Buses, t.site(i).Bus) >= 0 {
				amps += limitA(t.site(i), t.kv(section))
			}
		}
		most = max(most, amps)
	}
	return most
}

func (t *topology) addService(rides *[2]study.Ride, section int, service *grid.Service, flow phases) {
	transformer := &t.g.Transformers[service.Transformer]
	near, _ := t.g.Ends(t.tree.Sections[section].Relay)
	// A bank on the way can put 2/√3 of the link's current on one phase, and a regulator a tenth more.
	turns := t.g.Buses[service.Bus].KV / t.kv(section)
	if t.wiring.Feed(near).Level != t.wiring.Feed(service.Bus).Level {
		turns *= 2 / math.Sqrt(3)
	}
	// A machine behind it takes more of the link's current in a fault that is nearer to the machine.
	if slices.ContainsFunc(t.running, func(i int) bool { return grid.Local(service.Buses, t.site(i).Bus) >= 0 }) {
		turns *= study.Security
	}
	swell := t.swell(section, service.Bus)
	for w, winding := range transformer.Windings {
		if winding.Bus == service.Bus || w > 0 && winding.Bus == transformer.Windings[w-1].Bus {
			continue
		}
		p := place{bus: winding.Bus}
		for _, p.Type = range t.typesAt(p) {
			drawn := t.onward(section, p.solve(t.strong)).minus(flow)
			for _, kind := range study.Kinds() {
				amps, ride := seen(kind, drawn).largest(), &rides[kind]
				if amps < 1 || amps < 0.02*drawn.largest() {
					continue
				}
				ride.Fuse, ride.Ratio = &service.Link, max(ride.Ratio, swell[kind]*turns*amps/drawn.largest())
				// A pickup may lie just above it, and sites can lift one phase's voltage by a tenth.
				if amps *= study.Security; amps > ride.UpToA {
					ride.UpToA, ride.Transformer = amps, service.Transformer
				}
			}
		}
	}
}

// swell is how far the capacitors below a relay, which resonate with the source, can raise each element's share of a small fault at a bus.
func (t *topology) swell(section, bus int) [2]float64 {
	const leastA, most = 5, 2
	shuntA, swell := t.sections[section].shunt.largest()*t.kv(section)/t.g.Buses[bus].KV, [2]float64{1, 1}
	if shuntA < leastA {
		return swell
	}
	p := place{bus: bus}
	for _, p.Type = range t.typesAt(p) {
		// The zero-sequence impedance is at most three times what limits a ground fault.
		share, kind := shuntA/max(1, phases(p.solve(t.weak).Silent().Fault).largest()), study.Phase
		if p.Type.Grounded() {
			share, kind = 3*share, study.Ground
		}
		swell[kind] = max(swell[kind], 1/max(1.0/most, 1-share))
	}
	return swell
}
