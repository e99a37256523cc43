package device

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// UsualRevert is the longest Revert that a renewal asks for. To one of up to that a driver may add a second,
// so that each write reads back differently from the last.
const UsualRevert = 12 * time.Second

// AwayFor is longer than a new connection and its first reading take, and shorter than an inverter's restart.
const AwayFor = 2 * time.Second

// SiteCommand is one request to a site's equipment. A node has at most one unanswered.
type SiteCommand struct {
	// Write is false for a mere read. A write is refused while the equipment is Local.
	Write bool
	// Level is the limit to keep to: 0 disconnects, and the site's top level lifts any limit.
	Level plan.Level
	// Revert is how long after the write the equipment lifts the limit by itself, in whole seconds.
	Revert time.Duration
	// Unheard is the age of the leader's word on which a limit rests.
	Unheard time.Duration
	// EndsBy, unless it is 0, is the latest that the limit may lift itself, on the node's clock. A driver that is too late for that sends nothing.
	EndsBy node.Time
}

// SiteReading is the state of a site's equipment. Powers are in thousandths of the site's size in the plan.
type SiteReading struct {
	// Offered is what it would do if no node held it back, and Output what it does. Equipment that
	// cannot be disconnected under a revert timer always offers to be connected.
	Offered, Output plan.Status
	// Level is the limit that a node has set, under a revert timer, or else the site's top level.
	// The equipment may not have obeyed it yet.
	Level plan.Level
	// Local says that its owner has limited it or switched it off.
	Local bool
	// Lingers, unless it is 0, is the revert time of a restriction that no write will lift, and that reads may be keeping up.
	Lingers time.Duration `json:",omitempty"`
	// Floor is the lowest level that it can be held to next. Some equipment shows a new limit, and keeps to the one that it was enabled with.
	Floor plan.Level `json:",omitempty"`
}

// SiteAnswer ends a command, as Answer does. A write is Done only if the equipment accepted all of it.
type SiteAnswer struct {
	Outcome Outcome
	Reading *SiteReading
}

// Site takes commands. Do neither blocks nor calls back into the node.
type Site interface{ Do(SiteCommand) }

// Polled is a Site whose driver also reads it, and tidies it up, unasked.
type Polled interface {
	// Rest has it sent nothing until a time. A command that is under way then ends as Unknown.
	Rest(until node.Time)
	// Withhold stops the driver's own writes, or lets them go again.
	Withhold(bool)
}

// SiteNode is what a driver feeds the equipment's words to, in the order in which they were true.
// It steps the node after each.
type SiteNode interface {
	Answered(now node.Time, answer SiteAnswer)
	// Changed passes on a reading that differs from the last, or nil if the equipment has gone away.
	Changed(now node.Time, reading *SiteReading)
	// Silent says that the equipment has left a request unanswered for AwayFor. Any command is still under way.
	Silent(now node.Time)
}

// SiteSpec is how a site's equipment behaves.
type SiteSpec struct {
	// WriteBound is how soon a write takes effect, if ever, and Obey how soon after that the output follows.
	WriteBound time.Duration `json:"write_bound_ns"`
	Obey       time.Duration `json:"obey_ns,omitempty"`
	// Deadband is the least change of output within a band that is worth reporting.
	Deadband int `json:"deadband,omitempty"`
	// OnlyRead is set if no limit can be relied on, so that none is written, and the site counts at nameplate.
	OnlyRead bool `json:"only_read,omitempty"`
	// ReadsRestart is set if any message may restart the revert timer of a restriction that is not the node's.
	ReadsRestart bool `json:"reads_restart,omitempty"`
}

// Control is how a site with this equipment is run, given how it was planned.
func (s SiteSpec) Control(planned plan.Control) plan.Control {
	if planned == plan.Permit && s.OnlyRead {
		return plan.Nameplate
	}
	return planned
}
