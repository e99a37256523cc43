package trial

import (
	"fmt"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// eachTrip visits each allowed group that would trip in any shot if the currents lasted, with its least time.
// It takes the live relays, or those that are cut off.
func (s *search) eachTrip(result *fault.Result, live bool, visit func(d *device, g plan.Group, seconds float64)) {
	for _, d := range s.devices {
		currents := result.Relay(d.index)
		for g := d.least; g <= d.most && s.live(s.g.Lines[d.Line].From) == live; g++ {
			if idle := d.idleA[g-1]; max(currents.Phase, currents.ReversePhase) < idle[0] && max(currents.Ground, currents.ReverseGround) < idle[1] {
				continue
			}
			if seconds := d.group(g).Shortest(currents, 0); !math.IsInf(seconds, 1) {
				visit(d, g, seconds)
			}
		}
	}
}

// checkLoad ends a state, since it goes on to cold load: that after an outage, with every site off.
//
// Load. No relay or island's battery may trip on load, cold load or inrush. Inrush is not solved, but is the grid's multiple of the
// transformers' ratings. An island's cold load is tried up to the share that it names.
//
//reference:trials Checks
func (s *search) checkLoad() {
	for _, s.during = range []string{"load", "cold load"} {
		flow := s.solver.Flow()
		s.eachTrip(flow, true, func(d *device, g plan.Group, _ float64) {
			s.found("%s trips on "+s.during+", on group %d at %+.0f", d.Name, g, flow.Relay(d.index))
		})
		for _, island := range s.state.Islands {
			if infeed := flow.IslandInfeed(island); !math.IsInf(s.g.Islands[island].Trips.Time(infeed), 1) {
				s.found("the battery trips on "+s.during+", at %+.2f", infeed)
			}
		}
		cold := s.state
		cold.Load, cold.Sites = min(cold.Load*s.g.Limits.ColdLoad, s.mostLoad()), nil
		s.solver.Set(cold)
	}
}

// givesUp says whether a relay's zone is on its way to a mode that names something as given up.
//
// A fast trip is excused from inrush and transformer fuses, and its own groups from line fuses.
//
//reference:trials What is excused
func (s *search) givesUp(d *device, what string) bool {
	stance, changing := s.stances[d.Feeder]
	return changing && slices.Contains(stance.GivesUp, what)
}

// unbacked says whether no backup is promised for a fault in a section: a mode names its primary, or a relay on its way is bypassed.
//
// A backup's reach is excused only for the relays that a mode names as unbacked, and while a relay is bypassed.
//
//reference:trials What is excused
func (s *search) unbacked(section int, primary *device) bool {
	for at := &s.tree.Sections[section]; at.Relay != grid.None; at = &s.tree.Sections[at.Parent] {
		d := s.device(at.Relay)
		if in, changing := s.stances[d.Feeder]; changing && (in.out == d.slot || d == primary && slices.Contains(in.Unbacked, d.slot)) {
			return true
		}
	}
	return false
}

// checkInrush energises all the transformers beyond each relay at once, and a load that is drawn without its own.
// Half of what the three phases share is residual current.
func (s *search) checkInrush() {
	// Each is in kVA on a phase, in all and to ground.
	all, grounded := make([][4]float64, len(s.tree.Sections)), make([][4]float64, len(s.tree.Sections))
	names := s.sourceNames()
	add := func(bus int, kva float64, legs []grid.Leg) {
		for at := s.tree.OfBus(bus); at != grid.None && !s.secondary[bus] && s.live(bus); at = s.tree.Sections[at].Parent {
			for _, leg := range legs {
				leg = grid.Leg{names[bus][leg[0]], names[bus][leg[1]]}
				if each := kva / float64(len(legs)); leg.BetweenPhases() {
					all[at][leg[0]] += each / 2
					all[at][leg[1]] += each / 2
				} else if phase := slices.IndexFunc(leg[:], grid.Node.IsPhase); phase >= 0 {
					all[at][leg[phase]] += each
					grounded[at][leg[phase]] += each
				}
			}
		}
	}
	for _, index := range s.part.Transformers {
		t := &s.g.Transformers[index]
		if high := s.g.Primary(t); slices.ContainsFunc(t.Windings, func(w grid.Winding) bool {
			return s.g.Buses[w.Bus].KV < s.g.Buses[high.Bus].KV || w.Legs[0].BetweenPhases() != high.Legs[0].BetweenPhases()
		}) {
			add(high.Bus, t.KVA, high.Legs)
		}
	}
	for _, index := range s.part.Loads {
		if load := &s.g.Loads[index]; s.g.Buses[load.Bus].KV > grid.LowVoltageKV {
			add(load.Bus, max(load.ConnectedKVA, math.Hypot(load.KW, load.KVAr)), load.Legs)
		}
	}
	s.during = "inrush"
	for at, section := range s.tree.Sections {
		if section.Relay == grid.None || !s.live(section.Buses[0]) {
			continue
		}
		d := s.device(section.Relay)
		perKVA := s.g.Limits.Inrush * math.Sqrt(3) / s.g.Buses[s.g.Lines[d.Line].From].KV
		c := protection.Currents{Phase: perKVA * slices.Max(all[at][:]), Ground: perKVA * (slices.Max(grounded[at][1:]) - slices.Min(grounded[at][1:])/2)}
		if section.Reversed {
			c = protection.Currents{ReversePhase: c.Phase, ReverseGround: c.Ground}
		}
		for g := d.least; g <= d.most && !s.givesUp(d, "inrush"); g++ {
			if d.group(g).Shortest(c, 0) <= s.g.Limits.InrushS {
				s.found("%s trips on inrush, on group %d at %+.0f", d.Name, g, c)
			}
		}
	}
}

// naming gives each node of a bus another name.
type naming [grid.LastNode + 1]grid.Node

// sourceNames gives each bus's nodes the names that they have at the source, before any line has renumbered them.
func (b *Bench) sourceNames() map[int]naming {
	if b.names != nil {
		return b.names
	}
	b.names = map[int]naming{}
	for _, source := range b.part.Sources {
		b.names[b.g.Sources[source].Bus] = naming{grid.Ground, grid.A, grid.B, grid.C}
	}
	carry := func(from, to int, nodes, toNodes []grid.Node) {
		names, reached := b.names[from]
		if _, known := b.names[to]; reached && !known {
			for wire, node := range toNodes {
				names[node] = b.names[from][nodes[wire]]
			}
			b.names[to] = names
		}
	}
	for len(b.names) < len(b.part.Buses) {
		for _, index := range b.part.Lines {
			if line := &b.g.Lines[index]; !line.Open {
				carry(line.From, line.To, line.Nodes, line.NodesAtTo())
				carry(line.To, line.From, line.NodesAtTo(), line.Nodes)
			}
		}
		for _, index := range b.part.Transformers {
			for _, from := range b.g.Transformers[index].Windings {
				for _, to := range b.g.Transformers[index].Windings {
					carry(from.Bus, to.Bus, nil, nil)
				}
			}
		}
	}
	return b.names
}

// Service transformers. Each relay must trail the link at its solved current, for three faults on secondaries in each state.
//
//reference:trials Checks
func (s *search) checkServices() {
	for i := 0; i < 3 && len(s.services) > 0; i++ {
		service := pick(s.Bench, s.services)
		if !s.live(service.Bus) {
			continue
		}
		bus, kind := pick(s.Bench, service.Buses), fault.Type(s.random.IntN(int(fault.AllPhase)+1))
		ohm := pick(s.Bench, []float64{0.05, 0.05, 0.4}) * math.Pow(max(0, 2*s.random.Float64()-0.5), 3)
		s.Services++
		s.during = fmt.Sprintf("%v through %.3g ohm at %s", kind, ohm, s.g.Buses[bus].Name)
		result := s.solver.SolveBus(bus, kind, ohm)
		linkS, linkA := s.firstLink(result, bus)
		s.eachTrip(result, true, func(d *device, g plan.Group, seconds float64) {
			if !s.givesUp(d, "transformer fuses") && seconds < protection.LeastBackupS(linkS, 0, true, d.group(g).IsFuse())-roundingS {
				s.found("%s trips on group %d in %.2f s at %+.0f, for a fault behind a service transformer whose link takes %.2f s at %.0f A",
					d.Name, g, seconds, result.Relay(d.index), linkS, linkA)
			}
		})
	}
}

// firstLink gives the time and the current of the first link to clear, of the units that feed a secondary bus.
func (s *search) firstLink(result *fault.Result, bus int) (seconds, amps float64) {
	seconds = math.Inf(1)
	for i := range s.services {
		service := &s.services[i]
		if grid.Local(service.Buses, bus) < 0 {
			continue
		}
		for _, lead := range result.Transformer(service.Transformer) {
			if leadS := new(service.Link.Slowest()).Time(protection.Magnitude(lead)); leadS <= seconds {
				seconds, amps = leadS, protection.Magnitude(lead)
			}
		}
	}
	return seconds, amps
}
