package plan

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/files/words"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// What a mode is worth on a day of fire risk is judged here by what it does. Its name is not enough,
// since earlier releases called a mode a fast trip even if it was slow or moved nothing.

// Guard is what a mode does against fire.
type Guard string

// The guards.
const (
	// Unguarded is normal, any mode that is not for fire, and one for fire that achieves nothing.
	Unguarded Guard = "none"
	// StopsReclosing is no fast trip, but leaves fewer devices reclosing than normal does, or none.
	StopsReclosing Guard = NoReclose
	// TripsFast has a longest clearing time that IsFast. Some devices may still reclose.
	TripsFast Guard = FastTrip
)

// A fast trip of two levels is within twoLevelsS. One of more levels must be well ahead of normal, and within slowestFastTripS.
const (
	twoLevelsS       = 0.5
	slowestFastTripS = 1.0
	wellAhead        = 0.75
)

// AtOnceS is the fastest that the planner sets any element.
const AtOnceS = 0.03

// BlindAllowance is the most blind time that every setting leaves room for.
const BlindAllowance = 20 * time.Millisecond

// LineFuses is in a mode's GivesUp if a relay may trip before a line fuse beyond it has cleared, in the mode or on the way to it.
const LineFuses = "line fuses"

// ForFire says whether a mode's name is one of those for a day of fire risk. Their groups do not reclose.
func ForFire(name string) bool { return name == FastTrip || name == HeadAlone || name == NoReclose }

// FastTripLimitS is the longest clearing time that a fast trip may have, given normal's. It must be under normal's too.
func FastTripLimitS(normalS float64) float64 {
	return max(twoLevelsS, min(slowestFastTripS, wellAhead*normalS))
}

// IsFast says whether a mode's longest clearing time, beside normal's, is that of a fast trip. Those times are for the grid's resistances.
// If normal clears all of those at once, a mode can be faster only on fainter faults: keener says that one of its groups IsKeener.
func IsFast(longestS, normalS float64, keener bool) bool {
	faster := longestS < normalS || keener && longestS <= min(normalS, AtOnceS)
	return faster && longestS <= FastTripLimitS(normalS)
}

// IsKeener says whether a group trips sooner than normal's on the faintest fault that it sees, between phases or to ground.
func IsKeener(group, normal *protection.Settings) bool {
	sooner := func(own, other *protection.Element) bool {
		return own.PickupA > 0 && own.Time(own.PickupA) < other.Time(own.PickupA)
	}
	return sooner(&group.Phase, &normal.Phase) || sooner(&group.Ground, &normal.Ground)
}

// CutsReclosing says whether a mode with some moves is worth the name no-reclose, by how many devices reclose in it and in normal.
func CutsReclosing(moves, reclosers, normally int) bool {
	return moves > 0 && (reclosers == 0 || reclosers < normally)
}

// BeatsFuses says whether a relay may trip before a line fuse beyond it, in the mode or on the way to it.
func (m *Mode) BeatsFuses() bool { return slices.Contains(m.GivesUp, LineFuses) }

// Ends gives each relay's default in a mode, by the mode's number.
func (z *Zone) Ends(mode int) []Group {
	ends := make([]Group, len(z.Relays))
	for r := range ends {
		ends[r] = z.Relays[r].Default()
	}
	for _, leg := range [...]int{z.Base(mode), mode} {
		if leg == 0 {
			continue
		}
		for _, move := range z.Modes[leg-1].Moves {
			ends[move.Relay] = move.To
		}
	}
	return ends
}

// Longest is a mode's longest clearing time in seconds, by its number. A plan of an earlier release proved none.
func (z *Zone) Longest(mode int) (seconds float64, proven bool) {
	seconds = z.LongestS
	if mode > 0 {
		seconds = z.Modes[mode-1].LongestS
	}
	return seconds, seconds > 0
}

// Reclosers lists the relays that reclose in normal or in a mode that is ordered, by its number. An open tie's does not count.
func (z *Zone) Reclosers(mode int) (relays []int) {
	for r, end := range z.Ends(mode) {
		if relay := &z.Relays[r]; !relay.OnTie && relay.Settings(end).Recloses() {
			relays = append(relays, r)
		}
	}
	return relays
}

// LimitsReclosing reports whether an order is for fire, or for another mode in which some device stops reclosing.
func (z *Zone) LimitsReclosing(order string) bool {
	if ForFire(order) {
		return true
	}
	mode, has := z.Takes(order)
	if !has {
		return false
	}
	still := z.Reclosers(mode)
	return slices.ContainsFunc(z.Reclosers(0), func(r int) bool { return !slices.Contains(still, r) })
}

// Guard judges a mode, by its number.
func (z *Zone) Guard(mode int) Guard {
	name := z.ModeName(mode)
	if !ForFire(name) || len(z.Modes[mode-1].Moves) == 0 {
		return Unguarded
	}
	if name != NoReclose && z.isFast(mode) {
		return TripsFast
	}
	if CutsReclosing(len(z.Modes[mode-1].Moves), len(z.Reclosers(mode)), len(z.Reclosers(0))) {
		return StopsReclosing
	}
	return Unguarded
}

func (z *Zone) isFast(mode int) bool {
	longestS, proven := z.Longest(mode)
	normalS, keener := z.LongestS, false
	if !proven {
		longestS, normalS = z.slowestRelay(mode)
	}
	for r, end := range z.Ends(mode) {
		relay := &z.Relays[r]
		keener = keener || IsKeener(relay.Settings(end), relay.Settings(relay.Default()))
	}
	return IsFast(longestS, normalS, keener)
}

// slowestRelay times a mode of an earlier release, which has only settings. Its slowest relay is compared
// with itself in normal, since another that has no backstop would make normal seem slow.
func (z *Zone) slowestRelay(mode int) (longestS, normalS float64) {
	for r, end := range z.Ends(mode) {
		relay := &z.Relays[r]
		seconds := slowestAtPickup(relay.Settings(end))
		counts := !relay.IsFuse() && !relay.OnTie // the relays of those modes all trail their fuses
		if counts && seconds > longestS {
			longestS, normalS = seconds, slowestAtPickup(relay.Settings(relay.Default()))
		}
	}
	return longestS, normalS
}

// slowestAtPickup bounds a group's clearing times from its settings alone: no element is slower than at its pickup.
func slowestAtPickup(group *protection.Settings) (seconds float64) {
	for _, e := range [...]*protection.Element{&group.Phase, &group.Ground} {
		if e.PickupA > 0 {
			seconds = math.Max(seconds, e.Time(e.PickupA))
		}
	}
	return seconds
}

// Shortfall is why a feeder or a relay gives less on a day of fire risk than was asked, and what would mend that.
type Shortfall struct {
	Cause  string `json:"cause"`
	Remedy string `json:"remedy"`
}

func (s Shortfall) String() string { return s.Cause + ". Remedy: " + s.Remedy }

// FireRisk says whether the zone has a mode for fire, or should have had one.
func (z *Zone) FireRisk() bool {
	_, lacks := z.Lacking(FastTrip)
	return lacks || slices.ContainsFunc(z.Modes, func(m Mode) bool { return ForFire(m.Name) })
}

// Lacking gives the reason that Lacks has for a mode.
func (z *Zone) Lacking(name string) (cause string, lacks bool) {
	for _, lack := range z.Lacks {
		if cause, lacks = strings.CutPrefix(lack, name+": "); lacks {
			return cause, true
		}
	}
	return "", false
}

// ForFastTrip is the number of the mode that an order for fast trip takes: the fast trip, or else one that stops reclosing.
// It is 0 if the zone has neither.
func (z *Zone) ForFastTrip() int {
	for _, name := range [...]string{FastTrip, NoReclose} {
		if mode, found := z.ModeNamed(name); found && z.Guard(mode) != Unguarded {
			return mode
		}
	}
	return 0
}

// NoFastTrip says why a zone with fire risk has no fast trip. It is nil for one that has, and for one with no such risk.
func (z *Zone) NoFastTrip() *Shortfall {
	if !z.FireRisk() || z.Guard(z.ForFastTrip()) == TripsFast {
		return nil
	}
	const planAgain = "make the plan again with this release"
	cause, lacks := z.Lacking(FastTrip)
	mode, named := z.ModeNamed(FastTrip)
	switch {
	case lacks && z.Remedy != "":
		return &Shortfall{cause, z.Remedy}
	case lacks:
		return &Shortfall{cause, planAgain}
	case !named:
		return &Shortfall{"the table has no groups for it", "give its relays groups for " + FastTrip}
	case len(z.Modes[mode-1].Moves) > 0:
		return &Shortfall{"the groups that an earlier release planned for it are not shown to be fast", planAgain}
	}
	still := Shortfall{"the mode that an earlier release planned for it moves no relay", planAgain}
	var blind []string
	for r := range z.Relays {
		if z.Relays[r].pin() == BlindForLong {
			blind = append(blind, z.Relays[r].Name)
		}
	}
	if len(blind) > 0 {
		why := BlindForLong.Explain(blind...)
		still = Shortfall{still.Cause + ", and " + why.Cause, why.Remedy}
	}
	return &still
}

// Pin is what keeps a relay on its normal default in every mode.
type Pin string

// The pins.
const (
	FixedSettings Pin = "fixed"
	OneGroup      Pin = "one_group"
	BlindForLong  Pin = "blind"
)

// Explain gives the cause and the remedy for some relays that have the pin.
func (p Pin) Explain(names ...string) Shortfall {
	const shown = 6
	list := words.List(names, shown)
	switch p {
	case FixedSettings:
		return Shortfall{"the settings of " + list + " are fixed", "replace " + list + " with a relay that has setting groups, and plan again"}
	case OneGroup:
		return Shortfall{"there is only one setting group in " + list, "give " + list + " a second setting group, and plan again"}
	case BlindForLong:
		return Shortfall{
			fmt.Sprintf("a change of group leaves %s blind for over %d ms", list, BlindAllowance.Milliseconds()),
			"give " + list + " accept_blind, or a shorter switch_time (blind, in a relay type) if that is true, and plan again",
		}
	}
	return Shortfall{"the mode has no group for " + list, "give " + list + " a group for the mode"}
}

// pin is Pin, or in a plan of an earlier release what can be told of it.
func (r *Relay) pin() Pin {
	if r.Pin == "" && r.SwitchTime > BlindAllowance && !r.BlindExposes && !r.IsFuse() {
		return BlindForLong
	}
	return r.Pin
}

// WhyUnmoved says why a relay keeps its normal default in a mode for fire, and so goes on reclosing if that does.
func (r *Relay) WhyUnmoved() Shortfall { return r.pin().Explain(r.Name) }

// WhyRecloses says why a relay is one of the Reclosers of the mode that ForFastTrip gives.
func (z *Zone) WhyRecloses(mode, relay int) Shortfall {
	r := &z.Relays[relay]
	switch lack := z.NoFastTrip(); {
	case mode == 0 && r.pin() == "" && lack != nil:
		return Shortfall{"its feeder has no mode for fire", lack.Remedy}
	case z.Ends(mode)[relay] == r.Default():
		return r.WhyUnmoved()
	}
	return Shortfall{"the mode's group for " + r.Name + " has fast shots, or serves another mode too", "give " + r.Name + " a group for this mode alone, without fast shots"}
}
