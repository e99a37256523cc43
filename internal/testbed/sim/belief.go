package sim

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/agent"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
	"github.com/epochrelay/epochrelay/internal/protocol/site"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
	"github.com/epochrelay/epochrelay/internal/protocol/zone"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

// belief is a leader's bounds on one relay, the level at which it counts one site, or a switch's permit, as last recorded.
type belief struct {
	zone.Bounds
	level plan.Level
}

// noteBeliefs records what a node takes to be safe, where that has changed.
func (p *process) noteBeliefs() {
	p.noteWitness()
	p.noteRight()
	p.noteSole()
	p.noteChoice()
	switch {
	case !p.station.run.Leases:
	case p.agent != nil:
		p.noteBounds()
	case p.field.Gear != nil:
		p.notePermits()
	case p.served:
		p.noteArmed()
	}
}

// armed is the grant that a relay's node last held for its cues, and since when.
type armed struct {
	grant *wire.Grant
	since time.Duration
}

func (p *process) noteArmed() {
	n, is := p.machine.(*relay.Node)
	if !is {
		return
	}
	switch s, g := p.station, relay.Armed(n); {
	case g != p.armed.grant:
		p.armed = armed{g, s.now}
	case g != nil && s.now-p.armed.since > time.Second:
		s.Add(&history.Record{At: s.now, Kind: history.Armed, Node: p.id, Group: g.Group, Until: p.armed.since})
	}
}

func (p *process) notePermits() {
	s := p.station
	zones := s.Plan.Sites[p.id.Index()].Zones
	if p.beliefs == nil {
		p.beliefs = make([]belief, len(zones))
	}
	for i, feeder := range zones {
		position := plan.Open
		if home, away := site.Holds(*p.field.Gear, i); away {
			position = plan.Away
		} else if home {
			position = plan.Home
		}
		if b := (belief{level: plan.Level(position) + 1}); b != p.beliefs[i] {
			p.beliefs[i] = b
			s.Add(&history.Record{At: s.now, Kind: history.Holds, Node: p.id, Zone: feeder, Position: position})
		}
	}
}

func (p *process) noteBounds() {
	s, feeder := p.station, p.id.Zone()
	planned := s.world.Zone(feeder, p.id)
	if size := len(planned.Relays) + len(planned.Sites); len(p.beliefs) != size {
		p.beliefs = make([]belief, size)
	}
	for i, level := range agent.Counts(p.agent) {
		if b, last := (belief{zone.Bounds{Term: agent.Bounds(p.agent, 0).Term}, level}), &p.beliefs[len(planned.Relays)+i]; b != *last {
			*last = b
			s.record = history.Record{At: s.now, Kind: history.Counted, Node: node.Site(planned.Sites[i].Index), Zone: feeder, Term: b.Term, Level: level}
			s.Add(&s.record)
		}
	}
	for r := range planned.Relays {
		b := agent.Bounds(p.agent, r)
		if b.Term == 0 {
			return
		}
		last := p.beliefs[r].Bounds
		p.beliefs[r].Bounds = b
		if b.Read != plan.Inactive && (b.Read != last.Read || b.Asked > last.Asked) {
			asked := s.now - node.AtMost(p.clock.Read(s.now)-b.Asked) // its clock's rate may have changed since
			s.record = history.Record{At: s.now, Kind: history.Believed, Node: node.Relay(feeder, r), Term: b.Term, Group: b.Read, Until: asked}
			s.Add(&s.record)
		}
		if b.Chosen != plan.Inactive && b.Chosen != last.Chosen {
			s.Add(&history.Record{At: s.now, Kind: history.Ascribed, Node: node.Relay(feeder, r), Term: b.Term, Group: b.Chosen})
		}
		if last.Read, last.Asked, last.Chosen = b.Read, b.Asked, b.Chosen; b != last {
			s.record = history.Record{At: s.now, Kind: history.Lower, Node: node.Relay(feeder, r), Term: b.Term, Group: b.Low, Until: p.clock.When(b.Earliest)}
			s.Add(&s.record)
			s.record.Kind, s.record.Group, s.record.Until = history.Upper, b.High, p.clock.When(b.Latest)
			s.Add(&s.record)
		}
	}
}
