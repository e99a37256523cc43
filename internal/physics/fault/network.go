package fault

import (
	"slices"
	"sync"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/sparse"
)

// Network is a part of a grid, prepared for solving. It is immutable, so goroutines may share it.
type Network struct {
	part    *grid.Part
	pattern *sparse.Pattern
	// rows gives each bus's nodes their rows. Ground and missing nodes have the row after the
	// last, where every vector of voltages holds zero.
	rows   [][grid.LastNode + 1]int32
	ground int32

	// The slices follow the part's lists.
	charged      wiring
	uncharged    func() wiring
	normal, weak supply
	plants       []injector // the sites
	formers      []former   // the islands
	// Every state has the same transformers and shunts. The loads are at peak.
	transformers, shunts, loads stamp
}

// supply is the equipment that differs in the outage case.
type supply struct {
	lines   []*line
	sources []injector
}

// terminal is a node of a bus.
type terminal struct {
	bus  int
	node grid.Node
}

// NewNetwork prepares a part of a valid grid.
func NewNetwork(part *grid.Part) *Network {
	n := &Network{part: part}
	n.number()
	n.charged = n.stringLines(true)
	n.uncharged = sync.OnceValue(func() wiring { return n.stringLines(false) })
	n.addEquipment(n.charged)
	return n.Retapped()
}

// Altered returns the network of a part that has the same buses and lines, and nothing on any other node. Some of those
// lines lose their capacitance. It costs far less than a new one.
func (n *Network) Altered(part *grid.Part, uncharged []int) *Network {
	altered := &Network{part: part, pattern: n.pattern, rows: n.rows, ground: n.ground, charged: n.charged, uncharged: n.uncharged, transformers: n.transformers}
	lines := n.charged
	if len(uncharged) > 0 {
		bare := n.uncharged()
		lines = wiring{slices.Clone(lines.cold), slices.Clone(lines.hot)}
		for _, index := range uncharged {
			i := grid.Local(part.Lines, index)
			lines.cold[i], lines.hot[i] = bare.cold[i], bare.hot[i]
		}
	}
	altered.addEquipment(lines)
	if !slices.Equal(part.Transformers, n.part.Transformers) {
		return altered.Retapped()
	}
	return altered
}

// wiring is a part's lines, as they are normally and in the outage case.
type wiring struct{ cold, hot []*line }

func (n *Network) stringLines(isCharged bool) (w wiring) {
	g, lines := n.part.Grid, make([]line, len(n.part.Lines))
	for i, index := range n.part.Lines {
		from := &g.Lines[index]
		lines[i] = n.line(from, 1, isCharged)
		hot := &lines[i]
		if heat := g.Conductors[from.Conductor].OutageRFactor; heat > 1 {
			hot = new(n.line(from, heat, isCharged))
		}
		w.cold, w.hot = append(w.cold, &lines[i]), append(w.hot, hot)
	}
	return w
}

// addEquipment adds all but the transformers.
func (n *Network) addEquipment(lines wiring) {
	part, g := n.part, n.part.Grid
	n.normal.lines, n.weak.lines = lines.cold, lines.hot
	for _, index := range part.Sources {
		n.normal.sources = append(n.normal.sources, n.source(&g.Sources[index], false))
		n.weak.sources = append(n.weak.sources, n.source(&g.Sources[index], true))
	}
	for _, index := range part.Sites {
		n.plants = append(n.plants, n.site(&g.Sites[index]))
	}
	for _, index := range part.Islands {
		n.formers = append(n.formers, n.former(&g.Islands[index]))
	}
	for _, index := range part.Shunts {
		if shunt := &g.Shunts[index]; !shunt.Open {
			n.addLegs(&n.shunts, shunt.Bus, shunt.Legs, 1/complex(shunt.ROhm, shunt.XOhm))
		}
	}
	for _, index := range part.Groundings {
		n.addGrounding(&g.Groundings[index])
	}
	for _, index := range part.Loads {
		load := &g.Loads[index]
		perLeg := 1000 * load.LegKV * load.LegKV * float64(len(load.Legs))
		n.addLegs(&n.loads, load.Bus, load.Legs, scale(complex(load.KW, -load.KVAr), 1/perLeg))
	}
	n.shunts = slices.Grow(n.shunts, int(n.ground))
	for i, bus := range part.Buses {
		for _, row := range n.rows[i] {
			n.couple(&n.shunts, row, row, complex(1/(leakOhm*n.ohmScale(bus)), 0))
		}
	}
}

// Retapped returns the network with its transformers' voltages read again from the grid.
// It costs far less than a new one.
func (n *Network) Retapped() *Network {
	retapped := *n
	retapped.transformers = make(stamp, 0, len(n.transformers))
	for _, index := range n.part.Transformers {
		retapped.addTransformer(&n.part.Grid.Transformers[index])
	}
	return &retapped
}

// number gives a row to each node that something connects to.
func (n *Network) number() {
	n.rows = make([][grid.LastNode + 1]int32, len(n.part.Buses)) // one more than the unknown, until ordered
	var cliques [][]int32
	byBus := make([][]int32, len(n.rows))
	n.eachCoupling(func(terminals []terminal) {
		clique := make([]int32, 0, len(terminals))
		for _, t := range terminals {
			if t.node == grid.Ground {
				continue
			}
			bus := grid.Local(n.part.Buses, t.bus)
			if n.rows[bus][t.node] == 0 {
				byBus[bus] = append(byBus[bus], n.ground)
				n.ground++
				n.rows[bus][t.node] = n.ground
			}
			clique = append(clique, n.rows[bus][t.node]-1)
		}
		cliques = append(cliques, clique)
	})
	n.pattern = sparse.Analyse(int(n.ground), append(cliques, byBus...))
	for bus := range n.rows {
		for node, unknown := range n.rows[bus] {
			n.rows[bus][node] = n.ground
			if unknown > 0 {
				n.rows[bus][node] = n.pattern.Place[unknown-1]
			}
		}
	}
}

// eachCoupling visits the terminals of each piece of equipment.
func (n *Network) eachCoupling(visit func([]terminal)) {
	g := n.part.Grid
	var list []terminal
	add := func(bus int, nodes ...grid.Node) {
		for _, node := range nodes {
			list = append(list, terminal{bus, node})
		}
	}
	flush := func() { visit(list); list = list[:0] }
	addLegs := func(bus int, legs []grid.Leg) {
		for _, leg := range legs {
			add(bus, leg[:]...)
		}
	}
	for _, i := range n.part.Lines {
		add(g.Lines[i].From, g.Lines[i].Nodes...)
		add(g.Lines[i].To, g.Lines[i].NodesAtTo()...)
		flush()
	}
	for _, i := range n.part.Transformers {
		for _, w := range g.Transformers[i].Windings {
			addLegs(w.Bus, w.Legs)
		}
		flush()
	}
	for _, i := range n.part.Sources {
		add(g.Sources[i].Bus, grid.ThreePhase()...)
		flush()
	}
	for _, i := range n.part.Islands {
		add(g.Islands[i].Bus, grid.ThreePhase()...)
		flush()
	}
	for _, i := range n.part.Sites {
		add(g.Sites[i].Bus, g.Sites[i].Nodes()...)
		flush()
	}
	for _, i := range n.part.Loads {
		addLegs(g.Loads[i].Bus, g.Loads[i].Legs)
		flush()
	}
	for _, i := range n.part.Groundings {
		addLegs(g.Groundings[i].Bus, grid.Wye(g.Groundings[i].Star))
		flush()
	}
	for _, i := range n.part.Shunts {
		addLegs(g.Shunts[i].Bus, g.Shunts[i].Legs)
		flush()
	}
}

func (n *Network) row(bus int, node grid.Node) int32 {
	return n.rows[grid.Local(n.part.Buses, bus)][node]
}

// phaseRows gives the rows of a bus's phases.
func (n *Network) phaseRows(bus int) [3]int32 {
	return [3]int32(n.rows[grid.Local(n.part.Buses, bus)][grid.A:])
}

// Phases says which phases a bus has.
func (n *Network) Phases(bus int) (has [3]bool) {
	for phase, row := range n.phaseRows(bus) {
		has[phase] = row != n.ground
	}
	return has
}

func (n *Network) vector() []complex128 { return make([]complex128, n.ground+1) }
