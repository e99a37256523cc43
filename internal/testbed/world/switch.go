package world

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/truegrid"
)

// switchgear is a switch in its place in the world.
type switchgear struct {
	model.Switch
	installed
}

func (w *World) addSwitch(id node.ID, planned *plan.Site) {
	t := w.config.Timeline
	s := &switchgear{Switch: model.Switch{Synchronises: planned.Island, Unfenced: t.Scenario.Holds(scenario.Site) && !t.Attended(planned)}}
	s.install(w, id, s)
	s.Report = func() { s.report(nil) }
	s.Move = func(to plan.Position) bool {
		w.gridDue = w.now
		return w.grid.Move(w.now, id, to)
	}
	w.Signal(history.Record{Node: id, At: w.now, Kind: history.Start})
}

// UseSwitch is Use for switchgear.
func (w *World) UseSwitch(id node.ID, act func(*model.Switch)) {
	s := w.devices[id].kind.(*switchgear)
	s.reach(func() { act(&s.Switch) })
}

func (s *switchgear) feed(f truegrid.Feed) {
	s.Set(device.SwitchReading{Position: f.Position, Asks: f.Status.Connected})
}

func (*switchgear) writeBound() time.Duration { return model.SwitchWriteBound }

func (s *switchgear) do(sent time.Duration, command Command, answer func(Reply)) {
	s.Do(sent, command.Switch, func(a device.SwitchAnswer) {
		answer(Reply{Outcome: a.Outcome, Switch: a.Reading, Unfenced: a.Unfenced})
	})
}

func (s *switchgear) alter(state deviceState) {
	s.take(state)
	s.Report()
}
