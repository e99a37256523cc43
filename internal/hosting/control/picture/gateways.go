package picture

import (
	"context"
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Gateways is what the nodes of a zone's relays say for themselves, with or without a leader.
type Gateways struct {
	Gateways []Gateway `json:"gateways"`
}

// Gateway is one of them.
type Gateway struct {
	Name    string  `json:"name"`
	Node    node.ID `json:"node"`
	Answers bool    `json:"answers"`
	// Group is nil unless it has read its relay lately.
	Group   *plan.Group `json:"group"`
	Default plan.Group  `json:"default"`
	// Obeys says that an agent could still move its relay.
	Obeys bool `json:"obeys"`
	// Fences are the numbers of the changes of plan that have it ignore its agents.
	Fences []int `json:"fences,omitempty"`
	// Settings is as in Relay. Stamp is what the relay shows, and is nil if Group is.
	Settings string      `json:"settings"`
	Stamp    *plan.Stamp `json:"stamp"`
}

// Gateways asks until all have answered, or the context ends. Fuses have none.
func (w *Watcher) Gateways(ctx context.Context, zone int) (Gateways, error) {
	all, ids := []Gateway{}, []node.ID{}
	for r := range w.plan.Zones[zone].Relays {
		if planned := &w.plan.Zones[zone].Relays[r]; !planned.IsFuse() {
			ids = append(ids, node.Relay(zone, r))
			all = append(all, Gateway{Name: planned.Name, Node: node.Relay(zone, r), Default: planned.Default(), Settings: device.Unread.String()})
		}
	}
	if len(ids) == 0 {
		return Gateways{all}, nil
	}
	w.Await(ctx, func(node.Time) *operator.Request {
		request := &operator.Request{To: slices.Clone(ids), Message: &wire.Recover{}, Until: node.Never}
		request.Reply = func(_ node.Time, from node.ID, body codec.Value) bool {
			if known, ok := body.(*wire.Recovery); ok {
				gateway := &all[slices.Index(ids, from)]
				if shown := known.Shown; shown.Group != plan.Inactive {
					gateway.Group, gateway.Stamp = &shown.Group, &shown.Stamp
				}
				gateway.Obeys, gateway.Fences, gateway.Settings = known.Obeys, known.Fences, known.Shown.Settings.String()
				gateway.Answers, request.To = true, slices.DeleteFunc(request.To, func(id node.ID) bool { return id == from })
			}
			return len(request.To) == 0
		}
		return request
	})
	return Gateways{all}, nil
}
