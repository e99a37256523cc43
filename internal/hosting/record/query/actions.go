package query

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Action is something that a person has done to a feeder. Did is as in a node.Act, or else order or cancel.
type Action struct {
	node.Act
	// Mode, From and Until are an order's.
	Mode  string    `json:"mode,omitempty"`
	From  time.Time `json:"from,omitzero"`
	Until time.Time `json:"until,omitzero"`
	// Count is the place in its log of an order with no ID, of which two may be alike in all else.
	Count uint64 `json:"count,omitzero"`
	// Unsigned says that only a record with no signature has it.
	Unsigned bool `json:"-"`
}

// IsRemark reports whether no log has it. Its Place is then that of the first deed which its leader certified after hearing of it.
func (a *Action) IsRemark() bool { return a.Did == "transfer" || a.Did == "withdraw" }

// actionsIn lists those of a line. Each new leader, and each new file, repeats some.
func actionsIn(e *record.Entry) (actions []Action) {
	if e.Act != nil {
		actions = append(actions, Action{Act: *e.Act})
	}
	for _, order := range e.Orders {
		if strings.HasPrefix(order.Given.Reason, ledger.CarriedMark) { // it only names who gave an order in a lost log
			continue
		}
		given := Action{Act: node.Act{Did: "order", ID: order.ID, Deed: order.Given, Place: order.Count, Key: cmp.Or(order.Key, order.Edition)}, Mode: order.Mode, From: order.From, Until: order.Until}
		if order.State == node.OrderPlain {
			given.Count = order.Count
		}
		actions = append(actions, given, Action{Act: node.Act{Did: "cancel", ID: order.ID, Deed: order.Cancelled, Place: order.Count, Key: order.Edition}, Mode: order.Mode})
	}
	// What the agents do by themselves has no time, and nor has a cancelling that has not come.
	return slices.DeleteFunc(actions, func(a Action) bool { return a.At.IsZero() })
}

func (r *reading) takeActions(e *record.Entry) {
	for _, a := range actionsIn(e) {
		c := claim{Kind: acted, Place: a.Place, Of: a.Of, Key: a.Key}
		if a.IsRemark() && r.run != nil && r.run.Deeds != nil {
			c.Place = r.run.Deeds.Upto + 1
		}
		a.Place, a.Of, a.Key = 0, "", 0 // they may differ between two lines of one action
		text, _ := json.Marshal(&a)     // it was read from JSON
		c.Text = string(text)
		r.add(c, interval{a.At.UnixMilli(), a.At.UnixMilli() + 1})
	}
}

// NewActions returns a History that gathers what people have done, in place of periods.
func NewActions(from, to time.Time) *History {
	h := NewHistory(from, to)
	h.actions = true
	return h
}

// Actions lists those of the span, in no order. The doubts say why the list may lack some.
// present has the count of the feeder's log, as of the span's end or later. It is nil if that is not known.
func (h *History) Actions(present *node.Deeds) (actions []Action, doubts []string) {
	h.addGaps(h.span)
	// The log dates a deed to its second.
	span := interval{instant(h.span[0]).Truncate(time.Second).UnixMilli(), h.span[1]}
	// Each action has its first place, and is signed if any line of it is.
	found := map[string]claim{}
	for c, all := range h.claims {
		if !slices.ContainsFunc(all, func(during interval) bool { return !during.clip(span).empty() }) {
			continue
		}
		switch other, repeated := found[c.Text]; {
		case c.Kind == tampered, c.Kind == unrecorded && c.Text != changedWithin:
			doubts = append(doubts, c.Text)
		case c.Kind == acted && repeated:
			other.Place, other.Unsigned = min(cmp.Or(c.Place, other.Place), cmp.Or(other.Place, c.Place)), c.Unsigned && other.Unsigned
			other.Of, other.Key = cmp.Or(other.Of, c.Of), max(other.Key, c.Key)
			found[c.Text] = other
		case c.Kind == acted:
			found[c.Text] = c
		}
	}
	for _, c := range found {
		var a Action
		if json.Unmarshal([]byte(c.Text), &a) == nil {
			a.Place, a.Of, a.Key, a.Unsigned = c.Place, c.Of, c.Key, c.Unsigned
			actions = append(actions, a)
		}
	}
	if h.lacksDeeds(present) {
		doubts = append(doubts, "no leader's record accounts for all that was done in that time")
	}
	slices.SortFunc(doubts, cmp.Compare)
	return actions, slices.Compact(doubts)
}
