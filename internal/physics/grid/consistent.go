package grid

import (
	"math"
	"slices"
)

// Consistent names the first key of a valid grid that nothing would read, or that contradicts
// another. Validate leaves these out, so that a running system can still open its stored grid.
// No current may be computed without them, and fault.Check includes them.
//
// A key that is unknown is an error. So is one that does not apply to its entry, such as `x_pu` on a solar site. `backup_s` may be
// at most 600, which catches milliseconds given for seconds.
//
//reference:grid What is refused
func (g *Grid) Consistent() error {
	c := &checker{}
	c.within("limits.phase_fault_ohm", g.Limits.PhaseFaultOhm, 0, 1e6)
	c.within("limits.ground_fault_ohm", g.Limits.GroundFaultOhm, 0, 1e6)
	c.within("limits.backup_s", g.Limits.BackupS, 0, 600)
	for _, bus := range g.Buses {
		c.table, c.name = "bus", bus.Name
		c.within("kv", bus.KV, 0.001, highestKV)
	}
	checkEach(c, g, g.Sources, (*checker).ratedSource)
	checkAll(c, g, g.Lines, (*checker).ratedLine)
	checkAll(c, g, g.Transformers, (*checker).ratedTransformer)
	checkAll(c, g, g.Loads, (*checker).ratedLoad)
	checkAll(c, g, g.Sites, (*checker).ratedSite)
	checkEach(c, g, g.Islands, func(c *checker, g *Grid, i *Island) {
		c.table, c.name = "island", i.Name
		c.suits("kv", i.KV, &g.Buses[i.Bus], 1, Closely)
	})
	checkEach(c, g, g.Relays, (*checker).usedRelay)
	for _, part := range g.Parts() {
		if c.err == nil {
			c.size(part)
			c.wires(part)
		}
	}
	return c.err
}

const (
	highestKV = 1500
	// MostXPercent is far above any transformer's reactance.
	MostXPercent = 1000
	// Closely is the factor within which a rating must match its voltage. It admits any tap, and
	// no mix-up of line and phase voltages.
	Closely = 1.35
	// roughly admits centre taps and high legs too, whose voltages a bus's one figure cannot give.
	roughly = 2.2
)

// A source's, a load's or a site's rating must be within a factor of 1.35 of its voltage. That catches volts for kV, line voltage
// for phase voltage, and phases in the wrong order.
//
//reference:grid What is refused
func (c *checker) suits(key string, kv float64, bus *Bus, share, factor float64) {
	ratio := kv / (share * bus.KV)
	if !(ratio <= factor && ratio >= 1/factor) {
		c.needf(false, key, "%g kV does not suit bus %q, which is at %g kV and puts about %.4g kV across it", kv, bus.Name, bus.KV, share*bus.KV)
	}
}

// Share is the part of a bus's voltage that lies across the leg.
func (l Leg) Share() float64 {
	if l.BetweenPhases() {
		return 1
	}
	return 1 / math.Sqrt(3)
}

func (c *checker) ratedSource(g *Grid, s *Source) {
	c.table, c.name = "source", s.Name
	c.suits("kv", s.KV, &g.Buses[s.Bus], 1, Closely)
	c.within("angle_deg", s.AngleDeg, -360, 360)
	c.need(s.X1Ohm >= 0, "x1_ohm", "must not be negative")
}

func (c *checker) ratedLine(g *Grid, l *Line) {
	c.table, c.name = "line", l.Name
	// A single wire may leave one phase of a high-leg or centre-tapped bus.
	from, to, factor := &g.Buses[l.From], &g.Buses[l.To], roughly
	if from.KV > LowVoltageKV && len(l.Nodes) >= 3 {
		factor = Closely
	}
	if ratio := from.KV / to.KV; ratio > factor || ratio < 1/factor {
		c.needf(false, "to", "bus %q is at %g kV, and bus %q at %g kV; only a transformer can join them", from.Name, from.KV, to.Name, to.KV)
	}
}

func (c *checker) ratedTransformer(g *Grid, t *Transformer) {
	c.table, c.name = "transformer", t.Name
	for _, w := range t.Windings {
		// A lower rating may be an autotransformer's series winding. If not, the solved voltages show it.
		if w.CoilKV > g.Buses[w.Bus].KV {
			c.suits("coil_kv", w.CoilKV, &g.Buses[w.Bus], w.Legs[0].Share(), roughly)
		}
		c.within("r_percent", w.RPercent, 0, 100)
	}
	for _, x := range t.XPercent {
		c.within("x_percent", x, 0, MostXPercent)
	}
	if x := t.XPercent; len(x) == 3 {
		a, b, d := math.Sqrt(x[0]), math.Sqrt(x[1]), math.Sqrt(x[2])
		c.need(2*max(a, b, d) <= 1.001*(a+b+d), "x_percent", "no three windings have these reactances: one is too large for the other two")
	}
}

// No load may be negative, since that would hide a source's infeed.
//
//reference:grid What is refused
func (c *checker) ratedLoad(g *Grid, l *Load) {
	c.table, c.name = "load", l.Name
	c.need(l.KW >= 0, "kw", "must not be negative; what generates is a site, since it feeds faults")
	for i, leg := range l.Legs {
		c.suits("leg_kv", l.LegKV, &g.Buses[l.Bus], leg.Share(), roughly)
		c.need(!slices.Contains(l.Legs[:i], leg), "legs", "names a leg twice")
	}
}

// `x_pu` may be at most 5, and `limit_pu` at most 10. That catches per cent given for per unit.
//
//reference:grid What is refused
func (c *checker) ratedSite(g *Grid, s *Site) {
	c.table, c.name = "site", s.Name
	if s.Leg == nil {
		c.suits("kv", s.KV, &g.Buses[s.Bus], 1, roughly)
	} else {
		c.suits("kv", s.KV, &g.Buses[s.Bus], s.Leg.Share(), roughly)
	}
	if !s.Rotating() {
		c.unused("an inverter", given{"r_pu": s.RPU != 0, "x_pu": s.XPU != 0, "r0_pu": s.R0PU != 0, "x0_pu": s.X0PU != 0})
		c.within("limit_pu", s.LimitPU, 0.01, 10)
		return
	}
	c.unused("a machine, or to a wind farm with x_pu", given{"limit_pu": s.LimitPU != 0, "support": s.Support})
	c.within("x_pu", s.XPU, 0.001, 5)
	c.within("r_pu", s.RPU, 0, 5)
}

// Past these, ordering and factoring a network's matrix would take minutes.
const (
	mostBranches = 5000
	mostLoops    = 1000
)

func (c *checker) size(p *Part) {
	g := p.Grid
	pairs, branches := map[[2]int]bool{}, make([]int, len(p.Buses))
	join := func(one, other int) {
		if pair := [2]int{min(one, other), max(one, other)}; one != other && !pairs[pair] {
			pairs[pair] = true
			branches[Local(p.Buses, one)]++
			branches[Local(p.Buses, other)]++
		}
	}
	for _, line := range p.Lines {
		join(g.Lines[line].From, g.Lines[line].To)
	}
	for _, t := range p.Transformers {
		for _, w := range g.Transformers[t].Windings {
			join(g.Transformers[t].Windings[0].Bus, w.Bus)
		}
	}
	most, loops := slices.Max(branches), len(pairs)-len(p.Buses)+1
	c.table, c.name = "bus", g.Buses[p.Buses[slices.Index(branches, most)]].Name
	c.needf(most <= mostBranches, "name", "it is joined to %d others, and the limit is %d", most, mostBranches)
	c.needf(loops <= mostLoops, "name", "its network has %d loops, and the limit is %d", loops, mostLoops)
}
