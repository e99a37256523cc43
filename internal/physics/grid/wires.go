package grid

import (
	"fmt"
	"math"
	"slices"
)

// feeding says which nodes of a part a source drives, wire by wire.
type feeding struct {
	part *Part
	// wires has four members for each bus: its star points together, and its phases.
	wires sets
	fed   []bool
}

func (f *feeding) wire(bus int, node Node) int {
	if !node.IsPhase() {
		node = 0
	}
	return f.wires.first(4*Local(f.part.Buses, bus) + int(node))
}

// live says whether a node is anything but a phase that nothing feeds.
func (f *feeding) live(bus int, node Node) bool { return !node.IsPhase() || f.fed[f.wire(bus, node)] }

func (f *feeding) liveLeg(bus int, leg Leg) bool { return f.live(bus, leg[0]) && f.live(bus, leg[1]) }

func (p *Part) feeding(transfers ...int) *feeding {
	g := p.Grid
	f := &feeding{part: p, wires: newSets(4 * len(p.Buses)), fed: make([]bool, 4*len(p.Buses))}
	for _, index := range p.Lines {
		l := &g.Lines[index]
		for i := 0; i < len(l.Nodes) && g.InService(index, transfers); i++ {
			if from, to := l.Nodes[i], l.NodesAtTo()[i]; from != Ground && to != Ground {
				f.wires.join(f.wire(l.From, from), f.wire(l.To, to))
			}
		}
	}
	for _, index := range p.Shunts {
		f.joinJumper(&g.Shunts[index])
	}
	for _, source := range p.Sources {
		for _, node := range ThreePhase() {
			f.fed[f.wire(g.Sources[source].Bus, node)] = true
		}
	}
	for f.crossTransformers() {
	}
	return f
}

// joinJumper joins the nodes of a shunt that is a wire between them, as one is that would draw over 1 MVA at its bus's voltage.
func (f *feeding) joinJumper(s *Shunt) {
	kv := f.part.Grid.Buses[s.Bus].KV
	if s.Open || math.Hypot(s.ROhm, s.XOhm) >= kv*kv {
		return
	}
	for _, leg := range s.Legs {
		if !slices.Contains(leg[:], Ground) {
			f.wires.join(f.wire(s.Bus, leg[0]), f.wire(s.Bus, leg[1]))
		}
	}
}

// crossTransformers feeds every coil of each unit that has one fed, and says whether that fed anything new.
func (f *feeding) crossTransformers() (grew bool) {
	for _, index := range f.part.Transformers {
		windings := f.part.Grid.Transformers[index].Windings
		for unit := range windings[0].Legs {
			driven := slices.ContainsFunc(windings, func(w Winding) bool {
				leg := w.Legs[unit]
				return f.liveLeg(w.Bus, leg) && (leg[0].IsPhase() || leg[1].IsPhase() || f.fed[f.wire(w.Bus, Neutral)])
			})
			for i := 0; driven && i < len(windings); i++ {
				for _, node := range windings[i].Legs[unit] {
					if wire := f.wire(windings[i].Bus, node); node != Ground && !f.fed[wire] {
						f.fed[wire], grew = true, true
					}
				}
			}
		}
	}
	return grew
}

// Every phase of a line, a load or a site must be fed, in each transfer too. That catches a wrong node, or a tie with too few
// phases.
//
//reference:grid What is refused
func (c *checker) wires(p *Part) {
	c.fedThroughout(p, "")
	for _, transfer := range p.Transfers {
		c.fedThroughout(p, fmt.Sprintf(" in transfer %q", p.Grid.Transfers[transfer].Name), transfer)
	}
}

func (c *checker) fedThroughout(p *Part, when string, transfers ...int) {
	g, f := p.Grid, p.feeding(transfers...)
	need := func(table, name, key string, bus int, nodes ...Node) {
		for _, node := range nodes {
			if c.err == nil && !f.live(bus, node) {
				c.table, c.name = table, name
				c.needf(false, key, "nothing feeds its wire on node %d of bus %q%s", node, g.Buses[bus].Name, when)
			}
		}
	}
	for _, index := range p.Lines {
		if l := &g.Lines[index]; g.InService(index, transfers) {
			need("line", l.Name, "nodes", l.From, l.Nodes...)
			need("line", l.Name, "to_nodes", l.To, l.NodesAtTo()...)
		}
	}
	for _, index := range p.Loads {
		for _, leg := range g.Loads[index].Legs {
			need("load", g.Loads[index].Name, "legs", g.Loads[index].Bus, leg[:]...)
		}
	}
	for _, index := range p.Sites {
		need("site", g.Sites[index].Name, "bus", g.Sites[index].Bus, g.Sites[index].Nodes()...)
	}
	for _, index := range p.Groundings {
		need("grounding", g.Groundings[index].Name, "bus", g.Groundings[index].Bus, A, B, C)
	}
	for _, index := range p.Islands {
		need("island", g.Islands[index].Name, "bus", g.Islands[index].Bus, A, B, C)
	}
}

// DropDeadWires takes out of a valid grid the wires of lines, and the legs of loads, that nothing
// feeds, and names what lost any. They carry no current. A line with no other phase keeps them.
func (g *Grid) DropDeadWires() (changed []string) {
	for _, p := range g.Parts() {
		f := p.feeding()
		for _, index := range p.Lines {
			if l := &g.Lines[index]; !l.Open && g.dropFromLine(l, f) {
				changed = append(changed, "line "+l.Name)
			}
		}
		for _, index := range p.Loads {
			l := &g.Loads[index]
			legs := slices.DeleteFunc(slices.Clone(l.Legs), func(leg Leg) bool { return !f.liveLeg(l.Bus, leg) })
			if share := float64(len(legs)) / float64(len(l.Legs)); share < 1 {
				l.Legs, l.KW, l.KVAr, changed = legs, share*l.KW, share*l.KVAr, append(changed, "load "+l.Name)
			}
		}
	}
	g.Loads = slices.DeleteFunc(g.Loads, func(l Load) bool { return len(l.Legs) == 0 })
	return changed
}

func (g *Grid) dropFromLine(l *Line, f *feeding) bool {
	var kept []int
	for i, node := range l.Nodes {
		if f.live(l.From, node) && f.live(l.To, l.NodesAtTo()[i]) {
			kept = append(kept, i)
		}
	}
	if len(kept) == len(l.Nodes) || !slices.ContainsFunc(kept, func(i int) bool { return l.Nodes[i].IsPhase() }) {
		return false
	}
	k := g.Conductors[l.Conductor]
	k.Name = fmt.Sprintf("%s, live wires of %s", k.Name, l.Name)
	for _, matrix := range []*[][]float64{&k.ROhmPerKm, &k.XOhmPerKm, &k.BMicroSPerKm} {
		if *matrix != nil {
			*matrix = pick(*matrix, kept, func(row *[]float64) { *row = pick(*row, kept, func(*float64) {}) })
		}
	}
	l.Conductor, g.Conductors = len(g.Conductors), append(g.Conductors, k)
	if l.Nodes = pick(l.Nodes, kept, func(*Node) {}); l.ToNodes != nil {
		l.ToNodes = pick(l.ToNodes, kept, func(*Node) {})
	}
	return true
}
