package census

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/hail"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// An agent is probed again after probeAgain. mostProbes at a time leave room in the sockets of machines with many nodes.
const probeAgain, mostProbes = 200 * time.Millisecond, 100

// Probing tries some ways now. A follower has no word with any relay or other follower, so nothing else shows those before it must lead.
type Probing struct {
	outside Outside
	nonce   uint64
	open    map[leg]*probed
	echoed  map[leg]bool
}

// leg is the way from one node to another, or with no end to any of several.
type leg struct{ from, end node.ID }

// probed is a node that has yet to reach any of some ends.
type probed struct {
	ends  []node.ID
	tries int
	next  time.Time
}

func (c *Census) newProbing() *Probing {
	return &Probing{c.outside, newNonce(), map[leg]*probed{}, map[leg]bool{}}
}

// ProbeAny takes the ends of which each node is to reach one. It sends nothing yet.
func (c *Census) ProbeAny(ends map[node.ID][]node.ID) *Probing {
	p := c.newProbing()
	for from, some := range ends {
		if len(some) > 0 {
			p.open[leg{from: from}] = &probed{ends: some}
		}
	}
	return p
}

// ProbeEach is ProbeAny for nodes that are to reach all of theirs.
func (c *Census) ProbeEach(ends map[node.ID][]node.ID) *Probing {
	p := c.newProbing()
	for from, some := range ends {
		for _, end := range some {
			p.open[leg{from, end}] = &probed{ends: []node.ID{end}}
		}
	}
	return p
}

// Send sends the probes that are due, each for its next end.
func (p *Probing) Send(now time.Time) {
	sent := 0
	for way, a := range p.open {
		if sent < mostProbes && !now.Before(a.next) {
			p.outside.Hail(way.from, &hail.Word{Kind: hail.Probe, Nonce: p.nonce, About: a.ends[a.tries%len(a.ends)]})
			sent, a.tries, a.next = sent+1, a.tries+1, now.Add(probeAgain)
		}
	}
}

// Hear takes in a word.
func (p *Probing) Hear(w *hail.Word, authentic bool) {
	if authentic && w.Kind == hail.Echo && w.Nonce == p.nonce {
		p.echoed[leg{w.From, w.About}] = true
		delete(p.open, leg{w.From, w.About})
		delete(p.open, leg{from: w.From})
	}
}

// Awaits reports whether a node of ProbeAny has ends to try, and has reached none.
func (p *Probing) Awaits(from node.ID) bool { return p.open[leg{from: from}] != nil }

// Reached reports whether a probe has gone from one node to another, and back.
func (p *Probing) Reached(from, end node.ID) bool { return p.echoed[leg{from, end}] }

// path is the way from an agent to one of a machine's gateways. unechoed counts the rounds in which it has been probed in vain.
type path struct {
	agent, gateway *member
	unechoed       int
}

// probePath tries one path in each round. It stays on one that gives no echo, for as long as both of its ends are heard.
//
// Each round of questions sends one probe through an agent to a machine's node and back. A firewall that parts a site from an
// agent, or a relay from one that does not lead, is found in about 40 s. Allow 30 s more for each of that machine's nodes that
// it spares.
//
//reference:deployment Finding a machine's trouble
func (c *Census) probePath(now time.Time, m *machine) {
	if m.path.unechoed == 0 || !c.endsAreHeard(now, m.path) {
		m.path = c.nextPath(m)
	}
	if c.endsAreHeard(now, m.path) {
		m.path.unechoed++
		c.outside.Hail(m.path.agent.id, &hail.Word{Kind: hail.Probe, Nonce: m.latest().nonce, About: m.path.gateway.id})
	}
}

// nextPath goes through each gateway's agents, and then on to the next gateway. It is empty if the machine has none.
func (c *Census) nextPath(m *machine) path {
	if last := m.path; last.agent != nil {
		if agents, next := c.outside.AgentsOf(last.gateway.id), last.agent.id.Index()+1; next < len(agents) {
			return path{agent: c.members[agents[next]], gateway: last.gateway}
		}
	}
	first := slices.Index(m.members, m.path.gateway) + 1
	for i := range m.members {
		n := m.members[(first+i)%len(m.members)]
		if agents := c.outside.AgentsOf(n.id); hail.Echoes(n.id) && len(agents) > 0 {
			return path{agent: c.members[agents[0]], gateway: n}
		}
	}
	return path{}
}

func (c *Census) endsAreHeard(now time.Time, p path) bool {
	return p.agent != nil && p.gateway.unanswered <= 1 && !c.outside.Account(now, p.agent.id).Missed
}

func (c *Census) takeEcho(w *hail.Word) {
	if n := c.members[w.About]; n != nil && n.machine.roundOf(w.Nonce) > 0 {
		n.machine.path.unechoed = 0
	}
}

// findBrokenPaths names the gateways' machines that an agent cannot reach, where no trouble at either end explains that.
func (c *Census) findBrokenPaths(found findings) {
	for _, m := range c.machines {
		if p := m.path; p.unechoed > patientRounds && found[m] == nil && found[p.agent.machine] == nil {
			found.add(m, Trouble{Cause: Firewall, Text: "answers this API, but a firewall, a route or an old key parts it from " + p.agent.machine.Name})
		}
	}
}
