package site

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// What a switch does when its order, which has waited, meets a later one or a log that knows better. zone/waiting.go is the other half.

// declinedBy reports whether a zone turns the present request down. A fast trip stops only switchgear that is read at home,
// since any other would leave its load dead.
func (s *Site) declinedBy(p promise) bool {
	g, why := s.gear, p.permits.Declined
	unmoved := g.equipment != nil && g.settled() && g.Position == plan.Home
	return why != 0 && p.permits.wishNumber == s.wishNumber && (why != node.FireOrdered || unmoved)
}

// hearHolds stops an order if a zone's next permits tell of a new hold, even one that has come and gone unheard.
func (s *Site) hearHolds(now node.Time, p *promise, next wire.Permits) {
	g, first := s.gear, p.permits.Number == 0
	isNew := next.Hold > p.permits.newestHold && (next.Held || !first)
	p.permits.newestHold = max(p.permits.newestHold, next.Hold)
	if isNew && g.State.Ordered() {
		s.enterFor(now, node.Course{State: node.Void, Reason: node.Held}, p.leader.Zone)
	}
	if isNew && s.hasSection(p.permits) {
		g.heldAt, g.unheeded, g.rolledAt, g.stale = now, true, now, true
	}
}

// heedHold ends a withdrawal from before a hold. The controller's may show only in the first reading since.
func (s *Site) heedHold(now node.Time) {
	g := s.gear
	if g.unheeded && g.State.Homing() {
		s.enter(now, node.Course{State: node.Halted, Reason: node.Held})
	}
	g.unheeded = g.unheeded && g.equipment != nil && !g.speaks()
}

// heedLogs has a remote switch that is only presumed to be open count as closed, if a zone has it so.
func (s *Site) heedLogs(now node.Time) {
	if g := s.gear; g.presumed && g.Position != plan.Away && !s.all(func(p permits) bool { return !p.Closed }) {
		s.stand(now, device.SwitchReading{Position: plan.Away, Asks: true})
	}
}
