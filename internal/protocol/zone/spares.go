package zone

import (
	"cmp"
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// bypasses says what the zone can do without a bypassed relay.
type bypasses struct {
	*tenure
	modes    *modes
	switches *switches
}

// spares reports whether a mode is proven without the relay that is out, if any is.
func (by *bypasses) spares(mode int) bool {
	return by.modes.out == 0 || mode > 0 && slices.Contains(by.zone.Modes[mode-1].Spares, by.modes.out.Index())
}

// mayOrder is spares, but for a mode for fire. A change to that stops reclosing, and then waits for the relay.
func (by *bypasses) mayOrder(mode int) bool {
	return by.spares(mode) || plan.ForFire(by.zone.ModeName(mode))
}

// mayEnter is mayOrder, but for a switch that is Away already and must be followed.
func (by *bypasses) mayEnter(mode int) bool {
	return by.mayOrder(mode) || by.switches.serves != 0 && by.switches.served().standing.Position == plan.Away
}

// standing is what Lacks and ModeFor need. A relay that is let back in counts as out until that is logged.
func (by *bypasses) standing() node.Modes {
	mo := by.modes
	return node.Modes{Ordered: mo.ordered, In: mo.in, Phase: mo.phase, Out: cmp.Or(mo.out, mo.log.saved.Modes.Out)}
}

func (by *bypasses) lacks() bool { return Lacks(by.zone, by.standing()) }

// Lacks reports whether a zone has a change open for a mode for fire that needs the relay which is out. No relay leaves normal's curves in it.
func Lacks(zone *plan.Zone, m node.Modes) bool {
	return m.Out != 0 && m.Phase != node.Closed && plan.ForFire(zone.ModeName(m.In)) && !zone.MayBypass(m.Out.Index(), m.In)
}

// ModeFor is the mode in which a zone serves a switch, or would. One that Lacks a relay can set out only from normal.
func ModeFor(zone *plan.Zone, site int, m node.Modes) int {
	if Lacks(zone, m) {
		m.In = 0
	}
	return zone.ModeFor(site, m.In, m.Ordered)
}

// doesWithout reports whether all that the zone is doing is proven without a relay.
func (by *bypasses) doesWithout(r int) bool {
	if by.zone.MayBypass(r, by.modes.changing()...) || by.switches.ways.returnsWithout(r) {
		return true
	}
	atRest := !by.modes.unknown() && by.modes.phase == node.Closed && by.modes.in == by.modes.goal() && by.switches.serves == 0
	return atRest && SparesAtRest(by.zone, by.modes.in, r)
}

// declarable reports whether a relay may be declared out while the mode is unknown.
func (by *bypasses) declarable(now node.Time, id node.ID) bool {
	return by.modes.doubt() == id || by.modes.findable(now, id)
}

// SparesAtRest reports whether a zone that rests in a mode can do without a relay. Any mode that spares one proves normal's defaults without it too.
// Every mode for fire must spare it as well, since an order for that may come at any time, and would wait for it.
func SparesAtRest(zone *plan.Zone, mode, r int) bool {
	if zone.NeededForFire(r) {
		return false
	}
	if mode == 0 {
		return zone.Sparable(r)
	}
	return zone.MayBypass(r, mode)
}
