package opendss

import (
	"cmp"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/importer/script"
)

// starPoint is that of a three-phase machine, where it is not solidly grounded.
type starPoint struct {
	object *script.Object
	site   int
	node   grid.Node
}

// groundMachines gives each machine the impedance from its star point to ground. A site has no
// star point of its own in a grid, so nothing else may use that node.
//
// A generator is refused if its star point is also joined to a line, a winding, a load or another generator.
//
//reference:opendss What is refused
func (b *builder) groundMachines() {
	for i, star := range b.stars {
		site := &b.Sites[star.site]
		var siemens complex128
		b.Shunts = slices.DeleteFunc(b.Shunts, func(s grid.Shunt) bool {
			toGround := slices.Equal(s.Legs, []grid.Leg{{star.node, grid.Ground}}) || slices.Equal(s.Legs, []grid.Leg{{grid.Ground, star.node}})
			if s.Bus != site.Bus || !toGround || s.Switched || star.node.IsPhase() {
				return false
			}
			siemens += 1 / complex(s.ROhm, s.XOhm)
			return true
		})
		other := b.joinedTo(site.Bus, star.node)
		for _, later := range b.stars[i+1:] {
			if siemens != 0 && later.node == star.node && b.Sites[later.site].Bus == site.Bus {
				other = later.object.String()
			}
		}
		if other != "" {
			star.object.Failf("its star point is also joined to %s; only an impedance of its own to ground is supported", other)
		} else if siemens != 0 {
			neutralPU := 3 / siemens / complex(1000*site.KV*site.KV/site.KVA, 0)
			site.R0PU, site.X0PU = draft.Round(site.RPU+real(neutralPU)), draft.Round(site.XPU+imag(neutralPU))
		}
	}
}

// joinedTo names a line or else anything that has a terminal on a node of a bus, or returns "".
func (b *builder) joinedTo(bus int, node grid.Node) string {
	for _, l := range b.Lines {
		if l.From == bus && slices.Contains(l.Nodes, node) || l.To == bus && slices.Contains(l.NodesAtTo(), node) {
			return "line " + l.Name
		}
	}
	return cmp.Or(b.tapping(bus, func(n grid.Node) bool { return n == node })...)
}

// tapping names all but the lines that have a terminal on one of a bus's nodes. A bank's core is part of the bank.
func (b *builder) tapping(bus int, counts func(grid.Node) bool) (names []string) {
	on := func(at int, legs []grid.Leg) bool {
		return at == bus && slices.ContainsFunc(legs, func(leg grid.Leg) bool { return counts(leg[0]) || counts(leg[1]) })
	}
	for _, t := range b.Transformers {
		if slices.ContainsFunc(t.Windings, func(w grid.Winding) bool { return on(w.Bus, w.Legs) }) {
			names = append(names, "transformer "+t.Name)
		}
	}
	for _, l := range b.Loads {
		if on(l.Bus, l.Legs) {
			names = append(names, "load "+l.Name)
		}
	}
	for _, s := range b.Shunts {
		if on(s.Bus, s.Legs) && !strings.HasSuffix(s.Name, coreSuffix) {
			names = append(names, s.Name)
		}
	}
	for _, s := range b.Sites {
		if s.Bus == bus && slices.ContainsFunc(s.Nodes(), counts) {
			names = append(names, "site "+s.Name)
		}
	}
	return names
}
