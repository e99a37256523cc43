package control

import (
	"context"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A leader has remarkPatience to write a remark, before it is looked for again. That goes on for remarkLasts.
const remarkPatience, remarkLasts = 4 * time.Second, time.Minute

// remark has a zone's leader record an act that its log does not see.
func (d *Client) remark(ctx context.Context, z *zone, act node.Act) {
	act.At = d.wall().UTC() // whole seconds would not tell a second order from a repeated remark
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), remarkLasts)
	defer cancel()
	for written := false; !written && ctx.Err() == nil; {
		asking, stop := context.WithTimeout(ctx, remarkPatience)
		_, written = d.question(asking, d.lastLeader(z), &wire.Question{Number: d.next(), Text: record.Remark(act)})
		stop()
	}
}

func (d *Client) lastLeader(z *zone) node.ID {
	d.mu.Lock()
	defer d.mu.Unlock()
	if z.view == nil {
		return z.ids[0]
	}
	return z.ids[z.view.Certificate.Leader]
}
