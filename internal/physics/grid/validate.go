package grid

import (
	"fmt"
	"math"
)

// Validate names the first thing that would keep the grid from being solved or planned.
func (g *Grid) Validate() error {
	c := &checker{}
	c.limits(g.Limits)
	c.need(len(g.Sources) > 0, "source", "the grid has none")
	for _, bus := range g.Buses {
		c.start("bus", bus.Name)
		c.positive("kv", bus.KV)
		c.finite("x", bus.X)
		c.finite("y", bus.Y)
	}
	checkEach(c, g, g.Conductors, (*checker).conductor)
	checkEach(c, g, g.Lines, (*checker).line)
	checkEach(c, g, g.Transformers, (*checker).transformer)
	checkEach(c, g, g.Sources, (*checker).source)
	checkEach(c, g, g.Loads, (*checker).load)
	checkEach(c, g, g.Shunts, (*checker).shunt)
	checkEach(c, g, g.Sites, (*checker).site)
	for _, feeder := range g.Feeders {
		c.start("feeder", feeder.Name)
		c.need(feeder.Agents == 3 || feeder.Agents == 5, "agents", "must be 3 or 5")
	}
	checkEach(c, g, g.Relays, (*checker).relay)
	checkEach(c, g, g.Transfers, (*checker).transfer)
	if c.err == nil {
		c.topology(g)
	}
	return c.err
}

func checkEach[T any](c *checker, g *Grid, list []T, check func(*checker, *Grid, *T)) {
	for i := 0; i < len(list) && c.err == nil; i++ {
		check(c, g, &list[i])
	}
}

func (c *checker) limits(l Limits) {
	c.notNegative("limits.phase_fault_ohm", l.PhaseFaultOhm)
	c.notNegative("limits.ground_fault_ohm", l.GroundFaultOhm)
	c.positive("limits.primary_s", l.PrimaryS)
	c.within("limits.backup_s", l.BackupS, l.PrimaryS, largest)
	c.within("limits.min_load", l.MinLoad, 0, 10)
	c.within("limits.max_load", l.MaxLoad, l.MinLoad, 10)
	c.within("limits.min_source_pu", l.MinSourcePU, 0.5, 1.5)
	c.within("limits.max_source_pu", l.MaxSourcePU, l.MinSourcePU, 1.5)
}

func (c *checker) conductor(_ *Grid, k *Conductor) {
	c.start("conductor", k.Name)
	wires := len(k.ROhmPerKm)
	c.need(wires >= 1 && wires <= 4, "r_ohm_per_km", "must have 1 to 4 rows, one for each wire")
	c.symmetric("r_ohm_per_km", k.ROhmPerKm, wires)
	c.symmetric("x_ohm_per_km", k.XOhmPerKm, wires)
	if k.BMicroSPerKm != nil {
		c.symmetric("b_us_per_km", k.BMicroSPerKm, wires)
	}
	size := func(i, j int) float64 { return math.Hypot(k.ROhmPerKm[i][j], k.XOhmPerKm[i][j]) }
	for i := 0; i < wires && c.err == nil; i++ {
		c.notNegative("r_ohm_per_km", k.ROhmPerKm[i][i])
		for j := range i {
			c.need(size(i, j) == 0 || size(i, j)*size(i, j) < size(i, i)*size(j, j),
				"x_ohm_per_km", "a mutual impedance must be less than its wires' own")
		}
	}
}

func (c *checker) symmetric(key string, matrix [][]float64, wires int) {
	square := len(matrix) == wires
	for _, row := range matrix {
		square = square && len(row) == wires
	}
	c.need(square, key, "must have a row and a column for each wire")
	for i := 0; i < wires && c.err == nil; i++ {
		for j, value := range matrix[i] {
			c.finite(key, value)
			c.need(math.Abs(value-matrix[j][i]) <= 1e-6*math.Abs(matrix[i][i]), key, "must be symmetric")
		}
	}
}

func (c *checker) line(g *Grid, l *Line) {
	c.start("line", l.Name)
	c.index("from", l.From, len(g.Buses))
	c.index("to", l.To, len(g.Buses))
	c.need(l.From != l.To, "to", "is the same bus as from")
	c.positive("length_km", l.LengthKm)
	c.nodes("nodes", l.Nodes)
	c.nodes("to_nodes", l.ToNodes)
	if c.index("conductor", l.Conductor, len(g.Conductors)) {
		wires := len(g.Conductors[l.Conductor].ROhmPerKm)
		c.need(len(l.Nodes) == wires, "nodes", "must give one node for each of the conductor's wires")
		c.need(len(l.NodesAtTo()) == wires, "to_nodes", "must give one node for each of the conductor's wires")
	}
}

func (c *checker) transformer(g *Grid, t *Transformer) {
	c.start("transformer", t.Name)
	c.positive("kva", t.KVA)
	count := len(t.Windings)
	c.need(count == 2 || count == 3, "winding", "there must be 2 or 3")
	c.need(len(t.XPercent) == count*(count-1)/2, "x_percent", "must have one value for 2 windings, and three for 3")
	for _, x := range t.XPercent {
		c.positive("x_percent", x)
	}
	for _, w := range t.Windings {
		c.index("bus", w.Bus, len(g.Buses))
		c.legs(w.Legs)
		c.need(len(w.Legs) == len(t.Windings[0].Legs), "legs", "every winding must have as many")
		c.positive("coil_kv", w.CoilKV)
		c.notNegative("r_percent", w.RPercent)
	}
}

func (c *checker) source(g *Grid, s *Source) {
	c.start("source", s.Name)
	c.index("bus", s.Bus, len(g.Buses))
	c.positive("kv", s.KV)
	c.finite("angle_deg", s.AngleDeg)
	c.impedance("r1_ohm", "x1_ohm", s.R1Ohm, s.X1Ohm)
	c.impedance("r0_ohm", "x0_ohm", s.R0Ohm, s.X0Ohm)
	if s.OutageFactor != 0 {
		c.within("outage_factor", s.OutageFactor, 1, 100)
	}
}

func (c *checker) load(g *Grid, l *Load) {
	c.start("load", l.Name)
	c.index("bus", l.Bus, len(g.Buses))
	c.legs(l.Legs)
	c.finite("kw", l.KW)
	c.finite("kvar", l.KVAr)
	c.positive("leg_kv", l.LegKV)
}

func (c *checker) shunt(g *Grid, s *Shunt) {
	c.start("shunt", s.Name)
	c.index("bus", s.Bus, len(g.Buses))
	c.legs(s.Legs)
	c.impedance("r_ohm", "x_ohm", s.ROhm, s.XOhm)
}

func (c *checker) site(g *Grid, s *Site) {
	c.start("site", s.Name)
	c.index("bus", s.Bus, len(g.Buses))
	c.oneOf("kind", string(s.Kind), string(Solar), string(Wind), string(Battery), string(Machine))
	c.oneOf("control", s.Control, Controls()...)
	c.positive("kva", s.KVA)
	c.positive("kv", s.KV)
	c.nodes("leg", s.Nodes())
	if s.Kind == Machine {
		c.notNegative("r_pu", s.RPU)
		c.positive("x_pu", s.XPU)
		c.notNegative("x0_pu", s.X0PU)
	} else {
		c.positive("limit_pu", s.LimitPU)
	}
}

func (c *checker) relay(g *Grid, r *Relay) {
	c.start("relay", r.Name)
	c.index("feeder", r.Feeder, len(g.Feeders))
	c.index("line", r.Line, len(g.Lines))
	c.need(r.SwitchTime >= 0, "switch_time", "must not be negative")
	c.need(r.Dwell >= 0, "dwell", "must not be negative")
	c.need(r.DailySwitches >= 0, "daily_switches", "must not be negative")
	c.oneOf("gateway", r.Gateway, "", Watchdog, Plain)
	if r.Fixed == nil {
		c.positive("ct_ratio", r.CTRatio)
		c.within("groups", float64(r.Groups), 1, MaxGroups)
		return
	}
	c.notNegative("ct_ratio", r.CTRatio)
	if err := r.Fixed.Validate(); err != nil {
		c.need(false, "fixed", err.Error())
	}
}

func (c *checker) transfer(g *Grid, t *Transfer) {
	c.start("transfer", t.Name)
	c.index("from", t.From, len(g.Feeders))
	c.index("to", t.To, len(g.Feeders))
	if c.index("open", t.Open, len(g.Lines)) && c.index("close", t.Close, len(g.Lines)) {
		c.need(!g.Lines[t.Open].Open, "open", fmt.Sprintf("line %q is open already", g.Lines[t.Open].Name))
		c.need(g.Lines[t.Close].Open, "close", fmt.Sprintf("line %q is not a normally open tie", g.Lines[t.Close].Name))
	}
}
