package grid

import "slices"

// WithShunts returns the part with some of its switched shunts in service, and the other switched ones out.
func (p *Part) WithShunts(in func(s *Shunt) bool) *Part {
	part, g := *p, *p.Grid
	part.Grid, g.Shunts = &g, slices.Clone(g.Shunts)
	for _, index := range p.Shunts {
		if s := &g.Shunts[index]; s.Switched {
			s.Open = !in(s)
		}
	}
	return &part
}

// Switchings returns the part at each extreme of its switched shunts and of its loads' kvar. The first has all of them in service.
func (p *Part) Switchings() (parts []*Part) {
	for _, loaded := range p.reactiveExtremes() {
		parts = append(parts, loaded.shuntExtremes()...)
	}
	return parts
}

// reactiveExtremes parts the kvar that leads from that which lags. Each hides the other, and either may be off, or behind an open device.
//
// The kvar of loads that lead is taken with that of loads that lag, and each without the other.
//
//reference:planning The states
func (p *Part) reactiveExtremes() []*Part {
	has := func(sign float64) bool {
		return slices.ContainsFunc(p.Loads, func(i int) bool { return sign*p.Grid.Loads[i].KVAr > 0 })
	}
	parts := []*Part{p}
	if !has(1) || !has(-1) {
		return parts
	}
	for _, sign := range [...]float64{1, -1} {
		part, g := *p, *p.Grid
		part.Grid, g.Loads = &g, slices.Clone(g.Loads)
		for _, i := range p.Loads {
			if sign*g.Loads[i].KVAr < 0 {
				g.Loads[i].KVAr = 0
			}
		}
		parts = append(parts, &part)
	}
	return parts
}

// shuntExtremes has the shunts of one sign on the same phases go in and out together. A proof also parts them at each relay.
func (p *Part) shuntExtremes() []*Part {
	type class struct {
		leading bool
		phases  [3]bool
	}
	classOf := func(s *Shunt) class {
		c := class{leading: s.XOhm < 0}
		for _, leg := range s.Legs {
			for _, node := range leg {
				if node.IsPhase() {
					c.phases[node-A] = true
				}
			}
		}
		return c
	}
	var classes []class
	for _, index := range p.Shunts {
		if s := &p.Grid.Shunts[index]; s.Switched && !slices.Contains(classes, classOf(s)) {
			classes = append(classes, classOf(s))
		}
	}
	if len(classes) == 0 {
		return []*Part{p}
	}
	parts := make([]*Part, 1<<len(classes))
	for out := range parts {
		parts[out] = p.WithShunts(func(s *Shunt) bool { return out>>slices.Index(classes, classOf(s))&1 == 0 })
	}
	return parts
}

// Unswitched returns the grid with every shunt left as it is now, which has fewer states to solve.
func (g *Grid) Unswitched() *Grid {
	still := *g
	still.Shunts = slices.Clone(g.Shunts)
	for i := range still.Shunts {
		still.Shunts[i].Switched = false
	}
	return &still
}
