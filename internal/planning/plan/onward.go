package plan

import (
	"errors"
	"strings"
)

// A feeder in fast trip must not pass through normal, which recloses. So it has its own mode for a restoration,
// which starts from fast trip's groups and returns to them. The other feeder may be in either of its modes for that tie.

// FireDayName is that of the mode in which a feeder in fast trip serves a transfer.
func FireDayName(transfer string) string { return transfer + "+" + FastTrip }

// IsFireDay says whether a mode's name is such a one.
func IsFireDay(name string) bool { return strings.HasSuffix(name, FireDayName("")) }

// DeclinedInFire lists the transfers that a zone with a mode for fire declines while it is in that, each with the reason.
func (z *Zone) DeclinedInFire() (names, causes []string) {
	fast := z.ForFastTrip()
	for _, site := range z.Sites {
		usable := site.Control == Switched && !site.Island && site.Refused == ""
		if fast == 0 || !usable || z.ModeFrom(fast, site.Index) != 0 {
			continue
		}
		cause, lacks := z.Lacking(FireDayName(site.Name))
		switch {
		case lacks:
		case z.ModeOf(site.Index) == 0:
			cause = "it is no restoration; give it restoration = true"
		case z.ModeName(fast) != FastTrip:
			cause = "the feeder has no fast trip"
		default:
			cause = "the plan is an earlier release's"
		}
		names, causes = append(names, site.Name), append(causes, cause)
	}
	return names, causes
}

// Base is the number of the mode from which another's moves start, and to which they return.
func (z *Zone) Base(mode int) int {
	if mode == 0 {
		return 0
	}
	return z.baseOf(&z.Modes[mode-1])
}

func (z *Zone) baseOf(m *Mode) int {
	if m.From == "" {
		return 0
	}
	base, _ := z.ModeNamed(m.From)
	return base
}

// ModeFrom is the number of a switch's mode that starts from another mode, or 0.
func (z *Zone) ModeFrom(base, site int) int {
	for i := range z.Modes {
		if z.IsFor(i+1, site) && z.Base(i+1) == base {
			return i + 1
		}
	}
	return 0
}

// IsFor reports whether a mode is one of a switch's.
func (z *Zone) IsFor(mode, site int) bool {
	return mode != 0 && z.Modes[mode-1].Kind != Ordered && z.Modes[mode-1].Switch == site
}

// ModeFor is the mode in which the zone serves a switch, by the mode that it is in and the one that is ordered. It keeps one that it has begun.
func (z *Zone) ModeFor(site, in, ordered int) int {
	if z.IsFor(in, site) {
		return in
	}
	if fast, _ := z.ModeNamed(FastTrip); z.Extends(in, fast) {
		in = fast // the way there does not reclose
	}
	if onward := z.ModeFrom(in, site); onward != 0 && ordered != 0 {
		return onward
	}
	return z.ModeOf(site)
}

func (z *Zone) validateBase(m *Mode) error {
	base := z.baseOf(m)
	switch {
	case m.From == "":
	case base == 0 || z.Modes[base-1].Kind != Ordered || z.Modes[base-1].From != "":
		return errors.New("starts from no mode that can be ordered")
	case m.Kind != Restoration || len(m.Moves) == 0:
		return errors.New("starts from another mode, and is no restoration with moves")
	case z.ModeOf(m.Switch) == 0 || z.Modes[z.ModeOf(m.Switch)-1].Isolated != m.Isolated:
		return errors.New("starts from another mode, and has no like one that starts from normal")
	}
	return nil
}

// FirstGoal is a switch's mode, or the fast trip that it starts from, if a zone in another mode for fire must cross to that first.
func (z *Zone) FirstGoal(in, mode int) int {
	if z.Crosses(in, z.Base(mode)) {
		return z.Base(mode)
	}
	return mode
}
