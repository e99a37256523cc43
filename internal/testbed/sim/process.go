package sim

import (
	"fmt"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/agent"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
	"github.com/epochrelay/epochrelay/internal/protocol/site"
	"github.com/epochrelay/epochrelay/internal/testbed/equipment"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

const (
	// crystalDrift bounds how far a healthy clock is off.
	crystalDrift = 100e-6
	// longestUptime bounds what a clock reads when a node starts.
	longestUptime = 1000 * time.Hour
	// A node that asks mostSpins times in a row to be stepped at once is stuck.
	mostSpins = 10_000
)

// process is a node and its computer.
type process struct {
	id      node.ID
	station *station
	// machine is nil while the node is dead. One of agent, device and plant is set with it.
	machine node.Machine
	agent   *agent.Agent
	device  *equipment.Relay
	plant   *equipment.Plant

	clock      equipment.Clock
	crystal    float64
	impairment equipment.Impairment
	disk       *disk
	paused     bool
	// socket holds what arrives while it is paused.
	socket []*packet
	// It needs a step at due. alarm is its earliest task on the agenda.
	due, alarm time.Duration
	spins      int
	adopted    bool

	keys nodeKeys
	// replanned is set once it has the next plan, and recovered once this life has caught up.
	replanned, recovered bool
}

func (s *station) newProcess(id node.ID) *process {
	p := &process{id: id, station: s, alarm: node.Never, crystal: crystalDrift * (2*s.random.Float64() - 1)}
	p.keys = nodeKeys{keyring: s.keys, own: id}
	switch id.Role() {
	case node.RoleAgent:
		p.disk = &disk{process: p}
	case node.RoleRelay:
		s.waiting++
	default:
	}
	return p
}

func (p *process) start() {
	p.station.note(history.Start, p.id)
	p.boot(false)
}

// boot makes the node. One that is handed over finds its relay on the default, or its site at
// the last life's limit.
func (p *process) boot(handedOver bool) {
	s := p.station
	planned, digest := s.Plan, s.run.digests[0]
	if p.recovered = false; p.replanned {
		planned, digest = s.Next, s.run.digests[1]
	}
	p.clock = equipment.NewClock(s.now, s.within(longestUptime))
	p.impair()
	now := p.clock.Read(s.now)
	config := node.Config{
		ID: p.id, Boot: s.random.Uint64() | 1, Plan: digest,
		Keys: &p.keys, Outside: p, Control: s.run.Control,
	}
	switch p.id.Role() {
	case node.RoleAgent:
		p.agent = agent.New(now, config, planned.Zones[p.id.Zone()], p.disk, p.disk.load())
		p.machine = p.agent
	case node.RoleRelay:
		zone := planned.Zones[p.id.Zone()]
		own := &zone.Relays[p.id.Index()]
		p.device = equipment.NewRelay(s.now, equipment.RelaySpec{ID: p.id, Ladder: own.Ladder, SwitchTime: own.SwitchTime}, s)
		spec := relay.SpecOf(zone, p.id.Index())
		spec.Primary = spec.Primary && !handedOver
		p.machine = relay.New(now, config, spec, p.device)
	default:
		governor := site.New(now, config, site.SpecOf(planned, p.id.Index()))
		if handedOver {
			governor.Inherit(now, p.machine.(*site.Site).Limit())
		}
		p.machine, p.plant = governor, equipment.NewPlant(s.now, p.id, governor, s)
	}
	p.due = node.Never
	p.wakeBy(s.now)
}

func (p *process) obey(verb timeline.Verb) {
	s := p.station
	switch verb {
	case timeline.Start:
		p.start()
	case timeline.Kill:
		p.kill()
	case timeline.Wipe, timeline.RollBack:
		if p.disk != nil {
			p.disk.forget(verb == timeline.Wipe)
		}
	case timeline.Pause:
		s.note(history.Pause, p.id)
		p.paused = true
	case timeline.Resume:
		p.resume()
	case timeline.Impair:
		if p.impair(); p.machine != nil {
			p.wakeBy(s.now) // its timers may now run at another rate
		}
	}
}

func (p *process) impair() {
	p.impairment = p.station.director.Impairment(p.id)
	if p.disk != nil {
		// A slow disk that is healed is not slow for the write under way either.
		p.disk.syncAt = min(p.disk.syncAt, p.station.now+p.impairment.SyncDelay+slowestSync)
	}
	if p.impairment.Drift != 0 {
		p.clock.SetDrift(p.station.now, p.impairment.Drift)
	} else {
		p.clock.SetDrift(p.station.now, p.crystal)
	}
}

// kill is a loss of power: the harshest way to die.
func (p *process) kill() {
	s := p.station
	s.note(history.Down, p.id)
	if p.plant != nil {
		s.Signal(equipment.Signal{Node: p.id, At: s.now, Kind: equipment.Stopped})
	}
	if p.disk != nil {
		p.disk.losePower()
	}
	p.machine, p.agent, p.device, p.plant, p.socket, p.paused = nil, nil, nil, nil, nil, false
}

// resume may run the node's timers before its socket is read, or after: a real one does either.
func (p *process) resume() {
	p.station.note(history.Resume, p.id)
	if p.paused = false; p.station.random.IntN(2) == 0 {
		p.step()
	}
	for _, waiting := range p.socket {
		p.receive(waiting)
	}
	p.socket = nil
	p.step()
}

// wakeBy makes sure of a step no later than a time.
func (p *process) wakeBy(at time.Duration) {
	if p.due = min(p.due, at); p.due < p.alarm {
		p.alarm = p.due
		p.station.agenda.Add(p.alarm, task{process: p})
	}
}

// ring handles an alarm. Alarms are never taken back, so it may be early or superseded.
func (p *process) ring() {
	if p.alarm != p.station.now {
		return
	}
	switch p.alarm = node.Never; {
	case p.machine == nil || p.paused:
	case p.due <= p.station.now:
		p.step()
	default:
		p.wakeBy(p.due)
	}
}

func (p *process) step() {
	now := p.station.now
	var next time.Duration
	switch {
	case p.plant != nil:
		next = p.plant.Step(now, &p.clock)
	case p.device != nil:
		p.device.Advance(now)
		next = p.clock.When(p.machine.Step(p.clock.Read(now)))
		next = min(next, p.device.Due())
	default:
		p.disk.finish()
		next = p.clock.When(p.machine.Step(p.clock.Read(now)))
		next = min(next, p.disk.due())
	}
	if p.spins++; next > now {
		p.spins = 0
	} else if p.spins > mostSpins {
		panic(fmt.Sprintf("%s keeps asking to be stepped at once", p.id))
	}
	p.due = node.Never
	p.wakeBy(max(next, now))
}

// Emit records what the node says.
func (p *process) Emit(event node.Event) {
	s := p.station
	if _, adopted := event.(node.Adopted); adopted && !p.adopted {
		p.adopted = true
		s.waiting--
	}
	if _, recovered := event.(node.Recovered); recovered {
		p.recovered = true
	}
	s.director.Observe(p.id, event)
	var kept bool
	if s.record, kept = history.FromEvent(s.now, p.id, event); kept {
		s.Add(&s.record)
	}
}
