package sim

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func (p *process) wall() time.Time { return launchDate.Add(p.station.now + p.conditions.WallStep) }

// calendar judges the time of day as a deployed agent does. It hears each agent that runs at once, and an API whose clock is right.
func (p *process) calendar() node.TimeOfDay {
	s := p.station
	now, agents := p.clock.Read(s.now), node.Agents(s.world.Zone(p.id.Zone(), p.id))
	var clocks record.Clocks
	hear := func(by node.ID, wall time.Time) {
		clocks.Hear(node.Clocked{By: by, Wall: wall, SentAfter: now, Arrived: now})
	}
	hear(node.Operator(0), launchDate.Add(s.now))
	for _, id := range agents {
		if other := s.processes[id]; other != p && other.machine != nil {
			hear(id, other.wall())
		}
	}
	return clocks.TimeOfDay(now, p.wall(), len(agents))
}
