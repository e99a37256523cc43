package control

import (
	"context"
	"slices"

	"github.com/epochrelay/epochrelay/internal/hosting/control/dispatch"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Declared is a declaration that some feeders are abnormal, which each has certified. Its fields are as in a Holding.
type Declared struct {
	ID          string        `json:"id"`
	Already     bool          `json:"already"`
	Epochs      []reply.Epoch `json:"epochs"`
	Unconfirmed []string      `json:"unconfirmed"`
	Message     string        `json:"message"`
}

// DeclareAbnormal logs that some feeders are switched as the plan does not foresee, and waits until they lease nothing.
// A release on a feeder, with the same ID, ends that there.
func (d *Client) DeclareAbnormal(ctx context.Context, zones []int, id string, who wire.Author) (Declared, error) {
	h, err := d.holding(wire.Hold{Subject: wire.Abnormal}, HoldOrder{Author: who, ID: id}, zones...).run(ctx)
	return Declared{id, h.Already, h.Epochs, h.Unconfirmed, h.Message}, err
}

// awaitDeclared adds to an answer the relays that may still be leased, and the feeders that added load may trip.
func (h *holding) awaitDeclared(ctx context.Context, result *Holding) {
	unconfirmed := make([][]string, len(h.zones))
	dispatch.InTurns(len(h.zones), func(i int) { unconfirmed[i] = h.awaitDefaults(ctx, h.zones[i], h.on) })
	result.Unconfirmed = append(result.Unconfirmed, slices.Concat(unconfirmed...)...)
	if len(result.Unconfirmed) > 0 {
		result.Message += ". NOT confirmed on the default: " + reply.Listed(result.Unconfirmed, ", ")
	}
	h.Watcher.Lock()
	defer h.Watcher.Unlock()
	forFire := slices.DeleteFunc(slices.Clone(h.zones), func(z *picture.Zone) bool { return !plan.ForFire(z.Plan.OrderOf(z.View.Modes.Ordered)) })
	if len(forFire) > 0 {
		result.Message += ". The mode for fire stays, and added load may trip " + reply.Listed(namesOf(forFire), ", ")
	}
}

func namesOf(zones []*picture.Zone) (names []string) {
	for _, z := range zones {
		names = append(names, z.Plan.Name)
	}
	return names
}
