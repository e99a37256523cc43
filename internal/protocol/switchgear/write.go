package switchgear

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	// retryInterval paces commands that fail.
	retryInterval = 100 * time.Millisecond
	// mostClosings is how many closings that never show one order is good for. Each may have been made, and have tripped.
	mostClosings = 3
)

// write is what the switchgear has been sent, and what of that may still take effect.
type write struct {
	state writeState
	// bound is the longest that a write takes. Until quietUntil one may yet take effect.
	bound      time.Duration
	quietUntil node.Time
	// command is the last of any kind, and was given at sent.
	command device.SwitchCommand
	sent    node.Time
	// last is the last write, and was given at written. moving is that until it is over.
	last, moving device.SwitchCommand
	written      node.Time
	// next is the write that the last read was made for.
	next device.SwitchCommand
	held heldWrites
	// spoilt is set while a write from before another hand had the switchgear may still land.
	spoilt bool
	// closings counts those that the switchgear may have made since it last moved, had an order, or was stopped.
	closings int
}

// writeState says which command has yet to be answered.
type writeState uint8

const (
	noCommand writeState = iota
	readSent
	writeSent
)

// sendWrite notes one that must not be made after a time.
func (w *write) sendWrite(now node.Time, command device.SwitchCommand, by node.Time) {
	w.last, w.written = command, now
	command.By = by
	w.state, w.command, w.sent = writeSent, command, now
}

// sendRead notes a read, on which the write that is wanted may follow unless it is too soon for that.
func (w *write) sendRead(now node.Time, wanted device.SwitchCommand) {
	if now >= w.retryAt(wanted) {
		w.next = wanted
	}
	w.state, w.command, w.sent = readSent, device.SwitchCommand{}, now
}

// retryAt is the earliest time for a write.
func (w *write) retryAt(wanted device.SwitchCommand) node.Time {
	if wanted == w.last {
		return w.written + retryInterval
	}
	return w.written
}

// answered ends the command, and reports whether it was a write that may take effect.
func (w *write) answered(now node.Time, a device.SwitchAnswer) (mayLand bool) {
	node.Assert(w.state != noCommand, "an answer follows a command")
	mayLand = w.state == writeSent && a.Outcome != device.Refused
	w.state = noCommand
	if mayLand {
		w.moving, w.quietUntil = w.command, now+node.AtMost(w.bound)
		if a.Unfenced {
			w.held.sent(now, w.command, a.Outcome == device.Done)
		}
	}
	return mayLand
}

// see takes in a reading. A write takes effect once, so one that shows is over. A person's move shows nothing of it.
func (w *write) see(is device.SwitchReading) {
	if w.moving.Shown(is) && !is.Local {
		w.quietUntil = min(w.quietUntil, w.sent)
	}
}

// explainsMove reports whether one of the node's writes can have taken the switchgear to a position.
func (w *write) explainsMove(to plan.Position) bool {
	return (w.moving.Move && w.moving.To == to) || w.held.awaits(moveTo(to))
}

// explainsRequest reports whether one of them can have left the request as a reading has it.
func (w *write) explainsRequest(is device.SwitchReading) bool {
	return (w.moving.Ask && w.moving.Shown(is)) || w.held.awaits(asking(is.Asks))
}

// changesRequest reports whether a write of the request is unanswered, or not over.
func (w *write) changesRequest() bool { return w.moving.Ask || (w.state == writeSent && w.command.Ask) }

func moveTo(position plan.Position) device.SwitchCommand {
	return device.SwitchCommand{Move: true, To: position}
}

// asking is the write that turns the request on or off.
func asking(on bool) device.SwitchCommand {
	if on {
		return device.SwitchCommand{Ask: true, To: plan.Away}
	}
	return device.SwitchCommand{Ask: true, To: plan.Home}
}
