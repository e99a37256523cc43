// Package achieved tells the mode that a feeder has from the one that was ordered. A zone's log says only
// which groups its relays are to be on. Those may do less than the mode's name says, and a relay may not be on
// its own. The API and the record both judge that here.
package achieved

import (
	"fmt"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// Partial stands for the mode of a feeder that has it with exceptions.
const Partial = "partial"

// IsFastTrip reports whether a mode is one of the two.
func IsFastTrip(mode string) bool { return mode == plan.FastTrip || mode == plan.HeadAlone }

// Code is the kind of a shortfall. Programs rely on these.
type Code string

// The first three follow from the plan.
const (
	NoFastTrip   Code = "no_fast_trip"
	HeadRecloses Code = "head_recloses"
	Recloses     Code = "recloses"
	Bypassed     Code = "bypassed"
	// OtherGroup is a relay that is known to be off its group for the mode, and Unheard one that is not known to be on it.
	OtherGroup    Code = "other_group"
	Unheard       Code = "unheard"
	WrongSettings Code = "wrong_settings"
	// Switch is a transfer or an island whose mode comes first.
	Switch Code = "switch"
	// Abnormal is switching that the plan does not foresee.
	Abnormal Code = "abnormal"
	// NotFollowed is a time in which an order was in force, and had yet to reach the feeder or was waived.
	NotFollowed Code = "not_followed"
	// Unrecorded is a time of which the record does not say what the mode's groups did.
	Unrecorded Code = "unrecorded"
)

// Shortfall is one way in which a feeder has less than was ordered.
type Shortfall struct {
	Code Code `json:"code"`
	// Relay is empty if it is about the whole feeder.
	Relay  string `json:"relay,omitempty"`
	Text   string `json:"text"`
	Remedy string `json:"remedy,omitempty"`
}

// Of is a shortfall of one relay. what follows its name, as "is silent" does.
func Of(relay string, code Code, what, remedy string) Shortfall {
	return Shortfall{code, relay, relay + " " + what, remedy}
}

func (s Shortfall) String() string {
	if s.Remedy == "" {
		return s.Text
	}
	return s.Text + " (remedy: " + s.Remedy + ")"
}

// Defeats reports whether an order fails for it, though every relay has done all that the plan asks.
func (s Shortfall) Defeats() bool { return s.Code == NoFastTrip || s.Code == HeadRecloses }

// Standing is what a feeder has of an order.
type Standing struct {
	// Ordered is the order's name. Gives is that of the mode which the groups amount to, but for the shortfalls of single relays.
	Ordered    string      `json:"ordered"`
	Gives      string      `json:"gives"`
	Shortfalls []Shortfall `json:"shortfalls,omitempty"`
}

// Planned is how a feeder stands with every relay on its group for a mode, given by its number.
func Planned(zone *plan.Zone, mode int) Standing {
	s := Standing{Ordered: zone.OrderOf(mode), Gives: zone.ModeName(mode)}
	if !plan.ForFire(s.Gives) {
		return s
	}
	switch zone.Guard(mode) {
	case plan.TripsFast:
	case plan.StopsReclosing:
		s.Gives = plan.NoReclose
	case plan.Unguarded:
		s.Gives = plan.Normal
	}
	if s.Gives != s.Ordered {
		s.Shortfalls = append(s.Shortfalls, Lacks(zone, s.Ordered))
	}
	s.Shortfalls = append(s.Shortfalls, reclosing(zone, mode)...)
	return s
}

// LeftOut lists the shortfalls of a feeder with fire risk that has no mode for an order. The first says why.
func LeftOut(zone *plan.Zone, order string) []Shortfall {
	shortfalls := []Shortfall{Lacks(zone, order)}
	if zone.ForFastTrip() > 0 { // it may have been stopped from reclosing
		return shortfalls
	}
	return append(shortfalls, reclosing(zone, 0)...)
}

func reclosing(zone *plan.Zone, mode int) (shortfalls []Shortfall) {
	for _, r := range zone.Reclosers(mode) {
		code, why := Recloses, zone.WhyRecloses(mode, r)
		if isHead(zone, r) {
			code = HeadRecloses
		}
		shortfalls = append(shortfalls, Of(zone.Relays[r].Name, code, "goes on reclosing, since "+why.Cause, why.Remedy))
	}
	return shortfalls
}

// Lacks says why a feeder with fire risk does not get a fast trip by an order of that name.
func Lacks(zone *plan.Zone, order string) Shortfall {
	if why := zone.NoFastTrip(); why != nil {
		return Shortfall{Code: NoFastTrip, Text: "it has no fast trip: " + why.Cause, Remedy: why.Remedy}
	}
	text := "its plan shows no fast trip by " + order
	if _, has := zone.ModeNamed(order); !has && order == plan.HeadAlone {
		text = "it has no " + order + ", which needs groups to spare and a head that sees every line"
	}
	return Shortfall{Code: NoFastTrip, Text: text, Remedy: "order " + plan.FastTrip + " for it"}
}

// isHead reports whether no relay of its own feeder backs a relay up.
func isHead(zone *plan.Zone, r int) bool {
	return !slices.ContainsFunc(zone.Pairs, func(p plan.Pair) bool {
		return p.PrimaryZone == zone.Index && p.Primary == r && !zone.Relays[p.Backup].OnTie
	})
}

// With returns the standing with another shortfall. A relay that is bypassed does not reclose.
func (s Standing) With(more Shortfall) Standing {
	s.Shortfalls = append(slices.DeleteFunc(slices.Clone(s.Shortfalls), func(old Shortfall) bool {
		return more.Code == Bypassed && old.Relay == more.Relay
	}), more)
	return s
}

// Mode is the one word that is true of the whole feeder. A feeder that gets nothing of its order is simply in normal.
func (s Standing) Mode() string {
	excepts := func(f Shortfall) bool { return f.Relay != "" || f.Code == Abnormal }
	if (s.Gives != plan.Normal || s.Ordered == plan.Normal) && slices.ContainsFunc(s.Shortfalls, excepts) {
		return Partial
	}
	return s.Gives
}

// Defeated reports whether the order has failed for good.
func (s Standing) Defeated() bool { return slices.ContainsFunc(s.Shortfalls, Shortfall.Defeats) }

// String is what follows "the feeder is". It names every shortfall.
func (s Standing) String() string {
	text := "in " + s.Gives
	if s.Mode() == Partial {
		text = "only partly " + text
	}
	if s.Gives != s.Ordered {
		text = fmt.Sprintf("%s, though %s is ordered", text, s.Ordered)
	}
	if len(s.Shortfalls) == 0 {
		return text
	}
	each := make([]string, len(s.Shortfalls))
	for i, shortfall := range s.Shortfalls {
		each[i] = shortfall.String()
	}
	return text + ": " + strings.Join(each, "; ")
}
