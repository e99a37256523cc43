package feeder

import (
	"errors"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/equipment"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// This file carries out a scenario's [operation] on the deployment, with its nodes as processes.

const (
	// interruption is how long an agent is dead or cut off, and interruptEvery how often.
	interruption   = 700 * time.Millisecond
	interruptEvery = 400 * time.Millisecond
	choresPerPace  = 20
	retry          = 10 * time.Millisecond
)

// chore is tried again until it reports that it is done.
type chore func() bool

// operate does the procedure's chores in turn, and interrupts them until they are done.
func (y *yard) operate(t *timeline.Timeline) {
	var agents []*member
	for _, m := range y.all {
		if m.id.Role() == node.RoleAgent {
			agents = append(agents, m)
		}
	}
	idle := func() bool { return !y.operating }
	switch o := &t.Scenario.Operation; o.Kind {
	case scenario.Rollout:
		y.planRollout(t.Stations[0], o)
	case scenario.RotateKeys:
		y.chores = []chore{once(y.rotateKeys), idle}
	case scenario.ReplaceAgent:
		y.chores = []chore{func() bool {
			whole := !slices.ContainsFunc(agents, func(m *member) bool { return m.stop == nil || m.id.Index() == 0 && m.struck })
			if whole {
				y.replaceMachine(agents[0])
			}
			return whole
		}, idle}
	case scenario.RestartAgents:
		for _, m := range agents {
			y.chores = append(y.chores, y.halt(m), y.resume(m), y.caughtUp(m))
		}
	default:
		return
	}
	for _, m := range agents {
		y.chores = append(y.chores, y.caughtUp(m))
	}
	at := t.Scenario.Operation.At
	y.after(at-interruptEvery, func() { y.interrupt(agents, 0) })
	y.after(at, y.work)
}

func once(do func()) chore {
	return func() bool {
		do()
		return true
	}
}

func (y *yard) work() {
	if len(y.chores) > 0 {
		rest := retry
		if y.chores[0]() {
			y.chores, rest = y.chores[1:], y.timeline.Scenario.Operation.Pace/choresPerPace
		}
		y.after(rest, y.work)
	}
}

// interrupt cuts off one agent, or kills it, and does the other to the next. While none
// runs, it kills gateways.
func (y *yard) interrupt(agents []*member, count int) {
	if len(y.chores) == 0 {
		return
	}
	defer y.after(interruptEvery*time.Duration(1+count%2*3), func() { y.interrupt(agents, count+1) })
	spared := func(m *member) bool { return m.stop == nil || m.order == nil || m.struck }
	victims := slices.DeleteFunc(slices.Clone(agents), spared)
	if len(victims) == 0 {
		victims = slices.DeleteFunc(slices.Clone(y.all), spared)
	}
	if len(victims) == 0 {
		return
	}
	m := victims[y.random.IntN(len(victims))]
	y.failures++
	id, failure := y.failures, &history.Failure{Kind: "kill", Nodes: []node.ID{m.id}}
	mishap, begin, end := Mishap("kill"), y.halt(m), y.resume(m)
	if m.id.Role() != node.RoleAgent {
		failure.Kind = "partition" // as for any dead gateway
	} else if count%2 == 0 {
		mishap, failure.Kind, failure.Direction = "partition", "partition", "out"
		begin, end = once(func() { m.order(orderCut) }), once(func() { m.order(orderConnect) })
	}
	y.outcomes = append(y.outcomes, Outcome{Mishap: mishap, Node: m.id})
	y.note(history.Record{Kind: history.Inject, ID: id, Failure: failure})
	m.struck = begin()
	y.after(interruption, func() {
		m.struck = false
		end()
		y.note(history.Record{Kind: history.Heal, ID: id})
	})
}

// noteProcess records a death or a start. A relay works on without its gateway. An inverter keeps
// its limit, as a paused site does, and as for any site P6 counts from the restart.
func (y *yard) noteProcess(m *member, kind, atInverter history.Kind) {
	if m.inverter != nil {
		kind = atInverter
	}
	if m.relay == nil {
		y.note(history.Record{Kind: kind, Node: m.id})
	}
}

func (y *yard) halt(m *member) chore {
	return func() bool {
		if m.struck {
			return false
		}
		y.noteProcess(m, history.Down, history.Pause)
		m.stop()
		return true
	}
}

func (y *yard) resume(m *member) chore {
	return once(func() {
		y.noteProcess(m, history.Start, history.Resume)
		if m.source != nil && m.inverter == nil {
			y.world.enter(func() {
				m.source.limit = 0
				y.world.Signal(equipment.Signal{Node: m.id, At: y.world.now, Kind: equipment.Started})
			})
		}
		y.fail(y.start(m))
	})
}

func (y *yard) caughtUp(m *member) chore {
	return func() (recovered bool) {
		y.world.enter(func() { recovered = m.recovered })
		return recovered
	}
}

// aside writes files on another goroutine, since a slow disk must not hold up the scenario.
func (y *yard) aside(write func() error) {
	done := make(chan error, 1)
	y.chores = append(y.chores, once(func() { y.rewriting.Go(func() { done <- write() }) }), func() bool {
		if len(done) == 0 {
			return false
		}
		y.fail(<-done)
		return true
	})
}

func (y *yard) planRollout(at *timeline.Station, o *scenario.Operation) {
	steps := deploy.Steps(y.plan, o.Next, planner.Route{Waves: o.Waves})
	y.aside(func() error {
		if len(o.Withheld) > 0 {
			return errors.New("this rollout withholds transfers, which only sim plays")
		}
		inv, err := inventory.Read(y.inventoryFile())
		if err != nil {
			return err
		}
		layout, err := deploy.Lay(o.Next, inv)
		if err != nil {
			return err
		}
		return y.deployment.Begin(layout, at.Part.Grid, o.Next, steps)
	})
	var gateways []chore
	for i, step := range steps {
		for _, id := range step.Nodes {
			if step.Action == deploy.StopAgents || step.Action == deploy.LoadRelays {
				y.chores = append(y.chores, y.halt(y.members[id])) // before its file goes
			}
		}
		y.aside(func() error { return y.deployment.Take(i + 1) })
		if step.Action == deploy.ChangeSites {
			y.chores = append(y.chores, gateways...)
		}
		for _, id := range step.Nodes {
			switch m := y.members[id]; step.Action {
			case deploy.StopAgents:
			case deploy.LoadRelays:
				y.chores = append(y.chores, y.load(m, &o.Next.Zones[id.Zone()].Relays[id.Index()]))
				gateways = append(gateways, y.resume(m))
			case deploy.Withdraw, deploy.ChangeSites:
				y.chores = append(y.chores, func() bool {
					// A gateway that finds its inverter limited would sit that out, into the agents' return.
					free := m.inverter == nil || m.inverter.State().Limit == plan.FullOutput
					return free && y.halt(m)() && y.resume(m)()
				})
			case deploy.StartAgents:
				y.chores = append(y.chores, y.resume(m))
			}
		}
		if step.Action == deploy.StopAgents {
			var until time.Duration
			y.chores = append(y.chores, once(func() { until = y.now + deploy.Quiet }), func() bool { return y.now >= until })
		}
	}
}

// load is the engineer at a relay, who waits for any pickup to end.
func (y *yard) load(m *member, next *plan.Relay) chore {
	w, e := y.world, m.elements
	return func() bool {
		return m.relay.Load(next.Default(), func() (done bool) {
			w.enter(func() {
				if e.model.Advance(w.now); e.model.State(0).Busy {
					return
				}
				for _, kind := range [...]history.Kind{history.Down, history.Replanned, history.Start} {
					w.note(history.Record{Kind: kind, Node: m.id})
				}
				m.top, done = next.Default(), true
				e.model = equipment.NewRelay(w.now, equipment.RelaySpec{ID: m.id, Ladder: next.Ladder, SwitchTime: next.SwitchTime}, w)
				e.model.Select(0, m.top)
				w.note(history.Record{Kind: history.Switched, Node: m.id, Group: m.top, Cause: node.CauseStart})
			})
			return done
		})
	}
}
