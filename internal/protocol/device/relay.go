// Package device is all that a node knows of the equipment beside it: the commands that it may
// give, and the answers that come back. A model, an emulator and a real device differ only in
// what stands behind these types.
package device

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Op is what a command asks of a relay.
type Op uint8

// The operations. Select and Pulse are writes: each takes effect within the plan's write bound, or never.
const (
	Read Op = iota
	// Select changes group, and restarts the heartbeat's timer.
	Select
	// Pulse restarts the heartbeat's timer.
	Pulse
)

// Command is one request to a relay. A node has at most one unanswered.
type Command struct {
	Op    Op
	Group plan.Group
	// By is the last moment, on the node's clock, at which a write may leave for the relay.
	// A driver that is later, as after a freeze, answers Refused and sends nothing.
	By node.Time
}

// Outcome is what became of a command.
type Outcome uint8

// The outcomes.
const (
	// Unknown: the connection failed or no answer came in time. A write may yet take effect.
	Unknown Outcome = iota
	// Done: the relay accepted it. A selection may still be on its way into force.
	Done
	// Refused: the write did nothing, and never will.
	Refused
)

// Reading is a relay's state at some moment between a command and its answer.
type Reading struct {
	// Group is the group in force, and not merely the last one written.
	Group    plan.Group
	PickedUp bool
	// Local says that a person at the relay has taken control of it.
	Local bool
}

// Answer ends a command. Every command gets exactly one, if only Unknown after a timeout.
type Answer struct {
	Outcome Outcome
	// Reading was taken after the relay had dealt with the command. It is nil if that failed.
	Reading *Reading
}

// Relay takes commands. Do neither blocks nor calls back into the node.
type Relay interface{ Do(Command) }

// RelayNode is what a driver feeds a relay's words to. It steps the node after each.
type RelayNode interface {
	Answered(now node.Time, answer Answer)
	// Changed passes on a report that group, pickup or control changed, or that the relay or the
	// connection restarted. A report may be late or lost, so it only makes the node read.
	Changed(now node.Time)
}
