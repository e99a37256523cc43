package relay

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A group's number means nothing in a relay that holds another plan's settings. So a reading with the
// wrong stamp counts as none: the node writes nothing, and its zone hears why.

// stampCheck is what a node has seen of its device's stamp.
type stampCheck struct {
	// settings outlasts a time in which the device cannot be read.
	settings device.Settings
	// shown is the reading of the last answer, if it had one. It was asked for at asked.
	shown *device.Reading
	asked node.Time
}

// vet returns the answer to a command that was sent at a time, less a reading that has the wrong stamp.
//
// A plan from an earlier version has no stamps, so its relays' settings show as `unchecked`. If such a relay's profile has a
// `stamp`, that must read 0 until a plan gives it one.
//
//reference:devices Readings
func (c *stampCheck) vet(sent node.Time, want plan.Stamp, answer device.Answer) device.Answer {
	c.shown, c.asked = answer.Reading, sent
	switch {
	case answer.Reading == nil && answer.Doubt != device.WrongStamp:
	case answer.Reading == nil || answer.Reading.Stamp != want:
		c.settings = device.OtherSettings
		events := answer.Events
		events.Tagged = events.Tagged || (answer.Reading != nil && answer.Reading.Tagged)
		return device.Answer{Outcome: answer.Outcome, Doubt: device.WrongStamp, Unfenced: answer.Unfenced, BySelect: answer.BySelect, Events: events}
	case want == plan.NoStamp:
		c.settings = device.Unchecked
	default:
		c.settings = device.Checked
	}
	return answer
}

// tell is for the steps of a rollout, which look at a relay that has been loaded through a gateway that has not.
func (c *stampCheck) tell(now node.Time) wire.Shown {
	if c.shown == nil || now-c.asked >= longestUnwatched {
		return wire.Shown{Settings: c.settings}
	}
	return wire.Shown{Settings: c.settings, Group: c.shown.Group, Stamp: c.shown.Stamp}
}
