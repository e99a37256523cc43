package modes

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// corner is a solver in its state.
type corner struct {
	*fault.Solver
	state fault.State
	// feeds is false for a fault on a line that is open, or in a place that is cut off.
	feeds func(fault.Fault) bool
	// share is what is kept of its currents.
	share float64
}

// feeding lists the corners in which a fault's place is live.
func (b *battery) feeding(f fault.Fault) []corner {
	return slices.DeleteFunc(slices.Clone(b.corners), func(c corner) bool { return !c.feeds(f) })
}

// cornerShare is what is kept of the least current at any corner, for the states between them.
// Part of that is for an open device or an idle machine, so furtherShare is kept of a corner that has one.
const cornerShare, furtherShare = 0.85, 0.95

// listCorners gives the battery's states, and each again with what is uneven running in part, or with a device open. They have no solvers yet.
func (b *battery) listCorners() (corners []corner) {
	add := func(state fault.State, share float64) {
		if !slices.ContainsFunc(corners, func(c corner) bool {
			return c.state.Load == state.Load && slices.Equal(c.state.Sites, state.Sites) && slices.Equal(c.state.Tripped, state.Tripped) && slices.Equal(c.state.Opened, state.Opened)
		}) {
			corners = append(corners, corner{state: state, share: share})
		}
	}
	for _, state := range b.states {
		add(state, cornerShare)
	}
	for _, state := range b.partlyCharging() {
		add(state, cornerShare)
	}
	uneven := b.unevenSites()
	for _, set := range b.splits(uneven) {
		share := cornerShare
		if len(set) == 0 || len(set) == len(uneven) {
			share = furtherShare
		}
		for _, state := range b.states {
			for _, output := range [...]float64{0, 1} {
				state.Sites = slices.Clone(state.Sites)
				for _, site := range uneven {
					if state.Sites[site] = (fault.SiteState{}); slices.Contains(set, site) {
						state.Sites[site] = fault.SiteState{Connected: true, Output: output}
					}
				}
				add(state, share)
			}
		}
	}
	// With a device open, the corners have each machine alone, but no other set of those.
	machines := slices.DeleteFunc(slices.Clone(uneven), func(index int) bool { return !b.part.Grid.Sites[index].Rotating() })
	share := furtherShare
	if len(uneven) > 1 {
		share = cornerShare
	}
	for _, opening := range b.weightyOpenings() {
		for _, state := range b.states {
			state.Tripped, state.Opened = opening.Tripped, opening.Opened
			add(state, share)
			for _, running := range machines {
				alone := state
				alone.Sites = slices.Clone(state.Sites)
				for _, site := range machines {
					alone.Sites[site] = fault.SiteState{Connected: site == running}
				}
				add(alone, share)
			}
		}
	}
	return corners
}

// partlyCharging gives the battery's states with the other batteries charging a little, and with each charging alone.
// A current is least in between: some charging takes from it, and more turns it and adds to it again.
func (b *battery) partlyCharging() (states []fault.State) {
	const little = -0.25 // in a deep sag that is about half of their limit
	batteries := slices.DeleteFunc(slices.Clone(b.part.Sites), func(index int) bool { return b.part.Grid.Sites[index].Kind != grid.Battery })
	with := func(charging []int, output float64) {
		for _, state := range b.states {
			state.Sites = slices.Clone(state.Sites)
			for _, index := range batteries {
				if state.Sites[index] = (fault.SiteState{}); slices.Contains(charging, index) {
					state.Sites[index] = fault.SiteState{Connected: true, Output: output}
				}
			}
			states = append(states, state)
		}
	}
	with(batteries, little)
	for i := range batteries {
		with(batteries[i:i+1], -1)
	}
	return states
}

// large says whether an inverter can give over half of the battery's rating.
func (b *battery) large(site *grid.Site) bool {
	return site.KVA*site.LimitPU > b.part.Grid.Islands[0].KVA/2
}

// unevenSites are the machines, the large inverters and the single-phase sites, each of which can blind a relay that another helps.
func (b *battery) unevenSites() []int {
	return slices.DeleteFunc(slices.Clone(b.part.Sites), func(index int) bool {
		site := &b.part.Grid.Sites[index]
		return !site.Rotating() && site.Leg == nil && (site.Kind == grid.Battery || !b.large(site))
	})
}

// splits lists all of some sites and none, each machine and each leg's sites alone and left out, and the machines on each side of each relay.
func (b *battery) splits(sites []int) (sets [][]int) {
	g := b.part.Grid
	split := func(in func(site *grid.Site) bool) {
		for _, side := range [...]bool{true, false} {
			set := slices.DeleteFunc(slices.Clone(sites), func(index int) bool { return in(&g.Sites[index]) != side })
			if !slices.ContainsFunc(sets, func(other []int) bool { return slices.Equal(other, set) }) {
				sets = append(sets, set)
			}
		}
	}
	split(func(*grid.Site) bool { return true })
	for _, index := range sites {
		own := &g.Sites[index]
		split(func(site *grid.Site) bool {
			return site == own || !own.Rotating() && !site.Rotating() && site.Leg != nil && own.Leg != nil && *site.Leg == *own.Leg
		})
	}
	for i := range b.part.Relays {
		before := fed(b.part, fault.State{Tripped: b.part.Relays[i : i+1]})
		split(func(site *grid.Site) bool { return (site.Rotating() || b.large(site)) && before(site.Bus) })
	}
	return sets
}

// fed says which of an island's buses its battery reaches, with a state's devices open.
func fed(part *grid.Part, state fault.State) func(bus int) bool {
	g := part.Grid
	reached := part.Reached([]int{g.Islands[0].Bus}, func(place int) bool { return !isOpen(g, part.Lines[place], state) })
	return func(bus int) bool { return reached[grid.Local(part.Buses, bus)] }
}

func isOpen(g *grid.Grid, line int, state fault.State) bool {
	return g.Lines[line].Open || slices.Contains(state.Opened, line) || slices.ContainsFunc(state.Tripped, func(relay int) bool { return g.Relays[relay].Line == line })
}

func feeds(part *grid.Part, state fault.State) func(fault.Fault) bool {
	live := fed(part, state)
	return func(f fault.Fault) bool {
		return (f.OnBus || !isOpen(part.Grid, f.Line, state)) && live(f.Bus(part.Grid))
	}
}

// weightyOpenings are those that take away a bank, a machine or much of the load. Loads in wye ground an island as well.
func (b *battery) weightyOpenings() []fault.State {
	const much = 0.2
	g := b.part.Grid
	return slices.DeleteFunc(b.openings(), func(opening fault.State) bool {
		live, lostKW, allKW := fed(b.part, opening), 0.0, 0.0
		for _, load := range b.part.Loads {
			if allKW += g.Loads[load].KW; !live(g.Loads[load].Bus) {
				lostKW += g.Loads[load].KW
			}
		}
		return lostKW <= much*allKW &&
			!slices.ContainsFunc(b.part.Groundings, func(i int) bool { return !live(g.Groundings[i].Bus) }) &&
			!slices.ContainsFunc(b.part.Sites, func(i int) bool { return g.Sites[i].Rotating() && !live(g.Sites[i].Bus) })
	})
}
