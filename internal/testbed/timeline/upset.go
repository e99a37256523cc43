package timeline

import (
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

func (s *Stream) upset(o *occurrence) {
	targets := []node.ID{0}
	if o.Kind != scenario.NetworkFault {
		targets = s.targets(o)
	}
	for _, id := range targets {
		s.upsets++
		u := Upset{Number: s.upsets, Event: o.Event, Node: id, Direction: o.Direction, Reckless: s.reckless(o, id)}
		if o.OneWay && o.Direction == "" {
			u.Direction = [...]scenario.Direction{scenario.In, scenario.Out}[o.dice.For(-3)%2]
		}
		s.emit(Action{Upset: new(u)})
		u.End = true
		s.tasks.Add(o.end, func() { s.emit(Action{Upset: &u}) })
	}
}

func (s *Stream) reckless(o *occurrence, id node.ID) bool {
	if o.Target != scenario.Agent {
		return false
	}
	if agents := s.timeline.grid.Feeders[id.Zone()].Agents; o.SameFeeder {
		return o.Count > agents-node.Majority(agents)
	}
	return o.Count > s.timeline.spareDisks
}

// targets returns those of an occurrence's nodes that are at this station: the ones that
// come first in a shuffle of the whole population.
func (s *Stream) targets(o *occurrence) (targets []node.ID) {
	if o.Target == scenario.Site && !o.SameFeeder {
		for _, site := range s.station.Sites() {
			if o.dice.rank(site, len(s.station.Plan.Sites)) < o.Count {
				targets = append(targets, node.Site(site))
			}
		}
		return targets
	}
	zones := len(s.timeline.grid.Feeders)
	for _, zone := range s.station.Part.Feeders {
		zoneRank, own := o.dice.rank(zone, zones), o.dice.For(-4).For(zone)
		members, first := s.members(o.Target, zone)
		for i, id := range members {
			var rank int
			switch {
			case o.SameFeeder && zoneRank > 0:
				continue
			case o.SameFeeder:
				rank = own.rank(i, len(members))
			case first == nil || o.Target == scenario.Agent && losesDisk(o.Kind):
				// No zone is hit twice before every zone is hit once.
				rank = own.rank(i, len(members))*zones + zoneRank
			default:
				rank = o.dice.rank(first[zone]+i, first[zones])
			}
			if rank < o.Count {
				targets = append(targets, id)
			}
		}
	}
	return targets
}

// members lists a zone's share of a population. First, if there is one, numbers the
// population by zone.
func (s *Stream) members(target scenario.Target, zone int) (members []node.ID, first []int) {
	switch target {
	case scenario.Agent:
		return s.station.agents(zone), s.timeline.firstAgent
	case scenario.Relay:
		for i := range s.station.Plan.Zones[zone].Relays {
			members = append(members, node.Relay(zone, i))
		}
		return members, s.timeline.firstRelay
	case scenario.Site:
		for _, site := range s.station.Plan.Zones[zone].Sites {
			members = append(members, node.Site(site.Index))
		}
		return members, nil
	default:
		return []node.ID{node.Agent(zone, 0)}, nil
	}
}
