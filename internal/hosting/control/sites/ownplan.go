package sites

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
)

// onOwnPlan refuses a switch unless each of its feeders shows that its relays still hold the client's plan. The switch's
// node and the agents may all have been given an old one back, and a transfer that needs no mode closes without agents.
func (d *Client) onOwnPlan(ctx context.Context, site *plan.Site, changing func(zone int) bool) error {
	asking, ctx := errgroup.WithContext(ctx)
	for _, zone := range slices.DeleteFunc(slices.Clone(d.names.Feeders(site)), changing) {
		z := d.watcher.Zones[zone]
		asking.Go(func() error {
			if d.watcher.Confirm(ctx, z, func() bool { return hearsAllPromptly(z) && len(describe.Misset(z)) == 0 }) {
				return nil
			}
			return d.askGateways(ctx, z)
		})
	}
	return asking.Wait()
}

// hearsAllPromptly reports whether every relay has answered the leader in the last few seconds.
func hearsAllPromptly(z *picture.Zone) bool {
	tally := describe.TalliesOf(z)
	return tally.Silent == 0 && tally.Metered == 0
}

// askGateways waits for one that answers. Those of another plan do not. The rest get their time too, since one may be fenced.
func (d *Client) askGateways(ctx context.Context, z *picture.Zone) error {
	for wait := picture.StaleAfter; ; wait *= 2 {
		look, cancel := context.WithTimeout(ctx, wait)
		all, _ := d.watcher.Gateways(look, z.Plan.Index) // it does not fail
		cancel()
		heard := slices.DeleteFunc(slices.Concat(all.Gateways, all.Standbys), func(g picture.Gateway) bool { return !g.Answers })
		for _, g := range heard {
			out := func() bool { return z.Out() == g.Node.Index() }
			switch {
			case !g.Obeys:
				return reply.Refuse(reply.TransferRefused, "the gateway of %s is fenced, so the relays of %s may hold another plan", g.Name, z.Plan.Name)
			case g.Settings == device.OtherSettings.String() && !d.watcher.Confirm(ctx, z, out):
				return reply.Refuse(reply.TransferRefused, "%s does not show its plan's stamp, so it holds other settings", g.Name)
			}
		}
		unheard := func(g picture.Gateway) bool {
			return !slices.ContainsFunc(heard, func(other picture.Gateway) bool { return other.Node.Principal() == g.Node })
		}
		switch silent := slices.IndexFunc(all.Gateways, unheard); {
		case silent < 0 || (len(heard) > 0 && ctx.Err() == nil):
			return nil
		case ctx.Err() == nil:
		case len(heard) > 0:
			return reply.Refuse(reply.NotPermitted, "the gateway of %s is silent, and is given %v to say whether it is fenced: ask again with a longer wait", all.Gateways[silent].Name, wait)
		default:
			return reply.Refuse(reply.NotPermitted, "no gateway of %s answers, so its relays may hold another plan", z.Plan.Name)
		}
	}
}
