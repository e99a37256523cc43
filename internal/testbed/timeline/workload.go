package timeline

import (
	"math"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

const (
	// longestAim is how long a fault waits for a switch, before it strikes anyway.
	longestAim = 8 * time.Second
	// disconnectShare is how many of a connected site's changes take it off the grid.
	disconnectShare = 0.25
	// A transfer or an opening is undone after a time between these.
	shortestSwitching = 2 * time.Second
	longestSwitching  = 10 * time.Second
)

func (s *Stream) churn(o *occurrence) {
	sites := s.station.sources()
	if len(sites) == 0 {
		return
	}
	upTo, sum := make([]float64, len(sites)), 0.0
	for i, site := range sites {
		sum += zipfWeight(o.dice.rank(site.Index, s.timeline.utility.Sources), o.Skew)
		upTo[i] = sum
	}
	s.poisson(o, sum/s.timeline.utility.ZipfSum[o.index], func() {
		local, _ := slices.BinarySearch(upTo, sum*(1-o.random.Float64()))
		w := &s.sites[local]
		w.connected = !w.connected || o.random.Float64() >= disconnectShare
		if w.output = o.random.Float64(); s.kind(local) == grid.Battery {
			w.output = between(-1, 1, w.output)
		}
		s.update(local)
	})
}

func (s *Stream) massTrip(o *occurrence) {
	all := s.timeline.utility.Sources
	for local, site := range s.station.sources() {
		if o.dice.rank(site.Index, all) >= int(math.Round(o.Fraction*float64(all))) {
			continue
		}
		s.sites[local].tripped++
		s.update(local)
		s.tasks.Add(o.end-scale(o.For, o.random.Float64()), func() {
			s.sites[local].tripped--
			s.update(local)
		})
	}
}

func (s *Stream) switching(o *occurrence) {
	if own := len(s.station.Part.Transfers); own > 0 {
		s.poisson(o, float64(own)/float64(s.timeline.utility.Transfers), func() {
			s.emit(Action{Transfer: &Transfer{Pick: o.random.Float64(), For: s.untilUndone(o), ByHand: o.ByHand, Restores: o.Kind == scenario.Restoration}})
		})
	}
}

func (s *Stream) openSwitches(o *occurrence) {
	s.poisson(o, float64(len(s.station.Part.Relays))/float64(s.timeline.utility.Relays), func() {
		s.emit(Action{Opening: &Opening{Pick: o.random.Float64(), For: s.untilUndone(o)}})
	})
}

func (s *Stream) untilUndone(o *occurrence) time.Duration {
	return min(o.end-s.now, shortestSwitching+scale(longestSwitching-shortestSwitching, o.random.Float64()))
}

func (s *Stream) outage(o *occurrence) {
	all := s.timeline.utility.Stations
	if o.dice.rank(s.station.Index, all) >= int(math.Ceil(o.Fraction*float64(all))) {
		return
	}
	count := func(change int) {
		s.load.Outages += change
		s.emit(Action{Load: new(s.load)})
	}
	count(1)
	s.tasks.Add(o.end, func() { count(-1) })
}

func (s *Stream) shortCircuits(o *occurrence) {
	var km float64
	for _, line := range s.station.Part.Lines {
		km += s.station.Part.Grid.Lines[line].LengthKm
	}
	if km == 0 {
		return
	}
	draw := o.random.Float64
	s.poisson(o, km/s.timeline.utility.LineKm, func() {
		fault := &Fault{Place: draw(), Type: draw(), Resistance: draw(), Lag: draw()}
		if draw() < o.DuringSwitch {
			fault.Patience = min(longestAim, o.end-s.now)
		}
		s.emit(Action{Fault: fault})
	})
}
