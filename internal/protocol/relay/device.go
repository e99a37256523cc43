package relay

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Device is the protection that a relay node governs: a model, or a real relay behind a
// gateway. No method blocks. The driver steps the node whenever State may have changed.
type Device interface {
	State(now node.Time) State
	// Select changes group. The node calls it while the device is Busy only after a freeze
	// has outlasted lease and stagger; the device then abandons its pickup.
	Select(now node.Time, group plan.Group)
}

// State is what a device is doing.
type State struct {
	// Group is the active group. A model starts Inactive.
	Group plan.Group
	// Busy is set from pickup to dropout, and while blind after a change of group.
	Busy bool
	// Pending is set from Select until the outcome is known, and while a gateway cannot
	// read its relay. A model never needs it.
	Pending bool
}
