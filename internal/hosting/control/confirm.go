package control

import (
	"context"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// longestPause is the most that passes between two looks at relays that are on their way.
const longestPause = 100 * time.Millisecond

// witnessWait bounds the wait for the relays' disks, which may all have failed.
const witnessWait = 2 * time.Second

// awaitWitness waits until a relay's node has stored an epoch, and so would show that agents' disks which lack it are old.
func (d *Client) awaitWitness(ctx context.Context, z *zone, epoch uint64) {
	ctx, cancel := context.WithTimeout(ctx, witnessWait)
	defer cancel()
	ask(ctx, d, &wire.Keep{Epoch: epoch}, func(kept *wire.Keep) bool { return kept.Epoch >= epoch }, node.Agents(z.plan)...)
}

// awaitDefaults waits until the relays under a certified hold are on their defaults, and names
// those that are not known to be.
func (d *Client) awaitDefaults(ctx context.Context, z *zone, hold wire.Hold) (names []string) {
	for moving, pause := true, time.Duration(0); moving; pause = min(pause+2*time.Millisecond, longestPause) {
		time.Sleep(pause)
		read := d.refresh(ctx, z)
		d.mu.Lock()
		if current := z.read >= read; current || names == nil {
			names, moving = z.offDefault(hold, current)
		}
		d.mu.Unlock()
		moving = moving && ctx.Err() == nil
	}
	return names
}

// offDefault names the relays under a hold that may be off their defaults, and reports whether any
// of them can be expected to say otherwise.
func (z *zone) offDefault(hold wire.Hold, current bool) (names []string, moving bool) {
	names = []string{}
	for r := range z.plan.Relays {
		planned := &z.plan.Relays[r]
		if planned.IsFuse() || hold.Subject == wire.OneRelay && hold.Index != r {
			continue
		}
		if !current {
			names, moving = append(names, planned.Name), true
		} else if heard := &z.view.Relays[r]; heard.Silent || heard.Unheard || heard.Unreadable || !heard.Settled || heard.Due ||
			heard.Group < planned.Default() || heard.Group != z.view.Certificate.Groups[r] {
			names, moving = append(names, planned.Name), moving || !heard.Silent && !heard.Local && slices.Contains(z.view.Holds, hold)
		}
	}
	return names, moving
}
