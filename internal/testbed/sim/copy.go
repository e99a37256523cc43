package sim

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/world"
)

// secondCopy is another process of a relay's node, at the same address. It speaks on the link, and reaches no relay.
type secondCopy struct {
	original *process
	link     *link.Link
	clock    world.Clock
}

// followCut has a second copy run for as long as a node is wholly cut off, if the scenario has copies.
func (p *process) followCut() {
	s := p.station
	mayBeCopied := s.run.timeline.Scenario.Links.Copied && p.id.Role() == node.RoleRelay && p.nat == nil
	cut := p.conditions.In == world.CutAll && p.conditions.Out == world.CutAll
	switch {
	case !mayBeCopied || !cut:
		p.second = nil
	case p.second == nil:
		c := &secondCopy{original: p, clock: world.NewClock(s.now, s.within(longestUptime))}
		c.link = link.New(node.Config{ID: p.id, Boot: s.random.Uint64() | 1, Plan: s.run.digests[0], Keys: &p.keys, Outside: c})
		p.second = c
		for _, agent := range node.Agents(s.Plan.Zones[p.id.Zone()]) {
			c.link.Send(c.clock.Read(s.now), agent, nil)
		}
	}
}

// overhear takes a datagram that is meant for the node. A nil copy does nothing.
func (c *secondCopy) overhear(arrived *packet) {
	if c != nil && arrived.from.Role() == node.RoleAgent {
		c.link.Open(c.clock.Read(c.original.station.now), arrived.bytes)
	}
}

// Send implements node.Outside.
func (c *secondCopy) Send(to node.ID, datagram []byte) {
	s := c.original.station
	s.agenda.Add(s.now+hop, task{process: s.processes[to], packet: &packet{from: c.original.id, bytes: slices.Clone(datagram)}})
}

// Emit implements node.Outside.
func (*secondCopy) Emit(node.Event) {}
