package reply

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
)

// This is the one place that says how an order for a mode stands. It goes by what the zone's log has
// and what its relays were read to be on, and ctl and the console show its words.

// How an order has ended in a zone.
const (
	OutcomeFinished    = "finished"
	OutcomeUnfinished  = "unfinished"
	OutcomeUncertified = "not_certified"
	OutcomeRefused     = "refused"
	OutcomeOverruled   = "superseded"
	OutcomeLate        = "late"
	// A zone that falls short has done all that its plan can. One that is left out was not given the order.
	OutcomeFallsShort = "falls_short"
	OutcomeLeftOut    = "left_out"
	// A standing order is scheduled until its start.
	OutcomeScheduled = "scheduled"
	// These are for names in a list that no order can go to.
	OutcomeUnknownName = string(NotFound)
	OutcomeLacksMode   = string(NoSuchMode)
)

// Ordering is the outcome of an order for a mode.
type Ordering struct {
	Mode  string    `json:"mode"`
	Zones []Ordered `json:"zones"`
	// ID is that of a standing order.
	ID string `json:"id,omitempty"`
	// Message sums it up for people.
	Message string `json:"message"`
}

// Ordered is that in one zone.
type Ordered struct {
	Zone    string `json:"zone"`
	Outcome string `json:"outcome"`
	// Epoch has the order. Why says what is wrong if it is not finished, and otherwise names any exceptions.
	Epoch uint64 `json:"epoch,omitempty"`
	Why   string `json:"why,omitempty"`
	// Achieved is the mode that the feeder has, once it has done all that it can. Shortfalls are as in Summary.
	Achieved   string               `json:"achieved,omitempty"`
	Shortfalls []achieved.Shortfall `json:"shortfalls,omitempty"`
	// Holds stop only a move that would restore reclosing.
	Holds []Hold `json:"hold_list"`

	// Began is the base of the log that has the order. open is set while waiting may bring it further.
	Began uint64 `json:"-"`
	Open  bool   `json:"-"`
}

// Taken reports whether the zone's log has had the order, and no later one is known to have replaced it.
func (o Ordered) Taken() bool { return o.Epoch != 0 && o.Outcome != OutcomeOverruled }

// Refused reports whether the zone has turned the order down.
func (o Ordered) Refused() bool { return o.Outcome == OutcomeRefused }

// Conclude sums up the zones' outcomes, after any opening and with any asides on other zones. The error is nil only if every zone has finished.
func (o *Ordering) Conclude(opening string, asides []string) error {
	there, waiting := 0, 0
	for _, z := range o.Zones {
		if z.Achieved == o.Mode {
			there++
		}
		if z.Outcome == OutcomeScheduled {
			waiting++
		}
	}
	// Every feeder that is not there, and every device that is an exception, is named, however many there are.
	remarks := o.Remarks(asides)
	switch {
	case waiting > 0:
		o.Message = fmt.Sprintf("%d of %d feeders have logged it, and wait for its start", waiting, len(o.Zones))
	case len(remarks) > 0:
		o.Message = fmt.Sprintf("%d of %d feeders are in %s", there, len(o.Zones), o.Mode)
	case len(o.Zones) == 1:
		o.Message = o.Zones[0].Zone + " is in " + o.Mode
	default:
		o.Message = fmt.Sprintf("all %d feeders are in %s", len(o.Zones), o.Mode)
	}
	o.Message = strings.TrimPrefix(opening+"; ", "; ") + strings.Join(append([]string{o.Message}, remarks...), ". ")
	return o.Failure()
}

// Remarks has what is wrong in each zone, then the asides, and then the exceptions of those that have finished.
func (o *Ordering) Remarks(asides []string) (remarks []string) {
	for _, z := range o.Zones {
		if z.Outcome != OutcomeFinished && z.Outcome != OutcomeScheduled {
			remarks = append(remarks, z.Zone+": "+cmp.Or(z.Why, z.Outcome))
		} else if z.Why != "" {
			asides = append(asides, z.Zone+": "+z.Why)
		}
	}
	return append(remarks, asides...)
}

// Failure goes by the gravest outcome. What must be repeated or is still open comes first, since a 4xx says that nothing more will happen.
func (o *Ordering) Failure() error {
	gravest := []string{OutcomeLate, OutcomeUncertified, OutcomeUnfinished, OutcomeOverruled, OutcomeRefused, OutcomeFallsShort, OutcomeLeftOut, OutcomeUnknownName, OutcomeLacksMode}
	i := slices.IndexFunc(gravest, func(outcome string) bool {
		return slices.ContainsFunc(o.Zones, func(z Ordered) bool { return z.Outcome == outcome })
	})
	if i < 0 {
		return nil
	}
	codes := []Code{Late, NotCertified, NotFinished, Superseded, ModeRefused, FallsShort, FallsShort, NotFound, NoSuchMode}
	return &Refusal{Code: codes[i], Message: o.Message, Zones: o.Zones}
}
