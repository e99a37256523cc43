// Package zonestart stands in for the person who begins a test's zones.
package zonestart

import (
	"errors"
	"fmt"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Zone is a zone to be started.
type Zone struct {
	Index, Agents int
	// Passes are those of its relays that have passed commissioning.
	Passes []wire.Pass
	// Out is the relay that is bypassed, if any.
	Out node.ID
	// Mode is the one that the operator states, if any.
	Mode *int
	// Orders and Plain are as a Beginning's Holds and Plain.
	Orders []wire.Note
	Plain  int
	// Field is as in operator.Beginning.
	Field []node.ID
}

// Starter is a node.Machine that begins some zones and logs their passes, and then sends nothing more.
type Starter struct {
	*operator.Operator
	waiting map[int]bool
	err     error
}

// NewStarter returns a starter whose clock read 0 at the time of day origin.
func NewStarter(cfg node.Config, origin time.Time, zones []Zone) *Starter {
	s := &Starter{Operator: operator.New(cfg, func(node.ID, time.Duration, codec.Value) {}), waiting: map[int]bool{}}
	for _, zone := range zones {
		s.waiting[zone.Index] = true
		agents := make([]node.ID, zone.Agents)
		for i := range agents {
			agents[i] = node.Agent(zone.Index, i)
		}
		s.Start(s.Begin(operator.Beginning{Agents: agents, Field: zone.Field, Origin: origin, Out: zone.Out, Mode: zone.Mode, Holds: zone.Orders, Plain: zone.Plain}, func(_ operator.Begun, err error) {
			switch {
			case err != nil:
				s.err = errors.Join(s.err, fmt.Errorf("zone %d: %w", zone.Index, err))
			case len(zone.Passes) > 0:
				s.Start(s.Order(agents, wire.Ask{Passes: zone.Passes}, func(*wire.View) { delete(s.waiting, zone.Index) }))
			default:
				delete(s.waiting, zone.Index)
			}
		}))
	}
	return s
}

// Done reports whether every zone has a leader and has certified its passes, or why one never will.
func (s *Starter) Done() (bool, error) { return len(s.waiting) == 0, s.err }

// WaitsFor reports whether a zone is one of those that are not yet done.
func (s *Starter) WaitsFor(zone int) bool { return s.waiting[zone] }
