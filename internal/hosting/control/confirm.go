package control

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
	leader "github.com/epochrelay/epochrelay/internal/protocol/zone"
)

// awaitDefaults waits until the relays under a certified hold are on their defaults, and names
// those that are not known to be.
func (d *Client) awaitDefaults(ctx context.Context, z *picture.Zone, hold wire.Hold) (names []string) {
	for moving, pause := true, time.Duration(0); moving; pause = min(pause+2*time.Millisecond, picture.LongestPause) {
		time.Sleep(pause)
		read := d.Watcher.Refresh(ctx, z)
		d.Watcher.Lock()
		if current := z.Read >= read; current || names == nil {
			names, moving = offDefault(z, hold, current)
		}
		d.Watcher.Unlock()
		moving = moving && ctx.Err() == nil
	}
	return names
}

// offDefault names the relays under a hold that may be off their defaults, and reports whether any
// of them can be expected to say otherwise.
func offDefault(z *picture.Zone, hold wire.Hold, current bool) (names []string, moving bool) {
	names = []string{}
	wholeFeeder := hold.Subject != wire.OneRelay || mayYetReclose(z)
	for r := range z.Plan.Relays {
		planned := &z.Plan.Relays[r]
		if planned.IsFuse() || (!wholeFeeder && hold.Index != r) {
			continue
		}
		if !current {
			names, moving = append(names, planned.Name), true
		} else if rests, mayYet := restsOnDefault(z, r); !rests {
			names, moving = append(names, planned.Name), moving || (mayYet && slices.Contains(z.View.Holds, hold))
		}
	}
	return names, moving
}

// mayYetReclose reports whether a move that restores reclosing may be on its way to any relay. A hold cannot call
// that back, and the crew at one relay counts on them all.
func mayYetReclose(z *picture.Zone) bool {
	if z.View == nil {
		return true
	}
	m := z.View.Modes
	underWay := m.Phase != node.Closed && leader.RestoresReclosing(z.Plan, cmp.Or(z.Plan.Base(m.In), m.In), 0)
	return m.Kept || underWay
}

// restsOnDefault reports whether a relay is known to be on the default that it is assigned, and to stay there. If not, waiting may yet show that.
func restsOnDefault(z *picture.Zone, r int) (rests, mayYet bool) {
	heard, assigned := &z.View.Relays[r], z.View.Certificate.Groups[r]
	evidence := z.Evidence(r, assigned)
	_, short := evidence.Shortfall()
	still := heard.Settled && !heard.Due && !heard.Unheard
	rests = !short && still && assigned >= z.Plan.Relays[r].Default()
	needsAPerson := heard.Silent || heard.Local || (still && (heard.Unvouched || evidence.Doubt == achieved.WrongSettings))
	return rests, !needsAPerson
}
