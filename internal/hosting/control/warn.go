package control

import (
	"context"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A zone that is unheard or full cannot be given an order, and no API may be left to tell it later. So its relays' nodes are
// warned, and its leader then lets no clock restore reclosing until an API has passed the order on.

const (
	// warningWait is how long an order's answer waits for them. A quarter of it outlasts the request's own wait.
	warningWait = time.Second
	// noticedCut is a silence that a zone takes for a gap. No wait is so short that a briefer cut leaves its nodes unwarned.
	noticedCut = staleAfter + warningWait
	// A node is warned in every round at first, and after eagerWarnings only every slowWarnings.
	eagerWarnings, slowWarnings = 5 * time.Second, 3 * time.Second
	// A node forgets as it restarts, so each is warned again every renewWarnings.
	renewWarnings = 10 * time.Second
)

// warning is a zone's, while it is unheard or full.
type warning struct {
	// of is the protection that it has been owed since a time.
	of                       []news
	word                     wire.Missed
	since, sentAt, renewedAt node.Time
	// unwarned are the nodes that have yet to answer.
	unwarned []node.ID
}

// owedProtection returns the orders that the zone is owed, and that limit its reclosing. It needs the lock.
func (z *zone) owedProtection() []wire.Note {
	return slices.DeleteFunc(slices.Clone(z.owed), func(n wire.Note) bool { return !n.Orders() || !z.plan.LimitsReclosing(n.Mode) })
}

// warn sends a zone's nodes any warning that is due. It needs the lock.
func (d *Client) warn(now node.Time, z *zone) {
	w := z.currentWarning(now)
	d.dropWarnings(now, z)
	if now-w.renewedAt >= renewWarnings {
		w.renew(now, z.plan)
	}
	if now-w.since < eagerWarnings || now-w.sentAt >= slowWarnings {
		w.sentAt = now
		for _, id := range w.unwarned {
			d.operator.Send(now, id, &w.word)
		}
	}
}

// dropWarnings tells a zone's nodes which orders it is no longer owed. It does so once more when the zone is heard. It needs the lock.
func (d *Client) dropWarnings(now node.Time, z *zone) {
	for _, order := range z.warning.word.Orders {
		if !slices.Contains(z.warnedOf, order) {
			z.warnedOf = append(z.warnedOf, order)
		}
	}
	if len(z.warnedOf) == 0 {
		return
	}
	owed, live := append(z.owedProtection(), z.crowdedOut...), z.state(time.Now(), 0) == Live
	spent := slices.DeleteFunc(slices.Clone(z.warnedOf), func(o wire.MissedOrder) bool {
		return slices.ContainsFunc(owed, func(n wire.Note) bool { return o.Edition == n.Edition || o.Edition == 0 })
	})
	if live || z.warning.since == now {
		for some := range slices.Chunk(spent, wire.MostMissed) {
			for r := range z.plan.Relays {
				d.operator.Send(now, node.Relay(z.plan.Index, r), &wire.Missed{Orders: some})
			}
		}
	}
	if live {
		z.warnedOf = slices.DeleteFunc(z.warnedOf, func(o wire.MissedOrder) bool { return slices.Contains(spent, o) })
	}
}

func (w *warning) renew(now node.Time, zone *plan.Zone) {
	w.renewedAt, w.unwarned = now, nil
	for r := 0; r < len(zone.Relays) && len(w.of) > 0; r++ {
		if !zone.Relays[r].IsFuse() {
			w.unwarned = append(w.unwarned, node.Relay(zone.Index, r))
		}
	}
}

// currentWarning begins afresh whenever the zone has missed something else.
func (z *zone) currentWarning(now node.Time) *warning {
	missed := z.owedProtection()
	z.givenUp = z.givenUp && len(missed) > 0
	if !z.givenUp && z.state(time.Now(), 0) == Live {
		missed = nil
	}
	var owed []news
	var word wire.Missed
	for _, order := range append(missed, z.crowdedOut...) {
		owed = append(owed, newsOf(operator.Known{Note: order})...)
		word.Add(order.Missed())
	}
	if !slices.Equal(owed, z.warning.of) {
		z.warning = warning{of: owed, word: word, since: now}
		z.warning.renew(now, z.plan)
	}
	return &z.warning
}

func (d *Client) hearWarned(from node.ID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	z := d.zones[from.Zone()]
	z.warning.unwarned = slices.DeleteFunc(z.warning.unwarned, func(id node.ID) bool { return id == from })
}

// awaitWarnings lets the API be lost as soon as it has answered an order, which some zones have missed since it was sent.
func (d *Client) awaitWarnings(ctx context.Context, missed []*zone, sent time.Time) {
	began := time.Now()
	for len(missed) > 0 && (ctx.Err() == nil || time.Since(began) < warningWait/4 || time.Since(sent) < noticedCut) {
		d.mu.Lock()
		d.knownOrders()
		pending := slices.DeleteFunc(slices.Clone(missed), func(z *zone) bool {
			z.givenUp = true
			w := z.currentWarning(d.node.Now())
			noticed := max(time.Since(sent), time.Since(z.heard)) >= noticedCut
			return len(w.unwarned) == 0 || noticed && d.node.Now()-w.since >= warningWait
		})
		d.mu.Unlock()
		if len(pending) == 0 {
			return
		}
		d.node.Post(func(now node.Time) {
			d.mu.Lock()
			defer d.mu.Unlock()
			for _, z := range pending {
				d.warn(now, z)
			}
		})
		time.Sleep(warningWait / 10)
	}
}
