package sim

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/agent"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/world"
)

const (
	// redial is how soon a node finds that it has lost its connection, or cannot have one.
	redial = 100 * time.Millisecond
	// keepAlive is how long a relay keeps the connection of a frozen node.
	keepAlive = 7 * time.Second
)

// line is the one connection of a relay that has two nodes.
//
// A relay with a standby has one connection. Half of them drop it for a newer one. The others refuse the newer, until the
// older's node hangs up, dies or has been frozen for 7 s.
//
//reference:testbed The grid and its devices
type line struct {
	holder *process
	// jealous is set if it refuses a second connection.
	jealous bool
}

// sharing is what a paired node has besides. Any other has no line.
type sharing struct {
	line     *line
	pausedAt time.Duration
	// right is as last recorded.
	right node.Time
	// ousted is set from when its twin takes the line, until it has it again or hangs up. It may take it back until lastRedial.
	ousted     bool
	lastRedial node.Time
	// certified is an agent's newest epoch, until noteSole has seen it.
	certified uint64
}

// pairUp gives a relay's two nodes their line, once both exist.
func (s *station) pairUp(standby node.ID) {
	if !standby.IsStandby() {
		return
	}
	// A node that knows of no standby never hangs up, so it would keep such a line.
	l := &line{jealous: s.run.dice.For(-34).For(int(standby))%2 == 0 && s.run.timeline.Scenario.Links.Unaware == 0}
	s.processes[standby].line, s.processes[standby.Principal()].line = l, l
}

// tellOfStandbys completes the configuration of a new life.
func (p *process) tellOfStandbys(config *node.Config) {
	s, unaware := p.station, p.station.run.timeline.Scenario.Links.Unaware
	// Nodes of one role that start together are told alike, so a restart of all the agents completes a reload.
	dice := s.run.dice.For(-47).For(int(p.id.Role())).For(int(s.now))
	if unaware == 0 || p.id.IsStandby() || dice.Rand().Float64() >= unaware {
		config.Paired, config.Standbys = s.Paired(p.id), s.standbys(p.id)
	}
	p.lastRedial = node.Never // only a paired node sets that
}

// standbys is node.Config.Standbys.
func (s *station) standbys(agent node.ID) (relays []int) {
	for _, id := range s.Standbys {
		if agent.Role() == node.RoleAgent && id.Zone() == agent.Zone() {
			relays = append(relays, id.Index())
		}
	}
	return relays
}

// boardOf is that of a relay's node. The standbys are in another process.
func (s *station) boardOf(id node.ID) *node.Board {
	if id.IsStandby() {
		return s.standbysBoard
	}
	return s.board
}

func (p *process) startRelay(now node.Time, config node.Config, spec relay.Spec) world.Field {
	pass := p.station.world.Pass(p.id, &spec)
	if p.station.Paired(p.id) {
		return world.RelayField(relay.Start(now, config, spec, pass, sharedRelay{p}))
	}
	world.GivePass(config.Memory, &spec, pass)
	clock := func() node.Time { return p.clock.Read(p.station.now) }
	return p.station.world.Drive(p.id, config.Memory, clock, world.RelayDevice(p.command), func(driver device.Relay) world.Field {
		return world.RelayField(relay.Start(now, config, spec, pass, driver))
	})
}

// connected is the node that hears from this one's device, or nil.
func (p *process) connected() *process {
	if p.line == nil {
		return p
	}
	return p.line.holder
}

// dial reports whether a paired node has its relay's connection, or gets it.
func (p *process) dial() bool {
	s, l := p.station, p.line
	if p.conditions.Path == scenario.DeadPath {
		p.noteBalk()
		return false
	}
	if p.ousted && p.clock.Read(s.now) > p.lastRedial {
		return false
	}
	if other := l.holder; other != nil && other != p {
		dropped := other.paused && s.now-other.pausedAt >= keepAlive
		if l.jealous && !dropped {
			return false
		}
		other.hangUp()
		other.ousted = true
		other.giveLater(world.Reply{Report: true})
	}
	if l.holder != p {
		l.holder, p.ousted = p, false
		p.station.world.Redial(p.id.Principal())
		p.noteLine(history.Dialled)
	}
	return true
}

// followPath has a paired node find that its connection is lost, or can be had again.
func (p *process) followPath(before string) {
	dead := p.conditions.Path == scenario.DeadPath
	if p.line == nil || dead == (before == scenario.DeadPath) {
		return
	}
	if dead {
		p.hangUp()
	}
	p.giveLater(world.Reply{Report: true})
}

func (p *process) noteBalk() {
	p.station.Add(&history.Record{At: p.station.now, Kind: history.Balked, Node: p.id})
}

func (p *process) hangUp() {
	p.ousted = false
	if p.line != nil && p.line.holder == p {
		p.line.holder = nil
		p.noteLine(history.HungUp)
	}
}

func (p *process) noteLine(kind history.Kind) {
	if p.line.jealous {
		p.station.Add(&history.Record{At: p.station.now, Kind: kind, Node: p.id})
	}
}

// giveLater has this life of the node take a reply once it has tried to dial.
func (p *process) giveLater(r world.Reply) {
	life := p.machine
	p.station.world.After(redial, func() {
		if p.machine == life {
			p.give(r)
		}
	})
}

// sharedRelay is the device of a paired node.
type sharedRelay struct{ *process }

// Do implements device.Relay.
func (p sharedRelay) Do(command device.Command) {
	s, c := p.station, world.Command{Relay: command}
	writes := command.Op != device.Read
	if writes && !c.Late(p.clock.Read(s.now)) {
		p.noteRight() // a grant in this very step may have brought it
		s.world.Add(&history.Record{At: s.now, Kind: history.Wrote, Node: p.id, Group: command.Group})
	}
	switch {
	case writes && p.conditions.Path == scenario.SlowPath && p.dial():
		p.selectTooSlowly()
	case p.dial():
		p.command(c)
	case writes:
		p.giveLater(world.Reply{Outcome: device.Refused})
	default:
		p.giveLater(world.Reply{})
	}
}

// selectTooSlowly has the relay turn an operate down, since its select timeout has run out. The reading after it works.
func (p *process) selectTooSlowly() {
	s, life := p.station, p.machine
	p.noteBalk()
	s.world.Do(p.id.Principal(), s.now, world.Command{Relay: device.Command{Op: device.Read}}, func(answer world.Reply) {
		if answer.Outcome = device.Unknown; p.machine == life {
			p.give(answer)
		}
	})
}

// HangUp implements device.Line.
func (p sharedRelay) HangUp() { p.hangUp() }

// RedialUntil implements device.Line.
func (p sharedRelay) RedialUntil(last node.Time) { p.lastRedial = last }

// noteRight records how long a paired node may write, if that has changed.
func (p *process) noteRight() {
	if p.line == nil {
		return
	}
	s, right := p.station, relay.Right(p.machine.(*relay.Node))
	if right == p.right {
		return
	}
	record := history.Record{At: s.now, Kind: history.Entitled, Node: p.id}
	if right >= p.clock.Read(s.now) {
		record.Until = p.clock.When(right)
	}
	p.right = right
	s.Add(&record)
}

// noteStint records which node serves.
func (p *process) noteStint(event node.Event) {
	switch e := event.(type) {
	case node.Serving:
		p.station.addStint(e)
	case node.Certified:
		p.certified = e.Certificate.Epoch
	}
}

// noteSole records the relays that a leader, as of the epoch that it has just certified, takes to have no standby.
func (p *process) noteSole() {
	if p.certified == 0 || p.station.run.timeline.Scenario.Links.Unaware == 0 {
		return
	}
	for _, r := range p.station.standbys(p.id) {
		if b := agent.Bounds(p.agent, r); b.Sole {
			p.station.addStint(node.Serving{Node: node.Relay(p.id.Zone(), r), Stint: history.Sole, Epoch: p.certified, Term: b.Term})
		}
	}
	p.certified = 0
}

func (s *station) addStint(e node.Serving) {
	r := &history.Record{At: s.now, Kind: history.Serves, Node: e.Node, Seq: e.Stint, Epoch: e.Epoch, Term: e.Term}
	if e.Removed {
		r.Text = history.Removed
	}
	s.world.Observe(r)
	s.world.Add(r)
}
