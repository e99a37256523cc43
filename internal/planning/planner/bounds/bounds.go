// Package bounds turns a substation into a study: it finds the pairs in each topology, and
// bounds their currents over every grid state by superposition.
package bounds

import (
	"fmt"
	"slices"
	"sync"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
	"github.com/epochrelay/epochrelay/internal/planning/planner/wiring"
)

// guard widens every solved fault current, for the states between those solved: part load,
// open breakers and switches, and fault resistances between those tried.
const guard = 1.02

// negligibleA is what a branch with nothing but loads draws while they are off.
const negligibleA = 0.05

// builder holds what the topologies of one part share.
type builder struct {
	*study.Study
	g      *grid.Grid
	normal *grid.Tree
	// The strongest and the weakest source, each with no load and with the most.
	strong, loaded, weak, weakLoaded *fault.Solver
	// balanced parts look the same from each phase, so one phase stands for all.
	balanced bool
	// types gives the types of fault to solve for each set of live phases.
	types map[[3]bool][]fault.Type
	// inverters are places in Part.Sites.
	inverters []int
	services  []grid.Service
	// units counts the service transformers that feed each secondary, by its first bus.
	units map[int]int
	// lost are the places in banks that the solvers do without, and lostShunts the grid's shunts.
	banks            []bank
	lost, lostShunts []int
	// mostShots is the most trips of any relay before it locks out.
	mostShots int
	// secondary marks the buses behind service transformers.
	secondary map[int]bool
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
	wiring   *wiring.Wiring
	// sections[s] is what hangs below each of the tree's sections.
	sections []subtree
	// sagPU is the factor that load puts on each site's voltage, and swingPU what inverters can take from it.
	sagPU, swingPU []float64
	// heading is the direction of each site's voltage before a fault.
	heading []complex128
	askew   []bool

	ratings []rating
	// residuals keeps what residualPU has found.
	residuals map[int]float64

	// leading are the devices that take away more capacitors than load, and opened those that the solvers have open.
	leading, opened []int
	// uneven are the buses just beyond regulators whose units are on different taps.
	uneven []int
	// running are the machines that the solvers have connected.
	running   []int
	batches   []batch
	finishing []func()
	// later guards the solvers once a chain is built, and shared.
	later sync.Mutex
	// sights keeps what Weakest has found.
	sights map[sightKey][]study.Weak
}

// Study builds the coordination problem of one part. It leaves out transfers that have a mode of their own.
func Study(part *grid.Part) (*study.Study, error) {
	s, err := overSwitchings(part, studyOne, widenStudy)
	s.Part = part
	return s, err
}

func studyOne(part *grid.Part) (*study.Study, error) {
	b, err := newBuilder(part)
	if err != nil || len(part.Relays) == 0 {
		return b.Study, err
	}
	b.topology(study.Normal, b.normal).addDuties()
	for i, transfer := range part.Transfers {
		if slices.Contains(b.Transfers, transfer) {
			b.topology(transfer, b.trees[i]).addDuties()
		}
	}
	return b.Study, nil
}

func newBuilder(part *grid.Part) (*builder, error) {
	b := &builder{g: part.Grid, balanced: balanced(part), Study: &study.Study{
		Part: part, Anchors: study.NewAnchors(part), Zones: make([][]int, len(part.Sites)),
		Duties: make([][]study.Duty, 2*len(part.Relays)), Samples: make([][]study.Sample, 2*len(part.Relays)),
		Transfers: slices.DeleteFunc(slices.Clone(part.Transfers), func(t int) bool { return part.Grid.Transfers[t].Restoration }),
		Reached:   map[int]map[int]study.Types{}, Counted: make([]bool, len(part.Sites)),
	}}
	if len(part.Relays) == 0 {
		return b, nil
	}
	if err := b.grow(); err != nil {
		return b, err
	}
	b.assignZones()
	for _, index := range part.Relays {
		if b.mostShots = max(b.mostShots, len(b.g.Relays[index].OpenS)+1); b.g.Relays[index].Fixed != nil {
			b.mostShots = max(b.mostShots, b.g.Relays[index].Fixed.Shots())
		}
	}
	b.types, b.services, b.secondary = map[[3]bool][]fault.Type{}, part.Services(), map[int]bool{}
	b.units = map[int]int{}
	for _, service := range b.services {
		b.units[service.Buses[0]]++
		for _, bus := range service.Buses {
			b.secondary[bus] = true
		}
	}
	b.spareGains, b.spareAmps = make([][3]complex128, len(part.Sites)), make([][study.Levels]float64, len(part.Sites))
	b.listBanks()
	b.lose(nil, nil)
	return b, nil
}

// grow finds each topology's tree.
func (b *builder) grow() (err error) {
	if b.normal, err = b.Part.Tree(); err != nil {
		return err
	}
	for i, site := range b.Part.Sites {
		if !b.g.Sites[site].Rotating() {
			b.inverters = append(b.inverters, i)
		}
	}
	for _, transfer := range b.Part.Transfers {
		tree, err := b.Part.Tree(transfer)
		if err == nil {
			err = b.checkZones(transfer, tree)
		}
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

// checkZones makes sure that every relay whose currents a transfer changes is in a zone that must permit it.
func (b *builder) checkZones(transfer int, tree *grid.Tree) error {
	t := &b.g.Transfers[transfer]
	head := func(tree *grid.Tree, s int) int {
		for s != grid.None && tree.Sections[s].Depth > 1 {
			s = tree.Sections[s].Parent
		}
		return s
	}
	for tree, line := range map[*grid.Tree]int{b.normal: t.Open, tree: t.Close} {
		changed := head(tree, tree.OfLine(line))
		for s, section := range tree.Sections {
			if section.Relay == grid.None || head(tree, s) != changed {
				continue
			}
			if relay := &b.g.Relays[section.Relay]; relay.Feeder != t.From && relay.Feeder != t.To {
				return fmt.Errorf("it changes the currents of relay %q, whose feeder %q is neither its from nor its to", relay.Name, b.g.Feeders[relay.Feeder].Name)
			}
		}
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
		return m == nil || len(m) == 3 && m[0][0] == m[1][1] && m[1][1] == m[2][2] && m[0][1] == m[1][2] && m[1][2] == m[0][2]
	}
	return len(part.Transformers)+len(part.Shunts) == 0 &&
		!slices.ContainsFunc(part.Lines, func(i int) bool {
			line := &g.Lines[i]
			wire := &g.Conductors[line.Conductor]
			return !transposed(wire.ROhmPerKm) || !transposed(wire.XOhmPerKm) || !transposed(wire.BMicroSPerKm) ||
				!slices.Equal(line.Nodes, grid.ThreePhase()) || line.ToNodes != nil
		}) &&
		!slices.ContainsFunc(part.Loads, func(i int) bool {
			return !slices.Equal(g.Loads[i].Legs, grid.Delta()) && !slices.Equal(g.Loads[i].Legs, grid.Wye(grid.Ground))
		}) &&
		!slices.ContainsFunc(part.Sites, func(i int) bool { return g.Sites[i].Leg != nil })
}

func (b *builder) topology(transfer int, tree *grid.Tree) *topology {
	t := &topology{builder: b, transfer: transfer, tree: tree, residuals: map[int]float64{}, sights: map[sightKey][]study.Weak{}}
	t.wiring = wiring.Trace(b.Part, t.inForce()...)
	b.Reached[transfer] = map[int]study.Types{}
	t.measureFlows()
	return t
}

func (t *topology) inForce() []int {
	if t.transfer == study.Normal {
		return nil
	}
	return []int{t.transfer}
}

// addDuties adds the duties of the topology. A transfer brings duties to its two feeders only.
func (t *topology) addDuties() {
	// ahead[s] is the duty of the unit that feeds a section, and behind[s] that of its other direction.
	ahead, behind := make([]*study.Duty, len(t.tree.Sections)), make([]*study.Duty, len(t.tree.Sections))
	t.weigh(t.withMachines())
	for s, section := range t.tree.Sections {
		if !t.concerns(s) {
			continue
		}
		u := t.unit(s)
		ahead[s] = &study.Duty{Transfer: t.transfer}
		if t.directional(s) && (t.everReversed(section.Relay) || t.Relay(u).Fixed != nil) {
			behind[s] = &study.Duty{Transfer: t.transfer}
		}
		t.addStanding(s, ahead[s], behind[s])
		t.addLoadRides(s, ahead[s])
		t.addServices(s, t.servicesOf(s), ahead[s])
		t.addWeakest(s, ahead[s], ahead[section.Parent])
		t.addDamage(s, s, ahead[s])
		if ahead[section.Parent] != nil {
			t.addLinks(s, section.Parent, ahead[section.Parent])
		}
		if len(t.Samples[u]) == 0 {
			t.Samples[u] = t.samples(s)
		}
	}
	t.runQueued()
	for s := range t.tree.Sections {
		for other, duty := range [...]*study.Duty{ahead[s], behind[s]} {
			if duty != nil {
				u := t.unit(s) ^ study.Unit(other)
				t.Duties[u] = append(t.Duties[u], *duty)
			}
		}
	}
}

func (t *topology) relay(section int) *grid.Relay { return &t.g.Relays[t.tree.Sections[section].Relay] }

func (t *topology) directional(section int) bool { return t.relay(section).Spec().Directional }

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
	return study.UnitOf(grid.Local(t.Part.Relays, s.Relay), s.Reversed && t.directional(section))
}

func (b *builder) everReversed(relay int) bool {
	return slices.ContainsFunc(b.Transfers, func(transfer int) bool {
		tree := b.trees[grid.Local(b.Part.Transfers, transfer)]
		s := tree.OfRelay(relay)
		return s != grid.None && tree.Sections[s].Reversed
	})
}

// kv is the nominal voltage at a section's relay.
func (t *topology) kv(section int) float64 {
	near, _ := t.g.Ends(t.tree.Sections[section].Relay)
	return t.g.Buses[near].KV
}
