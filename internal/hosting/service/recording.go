package service

import (
	"log/slog"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/hosting/record/write"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/pace"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

func (a *Agent) calendar() node.TimeOfDay {
	return a.clocks.TimeOfDay(a.node.Now(), a.hardware.Wall(), a.node.Config.Zone.Agents)
}

// date returns the record's time of day, and tells the recorder how good that is.
func (a *Agent) date() time.Time {
	dating := a.clocks.Date(a.node.Now(), a.hardware.Wall(), a.node.Config.Zone.Agents)
	a.recorder.Date(dating)
	return dating.At
}

func (a *Agent) record(event node.Event) {
	switch e := event.(type) {
	case node.Clocked:
		if a.clocks.Hear(e); e.Reply {
			a.node.Post(func(node.Time) { a.machine.TellClock(a.node.Now(), e.By, a.hardware.Wall(), false) })
		}
	case node.Recovered:
		a.replaced = a.diskLost && !e.Begun
		a.reportSoon()
		a.node.Post(func(node.Time) { a.tellClock(true) })
	case node.Elected:
		a.recorder.Observe(a.date(), event)
		if a.node.Post(func(node.Time) { a.tellClock(true) }); !a.flushing {
			a.flush()
		}
	case node.Resigned:
		a.recorder.Mark(a.reach())
	case node.Certified:
		if e.Modes.Phase != node.Closed {
			a.node.rush.noteEpoch(a.node.Loop().Now())
		}
		a.recorder.Observe(a.date(), event)
	case node.Deposed, node.Stayed, node.Recalled:
		a.recorder.Observe(a.date(), event)
	}
}

// reach tells the recorder how far the leadership is confirmed, and returns the time and how far the relays are heard.
func (a *Agent) reach() (now time.Time, heard []node.Time) {
	now = a.date()
	a.recorder.Led(a.machine.Led(a.node.Now()))
	return now, a.machine.Heard(a.node.Now())
}

func (a *Agent) flush() {
	if a.flushing = a.recorder.Flush(a.reach()); a.flushing {
		a.flusher.Set(a.roundAfter(write.FlushEvery))
	}
}

// roundAfter is the last of the zone's rounds within a time from now.
func (a *Agent) roundAfter(wait time.Duration) time.Duration {
	return pace.Round(a.node.Loop().Now()+wait, a.node.Config.Node.Zone())
}

func (a *Agent) tellClock(reply bool) {
	for _, id := range node.Agents(a.node.Config.Zone) {
		if id != a.node.Config.Node {
			a.machine.TellClock(a.node.Now(), id, a.hardware.Wall(), reply)
		}
	}
}

// lookAround compares clocks with the other agents, and has the agent's views say what is wrong.
func (a *Agent) lookAround() {
	a.looker.Set(a.roundAfter(record.CompareEvery))
	a.tellClock(false)
	a.report()
	a.relabel()
	a.term.Store(a.machine.Term())
}

func (a *Agent) reportSoon() { a.node.Post(func(node.Time) { a.report() }) }

func (a *Agent) report() {
	troubles := wire.Troubles{
		StateDamaged: a.damaged.Load(), StateForeign: a.foreign.Load(), RecordFailing: a.recorder.Failing() || a.copyFailing.Load() || a.copyWork.hangs(), RecordBehind: a.recordBehind(),
		ClockSkewed: a.clocks.Date(a.node.Now(), a.hardware.Wall(), a.node.Config.Zone.Agents).Skewed, KeepsEarlier: a.keepsEarlier.Load(), Uncompared: !a.diskLost && !a.compared.Load(),
	}
	if troubles.ClockSkewed && !a.skewed {
		slog.Error("the time of day disagrees with another agent's or the API's", "node", a.node.Config.Node)
	}
	a.skewed = troubles.ClockSkewed
	a.machine.Report(troubles)
}
