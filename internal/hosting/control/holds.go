package control

import (
	"context"
	"slices"
	"sync"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Holding is a hold or a release that has been certified.
type Holding struct {
	Held   bool    `json:"held"`
	Epochs []Epoch `json:"epochs"`
	// Unconfirmed names the held relays that have not said that they are on their defaults.
	Unconfirmed []string `json:"unconfirmed"`
}

// HoldZone keeps all of a feeder's relays on their defaults, or releases it.
func (d *Desk) HoldZone(ctx context.Context, zone int, held bool) (Holding, error) {
	return d.hold(ctx, wire.Hold{Subject: wire.WholeZone}, held, zone)
}

// HoldRelay keeps a relay on its default, or releases it.
func (d *Desk) HoldRelay(ctx context.Context, relay node.ID, held bool) (Holding, error) {
	return d.hold(ctx, wire.Hold{Subject: wire.OneRelay, Index: relay.Index()}, held, relay.Zone())
}

// HoldSite has a site's zones assign groups for its nameplate, whatever it reports, or releases it.
func (d *Desk) HoldSite(ctx context.Context, site int, held bool) (Holding, error) {
	return d.hold(ctx, wire.Hold{Subject: wire.OneSite, Index: site}, held, d.Plan.Sites[site].Zones...)
}

func (d *Desk) hold(ctx context.Context, hold wire.Hold, held bool, zones ...int) (Holding, error) {
	message := &wire.Ask{Number: d.number.Add(1), Release: []wire.Hold{hold}}
	if held {
		message.Place, message.Release = message.Release, nil
	}
	result := Holding{Held: held, Epochs: make([]Epoch, len(zones)), Unconfirmed: []string{}}
	var asking sync.WaitGroup
	for i, index := range zones {
		z := d.zones[index]
		result.Epochs[i].Zone = z.plan.Name
		asking.Go(func() {
			d.askLeader(ctx, z, message, func(view *wire.View) bool {
				if view.Ordered < message.Number || view.Changing || slices.Contains(view.Holds, hold) != held {
					return false
				}
				if result.Epochs[i].Epoch == 0 {
					result.Epochs[i].Epoch = view.Certificate.Epoch
				}
				if !held || hold.Subject == wire.OneSite {
					return true
				}
				var moving bool
				result.Unconfirmed, moving = z.offDefault(hold)
				return !moving
			})
		})
	}
	asking.Wait()
	if i := slices.IndexFunc(result.Epochs, func(e Epoch) bool { return e.Epoch == 0 }); i >= 0 {
		return Holding{}, Refuse(NotCertified, "%s has not certified the order; it may yet, so repeat it or its opposite", result.Epochs[i].Zone)
	}
	return result, nil
}

// offDefault names the relays under a hold that may be off their defaults, and reports whether any
// of them can be expected to say otherwise.
func (z *zone) offDefault(hold wire.Hold) (names []string, moving bool) {
	names = []string{}
	for r := range z.plan.Relays {
		relay := z.relay(z.heard, r)
		sure := relay.Fuse || !relay.Silent && z.view.Relays[r].Settled && relay.Group == relay.Default
		if !sure && (hold.Subject == wire.WholeZone || hold.Index == r) {
			names, moving = append(names, relay.Name), moving || !relay.Silent
		}
	}
	return names, moving
}
