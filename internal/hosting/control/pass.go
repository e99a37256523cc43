package control

import (
	"context"

	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Passing is a pass, or its removal, that has been certified.
type Passing struct {
	Pass   string        `json:"pass,omitempty"`
	Epochs []reply.Epoch `json:"epochs"`
}

// Pass logs a relay's commissioning pass, or with 0 removes it.
func (d *Client) Pass(ctx context.Context, relay node.ID, digest uint64) (Passing, error) {
	z := d.Watcher.Zones[relay.Zone()]
	if planned := &z.Plan.Relays[relay.Index()]; planned.IsFuse() {
		return Passing{}, reply.Refuse(reply.NotGoverned, "%s is a fuse", planned.Name)
	}
	view, err := d.Dispatcher.Order(ctx, z, wire.Ask{Passes: []wire.Pass{{Relay: relay.Index(), Digest: digest}}})
	if err != nil {
		return Passing{}, err
	}
	return Passing{reply.PassText(digest), []reply.Epoch{{Zone: z.Plan.Name, Epoch: view.Certificate.Epoch}}}, nil
}
