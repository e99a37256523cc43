package control

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// planned is how the zone stands with every relay on its group for a mode.
func (z *zone) planned(mode int) achieved.Standing {
	if _, known := z.standings[mode]; !known {
		z.standings[mode] = achieved.Planned(z.plan, mode)
	}
	return z.standings[mode]
}

// atRest reports whether the zone's log is known to be in a mode, and not between two.
func (z *zone) atRest() bool {
	return z.view != nil && !z.view.Modes.Unknown && z.view.Modes.Phase == node.Closed
}

// standing is what a zone at rest has of its mode, by what its relays last said.
func (z *zone) standing() achieved.Standing {
	m := z.view.Modes
	s := z.planned(m.In)
	inOrderedMode := m.In != 0 && z.plan.Modes[m.In-1].Kind == plan.Ordered
	if !inOrderedMode && m.Ordered != 0 && z.goal() != m.Ordered {
		s.Ordered = z.plan.OrderOf(m.Ordered)
		s = s.With(achieved.Shortfall{Code: achieved.Switch, Text: "a transfer or an island comes first", Remedy: "return it"})
	}
	for r, end := range z.plan.Ends(m.In) {
		// Every group of a ladder is normal's, and a relay that is not heard falls back to one.
		if m.In == 0 && (z.words[r].Group <= end || !z.view.Relays[r].Local) {
			continue
		}
		if shortfall, short := z.shortfall(r, end); short {
			s = s.With(shortfall)
		}
	}
	return s
}

// shortfall says why a relay cannot be counted on to be on a group.
func (z *zone) shortfall(r int, want plan.Group) (_ achieved.Shortfall, short bool) {
	heard, word, wait := &z.view.Relays[r], &z.words[r], z.trouble(r)
	group := heard.Group
	if heard.Unheard { // a new leader has yet to hear it, so its last word stands
		group = word.Group
	}
	switch {
	case word.fuse:
	case r == z.out():
		return achieved.Of(wait.Name, achieved.Bypassed, "is bypassed", "reinstate it"), true
	case heard.Settings == device.OtherSettings:
		return achieved.Of(wait.Name, achieved.WrongSettings, wait.Why, wait.Remedy), true
	case word.silent || heard.Unreadable:
		return achieved.Of(wait.Name, achieved.Unheard, wait.Why, wait.Remedy), true
	case word.outdated:
		return achieved.Of(wait.Name, achieved.Unheard, "has not been read lately", "wait for the leader to hear it"), true
	case group != want:
		return achieved.Of(wait.Name, achieved.OtherGroup, fmt.Sprintf("is on group %d, and not on %d", group, want), wait.Remedy), true
	case heard.Unvouched:
		return achieved.Of(wait.Name, achieved.Unheard, unvouchedText, unvouchedRemedy), true
	}
	return achieved.Shortfall{}, false
}

// mode is the one that the feeder has. It is nil if that is not known.
func (z *zone) mode() *string {
	switch {
	case z.atRest():
		return new(z.standing().Mode())
	case z.view == nil || z.view.Modes.Unknown:
		return nil
	}
	return new(Changing)
}

// orderedMode is the name of the last order that the zone's log has. It is nil while a new log has none.
func (z *zone) orderedMode() *string {
	if z.view == nil || z.view.Modes.Unknown && !z.view.Modes.Stated {
		return nil
	}
	return new(z.plan.OrderOf(z.askedMode()))
}

// OrderedMode is what a zone's orders were last heard to come to, or else normal.
func (d *Client) OrderedMode(zone int) string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return *cmp.Or(d.zones[zone].orderedMode(), new(plan.Normal))
}

// shortfalls go with the mode. Partial names none, so in a zone that has yet to cross they have each relay that is still to move.
func (z *zone) shortfalls() []achieved.Shortfall {
	if !z.atRest() {
		return nil
	}
	s := z.standing()
	if s.Mode() != achieved.Partial || !z.yetToCross() {
		return s.Shortfalls
	}
	has := z.plan.Ends(z.view.Modes.In)
	for r, ordered := range z.plan.Ends(z.goal()) {
		if _, named := z.shortfall(r, has[r]); !named && ordered != has[r] {
			s = s.With(achieved.Of(z.plan.Relays[r].Name, achieved.OtherGroup, "is still on its group for "+s.Gives, "see what the change waits for"))
		}
	}
	return s.Shortfalls
}

// modeNotices tells of what the feeder lacks of its mode, or would lack if fast trip were ordered.
func (z *zone) modeNotices() (notices []Notice) {
	var shortfalls []achieved.Shortfall
	if z.atRest() {
		shortfalls = z.standing().Shortfalls
	}
	if len(shortfalls) > 0 {
		// Nothing but a new plan can stop a device beyond the head from reclosing, and an alarm would stand all season.
		severity := "warning"
		if slices.ContainsFunc(shortfalls, func(s achieved.Shortfall) bool { return s.Code != achieved.Recloses }) {
			severity = "alarm"
		}
		notices = append(notices, Notice{severity, "it is " + z.standing().String()})
	}
	notices = append(notices, z.keptNotices()...)
	if z.noFastTrip != nil && !slices.Contains(shortfalls, achieved.Lacks(z.plan, plan.FastTrip)) {
		notices = append(notices, Notice{"warning", achieved.Lacks(z.plan, plan.FastTrip).String()})
	}
	return notices
}

// announceStanding tells of a mode that the zone has come to rest in, and of each change in what the feeder has of it.
func (z *zone) announceStanding(in span, arrived bool) {
	before := z.announced
	z.announced = ""
	if !z.atRest() {
		return
	}
	z.announced = z.standing().String()
	if arrived || before != "" && z.announced != before {
		z.notable(Event{At: in.to, Doubt: in.doubt(), Kind: "mode", Epoch: z.view.Certificate.Epoch, Text: "the feeder is " + z.announced})
	}
}
