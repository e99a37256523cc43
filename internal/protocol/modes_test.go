package protocol_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/site"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// chainWithModes adds two modes to the chain. In fast trip the tail goes first, to a bridge, and last
// too. The island, whose boundary is s1, moves the other two at once while it is dead.
func chainWithModes(agents int) *plan.Plan {
	p := chain(agents)
	zone := p.Zones[0]
	p.Sites = append(p.Sites, plan.Site{Index: 1, Name: "island", Transfer: true, Island: true, Control: plan.Switched, Bands: []uint16{plan.FullOutput}, Zones: []int{0}})
	zone.Sites = p.Sites
	for r := range zone.Relays {
		zone.Relays[r].Others = make([]protection.Settings, 2)
	}
	zone.Modes = []plan.Mode{
		{Name: plan.FastTrip, Kind: plan.Ordered, Moves: []plan.Move{
			{Relay: 2, To: 5}, {Relay: 1, To: 4, After: []int{0}}, {Relay: 0, To: 4, After: []int{1}}, {Relay: 2, To: 4, After: []int{2}},
		}},
		{Name: "island", Kind: plan.Island, Switch: 1, Isolated: true, Moves: []plan.Move{{Relay: 0, To: 5}, {Relay: 1, To: 5}}},
	}
	return p
}

func (w *world) describe(m node.Modes) (text string) {
	if m.In != 0 {
		text = fmt.Sprint(", ", [...]string{"in", "entering", "leaving"}[m.Phase], " ", w.plan.Zones[0].ModeName(m.In))
	}
	for i, set := range [...]bool{m.Unknown, m.Serves != 0, m.Locked, m.Away} {
		if set {
			text += ", " + [...]string{"mode unknown", "serving s1", "locked out", "permitted"}[i]
		}
	}
	return text
}

// order has an operator order a mode, a hold, or a relay's release.
func (w *world) order(t *testing.T, name string) {
	m := w.members[node.Operator(0)]
	if m == nil {
		m = &member{w: w, id: node.Operator(0)}
		m.machine, w.members[m.id] = operator.New(m.config(), func(node.ID, time.Duration, codec.Value) {}), m
	}
	ask := wire.Ask{Place: []wire.Hold{{Subject: wire.WholeZone}}}
	if id := new(node.ID); id.UnmarshalText([]byte(name)) == nil {
		ask = wire.Ask{Release: []wire.Hold{{Subject: wire.OneRelay, Index: id.Index()}}}
	} else if name != "hold" {
		mode, found := w.plan.Zones[0].ModeNamed(name)
		require.True(t, found, name)
		ask = wire.Ask{Mode: &mode}
	}
	var agents []node.ID
	for i := range w.plan.Zones[0].Agents {
		agents = append(agents, node.Agent(0, i))
	}
	o := m.machine.(*operator.Operator)
	o.Start(o.Order(agents, ask, func(v *wire.View) {
		if v.Declined {
			m.tell("is refused " + name)
		}
	}))
	m.due = 0
}

// gear is switchgear that answers a tick after each command.
type gear struct {
	device.SwitchReading
	command *device.SwitchCommand
	// stuck has it refuse to move. attended says that it is not its node's to work.
	stuck, attended bool
	// tripsFree has it open again as it closes, and ignores accept a move and stay where it is.
	tripsFree, ignores bool
	// lag is added to each answer's time, of which waited has passed.
	lag, waited time.Duration
	// moving, if set, sees each move before it is made.
	moving func(plan.Position)
	converter
}

func (g *gear) Do(command device.SwitchCommand) { g.command = &command }

func (m *member) startSwitch() {
	spec := site.SpecOf(m.w.plan, m.id.Index())
	if m.gear.command, spec.Remote = nil, m.gear.attended; spec.Remote {
		m.machine = site.New(m.w.now, m.config(), spec)
	} else {
		m.machine = site.StartSwitch(m.w.now, m.config(), spec, 50*tick, &m.gear)
	}
}

func (m *member) advanceSwitch() {
	if c := m.gear.command; c != nil && m.gear.waited < m.gear.lag {
		m.gear.waited += tick
	} else if c != nil {
		outcome := device.Done
		m.gear.waited = 0
		if m.gear.command = nil; c.Move && m.gear.stuck || c.Writes() && m.gear.Local {
			outcome = device.Refused
		} else if m.gear.catches(*c) {
			outcome = device.Unknown
		} else {
			m.obey(*c)
		}
		m.machine.(site.Switch).Answered(m.w.now, device.SwitchAnswer{Outcome: outcome, Reading: new(m.gear.SwitchReading), Unfenced: m.gear.unfenced})
		m.due = 0
	}
}

func (m *member) obey(c device.SwitchCommand) {
	if c.Move {
		m.move(c.To)
	} else if c.Ask {
		m.gear.Asks = c.To == plan.Away
	}
}

// move is one that the node commands, or gives leave for.
func (m *member) move(to plan.Position) {
	if m.gear.moving != nil {
		m.gear.moving(to)
	}
	if m.gear.tripsFree {
		to = plan.Open
	} else if m.gear.ignores {
		return
	}
	m.stand(to)
}

func (m *member) stand(position plan.Position) {
	m.gear.Position = position
	m.tell("is " + [...]string{"home", "open", "away"}[position])
}

func (m *member) request(verb string) {
	if m.gear.Asks = verb != "withdraw"; verb == "form" {
		m.stand(plan.Away)
	}
	if s, ok := m.machine.(site.Switch); ok {
		s.Changed(m.w.now)
	}
}
