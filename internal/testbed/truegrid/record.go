package truegrid

import (
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

// recordCurrents writes the fault's inception, or its new currents.
func (g *Grid) recordCurrents(solution *fault.Result) {
	f := g.faults.burning
	record := history.Record{At: g.now, Kind: history.Currents, ID: f.number, Zone: f.zone}
	record.ShortCircuit = &history.ShortCircuit{Relays: g.seen(f)}
	if c := record.ShortCircuit; !f.recorded {
		f.recorded, record.Kind = true, history.Fault
		c.Type, c.Line, c.Along, c.Ohm = f.Type.String(), g.part.Grid.Lines[f.Line].Name, f.At, f.Ohm
		c.LimitS, c.BackupLimitS = g.part.Grid.Limits.PrimaryS, g.part.Grid.Limits.BackupS
		if g.lacksBackup(f.path) {
			c.BackupLimitS = 0
		}
		if g.part.Grid.Lines[f.Line].Unprotected != "" {
			c.LimitS, c.BackupLimitS = 0, 0
		}
		for _, r := range f.path {
			c.Path, c.Customers = append(c.Path, r.id), append(c.Customers, g.lost(r))
			if g.tree.Sections[g.tree.OfRelay(r.index)].Reversed {
				c.Reversed = append(c.Reversed, r.id)
			}
		}
		c.BatteryS = g.batteryS(f, solution)
	}
	g.out.Add(&record)
}

// lacksBackup says whether the grid accepts that for a device which may be the first on a path to clear a fault.
func (g *Grid) lacksBackup(path []*relay) bool {
	return len(path) > 0 && (g.part.Grid.Relays[path[0].index].NoBackup != "" || path[0].yields && g.lacksBackup(path[1:]))
}

// batteryS is 0 unless an island's battery feeds the fault and would trip on it.
func (g *Grid) batteryS(f *burningFault, solution *fault.Result) float64 {
	root := f.section
	for g.tree.Sections[root].Parent != grid.None {
		root = g.tree.Sections[root].Parent
	}
	for _, index := range g.state.Islands {
		island := &g.part.Grid.Islands[index]
		if seconds := island.Trips.Time(solution.IslandInfeed(index)); g.tree.OfBus(island.Bus) == root && !math.IsInf(seconds, 1) {
			return seconds
		}
	}
	return 0
}

// seen lists the relays of the fault's path, those that it stirs, and all between.
func (g *Grid) seen(f *burningFault) (seen []history.Seen) {
	listed := map[*relay]bool{}
	list := func(r *relay) {
		for r != nil && !listed[r] {
			listed[r] = true
			c, ahead := r.currents, g.ahead(f, r)
			entry := history.Seen{Relay: r.id, PhaseA: c.Phase, GroundA: c.Ground, ReversePhaseA: c.ReversePhase, ReverseGroundA: c.ReverseGround}
			entry.SavesFuses = g.part.Grid.Relays[r.index].Fuses == grid.SaveFuses && slices.Contains(f.path, r)
			if r = ahead; r != nil {
				entry.Ahead = r.id
			}
			seen = append(seen, entry)
		}
	}
	for _, r := range f.path {
		list(r)
	}
	for i := range g.relays {
		if g.relays[i].stirred() {
			list(&g.relays[i])
		}
	}
	return seen
}

// ahead returns the next relay on the way from r to the fault, or nil.
func (g *Grid) ahead(f *burningFault, r *relay) *relay {
	from := g.tree.OfRelay(r.index)
	if from == grid.None {
		return nil
	}
	if !slices.Contains(f.path, r) {
		from = g.tree.Sections[from].Parent
	}
	if from == f.section {
		return nil
	}
	for _, down := range f.path {
		if g.tree.Sections[g.tree.OfRelay(down.index)].Parent == from {
			return down
		}
	}
	if up := g.tree.Sections[from].Relay; up != grid.None {
		return g.relay(up)
	}
	return nil
}

// lost is the share of its feeder's customers that lose their supply if a relay opens.
func (g *Grid) lost(r *relay) float64 {
	var own, all float64
	for _, head := range g.normal.Sections {
		if head.Depth == 1 && g.relay(head.Relay).id.Zone() == r.id.Zone() {
			all += g.customers(g.normal, g.normal.OfRelay(head.Relay))
		}
	}
	if own = g.customers(g.tree, g.tree.OfRelay(r.index)); own >= all {
		return 1
	}
	return own / all
}

func (g *Grid) customers(tree *grid.Tree, section int) (sum float64) {
	for _, load := range tree.Sections[section].Loads {
		sum += float64(g.part.Grid.Loads[load].Served())
	}
	for _, child := range tree.Sections[section].Children {
		sum += g.customers(tree, child)
	}
	return sum
}
