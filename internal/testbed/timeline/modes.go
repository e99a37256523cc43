package timeline

import (
	"math"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

// Besides the zones that take an order for a mode, which go by its name, these are counted.
const (
	islands  = "(islands)"
	machines = "(machines)"
)

// count numbers a station's zones with each mode, its islands and its machines, among the utility's.
func (u *utility) count(s *Station) {
	s.Before = map[string]int{}
	add := func(what string, more int) {
		if _, seen := s.Before[what]; !seen {
			s.Before[what] = u.Having[what]
		}
		u.Having[what] += more
	}
	for _, zone := range s.Zones {
		for i := range zone.Modes {
			order := zone.OrderOf(i + 1)
			if taken, has := zone.Takes(order); has && taken == i+1 {
				add(order, 1)
			}
		}
	}
	add(islands, len(s.Part.Islands))
	add(machines, len(s.machines()))
}

// machines lists the places of the station's rotating sites.
func (s *Station) machines() (local []int) {
	for i, site := range s.Part.Sites {
		if s.Part.Grid.Sites[site].Rotating() {
			local = append(local, i)
		}
	}
	return local
}

// rankAmong shuffles all of the utility's that have something, and gives the place of one of the station's.
func (s *Stream) rankAmong(o *occurrence, what string, local int) int {
	return o.dice.rank(s.station.Before[what]+local, s.timeline.utility.Having[what])
}

func (s *Stream) chosen(o *occurrence, what string, local int) bool {
	return s.rankAmong(o, what, local) < int(math.Ceil(o.Fraction*float64(s.timeline.utility.Having[what])))
}

// withMode lists the station's zones in which an operator can order a mode.
func (s *Station) withMode(name string) (zones []*plan.Zone) {
	for _, zone := range s.Zones {
		if scenario.Orderable(zone, name) {
			zones = append(zones, zone)
		}
	}
	return zones
}

func (s *Stream) orderMode(o *occurrence) {
	for i, zone := range s.station.withMode(o.Name) {
		switch {
		case !s.chosen(o, o.Name, i):
		case o.Stands != "":
			s.orderToStand(o, zone.Index)
		default:
			taken, _ := zone.Takes(o.Name)
			s.emit(Action{Order: &Order{Zone: zone.Index, Mode: zone.ModeName(taken)}})
			s.tasks.Add(o.end, func() { s.emit(Action{Order: &Order{Zone: zone.Index, Mode: plan.Normal}}) })
		}
	}
}

func (s *Stream) orderToStand(o *occurrence, zone int) {
	s.standingOrders++
	order := Standing{Number: s.standingOrders}
	if o.Notice > 0 {
		order.From = o.start + o.Notice
	}
	emit := func(cancel bool) {
		order.Cancel = cancel
		s.emit(Action{Order: &Order{zone, o.Name, new(order)}})
	}
	switch o.Stands {
	case scenario.Timed:
		order.Until = max(1, o.end)
		emit(false)
	case scenario.Overtaken:
		emit(true)
		s.tasks.Add(o.end, func() { emit(false) })
	default:
		emit(false)
		s.tasks.Add(o.end, func() { emit(true) })
	}
}

func (s *Stream) formIslands(o *occurrence) {
	first := len(s.station.Part.Sites) + len(s.station.Part.Transfers)
	for i, site := range s.station.Sites[first:] {
		if s.chosen(o, islands, i) {
			s.emit(Action{Transfer: &Transfer{Island: node.Site(site.Index), For: o.For, ByHand: !o.Planned, Returns: o.ByHand}})
		}
	}
}

func (s *Stream) toggleMachines(o *occurrence) {
	if own := s.station.machines(); len(own) > 0 {
		s.poisson(o, float64(len(own))/float64(s.timeline.utility.Having[machines]), func() {
			local := own[o.random.IntN(len(own))]
			s.sites[local].connected = !s.sites[local].connected
			s.update(local)
		})
	}
}
