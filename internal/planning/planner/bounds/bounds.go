// Package bounds turns a substation into a study: it finds the pairs in each topology, and
// bounds their currents over every grid state by superposition.
package bounds

import (
	"cmp"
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
//
// Currents are bounded by superposition, for each type of fault, with no load and with peak load. They are then widened by 2% for
// the states between.
//
//reference:planning How currents are bounded
const guard = 1.02

// negligibleA is what a branch with nothing but loads draws while they are off.
const negligibleA = 0.05

// builder holds the network of one state.
type builder struct {
	*study.Study
	g      *grid.Grid
	normal *grid.Tree
	// network is that of any of the part's states, from which the solvers' are made.
	network *fault.Network
	// The strongest and the weakest source, each with no load and with the most.
	strong, loaded, weak, weakLoaded *fault.Solver
	// work is that of the solvers that have been dropped.
	work fault.Work
	// balanced parts look the same from each phase, so one phase stands for all.
	balanced bool
	// types gives the types of fault to solve for each set of live phases.
	types map[[3]bool][]fault.Type
	// inverters are places in Part.Sites.
	inverters []int
	services  []grid.Service
	// units counts the service transformers that feed each secondary, by its first bus.
	units map[int]int
	banks []bank
	// lost is what the solvers do without.
	lost loss
	// mostShots is the most trips of any relay before it locks out.
	mostShots int
	// secondary marks the buses behind service transformers.
	secondary map[int]bool
	trees     []*grid.Tree

	spareGains [][3]complex128
	spareAmps  [][study.Levels]float64
}

// topology is one state, being solved.
type topology struct {
	*builder
	*state
	tree   *grid.Tree
	wiring *wiring.Wiring
	// sections[s] is what hangs below each of the tree's sections.
	sections []subtree
	// sagPU is the factor that load puts on each site's voltage, and swingPU what inverters can take from it.
	sagPU, swingPU []float64
	// heading is the direction of each site's voltage before a fault.
	heading []complex128
	askew   []bool
	infeeds []infeed

	ratings []rating
	// profiles are the loads' names for theirs, in order, if any has one. strayingBeyond is by the line of a device.
	profiles       []string
	strayingBeyond map[int]straying
	// names is what atSource has found.
	names [][3]grid.Node
	// retuned keeps what retunings has found.
	retuned map[int][]loss
	// bolted keeps what boltedA has found.
	bolted map[int]float64
	// residuals and blurred keep what residualPU and blurredA have found.
	residuals, blurred map[int]float64

	// leading are the devices that take away more capacitors than load, and opened those that the solvers have open.
	leading, opened []int
	// devices are the buses just beyond breakers, fuses and switches, in a part that is not balanced.
	devices []int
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

// Study builds the coordination problem of one part. It leaves out transfers that are barred, or have a mode of their own.
func Study(part *grid.Part) (*study.Study, error) {
	empty := newStudy(part)
	if len(part.Relays) == 0 {
		return empty, nil
	}
	states, err := statesOf(part, study.Normal, part.Feeders)
	for _, transfer := range empty.Transfers {
		more, also := statesOf(part, transfer, []int{part.Grid.Transfers[transfer].From, part.Grid.Transfers[transfer].To})
		states, err = append(states, more...), cmp.Or(err, also)
	}
	if err != nil {
		return nil, err
	}
	s, err := overStates(states, (*topology).withDuties, widenStudy)
	if err != nil {
		return nil, err
	}
	s.Part = part
	for _, state := range states {
		s.Reaching = append(s.Reaching, state.others...)
	}
	slices.Sort(s.Reaching)
	s.Reaching = slices.Compact(s.Reaching)
	return s, nil
}

func newStudy(part *grid.Part) *study.Study {
	return &study.Study{
		Part: part, Anchors: study.NewAnchors(part), Zones: make([][]int, len(part.Sites)),
		Duties: make([][]study.Duty, 2*len(part.Relays)), Samples: make([][]study.Sample, 2*len(part.Relays)),
		Transfers: slices.DeleteFunc(part.Permitted(), func(t int) bool { return part.Grid.Transfers[t].Restoration }),
		Reached:   map[int]map[int]study.Types{}, Counted: make([]bool, len(part.Sites)),
	}
}

func newBuilder(part *grid.Part, network *fault.Network) (*builder, error) {
	b := &builder{g: part.Grid, network: network, balanced: balanced(part), Study: newStudy(part)}
	if err := b.grow(); err != nil {
		return b, err
	}
	b.assignZones()
	for _, index := range part.Relays {
		b.mostShots = max(b.mostShots, study.Shots(&b.g.Relays[index]))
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
	b.lose(loss{})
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
		b.trees = append(b.trees, tree)
	}
	return nil
}

// checkZones makes sure that every relay whose currents a transfer changes is in a zone that must permit it.
func (b *builder) checkZones(transfer int, tree *grid.Tree) error {
	t := &b.g.Transfers[transfer]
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
			bus, feeder := busbar(b.g, b.normal, s), b.g.Relays[section.Relay].Feeder
			if at, listed := slices.BinarySearch(feedersAt[bus], feeder); !listed {
				feedersAt[bus] = slices.Insert(feedersAt[bus], at, feeder)
			}
		}
	}
	for i, site := range b.Part.Sites {
		b.Zones[i] = feedersAt[busbar(b.g, b.normal, b.normal.OfBus(b.g.Sites[site].Bus))]
	}
}

// busbar is the bus at which a section's feeder starts.
func busbar(g *grid.Grid, tree *grid.Tree, section int) int {
	if section = head(tree, section); section == grid.None || tree.Sections[section].Depth == 0 {
		return grid.None
	}
	near, _ := g.Ends(tree.Sections[section].Relay)
	return near
}

// head is the first section with a relay on the way to a section, if there is one.
func head(tree *grid.Tree, section int) int {
	for section != grid.None && tree.Sections[section].Depth > 1 {
		section = tree.Sections[section].Parent
	}
	return section
}

// root is the busbar's section that a section hangs from.
func root(tree *grid.Tree, section int) int {
	for tree.Sections[section].Parent != grid.None {
		section = tree.Sections[section].Parent
	}
	return section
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

func (s *state) topology(network *fault.Network) (*topology, error) {
	b, err := newBuilder(s.part, network)
	if err != nil {
		return nil, err
	}
	t := &topology{builder: b, state: s, retuned: map[int][]loss{}, residuals: map[int]float64{}, blurred: map[int]float64{}, sights: map[sightKey][]study.Weak{}}
	if t.tree, err = s.part.Tree(s.inForce()...); err != nil {
		return nil, err
	}
	t.wiring = wiring.Trace(s.part, s.inForce()...)
	b.Reached[s.transfer] = map[int]study.Types{}
	t.measureFlows()
	return t, t.checkResonance()
}

// withDuties returns a study of the state alone.
func (t *topology) withDuties() *study.Study {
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
		t.addLoadRides(s, ahead[s], behind[s])
		t.addServices(s, t.servicesOf(s), ahead[s])
		t.addWeakest(s, ahead)
		if by := t.overtaker(s); t.passesOn(s) {
			t.shareDamage(s, by, ahead[by])
		} else {
			t.addDamage(s, s, ahead[s])
		}
		for _, by := range t.trailing(s) {
			if ahead[by] != nil {
				t.addLinks(s, by, ahead[by])
			}
		}
		if t.others == nil {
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
	t.dropSolvers()
	t.Work = t.work
	return t.Study
}

// remembering lists the sections before a recloser's backup whose devices keep their progress between its shots. Trailing the
// relay between them does not put them behind the sum of those.
func (t *topology) remembering(section int) (sections []int) {
	if study.Shots(t.relay(section)) == 1 {
		return nil
	}
	for by := t.tree.Sections[section].Parent; t.tree.Sections[by].Depth > 1; {
		if by = t.tree.Sections[by].Parent; study.Remembers(t.relay(by)) {
			sections = append(sections, by)
		}
	}
	return sections
}

func (t *topology) relay(section int) *grid.Relay { return &t.g.Relays[t.tree.Sections[section].Relay] }

func (t *topology) directional(section int) bool { return t.relay(section).Spec().Directional }

// concerns says whether a section has duties in the state. Those of other feeders under a transfer are in the states that have it beside.
func (t *topology) concerns(section int) bool {
	relay := t.tree.Sections[section].Relay
	return relay != grid.None && t.holds(section) && (t.transfer == study.Normal || isParty(&t.g.Transfers[t.transfer], t.g.Relays[relay].Feeder))
}

// holds says whether the state is one of those of a section's tree.
func (t *topology) holds(section int) bool {
	return t.heads == nil || slices.Contains(t.heads, t.tree.Sections[head(t.tree, section)].Relay)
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
