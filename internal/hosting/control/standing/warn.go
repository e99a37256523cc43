package standing

import (
	"context"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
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
	noticedCut = picture.StaleAfter + warningWait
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
func (e *errands) owedProtection() []wire.Note {
	return slices.DeleteFunc(slices.Clone(e.owed), func(n wire.Note) bool { return !n.Orders() || !e.zone.Plan.LimitsReclosing(n.Mode) })
}

// warn sends a zone's nodes any warning that is due. It needs the lock.
func (d *Client) warn(now node.Time, z *picture.Zone) {
	w := d.errandsOf(z).currentWarning(now)
	d.dropWarnings(now, z)
	if now-w.renewedAt >= renewWarnings {
		w.renew(now, z)
	}
	if now-w.since < eagerWarnings || now-w.sentAt >= slowWarnings {
		w.sentAt = now
		for _, id := range w.unwarned {
			d.watcher.Operator.Send(now, id, &w.word)
		}
	}
}

// Warn is warn for a zone whose slot has come. It repeats a warning no sooner than a question. It needs the lock.
func (d *Client) Warn(now node.Time, z *picture.Zone) {
	w := d.errandsOf(z).currentWarning(now)
	if len(w.unwarned) == 0 || w.sentAt == 0 || now-w.sentAt >= d.watcher.BackOff() {
		d.warn(now, z)
	}
}

// dropWarnings tells a zone's nodes which orders it is no longer owed. It does so once more when the zone is heard. It needs the lock.
func (d *Client) dropWarnings(now node.Time, z *picture.Zone) {
	e := d.errandsOf(z)
	for _, order := range e.warning.word.Orders {
		if !slices.Contains(e.warnedOf, order) {
			e.warnedOf = append(e.warnedOf, order)
		}
	}
	if len(e.warnedOf) == 0 {
		return
	}
	owed, live := append(e.owedProtection(), e.crowdedOut...), z.State(time.Now(), 0) == picture.Live
	spent := slices.DeleteFunc(slices.Clone(e.warnedOf), func(o wire.MissedOrder) bool {
		return slices.ContainsFunc(owed, func(n wire.Note) bool { return o.Edition == n.Edition || o.Edition == 0 })
	})
	if live || e.warning.since == now {
		for some := range slices.Chunk(spent, wire.MostMissed) {
			for _, id := range z.RelayNodes() {
				d.watcher.Operator.Send(now, id, &wire.Missed{Orders: some})
			}
		}
	}
	if live {
		e.warnedOf = slices.DeleteFunc(e.warnedOf, func(o wire.MissedOrder) bool { return slices.Contains(spent, o) })
	}
}

// renew warns a relay's standby too, which would otherwise vouch after a takeover that no order was missed.
func (w *warning) renew(now node.Time, z *picture.Zone) {
	w.renewedAt, w.unwarned = now, nil
	if len(w.of) > 0 {
		w.unwarned = z.RelayNodes()
	}
}

// currentWarning begins afresh whenever the zone has missed something else.
func (e *errands) currentWarning(now node.Time) *warning {
	missed := e.owedProtection()
	e.givenUp = e.givenUp && len(missed) > 0
	if !e.givenUp && e.zone.State(time.Now(), 0) == picture.Live {
		missed = nil
	}
	var owed []news
	var word wire.Missed
	for _, order := range append(missed, e.crowdedOut...) {
		owed = append(owed, newsOf(operator.Known{Note: order})...)
		word.Add(order.Missed())
	}
	if !slices.Equal(owed, e.warning.of) {
		e.warning = warning{of: owed, word: word, since: now}
		e.warning.renew(now, e.zone)
	}
	return &e.warning
}

// HearWarned takes in that a relay's node has its warning.
func (d *Client) HearWarned(from node.ID) {
	d.watcher.Lock()
	defer d.watcher.Unlock()
	w := &d.errands[from.Zone()].warning
	w.unwarned = slices.DeleteFunc(w.unwarned, func(id node.ID) bool { return id == from })
}

// awaitWarnings lets the API be lost as soon as it has answered an order, which some zones have missed since it was sent.
func (d *Client) awaitWarnings(ctx context.Context, missed []*picture.Zone, sent time.Time) {
	began := time.Now()
	for len(missed) > 0 && (ctx.Err() == nil || time.Since(began) < warningWait/4 || time.Since(sent) < noticedCut) {
		d.watcher.Lock()
		d.knownOrders()
		pending := slices.DeleteFunc(slices.Clone(missed), func(z *picture.Zone) bool {
			d.errandsOf(z).givenUp = true
			w := d.errandsOf(z).currentWarning(d.node.Now())
			noticed := max(time.Since(sent), time.Since(z.Heard)) >= noticedCut
			return len(w.unwarned) == 0 || (noticed && d.node.Now()-w.since >= warningWait)
		})
		d.watcher.Unlock()
		if len(pending) == 0 {
			return
		}
		d.node.Post(func(now node.Time) {
			d.watcher.Lock()
			defer d.watcher.Unlock()
			for _, z := range pending {
				d.warn(now, z)
			}
		})
		time.Sleep(warningWait / 10)
	}
}
