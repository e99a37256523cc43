package picture

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Planned is how the zone stands with every relay on its group for a mode.
func (z *Zone) Planned(mode int) achieved.Standing {
	if _, known := z.standings[mode]; !known {
		z.standings[mode] = achieved.Planned(z.Plan, mode)
	}
	return z.standings[mode]
}

// AtRest reports whether the zone's log is known to be in a mode, and not between two.
func (z *Zone) AtRest() bool {
	return z.View != nil && !z.View.Modes.Unknown && z.View.Modes.Phase == node.Closed && !z.View.Ahead
}

// Standing is what a zone at rest has of its mode.
func (z *Zone) Standing() achieved.Standing {
	m := z.View.Modes
	e := achieved.Evidence{Planned: z.Planned(m.In), Switching: z.Switching()}
	inOrderedMode := m.In != 0 && z.Plan.Modes[m.In-1].Kind == plan.Ordered
	putOff := m.Ordered != 0 && !m.Kept && z.Goal() != m.Ordered
	if !inOrderedMode && putOff {
		e.Planned.Ordered = z.Plan.OrderOf(m.Ordered)
		e.Planned = e.Planned.With(achieved.Shortfall{Code: achieved.Switch, Text: "a transfer or an island comes first", Remedy: "return it"})
	}
	for r, end := range z.Plan.Ends(m.In) {
		// Every group of a ladder is normal's, and a relay that is not heard falls back to one, unless it is a person's.
		heard, word := &z.View.Relays[r], &z.Words[r]
		mayStray := heard.Local && (word.Group > end || word.Silent || heard.Unreadable)
		if m.In != 0 || mayStray || r == z.Out() {
			e.Relays = append(e.Relays, z.Evidence(r, end))
		}
	}
	return achieved.Judge(e)
}

// AtBest is what the zone would have of a mode once every relay had moved.
func (z *Zone) AtBest(mode int) achieved.Standing {
	e := achieved.Evidence{Planned: z.Planned(mode)}
	if z.View != nil {
		e.Switching = z.Switching()
	}
	if z.Out() >= 0 {
		e.Relays = append(e.Relays, z.Evidence(z.Out(), plan.Inactive))
	}
	return achieved.Judge(e)
}

// Switching is what may feed the zone's lines otherwise than its groups are proven for.
func (z *Zone) Switching() achieved.Switching {
	return achieved.Switching{Declared: z.Book.Abnormal().IDs(), Uncovered: achieved.Uncovered(z.Plan, z.View.Modes, z.Position)}
}

// Position is that of the site at a place in the zone.
func (z *Zone) Position(place int) plan.Position {
	if z.MissedClosing(place) {
		return plan.Away
	}
	return z.ownPosition(place)
}

func (z *Zone) ownPosition(place int) plan.Position {
	heard := &z.View.Sites[place]
	return achieved.Position(&z.Plan.Sites[place], heard.Position, heard.Saved.Status)
}

// MissedClosing reports whether an operator's remark, or another of a tie's feeders, has it as closed, by a report that this one is not known to have had.
// Its node may have been cut off, and forgets the report if it restarts.
func (z *Zone) MissedClosing(place int) bool {
	site, own := &z.Plan.Sites[place], &z.View.Sites[place].Saved
	if z.View.Sites[place].Reported {
		return true
	}
	reportsPosition := site.Control == plan.Switched || site.Refused != ""
	if !reportsPosition || len(z.utility) == 0 || z.ownPosition(place) == plan.Away {
		return false
	}
	return slices.ContainsFunc(site.Zones, func(index int) bool {
		other := z.utility[index]
		if other.View == nil || other.ownPosition(other.PlaceOf(site.Index)) != plan.Away {
			return false
		}
		closing := &other.ViewOf(site).Saved
		return closing.Status.Connected && (own.Boot != closing.Boot || own.Seq < closing.Seq)
	})
}

// Evidence is what is known of a relay that is wanted on a group.
func (z *Zone) Evidence(r int, wanted plan.Group) achieved.Relay {
	heard, word, wait := &z.View.Relays[r], &z.Words[r], z.Trouble(r)
	relay := achieved.Relay{Name: wait.Name, Group: heard.Group, Wanted: wanted, Why: wait.Why, Remedy: wait.Remedy}
	if heard.Unheard { // a new leader has yet to hear it, so its last word stands
		relay.Group = word.Group
	}
	switch {
	case word.Fuse:
		relay.Group = wanted
	case r == z.Out():
		relay.Doubt, relay.Why, relay.Remedy = achieved.Bypassed, "is bypassed", "reinstate it"
	case heard.Settings == device.OtherSettings:
		relay.Doubt = achieved.WrongSettings
	case word.Silent || heard.Unreadable || word.Outdated:
		relay.Doubt = achieved.Unheard
	case heard.Unvouched:
		relay.Doubt, relay.Why, relay.Remedy = achieved.Unheard, UnvouchedText, UnvouchedRemedy
	case !z.AtRest() && !heard.Settled && !heard.Local:
		relay.Doubt, relay.Why, relay.Remedy = achieved.Unheard, mayBeMoving, "wait for its answer"
	}
	return relay
}

// Clears says what a relay does about a fault. One whose group is not known may be on any, and so cannot be counted on to trip.
func (z *Zone) Clears(r int) (trips, mayReclose bool) {
	planned := &z.Plan.Relays[r]
	relay := z.Evidence(r, planned.Default())
	unplanned := relay.Group == plan.Inactive || relay.Group > planned.Groups()
	switch {
	case planned.IsFuse(), relay.Doubt == achieved.Bypassed:
		return false, false
	case relay.Why == mayBeMoving && z.View.Relays[r].OneShot:
		return false, false
	case relay.Doubt != "" || unplanned:
		return false, planned.Settings(planned.Default()).Recloses()
	}
	settings := planned.Settings(relay.Group)
	return settings.Trips(), settings.Trips() && settings.Recloses()
}

// Reclosing names the devices that may reclose. A tie's counts only while a switch is off its normal position.
func (z *Zone) Reclosing() []string {
	names := []string{}
	for r := range z.View.Relays {
		planned := &z.Plan.Relays[r]
		if _, mayReclose := z.Clears(r); mayReclose && (!planned.OnTie || len(z.MayBeAway()) > 0) {
			names = append(names, planned.Name)
		}
	}
	return names
}

// MayBeAway lists the places in the zone of the switches that are closed away, have leave to close, or may have closed unheard.
func (z *Zone) MayBeAway() (places []int) {
	m := z.View.Modes
	for i := range z.Plan.Sites {
		untold := m.Unknown && z.Plan.Sites[i].Control == plan.Switched && !z.View.Sites[i].Positioned
		if z.Position(i) == plan.Away || untold || (m.Away && i == z.Served()) {
			places = append(places, i)
		}
	}
	return places
}

// Mode is the one that the feeder has. It is nil if that is not known.
func (z *Zone) Mode() *string {
	switch {
	case z.AtRest():
		return new(z.Standing().Mode())
	case z.View == nil || z.View.Modes.Unknown:
		return nil
	}
	return new(Changing)
}

// OrderedMode is the name of the last order that the zone's log has. It is nil while a new log has none.
func (z *Zone) OrderedMode() *string {
	if z.View == nil || (z.View.Modes.Unknown && !z.View.Modes.Stated) {
		return nil
	}
	return new(z.Plan.OrderOf(z.AskedMode()))
}

// Shortfalls go with the mode. Partial names none, so in a zone that has yet to cross they have each relay that is still to move.
func (z *Zone) Shortfalls() []achieved.Shortfall {
	if !z.AtRest() {
		return nil
	}
	s := z.Standing()
	if s.Mode() != achieved.Partial || !z.yetToCross() {
		return s.Shortfalls
	}
	has := z.Plan.Ends(z.View.Modes.In)
	for r, ordered := range z.Plan.Ends(z.Goal()) {
		if _, named := z.Evidence(r, has[r]).Shortfall(); !named && ordered != has[r] {
			s = s.With(achieved.Of(z.Plan.Relays[r].Name, achieved.OtherGroup, "is still on its group for "+s.Gives, "see what the change waits for"))
		}
	}
	return s.Shortfalls
}

// announceStanding tells of a mode that the zone has come to rest in, and of each change in what the feeder has of it.
func (z *Zone) announceStanding(in span, arrived bool) {
	before := z.announced
	z.announced = ""
	if !z.AtRest() {
		return
	}
	z.announced = z.Standing().String()
	if arrived || (before != "" && z.announced != before) {
		z.Notable(Event{At: in.to, Doubt: in.doubt(), Kind: "mode", Epoch: z.View.Certificate.Epoch, Text: "the feeder is " + z.announced})
	}
}

const mayBeMoving = "may be on its way to another group"

// What is said of a relay whose readings nothing vouches for.
const (
	UnvouchedText   = "may be answered for by a converter's store"
	UnvouchedRemedy = "give its profile alive, or direct = true if there is no converter"
)
