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
	// Standbys are the second nodes of the relays that have one.
	Standbys []Gateway `json:"standbys,omitempty"`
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

// MayBeDialling reports whether a relay's first node runs, and may have no reading only because it stands by.
func (all Gateways) MayBeDialling(g Gateway) bool {
	paired := slices.ContainsFunc(all.Standbys, func(standby Gateway) bool { return standby.Node.Principal() == g.Node })
	return paired && g.Answers && g.Group == nil
}

// Gateways asks until all have answered, and each relay with two nodes has been read, or the context ends. Fuses have none.
func (w *Watcher) Gateways(ctx context.Context, zone int) (Gateways, error) {
	w.Lock()
	ids := w.Zones[zone].RelayNodes()
	w.Unlock()
	told := make([]Gateway, len(ids))
	for i, id := range ids {
		planned := &w.plan.Zones[zone].Relays[id.Index()]
		told[i] = Gateway{Name: planned.Name, Node: id, Default: planned.Default(), Settings: device.Unread.String()}
	}
	if len(ids) == 0 {
		return gather(told), nil
	}
	w.Await(ctx, func(node.Time) *operator.Request {
		request := &operator.Request{To: slices.Clone(ids), Message: &wire.Recover{}, Until: node.Never}
		request.Reply = func(_ node.Time, from node.ID, body codec.Value) bool {
			if known, ok := body.(*wire.Recovery); ok {
				told[slices.Index(ids, from)].take(known)
				request.To = gather(told).awaited()
			}
			return len(request.To) == 0
		}
		return request
	})
	return gather(told), nil
}

func (g *Gateway) take(known *wire.Recovery) {
	g.Answers, g.Obeys, g.Fences, g.Settings, g.Group, g.Stamp = true, known.Obeys, known.Fences, known.Shown.Settings.String(), nil, nil
	if shown := known.Shown; shown.Group != plan.Inactive {
		g.Group, g.Stamp = &shown.Group, &shown.Stamp
	}
}

// gather takes what the nodes have told, with the standbys last. A first node that runs, and has no reading, gets its standby's.
func gather(told []Gateway) Gateways {
	all := Gateways{Gateways: []Gateway{}}
	for _, g := range told {
		if !g.Node.IsStandby() {
			all.Gateways = append(all.Gateways, g)
			continue
		}
		all.Standbys = append(all.Standbys, g)
		first := &all.Gateways[slices.IndexFunc(all.Gateways, func(first Gateway) bool { return first.Node == g.Node.Principal() })]
		if all.MayBeDialling(*first) && g.Group != nil {
			first.Group, first.Stamp, first.Settings = g.Group, g.Stamp, g.Settings
		}
	}
	return all
}

func (all Gateways) awaited() (ids []node.ID) {
	for _, g := range slices.Concat(all.Gateways, all.Standbys) {
		if !g.Answers || all.MayBeDialling(g) {
			ids = append(ids, g.Node)
		}
	}
	return ids
}
