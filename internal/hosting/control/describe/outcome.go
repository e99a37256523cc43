package describe

import (
	"cmp"
	"errors"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// outcomeUnanswered is the outcome of an order that a zone has not been heard to deal with.
func outcomeUnanswered(z *picture.Zone, now time.Time) reply.Ordered {
	r := reply.Ordered{Zone: z.Plan.Name, Outcome: reply.OutcomeUncertified, Why: "it has not certified the order, but may yet", Holds: z.Holds()}
	if z.Unbegun(now) {
		r.Why = "it has no log, and takes no order until it is begun"
	}
	return r
}

// OutcomeOfError is the outcome of an order for which orderAmong has returned an error.
func OutcomeOfError(z *picture.Zone, now time.Time, err error) reply.Ordered {
	r := outcomeUnanswered(z, now)
	if refusal, ok := errors.AsType[*reply.Refusal](err); ok && refusal.Code != reply.NotCertified {
		r.Outcome, r.Why = string(refusal.Code), refusal.Message
	}
	return r
}

// OutcomeOfView is the outcome of an order for a mode, by the view that says what the zone made of it.
func OutcomeOfView(z *picture.Zone, view *wire.View) reply.Ordered {
	r := reply.Ordered{Zone: z.Plan.Name, Outcome: reply.OutcomeRefused, Holds: z.Holds()}
	switch out := view.Modes.Out; {
	case !view.Declined:
		r.Outcome, r.Why = reply.OutcomeUnfinished, "it has the order, but no leader says how far it is"
		r.Epoch, r.Began, r.Open = view.Certificate.Epoch, view.Began, true
	case view.Modes.Unknown && z.View != nil && view.AllRead:
		r.Why = whyUnknown(z)
	case view.Modes.Serves == 0 && out != 0:
		r.Why = "that mode is not proven without " + z.Plan.Relays[out.Index()].Name + ", which is bypassed"
	default:
		r.Why = "it serves a transfer or an island"
	}
	return r
}

func whyUnknown(z *picture.Zone) string {
	why, _ := z.Undecided()
	return cmp.Or(why, "its mode is unknown")
}

// followOutcome brings the outcome of a certified order up to date, if the zone's view is from after it.
func followOutcome(z *picture.Zone, now time.Time, name string, r *reply.Ordered) {
	if r.Epoch == 0 || z.View == nil || z.View.Certificate.Epoch < r.Epoch {
		return
	}
	r.Holds, r.Outcome, r.Open = z.Holds(), reply.OutcomeUnfinished, true
	r.Achieved, r.Shortfalls = "", nil
	m := z.View.Modes
	switch ordered := z.Plan.OrderOf(z.AskedMode()); {
	case m.Unknown && !m.Stated && z.View.Began == r.Began:
		// It is no refusal, since the log has the order, and its event stands.
		r.Why, r.Open = "it took the order before it had read its devices, and has given it up: "+whyUnknown(z), false
	case ordered != name && z.View.Began != r.Began:
		r.Why, r.Open = "its log was lost, and the order with it", false
	case ordered != name:
		r.Outcome, r.Why, r.Open = reply.OutcomeOverruled, ordered+" has been ordered since", false
		if last, _ := z.Book.LastMode(); last.By != "" && last.Index == z.AskedMode() {
			r.Why += ", by " + last.By
		}
	default:
		FollowMoves(z, now, r)
	}
}

// FollowMoves gives the outcome in a zone whose log has the mode as the one that is ordered.
func FollowMoves(z *picture.Zone, now time.Time, r *reply.Ordered) {
	r.Outcome, r.Open = reply.OutcomeUnfinished, true
	switch change := z.Change(now); {
	case z.Kept():
		r.Why, r.Open = "it has the order, but "+WhyKept(z), false
	case z.Goal() != z.View.Modes.Ordered:
		r.Why, r.Open = "it has the order, but stays in "+z.Plan.ModeName(z.Goal())+" while that switch needs it", false
	case change != nil:
		r.Why = change.Waiting()
	default:
		judgeRelays(z, r)
	}
}

// judgeRelays gives the outcome in a zone whose log has it in the mode that was ordered.
func judgeRelays(z *picture.Zone, r *reply.Ordered) {
	var awaited []picture.Wait
	for i := range z.View.Relays {
		heard, wait := &z.View.Relays[i], z.Trouble(i)
		switch {
		case z.Words[i].Fuse, i == z.Out():
		case heard.Astray || (heard.Local && heard.Group != z.View.Certificate.Groups[i]):
			awaited = append(awaited, wait)
		case unread(heard) || z.Words[i].Outdated || heard.Unasked || !inMode(z, i):
			awaited = append(awaited, wait)
		}
	}
	if len(awaited) > 0 {
		r.Why = (&picture.Change{WaitsFor: awaited}).Waiting()
		return
	}
	standing := z.Standing()
	r.Outcome, r.Why, r.Open = reply.OutcomeFinished, "", false
	r.Achieved, r.Shortfalls = standing.Mode(), standing.Shortfalls
	switch {
	case standing.Defeated():
		r.Outcome, r.Why = reply.OutcomeFallsShort, "it is "+standing.String()
	case len(standing.Shortfalls) > 0:
		r.Why = "it is " + standing.String()
	default:
		r.Why = exceptions(z)
	}
}

// exceptions names the relays that cannot be counted on, in a mode that has no shortfalls of single relays.
func exceptions(z *picture.Zone) string {
	var each []string
	for r := range z.View.Relays {
		if z.View.Relays[r].Unvouched {
			each = append(each, "but for "+z.Plan.Relays[r].Name+", which "+picture.UnvouchedText)
		}
	}
	return strings.Join(each, "; ")
}

// inMode reports whether a relay was last read on a group of the mode that its zone is in.
func inMode(z *picture.Zone, r int) bool {
	group := z.View.Relays[r].Group
	if z.View.Modes.In != 0 {
		return group == z.Plan.Ends(z.View.Modes.In)[r]
	}
	return group != plan.Inactive && group <= z.Words[r].Normal
}
