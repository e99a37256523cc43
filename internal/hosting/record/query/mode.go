package query

import (
	"cmp"
	"slices"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// rivalled stands for the group of a relay that vouches for two.
const rivalled = -1

// witness follows one more relay's words through a file.
type witness struct {
	query
	last word
}

// witnesses are the relays of the mode in force that have yet to vouch for a group.
func (q *query) witnesses() (all []*witness) {
	if !q.Second || q.Terms == nil {
		return nil
	}
	for r, name := range q.Terms.Relays {
		if _, vouched := q.Vouched[r]; name != "" && !vouched {
			all = append(all, &witness{query: query{Relay: node.Relay(q.Relay.Zone(), r), At: q.At}})
		}
	}
	return all
}

// hear takes the group that a witness has vouched for in a file, if any.
func (q *query) hear(w *witness) {
	best, r := word{w.Latest, w.Place, w.Until}, w.Relay.Index()
	if best.Entry == nil || best.rank(q.At) != sure {
		return
	}
	q.noteStray(best.Confirmed)
	q.Vouched[r] = int(best.Confirmed.Group)
	if w.Rivals {
		q.Vouched[r] = rivalled
	}
}

// judgeMode gives the answer the mode that was ordered, and the one that the feeder had.
func (q *query) judgeMode(stay *Stay) {
	c := q.InForce
	stay.OrderedMode = c.Ordered
	switch {
	case c.Phase == record.ModeUnknown:
		stay.Mode, stay.OrderedMode = record.ModeUnknown, cmp.Or(c.Ordered, record.ModeUnknown)
	case c.Phase != "":
		stay.Mode = record.ModeChanging
	case q.Terms != nil:
		if !q.Terms.Switched && !c.Kept {
			stay.OrderedMode = q.Terms.Ordered
		}
		stay.Mode, stay.Shortfalls = q.judgeTerms()
		stay.Unswitched = q.Unswitched && !q.Inferred && !q.Terms.Switched && stay.Mode == q.Terms.Gives
		if q.Inferred {
			stay.AddDoubt("an earlier release recorded that mode, and did not say whether a relay was bypassed")
		}
	case plan.ForFire(c.Mode):
		stay.Mode, stay.OrderedMode = record.ModeUnknown, c.Mode
		stay.Shortfalls = []achieved.Shortfall{{
			Code: achieved.Unrecorded, Text: "an earlier release recorded that, and did not say whether its groups were fast or went on reclosing",
		}}
	case c.Mode != "":
		stay.Mode = record.ModeUnknown
		stay.Shortfalls = []achieved.Shortfall{{
			Code: achieved.Unrecorded, Text: "an earlier release recorded that the log was in " + c.Mode + ", and did not say which groups that needs",
		}}
	case len(c.Abnormal)+len(c.Uncovered)+len(c.Exceptions)+len(q.Strays) > 0:
		normal := achieved.Standing{Ordered: plan.Normal, Gives: plan.Normal, Shortfalls: slices.Concat(c.Exceptions, q.Strays)}
		standing := achieved.Judge(achieved.Evidence{Planned: normal, Switching: c.Switching()})
		stay.Mode, stay.Shortfalls = standing.Mode(), standing.Shortfalls
	}
}

// judgeTerms leaves the mode unknown where nothing but a relay's missing word speaks against it.
func (q *query) judgeTerms() (mode string, shortfalls []achieved.Shortfall) {
	e := achieved.Evidence{Planned: q.Terms.Standing, Switching: q.InForce.Switching()}
	var unheard []achieved.Shortfall
	for r, name := range q.Terms.Relays {
		switch group, vouched := q.Vouched[r]; {
		case name == "":
		case !vouched || group == rivalled:
			unheard = append(unheard, achieved.Of(name, achieved.Unheard, "does not vouch for a group at that time", ""))
		default:
			e.Relays = append(e.Relays, achieved.Relay{Name: name, Group: plan.Group(group), Wanted: plan.Group(q.Terms.Groups[r]), Past: true})
		}
	}
	known := achieved.Judge(e)
	switch mode = known.Mode(); {
	case mode == plan.Normal:
		mode = ""
	case mode != achieved.Partial && len(unheard) > 0:
		mode = record.ModeUnknown
	}
	return mode, slices.Concat(known.Shortfalls, unheard)
}
