package fault

import (
	"cmp"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// collapsedPU is the share of its voltage below which no real load is supplied.
const collapsedPU = 0.6

// Check names the first entry of a valid grid that would make its currents wrong: whatever
// Consistent finds, and then each rating that contradicts the solved network.
func Check(g *grid.Grid) error {
	if err := g.Consistent(); err != nil {
		return err
	}
	for _, part := range g.Parts() {
		s := NewNetwork(part).NewSolver()
		for _, check := range []func() error{s.checkBuses, s.checkLoads, s.checkPeak, s.checkSites} {
			s.Set(State{SourcePU: 1})
			if err := check(); err != nil {
				return err
			}
		}
	}
	return nil
}

// Rerate gives each load and site of a valid grid whose rating Check would refuse the voltage that
// it really has, and names them. A load keeps its impedance, and a site its currents.
func Rerate(g *grid.Grid) (changed []string) {
	for _, part := range g.Parts() {
		s := NewNetwork(part).NewSolver()
		s.Set(State{SourcePU: 1})
		for _, index := range part.Loads {
			l := &g.Loads[index]
			if ratio := s.nominalKV(l.Bus, l.Legs[0]) / l.LegKV; !matches(ratio) && ratio > 0.1 {
				l.LegKV, l.KW, l.KVAr = ratio*l.LegKV, ratio*ratio*l.KW, ratio*ratio*l.KVAr
				l.StartKVA *= ratio * ratio
				changed = append(changed, "load "+l.Name)
			}
		}
		for _, index := range part.Sites {
			site := &g.Sites[index]
			if ratio := s.siteKV(index) / site.KV; !matches(ratio) && ratio > 0.1 {
				if site.KV, site.KVA = ratio*site.KV, ratio*site.KVA; site.Rotating() {
					site.KVA *= ratio
				}
				changed = append(changed, "site "+site.Name)
			}
		}
	}
	return changed
}

func matches(ratio float64) bool { return ratio <= grid.Closely && ratio >= 1/grid.Closely }

// regulated says whether taps and capacitors that suit peak load can explain a voltage with no load.
func regulated(pu float64) bool { return pu <= 1.45 && pu >= 1/1.45 }

// nominal prefers the voltage that a bus states, unless the one found is another level altogether.
func nominal(foundKV, statedKV float64) float64 {
	if regulated(foundKV / statedKV) {
		return statedKV
	}
	return foundKV
}

func (s *Solver) nominalKV(bus int, leg grid.Leg) float64 {
	return nominal(s.legKV(bus, leg), leg.Share()*s.part.Grid.Buses[bus].KV)
}

func (s *Solver) siteKV(index int) float64 {
	site := &s.part.Grid.Sites[index]
	if site.Leg != nil {
		return s.nominalKV(site.Bus, *site.Leg)
	}
	return nominal(site.KV*protection.Magnitude(s.silent.SiteVoltage(index)), s.part.Grid.Buses[site.Bus].KV)
}

func (s *Solver) legKV(bus int, leg grid.Leg) float64 {
	return protection.Magnitude(s.silent.Across(bus, leg)) / 1000
}

// With no load, each three-phase bus must be within a factor of 1.45 of its `kv`, and no line may join two voltage levels. That
// catches a wrong ratio or connection, sources out of step, and a resonance.
//
//reference:grid What is refused
func (s *Solver) checkBuses() error {
	for _, index := range s.part.Buses {
		bus, v := &s.part.Grid.Buses[index], s.silent.Voltage(index)
		toGround, between := math.Sqrt(3)*largest(v)/1000, largest([3]complex128{v[0] - v[1], v[1] - v[2], v[2] - v[0]})/1000
		if math.IsNaN(toGround) || math.IsInf(toGround, 0) {
			return grid.EntryErrorf("bus", bus.Name, "name: its network has no solution, since some impedances cancel")
		}
		if s.Phases(index) == [3]bool{true, true, true} && between > 0.1*bus.KV && !regulated(toGround/bus.KV) && !regulated(between/bus.KV) {
			return cmp.Or(s.checkShorts(), grid.EntryErrorf("bus", bus.Name, "kv: is %g, but the sources and transformers put it at %.4g kV", bus.KV, between))
		}
	}
	return nil
}

// checkShorts finds a line that joins the two sides of a regulator which is off its neutral tap.
func (s *Solver) checkShorts() error {
	g, wired := s.part.Grid, *s.part
	wired.Transformers = nil
	for _, index := range s.part.Transformers {
		t := &g.Transformers[index]
		from, to := &t.Windings[0], &t.Windings[1]
		if from.CoilKV == to.CoilKV || g.Buses[from.Bus].KV != g.Buses[to.Bus].KV {
			continue
		}
		carries := func(place int) bool {
			line := &g.Lines[wired.Lines[place]]
			return !line.Open && slices.Contains(line.Nodes, from.Legs[0][0])
		}
		joined := func(without int) bool {
			return wired.Reached([]int{from.Bus}, func(place int) bool { return place != without && carries(place) })[grid.Local(wired.Buses, to.Bus)]
		}
		if !joined(grid.None) {
			continue
		}
		for place, line := range wired.Lines {
			if l := &g.Lines[line]; (l.From == to.Bus || l.To == to.Bus) && !joined(place) {
				return grid.EntryErrorf("line", l.Name, "name: it shorts transformer %q, which is off its neutral tap; open the line, or take it out", t.Name)
			}
		}
	}
	return nil
}

func (s *Solver) checkLoads() error {
	var problems files.Problems
	g := s.part.Grid
	for _, index := range s.part.Loads {
		l := &g.Loads[index]
		for _, leg := range l.Legs {
			// A star point that only loads hold in place has no voltage without them.
			if kv := s.nominalKV(l.Bus, leg); max(leg[0], leg[1]) < grid.Neutral && !matches(kv/l.LegKV) {
				problems.Add(grid.EntryErrorf("load", l.Name, "leg_kv: is %g, but bus %q, at %g kV, puts %.4g kV across leg %v", l.LegKV, g.Buses[l.Bus].Name, g.Buses[l.Bus].KV, kv, leg))
				break
			}
		}
	}
	return problems.Err()
}

// No site may be over three times the fault level at its bus. That catches VA given for kVA.
//
//reference:grid What is refused
func (s *Solver) checkSites() error {
	var problems files.Problems
	g := s.part.Grid
	for i, index := range s.part.Sites {
		site := &g.Sites[index]
		if kv := s.siteKV(index); !matches(kv / site.KV) {
			problems.Add(grid.EntryErrorf("site", site.Name, "kv: is %g, but bus %q gives it %.4g kV, in the order A, B, C", site.KV, g.Buses[site.Bus].Name, kv))
			continue
		}
		alone := Result{solver: s, unfaulted: s.respond(s.plants[i].rows[:], s.plants[i].pattern[:])}
		s.spare = append(s.spare, alone.unfaulted) // thousands of sites would otherwise keep a field each
		if risePU := protection.Magnitude(alone.terminalPU(i)) * site.RatedA(); risePU > 3 {
			problems.Add(grid.EntryErrorf("site", site.Name, "kva: is %g, but the fault level at bus %q is only %.4g kVA", site.KVA, g.Buses[site.Bus].Name, site.KVA/risePU))
		}
	}
	return problems.Err()
}

// At peak, each load must get at least 0.6 of its voltage. That catches watts given for kW, metres for km, and MVA for kVA.
//
//reference:grid What is refused
func (s *Solver) checkPeak() error {
	g := s.part.Grid
	s.Set(State{SourcePU: 1, Load: 1})
	for _, index := range s.part.Loads {
		l := &g.Loads[index]
		for _, leg := range l.Legs {
			if pu := s.legKV(l.Bus, leg) / l.LegKV; !(pu >= collapsedPU && pu <= 1/collapsedPU) {
				return grid.EntryErrorf("load", l.Name, "at peak it gets %.2g of its voltage, at bus %q; %w", pu, g.Buses[l.Bus].Name, grid.ErrCollapsed)
			}
		}
	}
	return nil
}
