package check

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// This file follows a feeder in fast trip that gives or takes a restoration. No device may reclose for that.

// fireDay is what a zone's log has shown of it.
type fireDay struct {
	// loggedIn is the mode on whose order the newest epoch has the relays.
	loggedIn int
	// loggedOrder is the mode that the epochs have had as ordered since loggedOrderAt.
	loggedOrder   int
	loggedOrderAt time.Duration
	// guardedBy is the mode for fire that it has reached with no switch to serve, for as long as that stays ordered and no switch forces its way.
	guardedBy int
}

// serving is the mode in which the zone should serve a switch. Which of the two it has begun can hang on a race, so the log says that.
func (z *zone) serving(s *site) int { return z.ModeFor(s.Index, z.loggedIn, z.ordered) }

// logFireDay takes in the newest epoch.
func (z *zone) logFireDay(m *node.Modes) {
	if max(m.In, m.Ordered) >= len(z.routes) {
		return
	}
	forced := slices.ContainsFunc(z.links, func(l *link) bool { return l.site.byHand })
	switch {
	case m.Unknown || forced || m.Ordered != z.guardedBy && z.guardedBy != 0:
		z.guardedBy = 0
	case m.In == m.Ordered && m.Phase == node.Closed && m.Serves == 0 && z.ModeName(m.In) == plan.FastTrip:
		z.guardedBy = m.In
	case z.guardedBy != 0 && m.In == z.guardedBy && m.Phase == node.Leaving && z.servesATie(m):
		z.violate(invariants, z.part.now, "Reclosing: the feeder left %s for a transfer, though it was still ordered", z.ModeName(m.In))
	}
	z.loggedIn = m.In
	if m.Phase != node.Closed && plan.ForFire(z.ModeName(m.In)) && m.Out != 0 && !z.MayBypass(m.Out.Index(), m.In) {
		z.loggedIn = 0 // it cannot reach that mode, so no tie's starts from there
	}
	if m.Ordered != z.loggedOrder {
		z.loggedOrder, z.loggedOrderAt = m.Ordered, z.part.now
	}
	if slices.ContainsFunc(z.links, func(l *link) bool { return l.site.wish > 0 && z.hasFireDay(l.site) && z.serving(l.site) != z.goal }) {
		z.steer(nil)
	}
}

func (z *zone) servesATie(m *node.Modes) bool {
	return slices.ContainsFunc(z.links, func(l *link) bool { return m.Serves == node.Site(l.site.Index) && !l.site.Island })
}

func (z *zone) hasFireDay(s *site) bool {
	return slices.ContainsFunc(z.Modes, func(m plan.Mode) bool { return m.From != "" && m.Switch == s.Index })
}

// standsInFireDay goes by the devices.
func (z *zone) standsInFireDay(s *site) bool {
	for mode := range z.routes {
		if z.IsFor(mode, s.Index) && z.Base(mode) != 0 && z.standsAt(mode) {
			return true
		}
	}
	return false
}

// judgeSupplier follows a closing by permit. The supplier's devices clear faults on the lines that it feeds, or back those up.
func (s *site) judgeSupplier() {
	for _, z := range s.zones() {
		fedInFire := z.routes[z.needs(s)].Isolated && z.Base(z.loggedIn) != 0 && z.standsInFireDay(s)
		if fedInFire && slices.ContainsFunc(s.zones(), func(other *zone) bool { return !other.standsInFireDay(s) }) {
			z.violate(invariants, s.part.now, "Reclosing: %s fed a feeder in fast trip from one that recloses", s)
		}
	}
}
