package timeline

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Station is one substation: a part of the grid that shares nothing with the rest.
type Station struct {
	Index int `json:"index"`
	// Part may be of a grid that holds this station alone, so its indexes are not those of nodes.
	Part *grid.Part `json:"-"`
	// Zones follows the part's feeders, and Sites its sites, its transfers and then any islands.
	Zones []*plan.Zone `json:"zones"`
	Sites []plan.Site  `json:"sites"`
	// FirstRelay and FirstAgent count, for each zone, those of all the utility's zones before it.
	FirstRelay []int `json:"first_relay"`
	FirstAgent []int `json:"first_agent"`
	// Servers has each agent's, from 0, and Successions the order in which each zone's agents should lead if they are served.
	Servers     map[node.ID]int         `json:"servers"`
	Successions map[int]node.Succession `json:"successions"`
	// Before counts what the stations before this one have, as utility.Having does for all.
	Before map[string]int `json:"before,omitempty"`
	// Standbys are the second nodes of some of its relays. Only a simulation has any.
	Standbys []node.ID `json:"-"`
	// Shaded lists the sites that each cloud front passes over.
	Shaded map[Dice][]Shaded `json:"shaded"`

	// Plan is the whole utility's, and Next the one that is rolled out, if any. A station that was
	// read from its file has neither.
	Plan *plan.Plan `json:"-"`
	Next *plan.Plan `json:"-"`
}

// split makes a grid's stations, in order of their first feeders. A part with no feeder is left out.
func split(g *grid.Grid, p, next *plan.Plan) []*Station {
	firstRelay, firstAgent := make([]int, len(g.Feeders)+1), make([]int, len(g.Feeders)+1)
	for i := range g.Relays {
		firstRelay[g.Relays[i].Feeder+1]++
	}
	for i, feeder := range g.Feeders {
		firstRelay[i+1] += firstRelay[i]
		firstAgent[i+1] = firstAgent[i] + feeder.Agents
	}
	parts := slices.DeleteFunc(g.Parts(), func(part *grid.Part) bool { return len(part.Feeders) == 0 })
	slices.SortFunc(parts, func(a, b *grid.Part) int { return a.Feeders[0] - b.Feeders[0] })
	stations := make([]*Station, len(parts))
	for i, part := range parts {
		s := &Station{Index: i, Part: part, Shaded: map[Dice][]Shaded{}, Plan: p, Next: next}
		for _, feeder := range part.Feeders {
			s.Zones = append(s.Zones, p.Zones[feeder])
			s.FirstRelay, s.FirstAgent = append(s.FirstRelay, firstRelay[feeder]), append(s.FirstAgent, firstAgent[feeder])
		}
		for _, site := range part.Sites {
			s.Sites = append(s.Sites, p.Sites[site])
		}
		for _, transfer := range part.Transfers {
			s.Sites = append(s.Sites, p.Sites[len(g.Sites)+transfer])
		}
		for _, island := range part.Islands {
			if index := len(g.Sites) + len(g.Transfers) + island; index < len(p.Sites) {
				s.Sites = append(s.Sites, p.Sites[index])
			}
		}
		stations[i] = s
	}
	return stations
}

// Zone returns one of the station's zones by its index in the plan, or nil if it is elsewhere.
func (s *Station) Zone(index int) *plan.Zone {
	for _, zone := range s.Zones {
		if zone.Index == index {
			return zone
		}
	}
	return nil
}

// Adds reports whether a site is connected only with the next plan.
func (s *Station) Adds(site *plan.Site) bool {
	return s.Next != nil && len(site.Zones) == 0 && len(s.Next.Sites[site.Index].Zones) > 0
}

// Nodes lists the station's agents and relays, zone by zone, then its sites.
func (s *Station) Nodes() []node.ID {
	var nodes []node.ID
	for _, zone := range s.Zones {
		nodes = append(append(nodes, node.Agents(zone)...), node.Relays(zone)...)
	}
	return append(nodes, sites(s.Sites)...)
}

// sources are the sites that are not transfers.
func (s *Station) sources() []plan.Site { return s.Sites[:len(s.Part.Sites)] }

func sites(list []plan.Site) (ids []node.ID) {
	for i := range list {
		ids = append(ids, node.Site(list[i].Index))
	}
	return ids
}
