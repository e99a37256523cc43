package control

import (
	"context"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// No zone can keep a machine off, since every promise ends. So it is its operator who is told that it has no permit.

// leastLook is given to an island's node even if the request's wait is over.
const leastLook = 250 * time.Millisecond

// whyShed is empty unless an island must keep a site off.
func (d *Client) whyShed(ctx context.Context, site *plan.Site) string {
	for _, index := range site.Zones {
		z := d.zones[index]
		for i := range z.plan.Sites {
			if island := &z.plan.Sites[i]; slices.Contains(z.plan.Sheds(island.Index), site.Index) && !d.atHome(ctx, z, i) {
				return island.Name + " sheds it, and is not known to be at home"
			}
		}
	}
	return ""
}

// atHome reports whether the island at a place among a zone's sites is. Its own node knows best.
func (d *Client) atHome(ctx context.Context, z *zone, place int) bool {
	index := z.plan.Sites[place].Index
	wait := staleAfter
	if deadline, ok := ctx.Deadline(); ok {
		wait = min(wait, max(leastLook, time.Until(deadline)))
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), wait)
	defer cancel()
	// An island can form by itself. Only where an operator has to say so, and has said nothing since the node started, does the log know.
	if s, err := d.Standing(ctx, index); err != nil || s.Known || s.Driven {
		return s.Position == positions[plan.Home]
	}
	return d.confirm(ctx, z, func() bool {
		return !z.view.Modes.Unknown && z.view.Modes.Serves != node.Site(index) && z.view.Sites[place].Position == plan.Home
	})
}
