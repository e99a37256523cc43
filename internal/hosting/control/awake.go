package control

import (
	"context"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A request can wait unread while the API is paused. So one that is read soon after a pause counts as given before it.
const leastPause, pauseBacklog = 250 * time.Millisecond, 2 * time.Second

// pause is the last time for which the client did not run.
type pause struct{ from, until node.Time }

// notePause needs mu.
func (d *Client) notePause(now node.Time) {
	if d.slotAt == 0 || now <= max(d.slotAt, d.paused.until)+leastPause {
		return
	}
	if d.slotAt > d.paused.until+pauseBacklog || d.paused.until == 0 {
		d.paused.from = d.slotAt
	}
	d.paused.until = now
}

type givenKey struct{}

// WithGiven says when an order was given, by its client's word.
func WithGiven(ctx context.Context, at time.Time) context.Context {
	return context.WithValue(ctx, givenKey{}, at)
}

// given is the earliest that an order which has just been read may have been given, as far as can be told.
func (d *Client) given(ctx context.Context) node.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := d.node.Now()
	given := now
	if d.notePause(now); d.paused.until != 0 && now < d.paused.until+pauseBacklog {
		given = d.paused.from
	}
	if at, said := ctx.Value(givenKey{}).(time.Time); said {
		given = max(1, min(given, now-time.Since(at)))
	}
	return given
}
