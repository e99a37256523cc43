package replay

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file follows failures, and checks what must happen on time during them: P4 and P6.

type process struct {
	name   string
	zones  []*zone
	outage spec.Outage
	// awake is false while it is dead or frozen, and while it may still be waking, until wakesAt.
	awake            bool
	started, wakesAt time.Duration
	// judged is the start of the last outage for which it was scored.
	judged time.Duration
}

type failure struct {
	Kind  string
	Nodes []string
}

func (p *part) enrol(name string, z *zone) *process {
	if p.processes[name] == nil {
		p.processes[name] = &process{name: name, outage: spec.Outage{}, wakesAt: spec.Never}
	}
	n := p.processes[name]
	n.zones = append(n.zones, z)
	return n
}

func (p *part) takeProcess(r *record) {
	n := p.processes[r.N]
	switch r.K {
	case "start":
		n.awake, n.started = true, p.now
		delete(n.outage, "pause")
		if p.agents[r.N] == nil {
			delete(n.outage, "down") // an agent is out until it has recovered
		}
	case "resume":
		if _, paused := n.outage["pause"]; paused {
			n.wakesAt = p.now + p.lag
		}
		delete(n.outage, "pause")
	default:
		n.awake, n.wakesAt = false, spec.Never
		if _, already := n.outage[r.K]; !already {
			n.outage[r.K] = p.now
		}
	}
	if relay := p.relays[r.N]; relay != nil {
		relay.disturbed = p.now
	}
	for _, z := range n.zones {
		z.calmAt = p.now
		z.touch()
	}
	if r.K != "down" && r.K != "start" {
		return
	}
	if relay := p.relays[r.N]; relay != nil {
		relay.group, relay.picked = 0, false
	} else if site := p.sites[r.N]; site != nil {
		site.limit, site.changes = 0, nil
	}
}

func (p *part) targets(f *failure) (nodes []*process) {
	if len(f.Nodes) == 0 {
		return slices.Collect(maps.Values(p.processes))
	}
	for _, name := range f.Nodes {
		if n := p.processes[name]; n != nil {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func (p *part) inject(id int, f *failure) {
	p.failures[id] = append(p.failures[id], f)
	for _, n := range p.targets(f) {
		if f.Kind == "partition" {
			n.outage[fmt.Sprint(id)] = p.now
		}
		for _, z := range n.zones {
			z.troubles++
		}
	}
}

// heal takes the first word of it, since every machine of a run writes one.
func (p *part) heal(id int) {
	for _, f := range p.failures[id] {
		for _, n := range p.targets(f) {
			delete(n.outage, fmt.Sprint(id))
			for _, z := range n.zones {
				z.troubles, z.calmAt = z.troubles-1, p.now
			}
		}
	}
	delete(p.failures, id)
}

// calm reports whether the network is healthy and the zone has been free of failures since a time.
func (p *part) calm(z *zone, since time.Duration) bool {
	n := p.header.Network
	return z.troubles == 0 && z.calmAt <= max(since, 0) && n.Delay+n.Jitter <= 15*time.Millisecond && n.Loss <= 0.001
}

func (p *part) sweep(z *zone) {
	leaderless := spec.Leaderless(z.outages)
	for _, r := range z.relays {
		p.wake(r.process)
		since := min(leaderless, r.outage.Since())
		if r.awake && !r.picked && r.group != 0 && p.now-r.droppedAt > p.lag && len(r.Ladder) > 1 {
			p.due("P4 fallback", r.process, since, spec.Fallback, r.group == len(r.Ladder))
		}
	}
	for _, s := range z.sites {
		if s.zones[0] != z {
			continue
		}
		p.wake(s.process)
		since := s.started // a new life honours what the last may have promised
		for _, other := range s.zones {
			since = max(since, min(spec.Leaderless(other.outages), s.outage.Since()))
		}
		if s.awake {
			// A wish and the limit that answers it are two records, and a sweep can fall between them.
			p.due("P6 release", s.process, since, spec.Release, s.limit >= s.wish || s.limit >= s.wishedBefore && p.now-s.roseAt <= p.lag)
		}
	}
	p.sweepMoves(z)
}

func (p *part) wake(n *process) {
	if p.now >= n.wakesAt {
		n.awake, n.wakesAt = true, spec.Never
		for _, z := range n.zones {
			z.touch()
		}
	}
}

// due scores an outage once when its limit passes, and again if the node later goes wrong in it.
func (p *part) due(name string, n *process, since, limit time.Duration, done bool) {
	if since == spec.Never || p.now-since <= limit+p.skew || n.judged == -since || n.judged == since && done {
		return
	}
	if n.judged = since; !p.check(name, done, "%s is still held %v after losing contact", n.name, p.now-since) {
		n.judged = -since
	}
}
