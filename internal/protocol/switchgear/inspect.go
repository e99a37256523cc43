package switchgear

import (
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Only simulations ask these. They are no methods, so that a deployed node does not link them.

// PermitsOf returns those of one zone.
func PermitsOf(z *Permits, place int) wire.Permits { return z.zones[place].Permits }

// UnderHold reports whether any zone has told of a hold that stands.
func UnderHold(z *Permits) bool { return z.any(func(p permit) bool { return p.Held }) }

// StateOf is that of a switch's course.
func StateOf(s *Switch) node.SwitchState { return s.course.State }
