package truegrid

import (
	"math"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

type relay struct {
	id node.ID
	// index is the grid's.
	index int
	// floor is, for each element, the current below which none of its groups can be picked up.
	floor    protection.Currents
	currents protection.Currents
	// fed is what the relay was last told: nothing while every current is below its floor,
	// which spares a message to each relay at each change of load.
	fed      protection.Currents
	pickedUp bool
	// opensIn is the time from its trip until the current stops.
	opensIn time.Duration
	// yields is set for a fuse with a band.
	yields bool
}

func (g *Grid) addRelays(station *timeline.Station) {
	g.relays, g.relayOf = make([]relay, len(g.part.Relays)), map[node.ID]*relay{}
	counted := map[*plan.Zone]int{}
	for i, index := range g.part.Relays {
		zone := station.Zones[grid.Local(g.part.Feeders, g.part.Grid.Relays[index].Feeder)]
		groups := slices.Concat(zone.Relays[counted[zone]].Ladder, zone.Relays[counted[zone]].Others)
		if station.Next != nil {
			next := &station.Next.Zones[zone.Index].Relays[counted[zone]]
			groups = slices.Concat(groups, next.Ladder, next.Others)
		}
		g.relays[i] = relay{id: node.Relay(zone.Index, counted[zone]), index: index, floor: floorOf(groups), opensIn: zone.Relays[counted[zone]].OpensIn(Breaker)}
		g.relays[i].yields = zone.Relays[counted[zone]].Band != nil
		g.relayOf[g.relays[i].id] = &g.relays[i]
		counted[zone]++
	}
}

func floorOf(ladder []protection.Settings) protection.Currents {
	never := math.Inf(1)
	floor := protection.Currents{Phase: never, Ground: never, ReversePhase: never, ReverseGround: never}
	lower := func(amps *float64, e *protection.Element) {
		if e.PickupA > 0 {
			*amps = min(*amps, protection.DropoutRatio*e.PickupA)
		}
	}
	for i := range ladder {
		s := new(ladder[i].Shot(0))
		lower(&floor.Phase, &s.Phase)
		lower(&floor.Ground, &s.Ground)
		lower(&floor.ReversePhase, &s.ReversePhase)
		lower(&floor.ReverseGround, &s.ReverseGround)
		if s.Fuse { // it has no direction
			lower(&floor.ReversePhase, &s.Phase)
			lower(&floor.ReverseGround, &s.Ground)
		}
	}
	return floor
}

// stirred reports whether the currents could pick up any of the relay's groups.
func (r *relay) stirred() bool {
	c, f := &r.currents, &r.floor
	return c.Phase >= f.Phase || c.Ground >= f.Ground || c.ReversePhase >= f.ReversePhase || c.ReverseGround >= f.ReverseGround
}

func (g *Grid) measure(solution *fault.Result) {
	for i := range g.relays {
		r := &g.relays[i]
		r.currents = solution.Relay(r.index)
		var due protection.Currents
		if r.stirred() {
			due = r.currents
		}
		if due != r.fed {
			r.fed = due
			g.out.Feed(Feed{Node: r.id, At: g.now, Currents: due})
		}
	}
}
