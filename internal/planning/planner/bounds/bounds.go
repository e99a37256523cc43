// Package bounds turns a substation into a study: it finds the pairs in each topology, and
// bounds their currents over every grid state by superposition.
package bounds

import (
	"fmt"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// guard widens every solved fault current, for the states between those solved: part load,
// open breakers and switches, and fault resistances between those tried.
const guard = 1.02

// builder holds what the topologies of one part share.
type builder struct {
	*study.Study
	g      *grid.Grid
	normal *grid.Tree
	// The strongest and the weakest source, each with no load and with the most.
	strong, loaded, weak, weakLoaded *fault.Solver
	// balanced parts look the same from each phase, so one phase stands for all.
	balanced bool
	swell    float64
	// machines and inverters are places in Part.Sites.
	machines, inverters []int
	// moved[t] are the sites that each of the part's transfers moves.
	moved [][]int
	trees []*grid.Tree

	spareGains [][3]complex128
	spareAmps  [][study.Levels]float64
}

// topology is the part with one transfer in force, or none.
type topology struct {
	*builder
	transfer int
	tree     *grid.Tree
	// sections[s] is what hangs below each of the tree's sections.
	sections []subtree
	// sagPU is the factor that load puts on each site's voltage, and swingPU what inverters can take from it.
	sagPU, swingPU []float64
	// heading is the direction of each site's voltage before a fault.
	heading []complex128

	batches   []batch
	finishing []func()
}

// Study builds the coordination problem of one part.
func Study(part *grid.Part) (*study.Study, error) {
	b := &builder{g: part.Grid, balanced: balanced(part), swell: swell(part), Study: &study.Study{
		Part: part, Anchors: study.NewAnchors(part), Zones: make([][]int, len(part.Sites)),
		Duties: make([][]study.Duty, 2*len(part.Relays)), Samples: make([][]study.Sample, 2*len(part.Relays)),
	}}
	if len(part.Relays) == 0 {
		return b.Study, nil
	}
	if err := b.grow(); err != nil {
		return nil, err
	}
	b.assignZones()
	b.spareGains, b.spareAmps = make([][3]complex128, len(part.Sites)), make([][study.Levels]float64, len(part.Sites))
	network := fault.NewNetwork(part)
	b.strong, b.loaded, b.weak, b.weakLoaded = network.NewSolver(), network.NewSolver(), network.NewSolver(), network.NewSolver()
	b.solve(study.Normal, b.normal)
	for i, transfer := range part.Transfers {
		b.solve(transfer, b.trees[i])
	}
	return b.Study, nil
}

// grow finds each topology's tree.
func (b *builder) grow() (err error) {
	if b.normal, err = b.Part.Tree(); err != nil {
		return err
	}
	for i, site := range b.Part.Sites {
		if b.g.Sites[site].Kind == grid.Machine {
			b.machines = append(b.machines, i)
		} else {
			b.inverters = append(b.inverters, i)
		}
	}
	for _, transfer := range b.Part.Transfers {
		tree, err := b.Part.Tree(transfer)
		if err != nil {
			return fmt.Errorf("transfer %q: %w", b.g.Transfers[transfer].Name, err)
		}
		var moved []int
		for i, site := range b.Part.Sites {
			if bus := b.g.Sites[site].Bus; b.busbar(tree, tree.OfBus(bus)) != b.busbar(b.normal, b.normal.OfBus(bus)) {
				moved = append(moved, i)
			}
		}
		b.trees, b.moved = append(b.trees, tree), append(b.moved, moved)
	}
	return nil
}

// assignZones has each site report to the feeders on its busbar. One that is on no feeder
// reports to all those of its part.
func (b *builder) assignZones() {
	feedersAt := map[int][]int{grid.None: b.Part.Feeders}
	for s, section := range b.normal.Sections {
		if section.Relay != grid.None {
			busbar, feeder := b.busbar(b.normal, s), b.g.Relays[section.Relay].Feeder
			if at, listed := slices.BinarySearch(feedersAt[busbar], feeder); !listed {
				feedersAt[busbar] = slices.Insert(feedersAt[busbar], at, feeder)
			}
		}
	}
	for i, site := range b.Part.Sites {
		b.Zones[i] = feedersAt[b.busbar(b.normal, b.normal.OfBus(b.g.Sites[site].Bus))]
	}
}

// busbar is the bus at which a section's feeder starts.
func (b *builder) busbar(tree *grid.Tree, section int) int {
	for ; section != grid.None && tree.Sections[section].Depth > 0; section = tree.Sections[section].Parent {
		if tree.Sections[section].Depth == 1 {
			near, _ := b.g.Ends(tree.Sections[section].Relay)
			return near
		}
	}
	return grid.None
}

func balanced(part *grid.Part) bool {
	g := part.Grid
	transposed := func(m [][]float64) bool {
		return len(m) == 3 && m[0][0] == m[1][1] && m[1][1] == m[2][2] && m[0][1] == m[1][2] && m[1][2] == m[0][2]
	}
	return len(part.Transformers)+len(part.Shunts) == 0 &&
		!slices.ContainsFunc(part.Lines, func(i int) bool {
			wire := &g.Conductors[g.Lines[i].Conductor]
			return !transposed(wire.ROhmPerKm) || !transposed(wire.XOhmPerKm)
		}) &&
		!slices.ContainsFunc(part.Loads, func(i int) bool { return len(g.Loads[i].Legs) != 3 }) &&
		!slices.ContainsFunc(part.Sites, func(i int) bool { return g.Sites[i].Leg != nil })
}

// solve adds the duties of one topology. A transfer brings duties to its two feeders only.
func (b *builder) solve(transfer int, tree *grid.Tree) {
	t := &topology{builder: b, transfer: transfer, tree: tree}
	t.measureFlows()
	// ahead[s] is the duty of the unit that feeds a section, and behind[s] that of its other direction.
	ahead, behind := make([]*study.Duty, len(tree.Sections)), make([]*study.Duty, len(tree.Sections))
	for s, section := range tree.Sections {
		if !t.concerns(s) {
			continue
		}
		u := t.unit(s)
		ahead[s] = &study.Duty{Transfer: transfer, Standing: t.standing(s)}
		t.addWeakest(s, ahead[s], ahead[section.Parent])
		if ahead[section.Parent] != nil {
			t.addLinks(s, ahead[section.Parent])
		}
		if t.everReversed(section.Relay) || t.Relay(u).Fixed != nil {
			behind[s] = &study.Duty{Transfer: transfer}
			t.addBackfeed(s, behind[s])
		}
		if len(b.Samples[u]) == 0 {
			b.Samples[u] = t.samples(s)
		}
	}
	t.runQueued()
	for s := range tree.Sections {
		for other, duty := range [...]*study.Duty{ahead[s], behind[s]} {
			if duty != nil {
				u := t.unit(s) ^ study.Unit(other)
				b.Duties[u] = append(b.Duties[u], *duty)
			}
		}
	}
}

func (t *topology) concerns(section int) bool {
	relay := t.tree.Sections[section].Relay
	if relay == grid.None || t.transfer == study.Normal {
		return relay != grid.None
	}
	transfer, feeder := &t.g.Transfers[t.transfer], t.g.Relays[relay].Feeder
	return feeder == transfer.From || feeder == transfer.To
}

func (t *topology) unit(section int) study.Unit {
	s := &t.tree.Sections[section]
	return study.UnitOf(grid.Local(t.Part.Relays, s.Relay), s.Reversed)
}

func (b *builder) everReversed(relay int) bool {
	return slices.ContainsFunc(b.trees, func(tree *grid.Tree) bool {
		s := tree.OfRelay(relay)
		return s != grid.None && tree.Sections[s].Reversed
	})
}

// kv is the nominal voltage at a section's relay.
func (t *topology) kv(section int) float64 {
	near, _ := t.g.Ends(t.tree.Sections[section].Relay)
	return t.g.Buses[near].KV
}

// sum is a bound under construction: what each of the part's sites adds at each level.
type sum struct {
	base  float64
	sites [][study.Levels]float64
}

func (t *topology) newSum(base float64) *sum {
	return &sum{base: base, sites: make([][study.Levels]float64, len(t.Part.Sites))}
}

// bound rounds a sum up. Sites that the zone cannot rely on count at nameplate, as all do
// under a transfer. So does one that adds under an amp, which is not worth evaluating.
func (t *topology) bound(s *sum) *study.Bound {
	var terms []plan.Term
	base := s.base
	for i, amps := range s.sites {
		top := amps[study.Levels-1]
		if top < 1 || t.transfer != study.Normal || t.g.Sites[t.Part.Sites[i]].Control == grid.Nameplate {
			base += top
			continue
		}
		term := plan.Term{Site: i, Amps: make([]int32, study.Levels)}
		for level := range amps {
			term.Amps[level] = int32(math.Ceil(amps[level]))
		}
		terms = append(terms, term)
	}
	const noise = 1e-3 // the solver's leakage to ground
	return t.NewBound(int32(math.Ceil(base-noise)), terms)
}
