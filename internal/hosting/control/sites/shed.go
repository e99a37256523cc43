package sites

import (
	"context"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// No zone can keep a machine off, since every promise ends. So it is its operator who is told that it has no permit.

// leastLook is given to an island's node even if the request's wait is over.
const leastLook = 250 * time.Millisecond

// whyShed is empty unless an island must keep a site off.
func (d *Client) whyShed(ctx context.Context, site *plan.Site) string {
	for _, index := range site.Zones {
		z := d.watcher.Zones[index]
		for i := range z.Plan.Sites {
			if island := &z.Plan.Sites[i]; slices.Contains(z.Plan.Sheds(island.Index), site.Index) && !d.atHome(ctx, z, i) {
				return island.Name + " sheds it, and is not known to be at home"
			}
		}
	}
	return ""
}

// atHome reports whether the island at a place among a zone's sites is. Its own node knows best.
func (d *Client) atHome(ctx context.Context, z *picture.Zone, place int) bool {
	index := z.Plan.Sites[place].Index
	wait := picture.StaleAfter
	if deadline, ok := ctx.Deadline(); ok {
		wait = min(wait, max(leastLook, time.Until(deadline)))
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), wait)
	defer cancel()
	// An island can form by itself. Only where an operator has to say so, and has said nothing since the node started, does the log know.
	if s, err := d.Standing(ctx, index); err != nil || s.Known || s.Driven {
		return s.Position == reply.Positions[plan.Home]
	}
	return d.watcher.Confirm(ctx, z, func() bool {
		return !z.View.Modes.Unknown && z.View.Modes.Serves != node.Site(index) && z.View.Sites[place].Position == plan.Home
	})
}
