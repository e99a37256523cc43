package query

import (
	"cmp"
	"encoding/json"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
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

// actionsIn lists those of a line. Each new leader, and each new file, repeats some.
func actionsIn(e *record.Entry) (actions []Action) {
	if e.Act != nil {
		actions = append(actions, Action{Act: *e.Act})
	}
	for _, order := range e.Orders {
		given := Action{Act: node.Act{Did: "order", ID: order.ID, Deed: order.Given}, Mode: order.Mode, From: order.From, Until: order.Until}
		if order.State == node.OrderPlain {
			given.Count = order.Count
		}
		actions = append(actions, given, Action{Act: node.Act{Did: "cancel", ID: order.ID, Deed: order.Cancelled}, Mode: order.Mode})
	}
	// What the agents do by themselves has no time, and nor has a cancelling that has not come.
	return slices.DeleteFunc(actions, func(a Action) bool { return a.At.IsZero() })
}

func (r *reading) takeActions(e *record.Entry) {
	for _, a := range actionsIn(e) {
		text, _ := json.Marshal(&a) // it was read from JSON
		r.add(claim{Kind: acted, Text: string(text)}, interval{a.At.UnixMilli(), a.At.UnixMilli() + 1})
	}
}

// NewActions returns a History that gathers what people have done, in place of periods.
func NewActions(from, to time.Time) *History {
	h := NewHistory(from, to)
	h.actions = true
	return h
}

// Actions lists those of the span, in no order. The doubts say why the list may lack some.
func (h *History) Actions() (actions []Action, doubts []string) {
	h.addGaps(h.span)
	// The log dates a deed to its second.
	span := interval{instant(h.span[0]).Truncate(time.Second).UnixMilli(), h.span[1]}
	for c, all := range h.claims {
		if !slices.ContainsFunc(all, func(during interval) bool { return !during.clip(span).empty() }) {
			continue
		}
		signed := c
		signed.Unsigned = false
		var a Action
		switch repeated := c.Unsigned && h.claims[signed] != nil; {
		case c.Kind == tampered, c.Kind == unrecorded && c.Text != changedWithin:
			doubts = append(doubts, c.Text)
		case c.Kind == acted && !repeated && json.Unmarshal([]byte(c.Text), &a) == nil:
			a.Unsigned = c.Unsigned
			actions = append(actions, a)
		}
	}
	slices.SortFunc(doubts, cmp.Compare)
	return actions, slices.Compact(doubts)
}
