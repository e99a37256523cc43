package check

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// This file judges switchgear that moves on an order which has waited, and has met a later one.

// judgeLateMove comes before the checker takes in a move that a node has commanded.
func (s *site) judgeLateMove(to plan.Position) {
	for _, z := range s.zones() {
		switch {
		case s.position == plan.Home && to != plan.Home && s.asked < s.part.now: // a controller may open along with its request
			z.judgeSettingOut(s)
		case s.position != plan.Home && to == plan.Home && z.routes[z.needs(s)].Isolated:
			z.judgeReturn(s)
		}
	}
}

// judgeSettingOut requires that no switchgear takes a zone from a mode for fire, of whose order its node has had time to hear.
func (z *zone) judgeSettingOut(s *site) {
	since := z.part.now - followWithin
	if z.part.header.Virtual && z.Guard(z.ordered) != plan.Unguarded && z.orderedAt < since && z.quiet(since) && z.Base(z.serving(s)) != z.ordered {
		z.violate(invariants, z.part.now, "Reclosing: %s set out %v after %s was ordered", s, (z.part.now - z.orderedAt).Round(time.Millisecond), z.ModeName(z.ordered))
	}
}

// judgeReturn requires that no withdrawal from before a hold closes a section once that has been answered.
func (z *zone) judgeReturn(s *site) {
	for _, name := range z.holds.standing() {
		if name.subject.Role() != node.RoleSite && s.asked < z.holds.stands[name]-restAfter {
			z.violate(invariants, z.part.now, "Held: %s closed its section on a withdrawal from before %s", s, name)
			return
		}
	}
}
