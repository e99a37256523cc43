// Package agent is a zone's agent: a replica of its log and, while it leads, the coordinator
// of its relays and sites.
package agent

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/replica"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Disk stores the agent's state as one blob. Write returns at once; after the sync, the
// driver answers with Agent.Written. There is one write at a time.
type Disk = replica.Disk

// Agent is a node.Machine.
type Agent struct {
	cfg     node.Config
	zone    *plan.Zone
	link    *link.Link
	replica *replica.Replica
	// leader is nil unless this agent leads. Nothing in it outlives its term.
	leader  *leader
	greeted bool
	// overheard has the status that each site last waited with, for this agent's first epoch.
	overheard map[int]node.Change
}

// New returns an agent that has just started, with the last blob that its disk has, if any.
func New(now node.Time, cfg node.Config, zone *plan.Zone, disk Disk, stored []byte) *Agent {
	l := link.New(cfg)
	return &Agent{
		cfg: cfg, zone: zone, link: l, replica: replica.New(now, cfg, l, zone.Agents, disk, stored),
		overheard: map[int]node.Change{},
	}
}

// Written takes in the outcome of the write under way.
func (a *Agent) Written(now node.Time, err error) {
	a.replica.Written(now, err)
	a.followRole(now)
}

// Receive implements node.Machine.
func (a *Agent) Receive(now node.Time, datagram []byte) {
	m, ok := a.link.Open(now, datagram)
	if !ok {
		return
	}
	body := wire.Decode(m.Body)
	switch role := m.From.Role(); {
	case role == node.RoleAgent:
		a.hearQuestion(&m, body)
		a.replica.Receive(now, &m, body)
		a.followRole(now)
	case role == node.RoleOperator:
		a.hearOperator(now, &m, body)
	case a.leader == nil:
		if w, ok := body.(*wire.Waiting); ok && role == node.RoleSite {
			a.overheard[m.From.Index()] = node.Change{Boot: m.Boot, Seq: w.Seq, Status: w.Status, Wish: w.Wish}
			a.replica.ExpectLeader(now)
		}
	case role == node.RoleRelay:
		a.leader.hearRelay(&m, body)
	case role == node.RoleSite:
		a.leader.hearSite(&m, body)
	}
}

// Step implements node.Machine.
func (a *Agent) Step(now node.Time) node.Time {
	if !a.greeted {
		// Meeting everyone now saves a round trip on the day that this agent takes over.
		a.greeted = true
		for i := range a.zone.Relays {
			a.link.Send(now, node.Relay(a.zone.Index, i), nil)
		}
		for i := range a.zone.Sites {
			a.link.Send(now, node.Site(a.zone.Sites[i].Index), nil)
		}
	}
	// First, or a leader that wakes from a pause would renew promises that it can no longer serve.
	a.replica.ResignIfUnfit(now)
	a.followRole(now)
	next := node.Never
	if a.leader != nil {
		next = a.leader.step(now)
	}
	next = min(next, a.replica.Step(now))
	a.followRole(now)
	return next
}

func (a *Agent) followRole(now node.Time) {
	if a.leader != nil && (!a.replica.Leads() || a.leader.term != a.replica.Term()) {
		a.cfg.Outside.Emit(node.Deposed{Term: a.leader.term})
		a.leader = nil
	}
	if a.leader == nil && a.replica.Leads() {
		a.leader = newLeader(now, a)
		a.cfg.Outside.Emit(node.Elected{Term: a.leader.term})
	}
}
