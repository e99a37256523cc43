package trial

import (
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// Outcomes has each fault's operate time, which is +Inf if it is missed, and the share of its feeder's customers that it costs.
type Outcomes struct{ Seconds, Lost []float64 }

func (o *Outcomes) add(seconds, lost float64) {
	o.Seconds, o.Lost = append(o.Seconds, seconds), append(o.Lost, lost)
}

// strike adds a fault that the first tripping relay must clear in time, and a margin before an island's battery does.
func (b *Bench) strike(o *Outcomes, f fault.Fault, at int) {
	result, path := b.solver.Solve(f), b.pathTo(at)
	seconds, limitS, lost := math.Inf(1), b.g.Limits.PrimaryS, 1.0
	if island := b.islandOf(at); island != grid.None {
		seconds = b.g.Islands[island].Trips.Time(result.IslandInfeed(island))
	}
	if len(path) > 0 {
		limitS = min(limitS, seconds-marginS)
		seconds, lost = path[0].group(path[0].most).Time(result.Relay(path[0].index)), b.lostBy(path[0])
	}
	if seconds > limitS+roundingS {
		seconds = math.Inf(1)
	}
	o.add(seconds, lost)
}

// lostBy is the share of the customers under a relay's head that are under the relay.
func (b *Bench) lostBy(d *device) float64 {
	var under func(section int) float64
	under = func(section int) (sum float64) {
		for _, load := range b.tree.Sections[section].Loads {
			sum += b.g.Loads[load].Served()
		}
		for _, child := range b.tree.Sections[section].Children {
			sum += under(child)
		}
		return sum
	}
	head := b.tree.OfRelay(d.index)
	for b.tree.Sections[head].Depth > 1 {
		head = b.tree.Sections[head].Parent
	}
	return under(b.tree.OfRelay(d.index)) / under(head)
}

// Away adds faults on the feeders of each permitted transfer, and of each island, from dark to full sun.
func (b *Bench) Away(transferred, islanded *Outcomes, states int) error {
	for _, site := range b.plan.Sites[len(b.g.Sites):] {
		if site.Refused != "" || !slices.Contains(b.part.Feeders, site.Zones[0]) {
			continue
		}
		o, index := transferred, site.Index-len(b.g.Sites)
		if b.state.Transfers, b.state.Islands = []int{index}, nil; site.Island {
			o, b.state.Transfers, b.state.Islands = islanded, nil, []int{index - len(b.g.Transfers)}
		}
		for range states {
			if err := b.drawDaylight(); err != nil {
				return err
			}
			for range 10 {
				f, at := b.drawFaultIn(site.Zones)
				b.strike(o, f, at)
			}
		}
	}
	return nil
}
