package launch

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/worker"
	"github.com/epochrelay/epochrelay/internal/testbed/world"
)

// A relay's node may run on another machine than its substation's grid. The relay itself stays with the grid,
// so one clock still times each order, each switch and each trip.

func (l *launcher) Do(id node.ID, sent time.Duration, command world.Command, answer func(world.Reply)) {
	s := l.stationOf(id.Zone())
	s.Post(func() {
		s.do(id, sent, command, func(r world.Reply) { l.loop.Post(func() { answer(r) }) })
	})
}

func (l *launcher) Reply(id node.ID, sent time.Duration, reply world.Reply) {
	s := l.stationOf(id.Zone())
	s.Post(func() { s.send(&worker.Order{Node: id, Reply: &reply, Sent: sent}) })
}

// awaitOwnRelays leaves it to the machine of each relay's node to wait for its first epoch.
func (s *station) awaitOwnRelays() {
	s.unadopted = map[node.ID]bool{}
	for _, zone := range s.Zones {
		for _, id := range node.Relays(zone) {
			if s.members[id] == nil {
				s.world.Observe(&history.Record{Kind: history.Adopted, Node: id})
			} else if s.starter == nil {
				s.unadopted[id] = true
			}
		}
	}
}

// records reports whether this is the one machine that records a failure's start.
func (s *station) records(f *history.Failure) bool {
	if scenario.Kind(f.Kind).OfDevice() {
		return s.starter != nil
	}
	return s.members[f.Nodes[0]] != nil
}
