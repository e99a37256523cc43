package bounds

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/planner/wiring"
)

// bank is a path for zero sequence that an open breaker can take away: a grounding bank, or a
// transformer from a grounded wye to a delta. One of its indexes is grid.None.
type bank struct {
	bus, grounding, transformer int
	// feeds is set if protected lines are lost with it.
	feeds bool
}

func (b *builder) listBanks() {
	for _, index := range b.Part.Groundings {
		b.banks = append(b.banks, bank{bus: b.g.Groundings[index].Bus, grounding: index, transformer: grid.None})
	}
	// A delta may be given unit by unit.
	deltaLegs, lined := map[int]map[grid.Leg]bool{}, map[int]bool{}
	for _, index := range b.Part.Transformers {
		for _, w := range b.g.Transformers[index].Windings {
			for _, leg := range w.Legs {
				if deltaLegs[w.Bus] == nil {
					deltaLegs[w.Bus] = map[grid.Leg]bool{}
				}
				if leg.BetweenPhases() {
					deltaLegs[w.Bus][grid.Leg{min(leg[0], leg[1]), max(leg[0], leg[1])}] = true
				}
			}
		}
	}
	for _, line := range b.Part.Lines {
		lined[b.g.Lines[line].From], lined[b.g.Lines[line].To] = true, true
	}
	normal := wiring.Trace(b.Part)
	for _, index := range b.Part.Transformers {
		t := &b.g.Transformers[index]
		fed := b.g.Primary(t)
		for i, w := range t.Windings {
			if normal.Feed(fed.Bus).Parent == w.Bus {
				fed = &t.Windings[i]
			}
		}
		delta := slices.ContainsFunc(t.Windings, func(w grid.Winding) bool { return w.Legs[0].BetweenPhases() && len(deltaLegs[w.Bus]) == 3 })
		if !delta && !t.OwnZero || !b.earthed(fed) {
			continue
		}
		feeds := slices.ContainsFunc(t.Windings, func(w grid.Winding) bool { return w.Bus != fed.Bus && !b.secondary[w.Bus] && lined[w.Bus] })
		b.banks = append(b.banks, bank{bus: fed.Bus, grounding: grid.None, transformer: index, feeds: feeds})
	}
}

// earthed says whether a winding's star point is on the ground, or may reach it through a shunt or a neutral wire.
func (b *builder) earthed(w *grid.Winding) bool {
	star := slices.IndexFunc(w.Legs[0][:], func(n grid.Node) bool { return !n.IsPhase() })
	if star < 0 {
		return false
	}
	node := w.Legs[0][star]
	return node == grid.Ground || slices.ContainsFunc(b.Part.Shunts, func(i int) bool {
		return b.g.Shunts[i].Bus == w.Bus && slices.Contains(b.g.Shunts[i].Legs[0][:], node)
	}) || slices.ContainsFunc(b.Part.Lines, func(i int) bool {
		line := &b.g.Lines[i]
		return line.From == w.Bus && slices.Contains(line.Nodes, node) || line.To == w.Bus && slices.Contains(line.NodesAtTo(), node)
	})
}

// passes says whether some step of the way from the source to a bus is of a kind.
func (t *topology) passes(bus int, is func(*wiring.Feed) bool) bool {
	for ; bus != grid.None; bus = t.wiring.Feed(bus).Parent {
		if is(t.wiring.Feed(bus)) {
			return true
		}
	}
	return false
}

// behindLost says whether a bus is dead for want of a bank that the solvers do without.
func (t *topology) behindLost(bus int) bool {
	return slices.ContainsFunc(t.lost.banks, func(i int) bool {
		return t.banks[i].feeds && t.passes(bus, func(feed *wiring.Feed) bool { return feed.Transformer == t.banks[i].transformer })
	})
}

// losses lists the sets of banks to do without, for a section's relay: none, those below it, the others, and both.
// One on its way from the source stays, since the relay would be dead too, unless a switch of its own cuts it off.
func (t *topology) losses(section int) [][]int {
	var below, others []int
	for i, bank := range t.banks {
		switch t.sideOf(bank.bus, section) {
		case beyond:
			below = append(below, i)
		case aside:
			others = append(others, i)
		case onTheWay:
		}
	}
	sets := [][]int{nil}
	// The faults behind a bank must be solved without the rest too.
	idle := slices.DeleteFunc(slices.Clone(below), func(i int) bool { return t.banks[i].feeds })
	all := [][]int{below, others, slices.Concat(below, others), idle, slices.Concat(idle, others)}
	// A fault behind one bank keeps that, and may lose those on every other branch.
	for _, i := range below {
		if t.banks[i].feeds {
			rest := slices.DeleteFunc(slices.Clone(below), func(other int) bool {
				return other == i || t.passes(t.banks[i].bus, func(feed *wiring.Feed) bool {
					return t.banks[other].feeds && feed.Transformer == t.banks[other].transformer
				})
			})
			all = append(all, rest, slices.Concat(rest, others))
		}
	}
	for _, lost := range all {
		if !slices.ContainsFunc(sets, func(set []int) bool { return slices.Equal(set, lost) }) {
			sets = append(sets, lost)
		}
	}
	return sets
}

// capacitorsBelow lists the grounded ones below a relay. They take up part of the residual current that a bank or a machine beside them feeds back.
func (t *topology) capacitorsBelow(section int) []int {
	return slices.DeleteFunc(slices.Clone(t.Part.Shunts), func(index int) bool {
		shunt := &t.g.Shunts[index]
		return shunt.XOhm >= 0 || !slices.Contains(shunt.Legs[0][:], grid.Ground) || !t.below(t.tree.OfBus(shunt.Bus), section)
	})
}

// groundedBelow says whether a bank or a grounded machine lies below a relay.
func (t *topology) groundedBelow(section int) bool {
	return slices.ContainsFunc(t.sections[section].sites, func(i int) bool { return t.grounds(i) }) || t.bankBelow(section)
}

func (t *topology) bankBelow(section int) bool {
	return slices.ContainsFunc(t.banks, func(b bank) bool { return t.below(t.tree.OfBus(b.bus), section) })
}

// switchedOff says whether a switch lies between a bus and a relay's path from the source.
func (t *topology) switchedOff(bus, section int) bool {
	onPath := map[int]bool{}
	for at, _ := t.g.Ends(t.tree.Sections[section].Relay); at != grid.None; at = t.wiring.Feed(at).Parent {
		onPath[at] = true
	}
	for ; bus != grid.None && !onPath[bus]; bus = t.wiring.Feed(bus).Parent {
		if line := t.wiring.Feed(bus).Line; line != grid.None && isSwitch(t.Part, t.wiring, line) {
			return true
		}
	}
	return false
}
