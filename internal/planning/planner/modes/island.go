package modes

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
	"github.com/epochrelay/epochrelay/internal/planning/planner/wiring"
)

// islanded returns an island as a network of its own, twice and numbered alike. In the linear one the battery
// is a source: at its strongest never limited, and in its outage case with all the impedance that its limit can add.
func (p *part) islanded(index int) (linear, limited *grid.Part) {
	g := p.Part.Excerpt()
	island := g.Islands[grid.Local(p.Part.Islands, index)]
	baseOhm := 1000 * island.KV * island.KV / island.KVA
	held := max(1, g.Limits.MaxSourcePU/island.LimitPU/math.Hypot(island.RPU, island.XPU))
	r, x, x0 := island.RPU*baseOhm, island.XPU*baseOhm, island.X0PU*baseOhm
	g.Lines[island.Boundary].Open, g.Transfers, g.Islands = true, nil, []grid.Island{island}
	g.Sites = slices.DeleteFunc(g.Sites, func(s grid.Site) bool { return s.Name == island.Site })
	limited = partWith(new(*g), island.Bus)
	g.Islands = nil
	g.Sources = append(g.Sources, grid.Source{
		Name: island.Name, Bus: island.Bus, KV: island.KV, R1Ohm: r, X1Ohm: x, R0Ohm: r, X0Ohm: x0,
		Outage: &grid.Sequences{R1Ohm: held * r, X1Ohm: held * x, R0Ohm: r, X0Ohm: x0},
	})
	// Relays must lead the battery's own trips by the margin.
	for _, seconds := range [...]float64{island.Trips.PhaseS, island.Trips.ResidualS, island.Trips.UndervoltageS} {
		if seconds > 0 {
			g.Limits.PrimaryS = min(g.Limits.PrimaryS, seconds-study.MarginS)
		}
	}
	return partWith(g, island.Bus), limited
}

func partWith(g *grid.Grid, bus int) *grid.Part {
	parts := g.Parts()
	return parts[slices.IndexFunc(parts, func(part *grid.Part) bool { return grid.Local(part.Buses, bus) >= 0 })]
}

// supportKVA is the rating of the inverters that go to their limit in any fault.
func supportKVA(part *grid.Part) (kva float64) {
	for _, i := range part.Sites {
		if site := &part.Grid.Sites[i]; site.Support {
			kva += site.KVA
		}
	}
	return kva
}

func (p *part) islandWorld(index int) (*world, error) {
	island := &p.Part.Grid.Islands[index]
	alone, limited := p.islanded(index)
	// An excerpt numbers its relays and feeders by their places in the part.
	if slices.ContainsFunc(alone.Feeders, func(feeder int) bool { return p.Part.Feeders[feeder] != island.Feeder }) {
		return nil, errShared
	}
	mayRest := p.mayRest(false)
	chain, err := bounds.NewChain(alone, bounds.Scope{
		Transfer: study.Normal, Feeders: alone.Feeders, MayRest: func(place int) bool { return mayRest(p.Part.Relays[place]) },
	})
	if err != nil {
		return nil, err
	}
	w := p.newWorld(chain, "island "+island.Name+", from dark to full sun", alone.Relays, plan.Island, careful)
	rings, err := bounds.RingPositions(alone)
	if err != nil {
		return nil, err
	}
	b := newBattery(limited, append(rings[1:], bounds.Hours(alone)...)...)
	if pu := b.capacitance(); pu > mostCapacitance {
		return nil, fmt.Errorf("its capacitors draw %.0f%% of the battery's rating, and over %.0f%% they can resonate with it in a fault", 100*pu, 100*mostCapacitance)
	}
	if pu := b.swell(); pu > mostSwell {
		return nil, fmt.Errorf("it is not effectively grounded: a ground fault raises the other phases to %.2f pu. Give it a grounding bank", pu)
	}
	if kva := supportKVA(limited); kva > island.KVA {
		return nil, fmt.Errorf("%.0f kVA of inverters in it support the voltage in a fault, which is more than its battery's %.0f kVA can hold", kva, island.KVA)
	}
	switch limits, most := &p.Part.Grid.Limits, b.mostLoad(); {
	case most < limits.MaxLoad:
		return nil, fmt.Errorf("its battery carries only %.0f%% of peak load, with the other sites at their worst", math.Floor(100*most))
	case most < limits.MaxLoad*limits.ColdLoad:
		w.givesUp = append(w.givesUp, fmt.Sprintf("load above %.0f%% of peak", math.Floor(100*most)))
	}
	for _, motor := range b.stalling() {
		w.givesUp = append(w.givesUp, startOf+motor)
	}
	tree, err := alone.Tree()
	if err != nil {
		return nil, err
	}
	w.battery = b
	w.addBackfeed(tree)
	secondary := map[int]bool{}
	for _, service := range alone.Services() {
		for _, line := range service.Lines {
			secondary[line] = true
		}
	}
	b.own = slices.DeleteFunc(slices.Clone(tree.Sections[0].Lines), func(line int) bool { return secondary[line] })
	w.addTerminal(tree)
	b.replaceWeakest(chain)
	if failure := b.clears(b.own); failure != nil {
		return nil, errors.New(failure.String())
	}
	return w, nil
}

// addTerminal has the boundary's inner end protected, if a transformer alone keeps it live.
func (w *world) addTerminal(tree *grid.Tree) {
	b := w.battery
	for _, end := range bounds.Terminals(w.Part, tree, wiring.Trace(w.Part), b.part.Grid.Islands[0].Boundary) {
		lines := &b.own
		if relay := tree.Sections[tree.OfBus(end.Bus(w.Part.Grid))].Relay; relay != grid.None {
			lines = &w.postOf(relay).Lines
		}
		b.terminal, *lines = &end, append(slices.Clip(*lines), end.Line)
	}
}

// addBackfeed has a directional relay ride through all that a machine beyond it can feed back. The
// battery's limit turns the voltages, so a current that the linear island has backwards may look forwards.
func (w *world) addBackfeed(tree *grid.Tree) {
	fed := map[int]bool{}
	for _, index := range w.Part.Sites {
		site := &w.Part.Grid.Sites[index]
		for s := tree.OfBus(site.Bus); site.Rotating() && s != grid.None; s = tree.Sections[s].Parent {
			fed[tree.Sections[s].Relay] = true
		}
	}
	for _, post := range w.Posts {
		if post.Behind == nil || !fed[w.Part.Relays[post.Unit.Relay()]] {
			continue
		}
		amps := post.Behind.Standing[study.Phase].At[w.Top()]
		for _, ride := range post.Behind.Rides {
			if ride.Kind == study.Phase && ride.Sympathetic {
				amps = max(amps, ride.UpToA)
			}
		}
		post.Own.Rides = append(post.Own.Rides, study.Ride{
			Kind: study.Phase, Cause: "a neighbour's fault", UpToA: amps, Seconds: w.Part.Grid.Limits.PrimaryS + study.MarginS, Sympathetic: true,
		})
	}
}

// sheds lists the grid's machines that must stay out of an island. Where the battery's own trips are
// all that clear a line, no breaker opens, and a machine would feed the fault on until it stops by itself.
func (p *part) sheds(w *world, paths paths) (sites []int) {
	lines, ends := slices.Clone(w.battery.own), paths.last()
	for _, post := range w.Posts {
		if w.clearing(post, ends) == nil {
			lines = append(lines, post.Lines...)
		}
	}
	lingering := w.battery.lingering(lines)
	return slices.DeleteFunc(slices.Clone(p.Part.Sites), func(site int) bool { return !slices.Contains(lingering, p.Part.Grid.Sites[site].Name) })
}

// island plans two levels under the battery's own trips: the first laterals, and the trunk's
// relays next to the battery. If those cannot see far enough, the battery clears the whole trunk.
func (d *designer) island(c *change) *proof.Failure {
	w := c.ending
	var first *proof.Failure
	for _, levels := range [...]int{2, 1} {
		for _, d.stepped = range [...]bool{false, true} {
			p, failure := d.target(func(post *bounds.Post) fate {
				if r := w.place(post); d.isFirstLateral(r) || d.trunk[r] && post.Parent == nil && levels == 2 {
					return refits
				}
				return rests
			}, w)
			if first = cmp.Or(first, failure); failure == nil {
				c.paths = p
				c.order, _ = gentlest(c, p, d.trunk) // nothing outside it moves
				d.enliven(c)
				return nil
			}
		}
	}
	return first
}

// gentlest orders the moves of an island that has formed by itself, and is live meanwhile.
// They break no margin that the normal defaults keep in it, if there is such an order. They must be safe on the rest of its feeder.
func gentlest(c *change, p paths, choosy []bool) (order, *hazard) {
	var outside []hazard
	if c.rest != nil {
		outside = c.rest.hazards(p)
	}
	if o, stuck := findOrder(p, slices.Concat(outside, c.ending.furtherMargins(p)), choosy); stuck == nil {
		return o, nil
	}
	return findOrder(p, outside, choosy)
}

// addRest gives an island the relays of its feeder that the grid still feeds, if any of them moves.
//
// An island that is not live is dead while its relays move, so only its last state is proven. Relays outside an island are proven on
// the grid, in every state of its order.
//
//reference:modes What is proven
func (p *part) addRest(c *change) error {
	if c.kind != plan.Island {
		return nil
	}
	parted := func(r int) bool {
		return c.ending.postOf(r) != nil || p.relay(r).Line == p.Part.Grid.Islands[c.index].Boundary
	}
	for r, path := range c.paths {
		if len(path) == 1 || parted(r) {
			continue
		}
		home, err := p.home(c.feeder, plan.Island, careful)
		if err != nil {
			return err
		}
		home.Posts = home.Less(func(post *bounds.Post) bool { return parted(home.place(post)) })
		c.rest, home.state = home, "outside island "+c.name+", every site at nameplate"
		break
	}
	return nil
}

// furtherMargins lists the margins that some moves would break.
func (w *world) furtherMargins(p paths) []hazard {
	return slices.DeleteFunc(w.hazards(p), func(h hazard) bool {
		return !h.margin || !slices.ContainsFunc(h.stances, func(s stance) bool { return s.step > 0 })
	})
}
