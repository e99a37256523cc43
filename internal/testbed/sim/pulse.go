package sim

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/beat"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/world"
)

// pulse drives the beats of the nodes that share an operating-system process. That lives while any of them does, and is paused
// while none runs. Its clock is the true one, from which each node's drifts.
type pulse struct {
	station *station
	name    node.ID
	members []*process
	// beats is nil while it is dead.
	beats *beat.Loop
	alarm time.Duration
	// log is nil until a life of the process writes.
	log *sharedLog
}

// share puts a node in a process. If any relays are served, they share one, and so do each server's agents.
func (s *station) share(p *process) {
	name := p.id
	switch {
	case p.served && p.id.IsStandby():
		name = node.Standby(0, 0) - 1
	case p.served:
		name = node.Relay(0, 0) - 1
	case p.id.Role() == node.RoleAgent && s.run.timeline.Scenario.ServedShare() > 0:
		name = node.Agent(0, s.Servers[p.id])
	}
	if s.pulses[name] == nil {
		s.pulses[name] = &pulse{station: s, name: name, alarm: node.Never}
	}
	p.pulse = s.pulses[name]
	p.pulse.members = append(p.pulse.members, p)
}

// join makes the life that a node is beginning a member of its process, which it starts if need be.
func (p *process) join(cfg *node.Config) *beat.Member {
	u, boot := p.pulse, cfg.Boot
	if u.beats == nil {
		u.beats = beat.New(u, sha256.Sum256(fmt.Append(nil, boot)))
	}
	p.boot = boot
	p.member = &beat.Member{
		Loop: u.beats, Config: cfg,
		State:  func() beat.State { return p.standing(boot) },
		Now:    func() node.Time { return p.clock.Read(p.station.now) },
		Shared: func() bool { return len(u.members) > 1 },
		Place:  p.station.placeOf,
		Wake:   func() { p.wakeBy(p.station.now) },
	}
	return p.member
}

func (s *station) placeOf(id node.ID) uint64 {
	if p := s.processes[id]; p != nil {
		id = p.pulse.name
	}
	return uint64(id)
}

func (p *process) standing(boot uint64) beat.State {
	parted := func(other *process) bool { return other.machine != nil && p.conditions.Parts(&other.conditions) }
	switch {
	case p.machine == nil || p.boot != boot:
		return beat.Gone
	case p.paused, p.conditions.Parts(&world.Conditions{}) && slices.ContainsFunc(p.pulse.members, parted):
		return beat.Away
	}
	return beat.Running
}

// stir follows anything that befalls a member, which may also part others from it.
func (u *pulse) stir() {
	for _, p := range u.members {
		p.member.Stir()
	}
}

// leave follows the death of a member.
func (u *pulse) leave() {
	if !slices.ContainsFunc(u.members, func(p *process) bool { return p.machine != nil }) {
		u.beats, u.log = nil, nil
	}
}

func (u *pulse) runs() bool {
	return slices.ContainsFunc(u.members, func(p *process) bool { return p.machine != nil && !p.paused })
}

// takes reports whether a datagram is a beat, which the process has then had.
func (u *pulse) takes(datagram []byte) bool {
	if !link.IsBeat(datagram) || u.beats == nil || !u.runs() {
		return false
	}
	u.beats.Receive(datagram)
	return true
}

// Now implements beat.Driver.
func (u *pulse) Now() node.Time { return u.station.now + time.Hour }

// Load implements beat.Driver.
func (u *pulse) Load() float64 { return u.station.run.timeline.Load(u.name, u.station.now) }

// Waiting implements beat.Driver.
func (*pulse) Waiting() float64 { return 0 }

// StepBy implements beat.Driver.
func (u *pulse) StepBy(at node.Time) {
	if at == node.Never {
		return
	}
	if at = max(at-time.Hour, u.station.now); at < u.alarm {
		u.alarm = at
		u.station.agenda.Add(at, task{pulse: u})
	}
}

// ring handles an alarm, which may have been superseded.
func (u *pulse) ring() {
	if u.alarm != u.station.now {
		return
	}
	u.alarm = node.Never
	if u.beats != nil && u.runs() {
		u.StepBy(u.beats.Step())
	}
}
