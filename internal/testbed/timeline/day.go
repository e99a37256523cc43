package timeline

import (
	"math"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// daySteps is how often in a day each site and the load are looked at: every five minutes.
const daySteps = 288

// loadByHour is a residential load, from its least (0) to its peak (1), from midnight.
var loadByHour = [24]float64{
	0.15, 0.07, 0.02, 0, 0.02, 0.12, 0.35, 0.55, 0.58, 0.52, 0.48, 0.47,
	0.48, 0.48, 0.5, 0.56, 0.7, 0.9, 1, 0.97, 0.86, 0.7, 0.48, 0.28,
}

func (s *Stream) day(o *occurrence) {
	s.throughDay(o, s.setLoad)
	for local := range s.sites {
		s.throughDay(o, func(hour float64) {
			w, output := &s.sites[local], s.outputAt(o, local, hour)
			// Rest and full output are reached exactly, however near the last step was.
			if math.Abs(output-w.output) >= deadband || output == 0 || output == 1 {
				s.setOutput(local, output)
			}
		})
	}
}

// startAtMidnight spares a run that opens with a day the jump from noon.
func (s *Stream) startAtMidnight(o *occurrence) {
	s.setLoad(0)
	for local := range s.sites {
		s.setOutput(local, s.outputAt(o, local, 0))
	}
}

// throughDay runs a task at each step of the day, out of phase with all others.
func (s *Stream) throughDay(o *occurrence, task func(hour float64)) {
	phase := o.random.Float64()
	var at func(step int)
	at = func(step int) {
		if share := (float64(step) + phase) / daySteps; step < daySteps {
			s.tasks.Add(o.start+scale(o.For, share), func() {
				task(24 * share)
				at(step + 1)
			})
		}
	}
	at(0)
}

func (s *Stream) setLoad(hour float64) {
	whole, part := math.Modf(hour)
	limits := &s.station.Part.Grid.Limits
	level := between(loadByHour[int(whole)%24], loadByHour[(int(whole)+1)%24], part)
	if share := between(limits.MinLoad, limits.MaxLoad, level); hour == 0 || math.Abs(share-s.load.Share) >= deadband/2 {
		s.load.Share = share
		s.emit(Action{Load: new(s.load)})
	}
}

// setOutput disconnects a solar site in the dark, as its inverters do.
func (s *Stream) setOutput(local int, output float64) {
	s.sites[local].output, s.sites[local].connected = output, output != 0 || s.kind(local) != grid.Solar
	s.update(local)
}

// outputAt is a site's output on a clear day near the equinox.
func (s *Stream) outputAt(o *occurrence, local int, hour float64) float64 {
	own := o.dice.For(-3).For(s.station.Sites[local].Index)
	// hump rises from 0 to 1 and back between two hours, which differ a little by site.
	hump := func(from, to float64) float64 {
		if share := (hour + between(-0.5, 0.5, own.For(0).share()) - from) / (to - from); share > 0 && share < 1 {
			return math.Sin(math.Pi * share)
		}
		return 0
	}
	switch s.kind(local) {
	case grid.Solar:
		// Arrays are larger than their inverters, so some clip at noon.
		return min(1, hump(6, 18)*between(0.9, 1.1, own.For(1).share()))
	case grid.Wind:
		weather := math.Sin(2 * math.Pi * (hour/24 + o.dice.For(-4).share()))
		gusts := math.Sin(2 * math.Pi * (hour/5 + own.For(1).share()))
		return max(0, 0.38+0.28*weather+0.15*gusts)
	case grid.Battery:
		return hump(17, 22) - hump(9.5, 14.5)
	default:
		return 0.5 + 0.5*hump(6, 23)
	}
}
