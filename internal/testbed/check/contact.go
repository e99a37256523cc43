package check

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// cuts counts the partitions that lose what is received, and what is sent.
type cuts struct{ in, out int }

func (c *cuts) add(direction string, count int) {
	if direction != "out" {
		c.in += count
	}
	if direction != "in" {
		c.out += count
	}
}

// fence counts a partition that names all of the zone's agents, which may still reach each other.
func (z *zone) fence(f failure, count int) {
	for i := range z.agents {
		if !slices.Contains(f.Nodes, node.Agent(z.Index, i)) {
			return
		}
	}
	z.fences.add(f.Direction, count)
}

// reviewVoice works out whether any agent can hear the zone's relays and sites, and whether a
// leader that a majority backs can answer them.
func (z *zone) reviewVoice() {
	backing, blackout := 0, z.part.blackout()
	z.hears, z.backed = false, longAgo
	for i := range z.agents {
		a := &z.agents[i]
		// What is sent to a frozen agent waits for it.
		z.hears = z.hears || !a.down && a.cuts.in == a.amongAgents.in && !blackout
		a.backing.set(a.running() && a.cuts.out == z.fences.out && !blackout, z.part.now)
		if a.running() && a.cuts == z.fences {
			backing++
		}
	}
	for i := range z.agents {
		if a := &z.agents[i]; a.running() && a.cuts.out == a.amongAgents.out && a.cuts.in == 0 && !blackout {
			z.backed = max(z.backed, z.backedAt(i))
		}
	}
	z.speaks = 2*backing > z.Agents && z.fences.out == 0 && !blackout
}

// backedAt is the last time that enough of the others can have told an agent that they were in its term.
// They need not have heard from it lately.
func (z *zone) backedAt(leader int) time.Duration {
	var times []time.Duration
	for i := range z.agents {
		switch backing := &z.agents[i].backing; {
		case i == leader:
		case backing.on:
			times = append(times, z.part.now)
		default:
			times = append(times, backing.edge)
		}
	}
	slices.Sort(times)
	return times[len(times)-z.Agents/2]
}

// contact follows the round trip between a node and a zone. Under one-way partitions its two
// legs can be made at different times, so contact counts from the last moment at which the
// node could have said something that a majority could later have answered.
type contact struct {
	// The four ends of the two legs.
	nodeSends, zoneSends spell
	zoneHears, nodeHears bool
	// heard is the newest time of sending that can have reached the zone, and answered the
	// newest whose answer can have come back.
	heard, answered time.Duration
	// unheardLeader is set while the node is in touch with a leader that hears a majority, but is not heard by it.
	unheardLeader bool
}

// asksFor is how long the followers of a silent leader go on asking for it, besides two transits: a heartbeat, and its grace.
// Each question tells it that they are still in its term.
const asksFor = 250 * time.Millisecond

// inTouch is a contact as at the start of a history.
func inTouch() contact {
	return contact{nodeSends: spell{on: true}, zoneSends: spell{on: true}, zoneHears: true, nodeHears: true}
}

func (c *contact) review(n *process, z *zone) {
	p := z.part
	c.last(p)
	c.nodeSends.set(n.running() && n.cuts.out == 0 && !p.blackout(), p.now)
	c.zoneSends.set(z.speaks, p.now)
	c.zoneHears, c.nodeHears = z.hears, n.running() && n.cuts.in == 0
	if c.last(p); c.nodeHears {
		c.answered = max(c.answered, min(z.backed, c.heard))
	}
	c.unheardLeader = c.nodeHears && !z.speaks && z.backed == p.now
}

// last returns when the node last had contact.
func (c *contact) last(p *part) time.Duration {
	// A datagram may still be on its way when its sender is cut off and its receiver healed.
	sent := func(s *spell) (time.Duration, bool) {
		if s.on {
			return p.now, true
		}
		return s.edge, s.since(p.now - p.transit)
	}
	if at, ok := sent(&c.nodeSends); ok && c.zoneHears {
		c.heard = at
	}
	if at, ok := sent(&c.zoneSends); ok && c.nodeHears {
		c.answered = max(c.answered, min(at, c.heard))
	}
	if c.unheardLeader {
		c.answered = max(c.answered, min(c.heard, c.zoneSends.edge+asksFor+2*p.transit))
	}
	return c.answered
}
