package zone

import "github.com/epochrelay/epochrelay/internal/protocol/node"

// ways says whether the relays can make the moves that a switch needs, on its way out or home.
type ways struct {
	*tenure
	modes    *modes
	people   *people
	leases   *leases
	switches *switches
}

// doubts reports whether a relay that underlies a mode is not known to be there still.
func (w *ways) doubts(mode int) bool {
	for r := range w.leases.relays {
		if relay := &w.leases.relays[r]; relay.unheard() && relay.underlies(w.modes, mode) {
			return true
		}
	}
	return false
}

// obstructs reports whether a relay is not known to be able to make a mode's moves.
func (w *ways) obstructs(r, mode int) bool {
	relay := &w.leases.relays[r]
	return (relay.unheard() || relay.report.Unsure || relay.report.Unwritable) && w.modes.mustMove(r, mode)
}

// wayHomeIsBlocked reports whether a switch that is Away would leave its load dead if it opened, since the relays could not go back.
func (w *ways) wayHomeIsBlocked(s *switchState) bool {
	if !w.switches.isolates(s) || !s.inForce() || w.switches.serves != s.ID {
		return false
	}
	if changing := w.modes.in != w.modes.goal() || w.modes.phase != node.Closed; changing {
		return false
	}
	for r := range w.leases.relays {
		if w.obstructs(r, w.modes.in) {
			return true
		}
	}
	return w.people.anyLocal()
}

// returnsWithout reports whether a withdrawn switch waits closed for the relays, whose way back is proven without one of them.
func (w *ways) returnsWithout(r int) bool {
	return w.switches.serves != 0 && w.switches.served().course.State.Homing() && w.wayHomeIsBlocked(w.switches.served()) && w.zone.MayBypass(r, w.modes.in)
}

// atBaseOf reports whether the zone is at rest where the moves of a switch's mode start.
func (w *ways) atBaseOf(mode int) bool {
	return w.modes.in == w.zone.Base(mode) && w.modes.phase == node.Closed
}

// wayIsClear reports whether nothing is known that would keep the zone from a switch's mode, once its load has been cut off for that.
func (w *ways) wayIsClear(now node.Time, s *switchState) bool {
	mode := s.modeIn(w.modes)
	for r := range w.leases.relays {
		if w.obstructs(r, mode) {
			return false
		}
	}
	if w.doubts(mode) {
		return false
	}
	served := w.switches.serves == s.ID && w.switches.serving()
	ready := served && (w.modes.in == mode || w.atBaseOf(mode) && w.leases.ended(now))
	return ready && w.modes.bypasses.spares(mode) && !w.people.anyLocal()
}
