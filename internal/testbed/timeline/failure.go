package timeline

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

func (s *Stream) fail(o *occurrence) {
	targets := []node.ID{0}
	if o.Kind != scenario.NetworkFault {
		targets = s.targets(o)
	}
	for _, id := range targets {
		s.failures++
		f := Failure{Number: s.failures, Event: o.Event, Node: id, Direction: o.direction(), Reckless: s.reckless(o, id)}
		s.emit(Action{Failure: new(f)})
		f.End = true
		s.tasks.Add(o.end, func() { s.emit(Action{Failure: &f}) })
	}
}

func (o *occurrence) direction() scenario.Direction {
	if o.OneWay && o.Direction == "" {
		return [...]scenario.Direction{scenario.In, scenario.Out}[o.dice.For(-3)%2]
	}
	return o.Direction
}

func (s *Stream) reckless(o *occurrence, id node.ID) bool {
	if o.Target != scenario.Agent {
		return false
	}
	if agents := s.station.Zone(id.Zone()).Agents; o.SameFeeder {
		return o.Count > agents-node.Majority(agents)
	}
	return o.Count > s.timeline.utility.SpareDisks
}

// targets returns those of an occurrence's nodes that are at this station: the ones that
// come first in a shuffle of the whole population.
func (s *Stream) targets(o *occurrence) (targets []node.ID) {
	if o.Target.Whole() {
		return s.wholeTargets(o)
	}
	if o.Target == scenario.Site && !o.SameFeeder {
		for _, site := range sites(s.station.Sites) {
			if o.dice.rank(site.Index(), s.timeline.utility.sites()) < o.Count {
				targets = append(targets, site)
			}
		}
		return targets
	}
	zones := s.timeline.utility.Zones
	for local, zone := range s.station.Zones {
		zoneRank, own := o.dice.rank(zone.Index, zones), o.dice.For(-4).For(zone.Index)
		if o.Name != "" {
			i := slices.Index(s.station.withMode(o.Name), zone)
			if i < 0 {
				continue
			}
			zoneRank = s.rankAmong(o, o.Name, i)
		}
		members, first, all := s.members(o.Event, local)
		if o.Leased {
			members, all = slices.DeleteFunc(members, func(id node.ID) bool { return !zone.Relays[id.Index()].Leased() }), 0
		}
		if o.Needed {
			members, all = slices.DeleteFunc(members, func(id node.ID) bool { return !zone.Sparable(id.Index()) || !zone.NeededForFire(id.Index()) }), 0
		}
		if o.Unrelied {
			members, all = slices.DeleteFunc(members, func(id node.ID) bool {
				return slices.ContainsFunc(zone.Pairs, func(p plan.Pair) bool { return p.Ordered && p.Primary == id.Index() })
			}), 0
		}
		for i, id := range members {
			var rank int
			switch {
			case o.SameFeeder && zoneRank > 0:
				continue
			case o.SameFeeder:
				rank = own.rank(i, len(members))
			case all == 0 || o.Target == scenario.Agent && o.Kind.LosesDisk():
				// No zone is hit twice before every zone is hit once.
				rank = own.rank(i, len(members))*zones + zoneRank
			default:
				rank = o.dice.rank(first+i, all)
			}
			if rank < o.Count {
				targets = append(targets, id)
			}
		}
	}
	return targets
}

// members lists the share of a population in one of the station's zones. If the population is
// numbered by zone, it also gives the number of the first, and the size of it all.
func (s *Stream) members(e *scenario.Event, local int) (members []node.ID, first, all int) {
	switch zone := s.station.Zones[local]; e.Target {
	case scenario.Agent:
		if e.Only != 0 {
			return slices.DeleteFunc(node.Agents(zone), func(id node.ID) bool { return id.Index()+1 != e.Only }), 0, 0
		}
		return node.Agents(zone), s.station.FirstAgent[local], s.timeline.utility.Agents
	case scenario.Relay:
		return node.Relays(zone), s.station.FirstRelay[local], s.timeline.utility.Relays
	case scenario.Site:
		return sites(zone.Sites), 0, 0
	default:
		return []node.ID{node.Agent(zone.Index, 0)}, 0, 0
	}
}
