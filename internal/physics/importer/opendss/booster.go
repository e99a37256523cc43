package opendss

import (
	"math"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/importer/script"
)

// booster is a regulator that is given by its coils, both on one bus. The series coil leads from one end of the shunt coil to a
// spare node. It becomes the transformer with the same ratio and ohms, and the spare node becomes that phase of a second bus.
type booster struct {
	*boostedBus
	shunt grid.Leg
	// share is the series coil's rated voltage over the shunt coil's. It is negative if a higher tap lowers the spare node's.
	share float64
}

// boostedBus is a bus with boosters, and the second one that it gets.
type boostedBus struct {
	first, second int
	// phaseOf gives what each spare node becomes, and joined marks the nodes that a jumper takes across.
	phaseOf map[grid.Node]grid.Node
	joined  map[grid.Node]bool
	// shunts are its boosters' shunt coils.
	shunts []grid.Leg
}

// markBooster comes before any element is placed.
func (b *builder) markBooster(o *script.Object) {
	const mostShare = 0.25
	if o.Class != "transformer" || !o.Enabled() {
		return
	}
	t := b.replayBank(o)
	isUnit := t.phases == 1 && len(t.windings) == 2 && t.buses[0] != nil && t.buses[1] != nil
	if !isUnit || busName(*t.buses[0]) != busName(*t.buses[1]) || t.coilKV(1) > mostShare*t.coilKV(0) {
		return
	}
	shunt, series := b.statedTerminal(*t.buses[0], 1, 2), b.statedTerminal(*t.buses[1], 1, 2)
	end := slices.IndexFunc(shunt.nodes, func(n grid.Node) bool { return n.IsPhase() && slices.Contains(series.nodes, n) })
	if end < 0 {
		return
	}
	leg, share := grid.Leg{shunt.nodes[end], shunt.nodes[1-end]}, t.coilKV(1)/t.coilKV(0)
	spareEnd := 1 - slices.Index(series.nodes, leg[0])
	spare := series.nodes[spareEnd]
	if spare == grid.Ground || slices.Contains(leg[:], spare) {
		return
	}
	if spareEnd != end {
		share = -share
	}
	if b.boosted[shunt.bus] == nil {
		second := b.BusBeside(shunt.bus, b.Buses[shunt.bus].Name+".boosted")
		b.boosted[shunt.bus] = &boostedBus{first: shunt.bus, second: second, phaseOf: map[grid.Node]grid.Node{}, joined: map[grid.Node]bool{}}
	}
	at := b.boosted[shunt.bus]
	if at.isBoosted(leg[0]) || at.isSpare(spare) || o.Open(1, 1) || o.Open(2, 1) {
		o.Failf("a booster must be closed, and the only one on its phase and its spare node")
	}
	at.phaseOf[spare], at.shunts, t.booster = leg[0], append(at.shunts, leg), &booster{at, leg, share}
	if slices.ContainsFunc(at.shunts, at.isChained) {
		o.Failf("one booster's shunt coil ends on another's series coil, as in a closed delta; give each as a transformer between two buses")
	}
	b.Note("these boosters are read as regulators, whose spare nodes are on a bus of their own", o.Name)
}

func busName(p script.Property) string {
	name, _, _ := strings.Cut(p.Word(), ".")
	return name
}

func (at *boostedBus) isBoosted(node grid.Node) bool {
	for _, phase := range at.phaseOf {
		if phase == node {
			return true
		}
	}
	return false
}

func (at *boostedBus) isSpare(node grid.Node) bool { return at.phaseOf[node] != grid.Ground }

// isChained says whether a shunt coil has an end that the second bus cannot share with the first.
func (at *boostedBus) isChained(shunt grid.Leg) bool {
	return at.isSpare(shunt[0]) || at.isSpare(shunt[1]) || at.isBoosted(shunt[1])
}

// share makes a node that no booster moves the same on both buses.
func (b *builder) share(at *boostedBus, node grid.Node) {
	if node != grid.Ground && !at.joined[node] {
		at.joined[node] = true
		b.AddJumper(b.Buses[at.first].Name+".common", at.first, at.second, []grid.Node{node})
	}
}

// connectBooster gives a booster's winding. Both end on the node that its shunt coil ends on.
func (b *builder) connectBooster(o *script.Object, t *bank, i int) grid.Winding {
	u := t.booster
	b.share(u.boostedBus, u.shunt[1])
	b.rate(o, u.first, u.shunt, t.coilKV(0))
	if w, coil := t.windings[i], b.statedTerminal(*t.buses[i], 1, 2); !w.delta {
		star := b.placed(*t.buses[i], terminal{coil.bus, coil.nodes[1:]})
		b.groundNeutral(o, star.bus, star.nodes[0], atRatio(w.neutralOhm, b.frequencyRatio(o)))
	}
	return grid.Winding{Bus: []int{u.first, u.second}[i], Legs: []grid.Leg{u.shunt}, CoilKV: t.coilKV(0)}
}

// terminal reads where an element's conductors connect in the grid.
func (b *builder) terminal(p script.Property, phases, conductors int) terminal {
	return b.placed(p, b.statedTerminal(p, phases, conductors))
}

// placed moves a terminal with a booster's spare node to the second bus.
func (b *builder) placed(p script.Property, t terminal) terminal {
	at := b.boosted[t.bus]
	if at == nil || !slices.ContainsFunc(t.nodes, at.isSpare) {
		return t
	}
	t.bus = at.second
	for i, node := range t.nodes {
		switch {
		case at.isSpare(node):
			t.nodes[i] = at.phaseOf[node]
		case at.isBoosted(node):
			p.Failf("it lies on both sides of a booster")
		default:
			b.share(at, node)
		}
	}
	return t
}

// ratio is the second bus's voltage over the first's, with the series coil on a tap.
func (t *bank) ratio(tap float64) float64 { return 1 + t.booster.share*tap/t.windings[0].tap }

// boost puts a booster on a ratio. Its leakage lies in the series coil's turns, so it has next to none at a ratio of 1.
func (t *bank) boost(out *grid.Transformer, ratio float64) {
	const leastTurns = 0.001
	k := max(math.Abs(1-1/ratio), leastTurns)
	kv := t.coilKV(0) * t.windings[0].tap
	out.Windings[0].CoilKV, out.Windings[1].CoilKV = draft.Round(kv), draft.Round(kv*ratio)
	out.XPercent[0] = draft.Round(k * k * t.untapped.XPercent[0])
	for i, w := range t.untapped.Windings {
		out.Windings[i].RPercent = draft.Round(k * k * w.RPercent)
	}
}

// controlBooster has a regulator move the ratio. It holds the side whose voltage a higher tap raises, or else the shunt coil's.
func (t *bank) controlBooster(o *script.Object, r *draft.Regulator) {
	if r.TapWinding != 1 || r.Winding == 1 && o.Word("bus", "") == "" {
		o.Failf("a booster's control must tap the series winding, and measure a bus or the other winding")
	}
	if t.booster.share < 0 {
		r.Winding, r.Downward = 0, true
	}
	one, other := t.ratio(r.MinTap), t.ratio(r.MaxTap)
	r.Tap, r.MinTap, r.MaxTap, r.Step, r.Retap = t.ratio(r.Tap), min(one, other), max(one, other), math.Abs(t.ratio(r.Step)-1), t.boost
}
