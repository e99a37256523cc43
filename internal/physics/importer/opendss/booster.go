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
		b.boosted[shunt.bus] = &boostedBus{shunt.bus, b.BusBeside(shunt.bus, b.Buses[shunt.bus].Name+".boosted"), map[grid.Node]grid.Node{}, map[grid.Node]bool{}}
	}
	at := b.boosted[shunt.bus]
	if at.isBoosted(leg[0]) || o.Open(1, 1) || o.Open(2, 1) {
		o.Failf("a booster must be closed, and the only one on its phase of its bus")
	}
	at.phaseOf[spare], t.booster = leg[0], &booster{at, leg, share}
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

// terminal is statedTerminal, but moves one with a booster's spare node to the second bus.
func (b *builder) terminal(p script.Property, phases, conductors int) terminal {
	t := b.statedTerminal(p, phases, conductors)
	at := b.boosted[t.bus]
	if at == nil || !slices.ContainsFunc(t.nodes, func(n grid.Node) bool { return at.phaseOf[n] != grid.Ground }) {
		return t
	}
	t.bus = at.second
	for i, node := range t.nodes {
		switch {
		case at.phaseOf[node] != grid.Ground:
			t.nodes[i] = at.phaseOf[node]
		case at.isBoosted(node):
			p.Failf("it lies on both sides of a booster")
		case node != grid.Ground && !at.joined[node]:
			at.joined[node] = true
			b.AddJumper(b.Buses[at.first].Name+".common", at.first, at.second, []grid.Node{node})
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
	if r.Winding == 1 && r.Bus == t.booster.first {
		r.Bus = t.booster.second
	}
	one, other := t.ratio(r.MinTap), t.ratio(r.MaxTap)
	r.Tap, r.MinTap, r.MaxTap, r.Step, r.Retap = t.ratio(r.Tap), min(one, other), max(one, other), math.Abs(t.ratio(r.Step)-1), t.boost
}
