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
	Loss  float64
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
	for _, z := range n.zones {
		z.calmAt = p.now
		z.touch()
	}
	if site := p.sites[r.N]; site != nil && (r.K == "down" || r.K == "start") {
		if site.changes = nil; site.remote {
			site.limit = 0
		}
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
	p.misdated = p.misdated || f.Kind == "clock"
	for _, n := range p.targets(f) {
		if f.Kind == "partition" && f.Loss == 0 || f.Kind == "drop_connection" || f.Kind == "bypass" {
			n.outage[fmt.Sprint(id)] = p.now
		}
		for _, z := range n.zones {
			z.troubles, z.hinderedAt = z.troubles+1, p.now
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
	// An agent that is dead can keep the rest from a majority. With all of them running, the zone has no excuse.
	able := spec.Leaderless(z.outages) == spec.Never || !slices.ContainsFunc(z.agents, func(a *agent) bool { return !a.awake })
	return able && z.troubles == 0 && z.calmAt <= max(since, 0) && p.header.Network.healthy()
}

func (p *part) sweep(z *zone) {
	leaderless := spec.Leaderless(z.outages)
	for _, r := range z.relays {
		since := min(leaderless, r.outage.Since())
		if !r.picked && r.group != 0 && p.now-r.droppedAt > p.lag && len(r.Ladder) > 1 && !p.excused(r) {
			p.due("P4 fallback", r.process, since, spec.Fallback, !r.Leased(r.group))
		}
	}
	for _, s := range z.sites {
		if s.zones[0] != z || s.Control == spec.Switched {
			continue
		}
		p.wake(s.process)
		var since time.Duration
		for _, other := range s.zones {
			since = max(since, min(spec.Leaderless(other.outages), s.outage.Since()))
		}
		if !s.remote && !s.owned {
			p.due("P6 release", s.process, max(since, s.powered), spec.Release, s.limit == len(s.Bands))
		} else if s.remote && s.awake {
			// A new life honours what the last may have promised. A wish and the limit that answers it are two records.
			// A transfer that is in force needs no release.
			p.due("P6 release", s.process, max(since, s.started), spec.Release, max(s.limit, s.position) >= s.wish || s.limit >= s.wishedBefore && p.now-s.roseAt <= p.lag)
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
