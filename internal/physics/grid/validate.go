package grid

import (
	"fmt"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// Typed returns the grid as it will be read from its file, with its DefaultType given to its relays.
func (g *Grid) Typed() (*Grid, error) {
	if g.DefaultType == "" {
		return g, nil
	}
	return g.file().grid("", false)
}

// Validate names the first thing that would keep the grid from being solved or planned.
func (g *Grid) Validate() error {
	if g.DefaultType != "" {
		typed, err := g.Typed()
		if err != nil {
			return err
		}
		return typed.Validate()
	}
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
	checkAll(c, g, g.Lines, (*checker).line)
	checkAll(c, g, g.Transformers, (*checker).transformer)
	checkEach(c, g, g.Sources, (*checker).source)
	checkAll(c, g, g.Loads, (*checker).load)
	checkEach(c, g, g.Shunts, (*checker).shunt)
	checkEach(c, g, g.Groundings, (*checker).grounding)
	checkAll(c, g, g.Sites, (*checker).site)
	for _, feeder := range g.Feeders {
		c.start("feeder", feeder.Name)
		c.need(feeder.Agents == 3 || feeder.Agents == 5, "agents", "must be 3 or 5")
	}
	checkEach(c, g, g.OwnCurves(), (*checker).curve)
	checkEach(c, g, g.ownTypes(), (*checker).relayType)
	checkEach(c, g, g.Islands, (*checker).island)
	checkEach(c, g, g.Relays, (*checker).relay)
	checkEach(c, g, g.Transfers, (*checker).transfer)
	if c.err == nil {
		c.topology(g)
	}
	return c.err
}

// checkAll is checkEach for entries that do not depend on each other. It names the first mistake of each.
func checkAll[T any](c *checker, g *Grid, list []T, check func(*checker, *Grid, *T)) {
	if c.err != nil {
		return
	}
	var problems files.Problems
	for i := 0; i < len(list) && !problems.Full(); i++ {
		check(c, g, &list[i])
		problems.Add(c.err)
		c.err = nil
	}
	c.err = problems.Err()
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
	c.within("limits.min_load", l.MinLoad, 0, MostLoad)
	c.within("limits.max_load", l.MaxLoad, l.MinLoad, MostLoad)
	c.within("limits.profile_spread", l.ProfileSpread, 0, 1)
	c.within("limits.min_source_pu", l.MinSourcePU, LeastSourcePU, MostSourcePU)
	c.within("limits.max_source_pu", l.MaxSourcePU, l.MinSourcePU, MostSourcePU)
	c.within("limits.cold_load", l.ColdLoad, 1, 10)
	c.within("limits.inrush", l.Inrush, 0, 50)
	c.within("limits.inrush_s", l.InrushS, 0, 2)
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
	if k.OutageRFactor != 0 {
		c.within("outage_r_factor", k.OutageRFactor, 1, 10)
	}
	c.within("withstand_ka", k.WithstandKA, 0, 1000)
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
		c.zeroArm(t, "zero", w.Zero)
	}
	c.zeroArm(t, "zero_ground", t.ZeroGround)
	if t.Auto && count > 1 {
		c.need(!t.OwnZero, "auto", "does not apply with own_zero")
		c.need(!slices.ContainsFunc(t.Windings[0].Legs, func(l Leg) bool { return l[1] != Ground }), "auto", "the first winding's legs must end on node 0, which stands for the second's star point")
	}
	for _, w := range t.Windings {
		c.need(!t.OwnZero || isThreePhase(w.Legs), "own_zero", "applies only if each winding is a delta or a wye of three phases")
	}
	if _, err := t.Link.Element(); t.Link != "" && err != nil {
		c.need(false, "link", err.Error())
	}
}

func isThreePhase(legs []Leg) bool {
	lacks := func(phase Node) bool {
		return !slices.ContainsFunc(legs, func(l Leg) bool { return l[0] == phase || l[1] == phase })
	}
	return len(legs) == 3 && !slices.ContainsFunc(ThreePhase(), lacks)
}

func (c *checker) zeroArm(t *Transformer, key string, z *Impedance) {
	if z != nil {
		c.need(t.OwnZero, key, "applies only with own_zero = true")
		c.finite(key+".r_percent", z.RPercent)
		c.finite(key+".x_percent", z.XPercent)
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
	if o := s.Outage; o != nil {
		c.need(s.OutageFactor == 0, "outage", "cannot be given with outage_factor")
		c.impedance("outage.r1_ohm", "outage.x1_ohm", o.R1Ohm, o.X1Ohm)
		c.impedance("outage.r0_ohm", "outage.x0_ohm", o.R0Ohm, o.X0Ohm)
	}
}

func (c *checker) load(g *Grid, l *Load) {
	c.start("load", l.Name)
	c.index("bus", l.Bus, len(g.Buses))
	c.legs(l.Legs)
	c.finite("kw", l.KW)
	c.finite("kvar", l.KVAr)
	c.positive("leg_kv", l.LegKV)
	c.within("customers", float64(l.Customers), 0, 1e7)
	c.notNegative("connected_kva", l.ConnectedKVA)
	c.notNegative("start_kva", l.StartKVA)
	c.within("start_s", l.StartS, 0, 600)
	c.need(l.StartS == 0 || l.StartKVA > 0, "start_s", "applies only with start_kva")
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
	c.trips(&s.Trips)
	if s.Rotating() {
		c.notNegative("r_pu", s.RPU)
		c.positive("x_pu", s.XPU)
		c.notNegative("x0_pu", s.X0PU)
		c.notNegative("r0_pu", s.R0PU)
		c.need(s.R0PU == 0 || s.X0PU > 0, "r0_pu", "applies only with x0_pu")
	} else {
		c.positive("limit_pu", s.LimitPU)
	}
}

func (c *checker) trips(t *protection.SourceTrips) {
	for _, element := range []struct {
		name                 string
		level, most, seconds float64
	}{{"phase", t.PhasePU, 100, t.PhaseS}, {"residual", t.ResidualPU, 100, t.ResidualS}, {"undervoltage", t.UndervoltagePU, 1, t.UndervoltageS}} {
		if key := "trips." + element.name; element.level != 0 || element.seconds != 0 {
			c.within(key+"_pu", element.level, 0.01, element.most)
			c.within(key+"_s", element.seconds, 0.001, 600)
		}
	}
	c.within("trips.islanded_s", t.IslandedS, 0, 600)
}

func (c *checker) grounding(g *Grid, s *Grounding) {
	c.start("grounding", s.Name)
	c.index("bus", s.Bus, len(g.Buses))
	c.nodes("star", []Node{s.Star})
	c.need(!s.Star.IsPhase(), "star", "must be ground or a neutral")
	c.impedance("r0_ohm", "x0_ohm", s.R0Ohm, s.X0Ohm)
}

func (c *checker) island(g *Grid, i *Island) {
	c.start("island", i.Name)
	c.index("feeder", i.Feeder, len(g.Feeders))
	c.index("bus", i.Bus, len(g.Buses))
	if c.index("boundary", i.Boundary, len(g.Lines)) {
		c.needf(!g.Lines[i.Boundary].Open, "boundary", "line %q is open already", g.Lines[i.Boundary].Name)
	}
	c.positive("kva", i.KVA)
	c.positive("kv", i.KV)
	c.within("r_pu", i.RPU, 0, 5)
	c.within("x_pu", i.XPU, 0.001, 5)
	c.within("x0_pu", i.X0PU, 0.001, 1e6)
	c.within("limit_pu", i.LimitPU, 1, 10)
	c.trips(&i.Trips)
	c.need(i.Trips.IslandedS == 0, "trips.islanded_s", "does not apply to the battery that forms the island")
	c.needf(i.Site == "" || slices.ContainsFunc(g.Sites, func(s Site) bool { return s.Name == i.Site && s.Bus == i.Bus && s.Kind == Battery }),
		"site", "there is no battery named %q at its bus", i.Site)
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
