package timeline

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

const (
	// sweepShare is the share of a front's time that it takes to reach its last site.
	sweepShare = 0.5
	// deadband is the least change of output, as a share of nameplate, that sun or wind makes.
	deadband = 0.05
	// mostFronts is how many different paths an event's fronts take, before they take the first again.
	mostFronts = 1000
)

// PlainCloud is the light under a front that has no trace, at even steps of time.
func PlainCloud() []float64 {
	return []float64{0.75, 0.5, 0.3, 0.15, 0.15, 0.15, 0.15, 0.15, 0.3, 0.5, 0.75}
}

// Shaded is a site under a cloud front.
type Shaded struct {
	// Site is its place among its station's, and Along its place along the wind, from 0 to 1.
	Site  int     `json:"site"`
	Along float64 `json:"along"`
}

// frontDice names one of an event's fronts.
func (t *Timeline) frontDice(event, number int) Dice {
	return t.eventDice(event).For(number % mostFronts)
}

// drawFronts gives each station its share of an event's fronts, since drawing one takes the whole map.
func (t *Timeline) drawFronts(event int) {
	e, fronts := &t.Scenario.Events[event], 1
	if e.Every > 0 {
		fronts += int(min(mostFronts-1, (t.Scenario.Duration-e.At)/e.Every))
	}
	for number := range fronts {
		dice := t.frontDice(event, number)
		reached := t.cloud(dice, e.Sites)
		for _, station := range t.Stations {
			for local, site := range station.Part.Sites {
				if along, under := reached[site]; under {
					station.Shaded[dice] = append(station.Shaded[dice], Shaded{local, along})
				}
			}
		}
	}
}

func (s *Stream) cloudFront(o *occurrence, number int) {
	light := o.Trace
	if light == nil {
		light = PlainCloud()
	}
	for _, under := range s.station.Shaded[s.timeline.frontDice(o.index, number)] {
		s.shade(under.Site, o.start+scale(o.For, sweepShare*under.Along), scale(o.For, 1-sweepShare), light)
	}
}

// shade plays the light over one site, and then clears its sky.
func (s *Stream) shade(local int, start, length time.Duration, light []float64) {
	var show func(sample int)
	show = func(sample int) {
		s.tasks.Add(start+scale(length, float64(sample)/float64(len(light))), func() {
			s.sites[local].shade = 1
			if sample < len(light) {
				s.sites[local].shade = light[sample]
				next := sample + 1
				for next < len(light) && math.Abs(light[next]-light[sample]) < deadband {
					next++
				}
				show(next)
			}
			s.update(local)
		})
	}
	show(0)
}

// cloud picks the solar sites nearest to one of them, and gives each one's place along the
// wind, from 0 to 1. On a grid without solar it shades whatever there is.
func (t *Timeline) cloud(dice Dice, count int) map[int]float64 {
	var solar []int
	anySolar := slices.ContainsFunc(t.grid.Sites, func(site grid.Site) bool { return site.Kind == grid.Solar })
	for i := range t.grid.Sites {
		if t.grid.Sites[i].Kind == grid.Solar || !anySolar {
			solar = append(solar, i)
		}
	}
	if len(solar) == 0 || count == 0 {
		return nil
	}
	random := dice.Rand()
	bus := func(site int) *grid.Bus { return &t.grid.Buses[t.grid.Sites[site].Bus] }
	centre := bus(solar[random.IntN(len(solar))])
	distance := func(site int) float64 { return math.Hypot(bus(site).X-centre.X, bus(site).Y-centre.Y) }
	slices.SortStableFunc(solar, func(a, b int) int { return cmp.Compare(distance(a), distance(b)) })
	solar = solar[:min(count, len(solar))]

	north, east := math.Sincos(2 * math.Pi * random.Float64())
	downwind := func(site int) float64 { return bus(site).X*east + bus(site).Y*north }
	slices.SortStableFunc(solar, func(a, b int) int { return cmp.Compare(downwind(a), downwind(b)) })
	first, span := downwind(solar[0]), downwind(solar[len(solar)-1])-downwind(solar[0])
	along := make(map[int]float64, len(solar))
	for i, site := range solar {
		if along[site] = (downwind(site) - first) / span; span == 0 { // the grid has no map
			along[site] = float64(i) / float64(len(solar))
		}
	}
	return along
}
